#pragma once

// Constants and wire structures of the NBD protocol (fixed newstyle), as specified in doc/proto.md
// of github.com/NetworkBlockDevice/nbd. Every structure is trivially copyable, big-endian and
// unaligned, so its object representation is its wire encoding.

#include <boost/endian/arithmetic.hpp>
#include <cstddef>
#include <cstdint>
#include <string_view>

namespace bootcache::nbd {

using BigUint16 = boost::endian::big_uint16_t;
using BigUint32 = boost::endian::big_uint32_t;
using BigUint64 = boost::endian::big_uint64_t;

inline constexpr std::size_t kMaxStringBytes = 4096;
// The payload limit that applies when the server advertises no size constraints.
inline constexpr std::uint32_t kMaxPayloadBytes = 32U << 20U;
// Zero bytes that follow ExportNameReply unless both sides set the "no zeroes" flag.
inline constexpr std::size_t kExportNamePaddingBytes = 124;

inline constexpr std::uint64_t kGreetingMagic = 0x4e42444d41474943;  // "NBDMAGIC"
inline constexpr std::uint64_t kOptionMagic = 0x49484156454f5054;    // "IHAVEOPT"
inline constexpr std::uint64_t kOptionReplyMagic = 0x0003e889045565a9;
inline constexpr std::uint32_t kRequestMagic = 0x25609513;
inline constexpr std::uint32_t kSimpleReplyMagic = 0x67446698;
inline constexpr std::uint32_t kStructuredReplyMagic = 0x668e33ef;

// ServerGreeting::flags.
inline constexpr std::uint16_t kHandshakeFlagFixedNewstyle = 1U << 0U;
inline constexpr std::uint16_t kHandshakeFlagNoZeroes = 1U << 1U;

// ClientGreeting::flags.
inline constexpr std::uint32_t kClientFlagFixedNewstyle = 1U << 0U;
inline constexpr std::uint32_t kClientFlagNoZeroes = 1U << 1U;

// OptionHeader::option.
inline constexpr std::uint32_t kOptionExportName = 1;
inline constexpr std::uint32_t kOptionAbort = 2;
inline constexpr std::uint32_t kOptionList = 3;
inline constexpr std::uint32_t kOptionStartTls = 5;
inline constexpr std::uint32_t kOptionInfo = 6;
inline constexpr std::uint32_t kOptionGo = 7;
inline constexpr std::uint32_t kOptionStructuredReply = 8;
inline constexpr std::uint32_t kOptionListMetaContext = 9;
inline constexpr std::uint32_t kOptionSetMetaContext = 10;

// OptionReplyHeader::type.
inline constexpr std::uint32_t kOptionReplyAck = 1;
inline constexpr std::uint32_t kOptionReplyServer = 2;
inline constexpr std::uint32_t kOptionReplyInfo = 3;
inline constexpr std::uint32_t kOptionReplyMetaContext = 4;
inline constexpr std::uint32_t kOptionErrorBit = 1U << 31U;
inline constexpr std::uint32_t kOptionErrorUnsupported = kOptionErrorBit | 1U;
inline constexpr std::uint32_t kOptionErrorInvalid = kOptionErrorBit | 3U;
inline constexpr std::uint32_t kOptionErrorPlatform = kOptionErrorBit | 4U;
inline constexpr std::uint32_t kOptionErrorUnknownExport = kOptionErrorBit | 6U;
inline constexpr std::uint32_t kOptionErrorTooBig = kOptionErrorBit | 9U;

// The first field of a kOptionReplyInfo payload.
inline constexpr std::uint16_t kInfoExport = 0;
inline constexpr std::uint16_t kInfoBlockSize = 3;

// Transmission flags.
inline constexpr std::uint16_t kFlagHasFlags = 1U << 0U;
inline constexpr std::uint16_t kFlagReadOnly = 1U << 1U;
inline constexpr std::uint16_t kFlagSendFlush = 1U << 2U;
inline constexpr std::uint16_t kFlagSendFua = 1U << 3U;
inline constexpr std::uint16_t kFlagSendTrim = 1U << 5U;
inline constexpr std::uint16_t kFlagSendWriteZeroes = 1U << 6U;
inline constexpr std::uint16_t kFlagCanMultiConn = 1U << 8U;
inline constexpr std::uint16_t kFlagSendFastZero = 1U << 11U;

// RequestHeader::type.
inline constexpr std::uint16_t kCommandRead = 0;
inline constexpr std::uint16_t kCommandWrite = 1;
inline constexpr std::uint16_t kCommandDisconnect = 2;
inline constexpr std::uint16_t kCommandFlush = 3;
inline constexpr std::uint16_t kCommandTrim = 4;
inline constexpr std::uint16_t kCommandWriteZeroes = 6;
inline constexpr std::uint16_t kCommandBlockStatus = 7;

// RequestHeader::flags.
inline constexpr std::uint16_t kCommandFlagFua = 1U << 0U;
inline constexpr std::uint16_t kCommandFlagNoHole = 1U << 1U;
inline constexpr std::uint16_t kCommandFlagRequestOne = 1U << 3U;
inline constexpr std::uint16_t kCommandFlagFastZero = 1U << 4U;

// Error values of replies. They do not depend on the platform's errno values.
inline constexpr std::uint32_t kErrorNone = 0;
inline constexpr std::uint32_t kErrorPermission = 1;
inline constexpr std::uint32_t kErrorIo = 5;
inline constexpr std::uint32_t kErrorInvalid = 22;
inline constexpr std::uint32_t kErrorNoSpace = 28;
inline constexpr std::uint32_t kErrorNotSupported = 95;

// ChunkHeader::flags.
inline constexpr std::uint16_t kChunkFlagDone = 1U << 0U;

// ChunkHeader::type.
inline constexpr std::uint16_t kChunkNone = 0;
inline constexpr std::uint16_t kChunkOffsetData = 1;
inline constexpr std::uint16_t kChunkOffsetHole = 2;
inline constexpr std::uint16_t kChunkBlockStatus = 5;
inline constexpr std::uint16_t kChunkErrorBit = 1U << 15U;
inline constexpr std::uint16_t kChunkError = kChunkErrorBit | 1U;

// The metadata context for allocation, and its BlockDescriptor::flags.
inline constexpr std::string_view kBaseAllocationContext = "base:allocation";
inline constexpr std::uint32_t kStateHole = 1U << 0U;
inline constexpr std::uint32_t kStateZero = 1U << 1U;

struct ServerGreeting {
  BigUint64 magic = kGreetingMagic;
  BigUint64 option_magic = kOptionMagic;
  BigUint16 flags = 0;
};
static_assert(sizeof(ServerGreeting) == 18);

struct ClientGreeting {
  BigUint32 flags = 0;
};

// Followed by `length` bytes of option data.
struct OptionHeader {
  BigUint64 magic = kOptionMagic;
  BigUint32 option = 0;
  BigUint32 length = 0;
};
static_assert(sizeof(OptionHeader) == 16);

// Followed by `length` bytes of reply data.
struct OptionReplyHeader {
  BigUint64 magic = kOptionReplyMagic;
  BigUint32 option = 0;
  BigUint32 type = 0;
  BigUint32 length = 0;
};
static_assert(sizeof(OptionReplyHeader) == 20);

// The reply to kOptionExportName, which has no OptionReplyHeader.
struct ExportNameReply {
  BigUint64 size_bytes = 0;
  BigUint16 transmission_flags = 0;
};
static_assert(sizeof(ExportNameReply) == 10);

struct ExportInfo {
  BigUint16 type = kInfoExport;
  BigUint64 size_bytes = 0;
  BigUint16 transmission_flags = 0;
};
static_assert(sizeof(ExportInfo) == 12);

struct BlockSizeInfo {
  BigUint16 type = kInfoBlockSize;
  BigUint32 minimum_bytes = 0;
  BigUint32 preferred_bytes = 0;
  BigUint32 maximum_payload_bytes = 0;
};
static_assert(sizeof(BlockSizeInfo) == 14);

// For kCommandWrite, followed by `length` bytes of data.
struct RequestHeader {
  BigUint32 magic = kRequestMagic;
  BigUint16 flags = 0;
  BigUint16 type = 0;
  BigUint64 cookie = 0;
  BigUint64 offset = 0;
  BigUint32 length = 0;
};
static_assert(sizeof(RequestHeader) == 28);

// For a successful kCommandRead, followed by the requested bytes.
struct SimpleReplyHeader {
  BigUint32 magic = kSimpleReplyMagic;
  BigUint32 error = kErrorNone;
  BigUint64 cookie = 0;
};
static_assert(sizeof(SimpleReplyHeader) == 16);

// One chunk of a structured reply, followed by `length` bytes of payload.
struct ChunkHeader {
  BigUint32 magic = kStructuredReplyMagic;
  BigUint16 flags = 0;
  BigUint16 type = kChunkNone;
  BigUint64 cookie = 0;
  BigUint32 length = 0;
};
static_assert(sizeof(ChunkHeader) == 20);

// The start of a kChunkOffsetData payload, followed by at least one byte of data.
struct OffsetDataPayload {
  BigUint64 offset = 0;
};

struct OffsetHolePayload {
  BigUint64 offset = 0;
  BigUint32 length = 0;
};
static_assert(sizeof(OffsetHolePayload) == 12);

// The start of a kChunkBlockStatus payload, followed by at least one BlockDescriptor.
struct BlockStatusPayload {
  BigUint32 context_id = 0;
};

struct BlockDescriptor {
  BigUint32 length = 0;
  BigUint32 flags = 0;
};
static_assert(sizeof(BlockDescriptor) == 8);

// The start of an error chunk's payload, followed by `message_length` bytes of UTF-8.
struct ErrorPayload {
  BigUint32 error = 0;
  BigUint16 message_length = 0;
};
static_assert(sizeof(ErrorPayload) == 6);

}  // namespace bootcache::nbd
