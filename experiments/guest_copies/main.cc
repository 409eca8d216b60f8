// Measures the copy from cached blocks into guest memory, with the variants that
// journal/hit-path.md compares. Usage: guest_copies

#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <random>

#include "common/assert.h"
#include "common/os/buffer.h"
#include "common/os/memory_file.h"
#include "common/units.h"
#include "frontend/vhost_user/guest_memory.h"
#include "support/test_helpers.h"

namespace bootcache::vhost_user {
namespace {

constexpr std::size_t kCacheBytes = 1 * kGiB;
constexpr std::size_t kGuestBytes = 512 * kMiB;
constexpr std::size_t kPageSize = 4 * kKiB;
constexpr int kRoundCount = 3;

using CopyFunction = void (*)(std::span<const MutableByteSpan> destinations, ByteSpan source);

void copy_with_memcpy(std::span<const MutableByteSpan> destinations, ByteSpan source) {
  for (const MutableByteSpan destination : destinations) {
    std::memcpy(destination.data(), source.data(), destination.size());
    source = source.subspan(destination.size());
  }
}

void copy_with_guest_buffers(std::span<const MutableByteSpan> destinations, ByteSpan source) {
  GuestBuffers buffers;
  for (const MutableByteSpan destination : destinations) buffers.append_span(destination);
  buffers.write_bytes(source);
}

// Fills `memory` in shuffled runs of `run_length` bytes. Returns CPU seconds per GiB.
double measure_copies(const std::vector<Buffer>& blocks, MutableByteSpan memory,
                      std::size_t run_length, CopyFunction copy_block) {
  std::mt19937_64 random(std::random_device{}());
  std::vector<MutableByteSpan> runs;
  for (std::size_t offset = 0; offset < memory.size(); offset += run_length)
    runs.push_back(memory.subspan(offset, run_length));
  std::ranges::shuffle(runs, random);
  const std::size_t runs_per_block = kBlockSize / run_length;
  const std::clock_t start_time = std::clock();
  for (std::size_t index = 0; index < runs.size(); index += runs_per_block) {
    copy_block(std::span(runs).subspan(index, runs_per_block),
               blocks[random() % blocks.size()].get_bytes());
  }
  return static_cast<double>(std::clock() - start_time) / CLOCKS_PER_SEC * kGiB / kGuestBytes;
}

void measure_variants() {
  std::vector<Buffer> blocks(kCacheBytes / kBlockSize);
  const Bytes content = make_random_bytes(kBlockSize, 1);
  for (Buffer& block : blocks) block = Buffer::copy_bytes(content);
  const FileDescriptor file = require_value(create_memory_file());
  BOOTCACHE_ASSERT(::ftruncate(file.get(), kGuestBytes) == 0);
  const auto map_memory = [&] {
    return require_value(SharedMapping::map_file(file, 0, kGuestBytes));
  };
  // The pages exist, as after QEMU's preallocation or the guest's own use.
  std::ranges::fill(map_memory()->get_bytes(), std::byte{1});

  for (const std::size_t run_length : {kPageSize, kBlockSize}) {
    for (int round = 0; round < kRoundCount; ++round) {
      for (const CopyFunction copy_block : {copy_with_memcpy, copy_with_guest_buffers}) {
        const auto mapping = map_memory();
        const double first_cost =
            measure_copies(blocks, mapping->get_bytes(), run_length, copy_block);
        const double mapped_cost =
            measure_copies(blocks, mapping->get_bytes(), run_length, copy_block);
        fmt::print("{:8} run_length={:<6} first_write_s_per_gib={:.3f} mapped_s_per_gib={:.3f}\n",
                   copy_block == copy_with_memcpy ? "memcpy" : "product", run_length, first_cost,
                   mapped_cost);
      }
    }
  }
}

}  // namespace
}  // namespace bootcache::vhost_user

int main() { bootcache::vhost_user::measure_variants(); }
