#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "common/units.h"
#include "image/fingerprint.h"

// The shared memory that lets the next agent continue a FUSE session. A process can be killed
// between any two stores, so the first field of each record is written last, and 0 marks it unused.
// docs/formats/mount-state.md has the layout, which every later release must be able to continue.

namespace bootcache {

inline constexpr std::uint64_t kMountStateMagic = 0x544e554f4d434200;  // "\0BCMOUNT"
inline constexpr std::uint32_t kMountStateVersion = 1;

// The kernel splits longer reads.
inline constexpr std::size_t kMaxFuseReadBytes = 256 * kKiB;
inline constexpr std::size_t kFusePageBytes = 4096;

// A request as the kernel wrote it. `length` is the first field of its header.
template <std::size_t kSizeBytes>
struct StoredRequest {
  std::atomic<std::uint32_t> length;
  std::array<std::byte, kSizeBytes - sizeof(std::uint32_t)> other_bytes;
};

using RequestSlot = StoredRequest<128>;
// The kernel refuses a buffer that could not hold a write of kMaxFuseReadBytes.
using ReceiveBuffer = StoredRequest<kMaxFuseReadBytes + kFusePageBytes>;

// An open file. It names its version without the catalog.
struct StoredHandle {
  std::atomic<std::uint64_t> id;  // The ID of its OPEN request.
  std::int32_t pid;
  std::uint32_t version;
  std::uint64_t size_bytes;
  VersionDigest digest;
  std::array<char, 72> image_name;  // Null-terminated.
};

struct MountState {
  std::uint64_t magic;
  std::uint32_t format_version;
  std::atomic<std::uint32_t> is_unmounted;
  RequestSlot init_request;
  alignas(kFusePageBytes) std::array<char, 4096> directory;  // Null-terminated.
  // read() writes into these, so that no request is ever only in a process's private memory.
  std::array<ReceiveBuffer, 8> receive_buffers;
  std::array<RequestSlot, 16384> pending_requests;
  std::array<StoredHandle, 8192> handles;
};

static_assert(sizeof(StoredHandle) == 128 && sizeof(MountState) == 5'283'840);

}  // namespace bootcache
