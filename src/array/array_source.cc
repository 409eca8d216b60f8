#include "array/array_source.h"

#include <absl/cleanup/cleanup.h>

#include <atomic>

#include "array/array_scheduler.h"
#include "common/async/async.h"
#include "common/async/backoff.h"
#include "common/log.h"
#include "common/os/file_system.h"
#include "image/fingerprint_map.h"

namespace bootcache {
namespace {

// The limit on failed attempts for one block while the array is available.
constexpr int kMaxFailureCount = 4;
constexpr Duration kInitialRetryDelay = 10ms;
constexpr Duration kMaxRetryDelay = 1s;

struct ArrayMetrics {
  Metrics& metrics;
  Counter& reads = metrics.add_counter("bootcache_array_reads_total",
                                       "Block reads that the array answered with data.");
  Counter& read_bytes = metrics.add_counter("bootcache_array_read_bytes_total",
                                            "Bytes of blocks read from the array.");
  Counter& errors =
      metrics.add_counter("bootcache_array_read_errors_total",
                          "Array reads that failed. Check the array and this host's path to it.");
  Counter& mismatches =
      metrics.add_counter("bootcache_array_fingerprint_mismatches_total",
                          "Array reads that returned wrong bytes. Run 'bootcache image verify'.");
  Counter& declined_reads =
      metrics.add_counter("bootcache_array_declined_reads_total",
                          "Speculative reads dropped because the array was busy.");
  Histogram& read_duration = metrics.add_duration_histogram("bootcache_array_read_duration_seconds",
                                                            "Latency of the array's block reads.");
  Histogram& queue_duration = metrics.add_duration_histogram(
      "bootcache_array_queue_duration_seconds", "Time that reads waited in the array scheduler.");
};

class ScheduledArraySource final : public ArraySource {
 public:
  ScheduledArraySource(Runtime runtime, Array& array, ArrayLayout& layout)
      : runtime_(runtime),
        array_(array),
        layout_(layout),
        metrics_{.metrics = runtime.metrics},
        scheduler_(runtime, layout) {}

  Task<Result<FetchedBlock>> fetch_block(BlockRequest request, Demand& demand) override {
    Fetch fetch{.demand = demand, .file = request.address.file};
    const absl::Cleanup cleanup = [&] { end_stall(fetch); };
    Backoff backoff(kInitialRetryDelay, kMaxRetryDelay);
    for (int failure_count = 0;;) {
      const Result<ArrayExtent> extent = co_await locate_block(request, fetch);
      if (!extent && extent.error().code != ErrorCode::kUnavailable)
        co_return Failure(extent.error());
      Result<Block> block = co_await read_verified_block(request, extent, fetch);
      if (block) co_return FetchedBlock{block.take_value(), BlockOrigin::kArray, fetch.queue_time};

      const Error& error = block.error();
      if (demand.get_priority().priority_class == PriorityClass::kSpeculation) {
        metrics_.declined_reads.Increment();
        co_return make_error(ErrorCode::kDeclined, "{}", error.message);
      }
      const std::string version = layout_.describe_version(request.address.digest);
      log_warning("array_read_failed", "version={} block_index={} error=\"{}\"", version,
                  request.address.index, error.message);
      if (!co_await is_outage(error.code, request.address.digest, fetch) &&
          ++failure_count == kMaxFailureCount) {
        co_return make_error(
            error.code,
            "the array has no intact copy: version={} block_index={} attempt_count={}: {}", version,
            request.address.index, failure_count, error.message);
      }
      co_await sleep_for(runtime_.loop, backoff.take_next_delay(runtime_.random));
    }
  }

  [[nodiscard]] Duration get_stall_duration() const override {
    const TimePoint now = runtime_.loop.get_time();
    return now - std::min(now, stall_start_time_.load(std::memory_order_relaxed));
  }

  void set_paused(bool is_paused) override { scheduler_.set_paused(is_paused); }

 private:
  // It is in unanswered_fetches_ from its first issue until the array returns data.
  struct Fetch : IntrusiveListHook {
    Demand& demand;
    VersionFile file;
    TimePoint first_issue_time;
    Duration queue_time{};
  };

