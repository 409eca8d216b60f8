#include "cluster/fetch/array_probe.h"

#include <algorithm>

#include "array/repository_probe.h"
#include "cluster/transport/message_codec.h"
#include "common/async/async.h"
#include "common/async/hedge.h"
#include "repository/catalog/object_names.h"

namespace bootcache {
namespace {

constexpr std::uint32_t kCatalogProbeLength = 8;
constexpr std::ptrdiff_t kMaxPendingProbesPerFile = 16;
// One probe can hang on a path that has since recovered.
constexpr std::size_t kMaxPendingProbesPerBlock = 3;
constexpr Duration kMaxSharedProbeAge = 30s;
// The reply frees the caller's request slot, and precedes the caller's own timeout.
constexpr Duration kProbeMethodTimeout = 4500ms;
// After a probe of a file has failed or hung. A block that was probed before waits longer, so that
// a bad block does not keep the others from being probed.
constexpr Duration kProbeInterval = 400ms;
constexpr Duration kRepeatedProbeInterval = 600ms;
// The successor needs the rest of a read's 6 s.
constexpr Duration kMaxGracePeriod = 5s;
constexpr Duration kProbeStateLifetime = 30s;
constexpr std::size_t kMaxSuccessesPerBlock = 32;

// The catalog has the default address.
BlockAddress get_probe_address(const std::optional<BlockRequest>& block) {
  return block ? block->address : BlockAddress{};
}

BlockAddress get_file_address(const BlockAddress& address) {
  return {address.digest, address.file};
}

Task<Result<std::string>> report_latency(EventLoop& loop, ArrayProbe& probe, std::string argument) {
  std::optional<BlockRequest> block;
  if (!argument.empty()) block = CO_TRY(decode_block_argument(argument));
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

Task<Result<Duration>> ArrayProbe::measure_latency(std::optional<BlockRequest> block,
                                                   Duration max_age) {
  const BlockAddress address = get_probe_address(block);
  if (const std::size_t pending_count = pending_reads_.count(address); pending_count > 0) {
    const PendingRead& newest = std::prev(pending_reads_.upper_bound(address))->second;
    if (pending_count == kMaxPendingProbesPerBlock ||
        loop_.get_time() - newest.start_time <= std::min(max_age, kMaxSharedProbeAge)) {
      co_return co_await newest.latency;
    }
  }
  if (std::distance(pending_reads_.lower_bound(get_file_address(address)),
                    pending_reads_.upper_bound({address.digest, address.file, UINT64_MAX})) >=
      kMaxPendingProbesPerFile) {
    co_return make_error(ErrorCode::kUnavailable, "earlier probes of the file are unanswered: {}",
                         address.to_string());
  }
  const Future<Result<Duration>> latency(loop_);
  const auto entry = pending_reads_.emplace(address, PendingRead{loop_.get_time(), latency});
  tasks_.spawn_task(time_read(block), [this, entry](Result<Duration> result) {
    pending_reads_.extract(entry).mapped().latency.set_value(std::move(result));
  });
  co_return co_await latency;
}

Task<Result<Duration>> ArrayProbe::time_read(std::optional<BlockRequest> block) {
  const TimePoint start_time = loop_.get_time();
  if (block) {
    CO_TRY(co_await probe_block(*block));
  } else {
    CO_TRY(co_await array_.read_block({.object = kCatalogObject, .length = kCatalogProbeLength}));
  }
  co_return loop_.get_time() - start_time;
}

Task<Status> ArrayProbe::probe_block(BlockRequest block) {
  const ArrayExtent extent = CO_TRY(co_await layout_.locate_block(block));
  std::vector<std::string> objects;
  if (block.address.file == VersionFile::kData)
    objects = layout_.list_data_objects(block.address.digest);
  if (objects.empty()) objects = {extent.object};
  co_return co_await run_hedged(
      loop_, {.attempt_count = objects.size(), .delay = kMaxPromptProbeLatency},
      [&](std::size_t index) {
        return probe_extent(array_, {objects[index], extent.offset, extent.length});
      });
}

TimePoint ArrayMonitor::ProbeSuccess::get_grace_end_time(Duration recovery_duration) const {
  return completion_time + std::min(recovery_duration + 2 * latency, kMaxGracePeriod);
}

ArrayMonitor::ArrayMonitor(EventLoop& loop, Array& array, ArrayLayout& layout,
                           NodeCaller call_any_node)
    : loop_(loop), local_probe_(loop, array, layout), call_any_node_(std::move(call_any_node)) {}

std::optional<ArrayMonitor::ProbeSuccess> ArrayMonitor::find_success(const StallReport& report,
                                                                     Duration max_latency) {
  erase_unused_states();
  const TimePoint now = loop_.get_time();
  const BlockAddress address = get_probe_address(report.block);
  BlockState& block = blocks_[address];
  FileState& file = files_[get_file_address(address)];
  block.use_time = file.use_time = now;
  for (const ProbeSuccess& success : block.successes) {
    if (success.completion_time - success.latency >= report.time && success.latency <= max_latency)
      return success;
  }
  const Duration interval = block.is_probed ? kRepeatedProbeInterval : kProbeInterval;
  if (!file.probe_time || now - *file.probe_time >= interval) {
    if (file.probe_time && file.has_probe_failed) file.recovery_end_time = now + kMinGracePeriod;
    file.deferred_reports.clear();  // Those that still wait will be repeated.
    start_probes(report, file);
  } else if (address != file.probed_address) {
    file.deferred_reports.try_emplace(address, report);
  }
  return std::nullopt;
}

bool ArrayMonitor::is_readable_locally(const BlockAddress& address) const {
  const auto entry = files_.find(get_file_address(address));
  if (entry == files_.end() || !entry->second.has_local_success) return false;
  return !entry->second.is_local_probe_unanswered ||
         loop_.get_time() - entry->second.local_probe_time <= kMaxPromptProbeLatency;
}

bool ArrayMonitor::has_array_answered_since(const StallReport& report) {
  const std::optional<ProbeSuccess> success = find_success(report);
  if (!success) return false;
  const TimePoint now = loop_.get_time();
  // A recent failover has already waited for the nodes to recover from any earlier outage.
  const bool has_waited = now - failover_time_ < kMaxGracePeriod && !success->follows_outage;
  if (now < success->get_grace_end_time(has_waited ? 0s : kMinGracePeriod)) return false;
  failover_time_ = now;
  return true;
}

void ArrayMonitor::start_probes(const StallReport& report, FileState& file) {
  const BlockAddress address = get_probe_address(report.block);
  blocks_[address].is_probed = true;
  file.deferred_reports.erase(address);
  file.probed_address = address;
  file.has_probe_failed = false;
  file.probe_time = loop_.get_time();
  if (!file.is_local_probe_unanswered) file.local_probe_time = loop_.get_time();
  // The stalled node may be on this host, whose whole path to the array has failed.
  if (std::exchange(file.is_local_probe_unanswered, true)) {
    tasks_.spawn_task(probe_through_node(report), std::bind_front(&ArrayMonitor::record_probe, this,
                                                                  address, /*is_local=*/false));
  }
  tasks_.spawn_task(local_probe_.measure_latency(report.block, loop_.get_time() - report.time),
                    std::bind_front(&ArrayMonitor::record_probe, this, address, /*is_local=*/true));
}

Task<Result<Duration>> ArrayMonitor::probe_through_node(StallReport report) {
  MethodCall call{.method = kProbeArrayMethod};
  if (report.block) call.argument = encode_block_argument(*report.block);
  const std::string reply = CO_TRY(co_await call_any_node_(std::move(call), report.node_address));
  co_return std::clamp<Duration>(ByteReader(to_bytes(reply)).read_value<Duration>(), 0s, 24h);
}

void ArrayMonitor::record_probe(const BlockAddress& address, bool is_local,
                                const Result<Duration>& latency) {
  const TimePoint now = loop_.get_time();
  FileState& file = files_[get_file_address(address)];
  if (!latency) {
    file.has_probe_failed = true;
    return;
  }
  if (is_local) file.is_local_probe_unanswered = false;
  file.has_local_success |= is_local;
  const bool is_prompt = *latency <= kMaxPromptProbeLatency;
  if (!is_prompt) file.recovery_end_time = now + kMinGracePeriod;
  std::vector<ProbeSuccess>& successes = blocks_[address].successes;
  if (successes.size() == kMaxSuccessesPerBlock) successes.erase(successes.begin());
  successes.push_back({now, *latency, now < file.recovery_end_time});
  if (!is_prompt) return;
  file.probe_time.reset();
  if (!file.deferred_reports.empty())
    start_probes(StallReport(file.deferred_reports.begin()->second), file);
}

void ArrayMonitor::erase_unused_states() {
  const TimePoint now = loop_.get_time();
  if (now - sweep_time_ < kProbeStateLifetime) return;
  sweep_time_ = now;
  const auto is_unused = [&](const auto& entry) {
    return now - entry.second.use_time >= kProbeStateLifetime;
  };
  std::erase_if(blocks_, is_unused);
  std::erase_if(files_, is_unused);
}

}  // namespace bootcache
