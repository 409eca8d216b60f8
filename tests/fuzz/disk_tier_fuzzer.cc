// Decodes arbitrary bytes as a segment table, then applies them as damage to a valid segment and
// checks that a disk tier on that segment serves only intact blocks.

#include <fuzzer/FuzzedDataProvider.h>

#include "cache/disk_tier.h"
#include "common/log.h"
#include "support/simulated_file_system.h"
#include "unit/cache/cache_test_support.h"

namespace bootcache {
namespace {

void check_decoded_entries(ByteSpan bytes) {
  const Result<std::vector<SegmentEntry>> entries = decode_segment_table(bytes);
  if (!entries) return;
  for (const SegmentEntry& entry : *entries) {
    BOOTCACHE_ASSERT(entry.slot_index < kMaxSlotsPerSegment);
    BOOTCACHE_ASSERT(entry.length > 0 && entry.length <= kBlockSize);
  }
}

void write_damaged_segment(FileSystem& file_system, FuzzedDataProvider& input) {
  const std::string path =
      "/data/blocks/" + format_segment_name(input.ConsumeIntegral<std::uint32_t>());
  const std::array blocks{make_numbered_block(0), make_numbered_block(1)};
  BOOTCACHE_ASSERT(append_to_segment(file_system, path, /*first_slot_index=*/0, blocks));
  const auto file = require_value(file_system.open_file(path, OpenMode::kReadWrite));
  while (input.remaining_bytes() > 0) {
    const std::uint64_t offset =
        input.ConsumeIntegralInRange(0, 3) * kBlockSize + input.ConsumeIntegralInRange(0, 160);
    BOOTCACHE_ASSERT(input.ConsumeBool()
                         ? file->set_size(offset)
                         : file->write_at(offset, to_bytes(input.ConsumeRandomLengthString())));
  }
}

void check_damaged_tier(FuzzedDataProvider input) {
  SimulatedClock clock;
  SimulatedFileSystem file_system;
  write_damaged_segment(file_system, input);
  SimulatedProcess process(clock);
  NumberedBlockSource source(process.loop);
  DiskTier tier(process.get_runtime(), {file_system, process.executor, "/data"},
                {.capacity_bytes = 4 * kMiB}, source);
  for (const std::uint64_t block_id : {0, 1, 2, 0}) {
    const BackgroundFetch fetch(tier, make_numbered_request(block_id));
    BOOTCACHE_ASSERT(clock.wait_until([&] { return fetch.has_block(block_id); }, /*timeout=*/1s));
  }
}

}  // namespace
}  // namespace bootcache

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  bootcache::set_log_level(bootcache::LogLevel::kOff);
  bootcache::check_decoded_entries(std::as_bytes(std::span(data, size)));
  bootcache::check_damaged_tier(FuzzedDataProvider(data, size));
  return 0;
}