  // An unknown version needs a catalog read, which stalls on a failed path like a block read.
  Task<Result<ArrayExtent>> locate_block(const BlockRequest& request, Fetch& fetch) {
    const bool was_stalled = fetch.is_linked();
    begin_stall(fetch, runtime_.loop.get_time());
    Result<ArrayExtent> extent = co_await layout_.locate_block(request);
    if (extent && !was_stalled) end_stall(fetch);
    co_return extent;
  }

  Task<Result<Block>> read_verified_block(const BlockRequest& request,
                                          const Result<ArrayExtent>& extent, Fetch& fetch) {
    Block block = CO_TRY(co_await read_extent(extent, fetch));
    if (const Status status = verify_block(request, block, extent->object); !status) {
      metrics_.mismatches.Increment();
      array_.close_object(extent->object);
      co_return Failure(status.error());
    }
    co_return block;
  }

  // Makes one attempt. It has no timeout, because a second read would add to the load of an array
  // that is merely slow.
  Task<Result<Block>> read_extent(const Result<ArrayExtent>& extent, Fetch& fetch) {
    if (!extent) co_return Failure(extent.error());
    const TimePoint arrival_time = runtime_.loop.get_time();
    const auto permit = CO_TRY(co_await scheduler_.acquire_permit(fetch.demand, fetch.file));
    const TimePoint issue_time = runtime_.loop.get_time();
    fetch.queue_time += issue_time - arrival_time;
    begin_stall(fetch, issue_time);

    Result<Block> block = co_await array_.read_block(*extent);
    if (!block) {
      metrics_.errors.Increment();
      co_return block;
    }
    end_stall(fetch);
    permit->record_completion(issue_time);
    metrics_.reads.Increment();
    metrics_.read_bytes.Increment(extent->length);
    metrics_.queue_duration.Observe(to_seconds(issue_time - arrival_time));
    metrics_.read_duration.Observe(to_seconds(runtime_.loop.get_time() - issue_time));
    co_return block;
  }

  // Tells an outage from damage to one block or file, by reading something else.
  Task<bool> is_outage(ErrorCode code, VersionDigest digest, Fetch& fetch) {
    if (code == ErrorCode::kUnavailable) co_return true;
    if (code == ErrorCode::kCorruption) co_return false;
    if (code == ErrorCode::kNotFound) {
      // An unmounted repository lacks the catalog too. The refresh also finds the new files of a
      // digest that was removed and published again.
      co_return !co_await layout_.refresh_from_repository();
    }
    // A soft NFS mount or a failed path reports an I/O error for every read.
    const BlockRequest request{digest, {digest, VersionFile::kMap, kManifestFileIndex}};
    Result<ArrayExtent> extent = co_await locate_block(request, fetch);
    // The whole manifest would be a second read of its fingerprint.
    if (extent) extent->length = kDirectIoAlignment;
    const Result<Block> prefix = co_await read_extent(extent, fetch);
    co_return !prefix && prefix.error().code != ErrorCode::kCorruption;
  }

  void begin_stall(Fetch& fetch, TimePoint issue_time) {
    if (fetch.is_linked()) return;
    fetch.first_issue_time = issue_time;
    unanswered_fetches_.push_back(fetch);
    update_stall_start_time();
  }

  void end_stall(Fetch& fetch) {
    fetch.unlink();
    update_stall_start_time();
  }

  void update_stall_start_time() {
    stall_start_time_.store(unanswered_fetches_.empty()
                                ? TimePoint::max()
                                : unanswered_fetches_.front().first_issue_time,
                            std::memory_order_relaxed);
  }

  Runtime runtime_;
  Array& array_;
  ArrayLayout& layout_;
  ArrayMetrics metrics_;
  ArrayScheduler scheduler_;
  IntrusiveList<Fetch> unanswered_fetches_;
  std::atomic<TimePoint> stall_start_time_ = TimePoint::max();
};

}  // namespace

std::unique_ptr<ArraySource> make_array_source(Runtime runtime, Array& array, ArrayLayout& layout) {
  return std::make_unique<ScheduledArraySource>(runtime, array, layout);
}

}  // namespace bootcache
