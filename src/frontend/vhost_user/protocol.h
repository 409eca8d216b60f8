#pragma once

// The part of the vhost-user protocol (docs/interop/vhost-user.rst in QEMU) that a block device
// needs. Virtio structures come from the kernel's headers. All fields are little-endian.

#define VIRTIO_RING_NO_LEGACY  // The legacy helper functions are not valid C++.
#include <linux/vhost_types.h>
#include <linux/virtio_blk.h>
#include <linux/virtio_ring.h>

#include <cstddef>
#include <cstdint>

namespace bootcache::vhost_user {

enum class MessageType : std::uint32_t {
  kGetFeatures = 1,
  kSetFeatures = 2,
  kSetOwner = 3,
  kResetOwner = 4,
  kSetMemoryTable = 5,
  kSetVringSize = 8,
  kSetVringAddress = 9,
  kSetVringBase = 10,
  kGetVringBase = 11,
  kSetVringKick = 12,
  kSetVringCall = 13,
  kSetVringError = 14,
  kGetProtocolFeatures = 15,
  kSetProtocolFeatures = 16,
  kGetQueueCount = 17,
  kSetVringEnable = 18,
  kGetConfig = 24,
  kSetConfig = 25,
  kGetInflightFd = 31,
  kSetInflightFd = 32,
};

// MessageHeader::flags.
inline constexpr std::uint32_t kVersion = 1;
inline constexpr std::uint32_t kVersionMask = 3;
inline constexpr std::uint32_t kFlagReply = 1U << 2U;
inline constexpr std::uint32_t kFlagNeedReply = 1U << 3U;

inline constexpr std::uint64_t kFeatureProtocolFeatures = 1ULL << 30U;
inline constexpr std::uint64_t kFeatureVersion1 = 1ULL << VIRTIO_F_VERSION_1;
inline constexpr std::uint64_t kFeatureIndirectDescriptors = 1ULL << VIRTIO_RING_F_INDIRECT_DESC;
inline constexpr std::uint64_t kFeatureEventIndex = 1ULL << VIRTIO_RING_F_EVENT_IDX;
inline constexpr std::uint64_t kFeatureFlush = 1ULL << VIRTIO_BLK_F_FLUSH;

inline constexpr std::uint64_t kProtocolFeatureMultiQueue = 1ULL << 0U;
inline constexpr std::uint64_t kProtocolFeatureReplyAck = 1ULL << 3U;
inline constexpr std::uint64_t kProtocolFeatureConfig = 1ULL << 9U;
inline constexpr std::uint64_t kProtocolFeatureInflight = 1ULL << 12U;

// Selects the queue index in the payload of kSetVringKick, kSetVringCall and kSetVringError.
inline constexpr std::uint64_t kQueueIndexMask = 0xff;

// Followed by `size` bytes of payload.
struct MessageHeader {
  MessageType type{};
  std::uint32_t flags = kVersion;
  std::uint32_t size = 0;
};

// Followed by `region_count` MemoryRegions, each with a descriptor.
struct MemoryTableHeader {
  std::uint32_t region_count = 0;
  std::uint32_t padding = 0;
};

struct MemoryRegion {
  std::uint64_t guest_address = 0;
  std::uint64_t size = 0;
  std::uint64_t client_address = 0;  // In the client process.
  std::uint64_t file_offset = 0;
};

// Followed by `size` bytes of the device's configuration space.
struct ConfigHeader {
  std::uint32_t offset = 0;
  std::uint32_t size = 0;
  std::uint32_t flags = 0;
};

struct InflightDescription {
  std::uint64_t size = 0;
  std::uint64_t file_offset = 0;
  std::uint16_t queue_count = 0;
  std::uint16_t queue_size = 0;
  std::uint32_t padding = 0;
};

}  // namespace bootcache::vhost_user
