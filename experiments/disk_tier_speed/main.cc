// Compares the disk tier's segment files with one file per block, on the file system of TMPDIR, and
// measures the start of a full 64 GiB tier (journal/disk-tier.md).

#include <malloc.h>

#include "cache/segment_log.h"
#include "common/async/asio_event_loop.h"
#include "common/async/async.h"
#include "common/async/thread_pool.h"
#include "support/test_helpers.h"

namespace bootcache {
namespace {

constexpr std::size_t kBlockCount = 4096;

double measure_seconds(Callback work) {
  const TimePoint start_time = TimePoint::clock::now();
  work();
  return to_seconds(TimePoint::clock::now() - start_time);
}

std::string get_file_path(const TemporaryDirectory& directory, std::uint32_t number) {
  return directory.get_path() + "/" + format_segment_name(number);
}

void measure_file_per_block(std::span<const Block> blocks) {
  const TemporaryDirectory directory;
  const double write_seconds = measure_seconds([&] {
    for (std::uint32_t number = 0; const Block& block : blocks) {
      const auto file = require_value(get_posix_file_system().open_file(
          get_file_path(directory, number++), OpenMode::kCreateExclusive, PageCacheUse::kDirect));
      require_value(file->write_at(0, block.get_bytes()));
    }
  });
  fmt::print("file per block: {:.0f} writes/s\n", blocks.size() / write_seconds);
}

void measure_segments(std::span<const Block> blocks, std::size_t batch_size) {
  const TemporaryDirectory directory;
  FileSystem& file_system = get_posix_file_system();
  const double write_seconds = measure_seconds([&] {
    for (std::size_t index = 0; index < blocks.size(); index += batch_size) {
      require_value(
          append_to_segment(file_system, get_file_path(directory, index / kMaxSlotsPerSegment),
                            index % kMaxSlotsPerSegment, blocks.subspan(index, batch_size)));
    }
  });
  const std::string path = get_file_path(directory, 0);
  const double read_seconds = measure_seconds([&] {
    for (const SegmentEntry& entry : require_value(read_segment_table(file_system, path))) {
      require_value(read_segment_block(file_system, path, entry));
    }
  });
  const double open_seconds = measure_seconds([&] {
    for (std::uint32_t count = 0; count < kMaxSlotsPerSegment; ++count) {
      require_value(file_system.open_file(path, OpenMode::kReadOnly, PageCacheUse::kDirect));
    }
  });
  fmt::print(
      "segments, batch_size={}: {:.0f} writes/s, verified read {:.0f} us, of which open {:.1f} "
      "us\n",
      batch_size, blocks.size() / write_seconds, 1e6 * read_seconds / kMaxSlotsPerSegment,
      1e6 * open_seconds / kMaxSlotsPerSegment);
}

// Writes a table as docs/formats/disk-tier.md specifies it, without the slots, which a start does
// not read.
void write_random_table(const std::string& path, Random& random) {
  Bytes table;
  ByteWriter writer(table);
  writer.write_bytes(to_bytes("BCSEGMNT"));
  writer.write_value(std::array<std::uint32_t, 2>{1, kBlockSize});
  for (std::uint32_t slot_index = 0; slot_index < kMaxSlotsPerSegment; ++slot_index) {
    const std::array record{random(), random(), random(), random(), kBlockSize};
    writer.write_value(record);
    writer.write_value(compute_checksum(view_object_bytes(record), slot_index));
  }
  const auto file = require_value(
      get_posix_file_system().open_file(path, OpenMode::kCreateExclusive, PageCacheUse::kDirect));
  require_value(file->write_at(0, make_padded_block(table).get_bytes()));
}

void measure_start() {
  const TemporaryDirectory directory;
  Random random(1);
  for (std::uint32_t number = 0; number < 1024; ++number)
    write_random_table(get_file_path(directory, number), random);
  AsioEventLoop loop;
  ThreadPool executor("disk", 8);
  Metrics metrics;
  const std::size_t initial_heap_bytes = ::mallinfo2().arena;
  SegmentLog log({loop, random, metrics}, {get_posix_file_system(), executor, directory.get_path()},
                 64 * kGiB);
  const double seconds = measure_seconds(
      [&] { require_value(run_until_complete(loop, log.load_segments([](std::size_t) {}))); });
  random.seed(1);
  BOOTCACHE_ASSERT(log.find_location({{random(), random(), random(), random()}}));
  fmt::print("start with 64 GiB: {:.3f} s, heap growth {}\n", seconds,
             format_size(::mallinfo2().arena - initial_heap_bytes));
}

}  // namespace
}  // namespace bootcache

int main() {
  using namespace bootcache;
  measure_start();
  std::vector<Block> blocks;
  blocks.reserve(kBlockCount);
  for (std::size_t seed = 0; seed < kBlockCount; ++seed) {
    blocks.push_back(make_padded_block(make_random_bytes(kBlockSize, seed)));
  }
  for (int run_count = 0; run_count < 3; ++run_count) {
    measure_file_per_block(blocks);
    measure_segments(blocks, 1);
    measure_segments(blocks, 32);
  }
}
