#include "cluster/fetch/array_probe.h"

#include <algorithm>

#include "array/repository_probe.h"
#include "cluster/transport/message_codec.h"
#include "common/async/async.h"
#include "common/async/hedge.h"

namespace bootcache {
namespace {

constexpr std::ptrdiff_t kMaxPendingProbesPerFile = 16;
// One probe can hang on a path that has since recovered.
constexpr std::size_t kMaxPendingProbesPerBlock = 3;
// The reply frees the caller's request slot, and precedes the caller's own timeout.
constexpr Duration kProbeMethodTimeout = 4500ms;

Task<Result<std::string>> report_latency(EventLoop& loop, ArrayProbe& probe, std::string argument) {
  const BlockRequest block = CO_TRY(decode_block_argument(argument));
  const Duration latency = CO_TRY(co_await apply_timeout(
      loop, probe.measure_latency(block, kProbeMethodTimeout), kProbeMethodTimeout,
      make_error(ErrorCode::kTimeout, "the array does not answer")));
  co_return std::string(to_text(view_object_bytes(latency)));
}

}  // namespace

void add_array_probe_method(MethodTable& methods, EventLoop& loop, Array& array,
                            ArrayLayout& layout) {
  methods[kProbeArrayMethod] = Method::make_cancellable(
      [&loop, probe = std::make_unique<ArrayProbe>(loop, array, layout)](std::string argument) {
        return report_latency(loop, *probe, std::move(argument));
      });
}

Task<Result<Duration>> ArrayProbe::measure_latency(BlockRequest block, Duration max_age) {
  const BlockAddress& address = block.address;
  if (const std::size_t pending_count = pending_reads_.count(address); pending_count > 0) {
    const PendingRead& newest = std::prev(pending_reads_.upper_bound(address))->second;
    if (pending_count == kMaxPendingProbesPerBlock ||
        loop_.get_time() - newest.start_time <= max_age) {
      co_return co_await newest.latency;
    }
  }
  const std::ranges::subrange file_reads(
      pending_reads_.lower_bound({address.digest, address.file}),
      pending_reads_.upper_bound({address.digest, address.file, UINT64_MAX}));
  if (std::ranges::distance(file_reads) >= kMaxPendingProbesPerFile) {
    const auto get_start_time = [](const auto& entry) { return entry.second.start_time; };
    co_return co_await std::ranges::max_element(file_reads, {}, get_start_time)->second.latency;
  }
  const Future<Result<Duration>> latency(loop_);
  const auto entry = pending_reads_.emplace(address, PendingRead{loop_.get_time(), latency});
  tasks_.spawn_task(time_read(block), [this, entry](Result<Duration> result) {
    pending_reads_.extract(entry).mapped().latency.set_value(std::move(result));
  });
  co_return co_await latency;
}

Task<Result<Duration>> ArrayProbe::time_read(BlockRequest block) {
  const TimePoint start_time = loop_.get_time();
  const ArrayExtent extent = CO_TRY(co_await layout_.locate_block(block));
  std::vector<std::string> objects;
  if (block.address.file == VersionFile::kData)
    objects = layout_.list_data_objects(block.address.digest);
  if (objects.empty()) objects = {extent.object};
  CO_TRY(co_await run_hedged(
      loop_, {.attempt_count = objects.size(), .delay = kMaxPromptProbeLatency},
      [&](std::size_t index) {
        return probe_extent(array_, {objects[index], extent.offset, extent.length});
      }));
  co_return loop_.get_time() - start_time;
}

}  // namespace bootcache
