#include "bench/replay/background_client.h"

#include <map>

#include "bench/array/array_model.h"
#include "bench/io/nbd_address.h"
#include "bench/replay/disk_client.h"
#include "bench/workload/random.h"
#include "common/async/async.h"
#include "common/log.h"

namespace bootcache::bench {
namespace {

class BackgroundClient final : ReplyHandler {
 public:
  BackgroundClient(AsioEventLoop& loop, ReplayResults& results) : loop_(loop), results_(results) {}

  ~BackgroundClient() override {
    for (const auto& [tag, issue_time] : issue_times_) {
      record_latency(results_.background_latency, loop_.get_time() - issue_time);
    }
  }

  // Returns only after a failure.
  Task<Status> read_array(const BackgroundOptions& options, TimePoint start) {
    const std::unique_ptr<DiskClient> client = CO_TRY(co_await connect_to_disk(
        loop_, format_nbd_tcp_uri(options.array_address, kBackgroundExportName)));
    TaskScope scope;
    scope.spawn_task(
        send_reads(*client, options.reads_per_second, std::max(start, loop_.get_time())));
    co_return co_await client->receive_replies(*this);
  }

 private:
  Task<> send_reads(DiskClient& client, double reads_per_second, TimePoint start) {
    for (std::uint64_t tag = 0;; ++tag) {
      co_await sleep_for(loop_, start + from_seconds(tag / reads_per_second) - loop_.get_time());
      issue_times_[tag] = loop_.get_time();
      const std::uint64_t block = mix_bits(tag) % get_background_layout().size();
      client.submit_request({.tag = tag, .offset = block * kBlockSize, .length = kBlockSize});
    }
  }

  void handle_read_data(std::uint64_t disk_offset, ByteSpan data) override {
    if (!matches_image_bytes(get_background_layout(), disk_offset, data))
      ++results_.errors.wrong_reads;
  }

  void handle_completion(std::uint64_t tag, const Status& status) override {
    if (!status) ++results_.errors.failed_requests;
    record_latency(results_.background_latency,
                   loop_.get_time() - issue_times_.extract(tag).mapped());
  }

  AsioEventLoop& loop_;
  ReplayResults& results_;
  std::map<std::uint64_t, TimePoint> issue_times_;
};

}  // namespace

Task<> run_background_client(AsioEventLoop& loop, BackgroundOptions options, TimePoint start,
                             ReplayResults& results) {
  const Status status = co_await BackgroundClient(loop, results).read_array(options, start);
  log_error("background_client_failed", "error=\"{}\"", status.error().message);
  ++results.errors.failed_requests;
}

}  // namespace bootcache::bench
