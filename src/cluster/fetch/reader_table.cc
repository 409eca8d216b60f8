#include "cluster/fetch/reader_table.h"

#include "cluster/transport/message_codec.h"
#include "common/async/async.h"

namespace bootcache {
namespace {

constexpr Duration kRowLifetime = 30s;
// The probed block may be a bad sector of a path that has recovered.
constexpr Duration kMaxMonitorDuration = 20s;
static_assert(kMaxMonitorDuration < kRowLifetime);
constexpr Duration kReaderProbeInterval = 300ms;
// Between the probes of any two nodes, while none answers.
constexpr Duration kNodeProbeInterval = 150ms;
constexpr Duration kMinOutageDuration = 2 * kMaxPromptProbeLatency;
// After a longer time, the first answer says nothing about when the reader has recovered.
constexpr Duration kProbeFailureLifetime = 3s;

}  // namespace

std::shared_ptr<ReaderHealth> ReaderTable::get_health(const Reader& reader,
                                                      const BlockAddress& address) {
  find_health(reader, address);
  std::shared_ptr<ReaderHealth>& row = rows_[{reader, {address.digest, address.file}}];
  if (!row) row = std::make_shared<ReaderHealth>();
  row->use_time = loop.get_time();
  return row;
}

ReaderHealth* ReaderTable::find_health(const Reader& reader, const BlockAddress& address) {
  if (rows_.empty()) return nullptr;
  if (const TimePoint now = loop.get_time(); now - sweep_time_ >= kFailoverTarget) {
    sweep_time_ = now;
    std::erase_if(rows_, [now](const auto& row) {
      return row.second.use_count() == 1 && now - row.second->use_time >= kRowLifetime;
    });
  }
  const auto row = rows_.find({reader, {address.digest, address.file}});
  return row == rows_.end() ? nullptr : row->second.get();
}

std::vector<Reader> ReaderTable::list_nodes(const BlockRequest& request, std::size_t max_count,
                                            std::size_t fixed_count) {
  const Catalog& catalog = catalog_.get_catalog();
  if (std::exchange(sequence_number_, catalog.sequence_number) != catalog.sequence_number)
    nodes_ = Ownership(list_owning_nodes(catalog, catalog.get_site(host_name_)));
  const auto is_reader = [this](const ClusterNode& node) {
    return (includes_own_node_ || node.name != host_name_) && peers.is_healthy(node.address);
  };
  std::multimap<TimePoint, Reader> nodes;
  for (const NetworkAddress& node :
       nodes_.rank_nodes(request.fingerprint, max_count + rows_.size(), is_reader)) {
    const ReaderHealth* health =
        nodes.size() < fixed_count ? nullptr : find_health(node, request.address);
    nodes.emplace(
        health == nullptr
            ? TimePoint()
            : std::max({health->error_time,
                        health->unanswered_time ? health->probe_time : TimePoint(),
                        health->is_silent(loop.get_time()) ? *health->silence_time : TimePoint()}),
        node);
  }
  std::vector<Reader> readers;
  for (auto& [error_time, node] : nodes) {
    if (readers.size() < max_count) readers.push_back(std::move(node));
  }
  return readers;
}

Task<Result<Duration>> ReaderTable::probe_block(Reader reader, BlockRequest request,
                                                Duration max_age) {
  if (!reader) co_return co_await local_probe_.measure_latency(request, max_age);
  const std::string reply = CO_TRY(co_await peers.call_method(
      *reader, {.method = kProbeArrayMethod, .argument = encode_block_argument(request)}));
  co_return std::clamp<Duration>(ByteReader(to_bytes(reply)).read_value<Duration>(), 0s, 24h);
}

void ReaderTable::monitor_reader(const Reader& reader, const BlockRequest& request) {
  const std::shared_ptr<ReaderHealth> health = get_health(reader, request.address);
  if (std::exchange(health->is_monitored, true)) return;
  if (!health->silence_time) health->silence_time = loop.get_time();
  tasks_.spawn_task(apply_timeout(loop, wait_for_answer(reader, request), kMaxMonitorDuration,
                                  make_error(ErrorCode::kTimeout, "the reader answers no probe")),
                    [health](const Status& status) {
                      health->is_monitored = false;
                      health->has_answered = static_cast<bool>(status);
                      if (status) health->silence_time.reset();
                    });
}

Task<Status> ReaderTable::wait_for_answer(Reader reader, BlockRequest request) {
  while (!co_await probe_block(reader, request, /*max_age=*/kFailoverTarget))
    co_await sleep_for(loop, kFailoverTarget);
  co_return {};
}

// A probe that is cancelled before it is late says nothing about its reader.
ReaderProbe::~ReaderProbe() {
  if (is_pending() && health->unanswered_time == start_time_ &&
      table_.loop.get_time() - start_time_ < kMaxPromptProbeLatency)
    health->unanswered_time.reset();
}

void ReaderProbe::request_probe(bool is_urgent) {
  const TimePoint now = table_.loop.get_time();
  if (is_pending() ||
      (!(is_urgent && is_answering()) && now - health->probe_time < kReaderProbeInterval))
    return;
  if (nodes_) {
    // A node that answers must not wait behind those that fail, or its evidence would have gaps.
    const bool refutes_outage = success_time && nodes_->unanswered_time;
    if (!refutes_outage && (is_array_suspect() || !is_urgent) &&
        now - nodes_->probe_time < std::clamp(nodes_->latency, kNodeProbeInterval, kFailoverTarget))
      return;
    nodes_->probe_time = now;
    if (!nodes_->unanswered_time) nodes_->unanswered_time = now;
  }
  start_time_ = health->probe_time = now;
  if (!health->unanswered_time) health->unanswered_time = now;
  task_.spawn_task(table_.probe_block(reader, request_, now - creation_time_),
                   std::bind_front(&ReaderProbe::record_result, this));
}

bool ReaderProbe::is_answering() const {
  const TimePoint min_start_time = table_.loop.get_time() - kMaxPromptProbeLatency;
  return !health->has_failed_probe() &&
         health->unanswered_time.value_or(min_start_time) >= min_start_time &&
         (is_pending() ? start_time_ >= min_start_time : success_time || !is_array_suspect());
}

bool ReaderProbe::is_array_suspect() const {
  const TimePoint now = table_.loop.get_time();
  return nodes_ && std::max(now - nodes_->unanswered_time.value_or(now), nodes_->latency) >
                       kMaxPromptProbeLatency;
}

void ReaderProbe::record_result(const Result<Duration>& latency) {
  const TimePoint now = table_.loop.get_time();
  if (completion_ != nullptr) completion_->notify_all();
  success_time.reset();
  if (!latency) {
    health->probe_failure_time = now;
    return;
  }
  // A shared probe is older than this call.
  success_time = std::min(start_time_, now - *latency);
  if (health->has_failed_probe()) {
    health->recovery_time =
        now - health->probe_failure_time < kProbeFailureLifetime ? now : health->probe_failure_time;
  }
  const bool is_prompt = *latency <= kMaxPromptProbeLatency;
  settled_time = is_prompt ? now : now + kFailoverTarget;
  for (ReaderHealth* row : {health.get(), nodes_.get()}) {
    if (row == nullptr) continue;
    const Duration silence = now - std::exchange(row->unanswered_time, {}).value_or(now);
    // A prompt answer of one reader shows only that its earlier probe has hung.
    if (is_prompt ? row == nodes_.get() && silence >= kMinOutageDuration
                  : silence >= kMaxPromptProbeLatency + 2 * row->latency)
      row->recovery_time = now;
    row->latency = *latency;
  }
}

}  // namespace bootcache
