// Replays the writes and flushes of a boot on 40 overlays, with the variants that
// journal/overlay.md compares. Usage: overlay_writes TRACE

#include <ctime>

#include "common/async/asio_event_loop.h"
#include "common/async/async.h"
#include "common/async/inline_executor.h"
#include "common/async/thread_pool.h"
#include "image/trace.h"
#include "overlay/overlay_log.h"
#include "support/test_helpers.h"

namespace bootcache {
namespace {

constexpr std::size_t kDesktopCount = 40;
constexpr std::uint64_t kDiskSize = 40 * kGiB;

enum class Layout { kLog, kLogWithoutHeaderUpdate, kFallocatedLog, kZeroFilledLog, kSparseFile };

enum class WriteThread { kPool, kLoop, kLoopWithWatchdog };

struct Variant {
  const char* name;
  Layout layout = Layout::kLog;
  WriteThread write_thread = WriteThread::kPool;
};

class VariantFile final : public File {
 public:
  VariantFile(std::unique_ptr<File> file, Layout layout)
      : file_(std::move(file)), layout_(layout) {}

  Status write_parts_at(std::uint64_t offset, std::span<const ByteSpan> parts) override {
    static const Bytes zeroes(kMiB);
    if (offset == 0 && layout_ == Layout::kLogWithoutHeaderUpdate) return {};
    std::uint64_t end = offset;
    for (const ByteSpan part : parts) end += part.size();
    if (end > allocated_end_) {
      if (layout_ == Layout::kFallocatedLog) TRY(allocate_range(offset, end + kMiB - offset));
      if (layout_ == Layout::kZeroFilledLog) TRY(file_->write_at(end, zeroes));
      allocated_end_ = end + kMiB;
    }
    return file_->write_parts_at(offset, parts);
  }

  Result<std::size_t> read_at(std::uint64_t offset, MutableByteSpan destination) override {
    return file_->read_at(offset, destination);
  }
  Status sync_data() override { return file_->sync_data(); }
  Result<std::uint64_t> get_size() override { return file_->get_size(); }
  Status set_size(std::uint64_t size_bytes) override { return file_->set_size(size_bytes); }
  Status allocate_range(std::uint64_t offset, std::uint64_t length) override {
    return file_->allocate_range(offset, length);
  }
  Status punch_hole(std::uint64_t offset, std::uint64_t length) override {
    return file_->punch_hole(offset, length);
  }

 private:
  std::unique_ptr<File> file_;
  Layout layout_;
  std::uint64_t allocated_end_ = 0;
};

Task<> replay_writes(EventLoop& loop, BlockingExecutor& executor, BlockingExecutor& write_executor,
                     const Trace& trace, Variant variant, std::string path) {
  static const Bytes payload = make_random_bytes(32 * kMiB, 1);
  auto owned_file =
      require_value(get_posix_file_system().open_file(path, OpenMode::kCreateExclusive));
  File& file = *owned_file;
  OverlayLog log(std::make_unique<VariantFile>(std::move(owned_file), variant.layout),
                 {.size_bytes = kDiskSize});
  OverlayLog::Range range;
  for (const TraceRecord& record : trace) {
    const auto write_record = [&]() -> Status {
      const OverlayWrite write{record.offset, record.length,
                               ByteSpan(payload).first(record.length)};
      if (variant.layout == Layout::kSparseFile) return file.write_at(write.offset, write.bytes);
      range = TRY(log.append_writes(range, {&write, 1})).range;
      return {};
    };
    const auto flush_file = [&] {
      return variant.layout == Layout::kSparseFile ? file.sync_data() : log.commit_records(range);
    };
    if (record.operation == Operation::kFlush) {
      require_value(co_await run_blocking(loop, executor, flush_file));
    } else if (record.operation == Operation::kWrite &&
               variant.write_thread == WriteThread::kLoop) {
      require_value(write_record());
    } else if (record.operation == Operation::kWrite) {
      require_value(co_await run_blocking(loop, write_executor, write_record));
    }
  }
}

void measure_variant(const Trace& trace, const Variant& variant) {
  const TemporaryDirectory directory;
  AsioEventLoop loop;
  ThreadPool executor("overlay", 2 * kDesktopCount);
  InlineExecutors inline_executors(executor);
  BlockingExecutor& write_executor = variant.write_thread == WriteThread::kLoopWithWatchdog
                                         ? inline_executors.get_executor(loop)
                                         : executor;
  const TimePoint start_time = loop.get_time();
  const std::clock_t start_cpu_time = std::clock();
  run_until_complete(loop,
                     run_concurrently(loop, kDesktopCount, kDesktopCount, [&](std::size_t index) {
                       return replay_writes(loop, executor, write_executor, trace, variant,
                                            fmt::format("{}/{}", directory.get_path(), index));
                     }));
  fmt::print("{:32} wall_seconds={:.2f} cpu_ms_per_boot={:.0f}\n", variant.name,
             to_seconds(loop.get_time() - start_time),
             1000.0 * (std::clock() - start_cpu_time) / CLOCKS_PER_SEC / kDesktopCount);
}

}  // namespace
}  // namespace bootcache

int main(int argument_count, char** arguments) {
  using namespace bootcache;
  if (argument_count != 2) {
    fmt::print(stderr, "usage: overlay_writes TRACE\n");
    return 2;
  }
  const Trace trace = require_value(load_trace(arguments[1]));
  for (int round = 0; round < 3; ++round) {
    for (const Variant& variant : std::initializer_list<Variant>{
             {"log"},
             {"log, inline writes", Layout::kLog, WriteThread::kLoop},
             {"log, inline writes with watchdog", Layout::kLog, WriteThread::kLoopWithWatchdog},
             {"log, no header update", Layout::kLogWithoutHeaderUpdate},
             {"log, fallocate", Layout::kFallocatedLog},
             {"log, zero-filled", Layout::kZeroFilledLog},
             {"sparse file without metadata", Layout::kSparseFile}}) {
      measure_variant(trace, variant);
    }
  }
}
