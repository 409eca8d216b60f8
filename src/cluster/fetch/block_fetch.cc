#include "cluster/fetch/block_fetch.h"

#include "cluster/fetch/node_router.h"
#include "cluster/rpc/failover_timing.h"
#include "cluster/transport/message_codec.h"
#include "common/log.h"

namespace bootcache {
namespace {

struct GracePolicy {
  Duration grace_period;  // From when the attempts became late.
  // From the other reader's recovery. After an outage of the whole array, the first reader needs it
  // for its next retry and, if it is a client's owner, for its own grace period.
  Duration recovery_period;
  Duration deadline;  // A read that has waited this long gets no grace_period.
};
constexpr GracePolicy kOwnerPolicy = {1250ms, 1250ms, 1750ms};
constexpr GracePolicy kClientPolicy = {1750ms, 2250ms, 3250ms};
// No desktop waits, so a read that is merely slow need not be repeated.
constexpr Duration kBackgroundGracePeriod = 15s;

constexpr Duration kUpdateInterval = 100ms;
constexpr Duration kBackgroundUpdateInterval = 500ms;
constexpr Duration kFirstQueryDelay = 1500ms;
constexpr Duration kQueryInterval = 500ms;
// Preloads can wait for idle array time for hours.
constexpr Duration kBackgroundQueryInterval = 2s;
// Exceeds the time between two requests to a node that refuses them.
constexpr Duration kRefusalLifetime = 2 * kFailoverTarget;

// A sector that hangs for every reader looks like several hung paths, and a daemon issues no read
// of a file that has too many hung ones. These limit the readers of one block, and the repeated
// reads of one reader, unless it has just delivered another block instead of a late reader.
constexpr std::ptrdiff_t kMaxLateReaderCount = 3;
constexpr int kMaxRepeatCount = 2;

constexpr std::size_t kMaxCandidateCount = 8;
// A probe costs less than a read, so more readers may fail that.
constexpr std::size_t kCandidatesPerError = 3;
constexpr Duration kTrialInterval = 2s;
constexpr Duration kLookupHitLifetime = 5s;

const GracePolicy& get_grace_policy(const BlockFetch::Context& context) {
  return context.array_source != nullptr ? kOwnerPolicy : kClientPolicy;
}

}  // namespace

std::optional<ReadState> BlockFetch::Context::find_remote_state(
    const Fingerprint& fingerprint) const {
  std::optional<ReadState> state;
  for (auto [fetch, end] = fetches_.equal_range(fingerprint); fetch != end; ++fetch) {
    for (const Attempt& attempt : fetch->attempts_) {
      if (!attempt.reader || !attempt.is_pending()) continue;
      if (!attempt.is_late()) return ReadState::kNormal;
      state = attempt.state;
    }
  }
  return state;
}

BlockFetch::BlockFetch(Context& context, const BlockRequest& request, Demand& demand,
                       LocalRead read_locally)
    : context_(context),
      request_(request),
      demand_(demand),
      read_locally_(std::move(read_locally)) {}

BlockFetch::~BlockFetch() {
  for (Attempt& attempt : attempts_) {
    if (attempt.repeat_health) --attempt.repeat_health->repeat_count;
  }
}

bool BlockFetch::has_failed(const Reader& reader) const {
  const ReaderHealth* health = context_.table.find_health(reader, request_.address);
  return health != nullptr && health->has_failed();
}

bool BlockFetch::has_recent_lookup_hit(const Reader& reader) const {
  const ReaderHealth* health = context_.table.find_health(reader, request_.address);
  return health != nullptr && loop_.get_time() < health->lookup_end_time;
}

void BlockFetch::record_lookup_hit(const Reader& reader) {
  context_.table.get_health(reader, request_.address)->lookup_end_time =
      loop_.get_time() + kLookupHitLifetime;
}

std::optional<Reader> BlockFetch::find_replacement(const Reader& reader) {
  ReaderHealth* health = context_.table.find_health(reader, request_.address);
  if (health == nullptr || !health->has_failed()) return std::nullopt;
  const TimePoint now = loop_.get_time();
  // A trial delays a desktop's read, so the reader must first answer a probe.
  if (now >= health->trial_time && !health->is_monitored) {
    health->trial_time = now + kTrialInterval;
    return std::nullopt;
  }
  ReaderTable& table = context_.table;
  const auto nodes = table.list_nodes(request_, kMaxCandidateCount, kCandidateNodeCount);
  // Otherwise each further failed node would cost each failed owner a grace period.
  for (const Reader& node : nodes) {
    const ReaderHealth* row = table.find_health(node, request_.address);
    if (context_.array_source != nullptr && (row == nullptr || !row->has_answered))
      table.monitor_reader(node, request_);
  }
  for (const Reader& node : nodes) {
    const ReaderHealth* row = table.find_health(node, request_.address);
    if (node == reader ||
        (row != nullptr && (now - row->error_time < kTrialInterval || row->is_silent(now))))
      continue;
    // A local read serves no other client, so any node that is known to work precedes it.
    if (!health->is_replaced_locally || (row != nullptr && row->is_working())) return node;
  }
  return health->is_replaced_locally && may_read_locally ? std::optional(Reader()) : std::nullopt;
}

void BlockFetch::start_round(const Reader& reader, int max_error_count) {
  if (first_reader_) cancel_attempt(first_reader_);
  attempts_.remove_if([](const Attempt& attempt) { return !attempt.is_pending(); });
  first_reader_ = reader;
  remaining_error_count_ = max_error_count;
}

BlockFetch::Attempt& BlockFetch::start_attempt(const Reader& reader, std::optional<Read> read) {
  end_search();
  if (Attempt* attempt = find_attempt(reader);
      attempt != nullptr && attempt->is_pending() && !reader)
    return *attempt;
  cancel_attempt(reader);
  Attempt& attempt = attempts_.emplace_back();
  attempt.reader = reader;
  ++attempt_count_;
  attempt.start_time = loop_.get_time();
  if (reader != first_reader_) attempt.event_time = attempt.start_time;
  if (reader && !is_linked()) context_.fetches_.insert(*this);
  if (!read) {
    BlockRequest request = make_request();
    request.is_delegated = reader && (reader != first_reader_ || context_.array_source != nullptr);
    request.crosses_link &= reader == first_reader_ || !reader;
    read.emplace(reader ? context_.table.peers.fetch_block(*reader, request, demand_)
                        : read_locally_(request));
  }
  attempt.read.spawn_task(std::move(*read),
                          std::bind_front(&BlockFetch::finish_attempt, this, &attempt));
  return attempt;
}

void BlockFetch::cancel_attempt(const Reader& reader) {
  attempts_.remove_if([&](Attempt& attempt) {
    if (attempt.reader == reader) stop_attempt(attempt);
    return attempt.reader == reader;
  });
}

void BlockFetch::add_lookup(Read lookup) {
  lookups_.spawn_task(std::move(lookup), [this](Result<FetchedBlock> fetched) {
    if (fetched && !result) {
      result = std::move(fetched);
      if (first_reader_) record_lookup_hit(first_reader_);
    }
    events_.notify_all();
  });
}

void BlockFetch::update_clock() {
  const TimePoint now = loop_.get_time();
  const Duration elapsed_time =
      std::min(now - std::exchange(clock_time_, now), kMinHeartbeatTimeout);
  if (!demand_.get_priority().is_awaited()) return;
  wait_duration_ += elapsed_time;
  for (Attempt& attempt : attempts_) {
    if (!attempt.has_reply || attempt.state == ReadState::kCached || !attempt.query.is_empty())
      attempt.transfer_duration += elapsed_time;
  }
}

bool BlockFetch::update_attempts() {
  if (result) return false;
  if (demand_.get_priority().is_speculative())
    return std::ranges::any_of(attempts_, &Attempt::is_pending);
  bool has_pending_attempt = false;
  bool are_all_late = true;
  for (Attempt& attempt : attempts_) {
    if (!attempt.is_pending()) continue;
    update_state(attempt);
    has_pending_attempt = true;
    are_all_late &= attempt.is_late();
  }
  if (!are_all_late) {
    end_search();
    return true;
  }
  was_late_ = true;
  if (!search_time_) search_time_ = loop_.get_time();
  if (!has_pending_attempt) return replace_failed_readers();
  replace_late_readers();
  return !result;
}

Error BlockFetch::get_error() const {
  Error error{ErrorCode::kUnavailable,
              "no node delivered the block: " + request_.address.to_string()};
  bool has_error = false;
  for (const Attempt& attempt : attempts_) {
    if (attempt.error && (!std::exchange(has_error, true) || !attempt.reader))
      error = *attempt.error;
  }
  return error;
}

Duration BlockFetch::get_hang_duration() const {
  const bool is_at_limit =
      std::ranges::count_if(attempts_, &Attempt::is_pending) >= kMaxLateReaderCount;
  return is_at_limit && search_time_ ? loop_.get_time() - *search_time_ : Duration();
}

BlockRequest BlockFetch::make_request() const {
  BlockRequest request = request_;
  request.wait_duration = get_wait_duration();
  return request;
}

Duration BlockFetch::get_wait_duration() const {
  return std::max(request_.wait_duration, demand_.get_priority().failover_duration) +
         wait_duration_;
}

Duration BlockFetch::get_failover_duration() const {
  if (attempt_count_ > 1 || (*result)->origin != BlockOrigin::kArray) return wait_duration_;
  // A longer wait for one reader was for the whole array.
  return was_late_ ? std::min(wait_duration_, kFirstQueryDelay + kQueryInterval) : Duration();
}

Duration BlockFetch::get_interval() const {
  return demand_.get_priority().is_preload() ? kBackgroundUpdateInterval : kUpdateInterval;
}

BlockFetch::Attempt* BlockFetch::find_attempt(const Reader& reader) {
  const auto attempt = std::ranges::find(attempts_, reader, &Attempt::reader);
  return attempt == attempts_.end() ? nullptr : &*attempt;
}

void BlockFetch::stop_attempt(Attempt& attempt) {
  attempt.query.cancel_tasks();
  if (const auto health = std::exchange(attempt.repeat_health, {})) --health->repeat_count;
}

void BlockFetch::finish_attempt(Attempt* attempt, Result<FetchedBlock> fetched) {
  events_.notify_all();
  stop_attempt(*attempt);
  if (result && *result) return;
  if (fetched) record_delivery(*attempt, *fetched);
  // The end of the fetch would discard the block of another reader.
  const bool is_only_attempt = std::ranges::count_if(attempts_, &Attempt::is_pending) == 1;
  if (fetched || (fetched.error().code == ErrorCode::kDeclined && is_only_attempt)) {
    result = std::move(fetched);
    return;
  }
  attempt->error = std::move(fetched.error());
  attempt->event_time = loop_.get_time();
  --remaining_error_count_;
  if (attempt->reader != first_reader_)
    context_.table.get_health(attempt->reader, request_.address)->error_time = loop_.get_time();
}

void BlockFetch::record_delivery(const Attempt& winner, const FetchedBlock& fetched) {
  // A cached block says nothing about the winner's path, but a probe has preceded its request.
  const bool is_cached =
      fetched.origin == BlockOrigin::kNodeMemory || fetched.origin == BlockOrigin::kNodeDisk;
  if (is_cached && attempts_.size() == 1) return;
  ReaderTable& table = context_.table;
  const TimePoint now = loop_.get_time();
  if (ReaderHealth* health = table.find_health(winner.reader, request_.address);
      health != nullptr && !is_cached) {
    health->failure_count = 0;
    health->failure_time = health->error_time = health->lookup_end_time = {};
    health->has_delivered = true;
    health->silence_time.reset();
  }
  for (const Attempt& attempt : attempts_) {
    if (&attempt == &winner) break;
    if (!attempt.is_late() && !attempt.error) continue;
    const auto health = table.get_health(attempt.reader, request_.address);
    if (attempt.start_time >= health->failure_time) {
      health->failure_time = now;
      if (++health->failure_count == 2) {
        log_warning("array_reader_replaced", "reader={} {}",
                    attempt.reader ? attempt.reader->to_string() : "local",
                    request_.address.to_string());
      }
    }
    health->error_time = now;
    health->trial_time = now + kTrialInterval;
    health->is_replaced_locally = !winner.reader;
    health->has_answered = false;
    if (health->has_failed()) table.monitor_reader(attempt.reader, request_);
    if (is_cached) continue;
    const auto winner_health = table.get_health(winner.reader, request_.address);
    winner_health->replacement_time = now;
    winner_health->latency = now - winner.start_time - fetched.array_queue_time;
  }
}

void BlockFetch::update_state(Attempt& attempt) {
  const TimePoint now = loop_.get_time();
  const Duration age = now - attempt.start_time;
  if (!attempt.reader) {
    attempt.state = context_.array_source != nullptr
                        ? context_.array_source->get_read_state(request_)
                    : age >= kFailoverTarget ? ReadState::kOverdue
                                             : ReadState::kNormal;
    return;
  }
  if (attempt.refusal_time && now - *attempt.refusal_time < kRefusalLifetime) {
    attempt.query.cancel_tasks();
    attempt.state = ReadState::kOverdue;
    attempt.transfer_duration = {};
    return;
  }
  // A client judges the link of its first reader itself.
  if (attempt.reader != first_reader_ && attempt.transfer_duration >= kFirstQueryDelay)
    attempt.state = ReadState::kOverdue;
  const Priority& priority = demand_.get_priority();
  const bool is_urgent = attempt.reader != first_reader_ || is_suspect(attempt);
  if (!is_urgent && (priority.is_awaited() ? get_wait_duration() < kFirstQueryDelay
                                           : age < kBackgroundGracePeriod)) {
    return;
  }
  // A read is overdue after 500 ms, and the desktop may have little time left.
  const Duration interval = age < kFailoverTarget   ? kUpdateInterval
                            : priority.is_awaited() ? kQueryInterval
                                                    : kBackgroundQueryInterval;
  if (!attempt.query.is_empty() || now - attempt.event_time < interval) return;
  attempt.event_time = now;
  query_state(attempt);
}

void BlockFetch::query_state(Attempt& attempt) {
  attempt.query.spawn_task(
      context_.table.peers.call_method(*attempt.reader,
                                       {.method = kReadStateMethod,
                                        .argument = encode_block_argument(request_),
                                        .read_class = demand_.get_priority().read_class}),
      [this, &attempt](const Result<std::string>& reply) {
        if (!reply) return;
        attempt.has_reply = true;
        attempt.state = ByteReader(to_bytes(*reply)).read_value<ReadState>();
        // Probes for every queued preload would add to a slow array's load.
        if (attempt.state == ReadState::kSlowPath && !demand_.get_priority().is_awaited())
          attempt.state = ReadState::kNormal;
        if (attempt.state != ReadState::kCached) attempt.transfer_duration = {};
        events_.notify_all();
      });
}

// Returns false if cancelling `attempt` ensures that its reader does not read the block.
bool BlockFetch::is_issued(const Attempt& attempt) const {
  return attempt.is_pending() && (attempt.reader || context_.array_source == nullptr ||
                                  context_.array_source->has_issued_read(request_.fingerprint));
}

bool BlockFetch::is_suspect(const Attempt& attempt) const {
  const ReaderHealth* health = context_.table.find_health(attempt.reader, request_.address);
  return health != nullptr && health->is_suspect();
}

// All daemons follow the ranking, so that their requests coalesce.
void BlockFetch::list_candidates(std::size_t max_count) {
  const TimePoint now = loop_.get_time();
  if (!candidates_.empty() && now - candidate_time_ < kFailoverTarget) return;
  candidate_time_ = now;
  std::vector<Reader> readers = context_.table.list_nodes(
      request_, max_count + 1,
      /*fixed_count=*/max_count > kCandidatesPerError ? kCandidateNodeCount : 0);
  std::erase(readers, first_reader_);
  // A client's own path comes third, because its read serves no other client.
  if (may_read_locally && first_reader_)
    readers.insert(readers.begin() + (readers.empty() || attempts_.size() > 1 ? 0 : 1), Reader());
  readers.resize(std::min(readers.size(), max_count));
  readers.insert(readers.begin(), first_reader_);
  std::list<ReaderProbe> old_candidates = std::exchange(candidates_, {});
  for (const Reader& reader : readers) {
    const auto old = std::ranges::find(old_candidates, reader, &ReaderProbe::reader);
    if (old == old_candidates.end()) {
      candidates_.emplace_back(context_.table, reader, request_, &events_);
    } else {
      candidates_.splice(candidates_.end(), old_candidates, old);
    }
  }
}

Duration BlockFetch::get_grace_period() const {
  const GracePolicy& policy = get_grace_policy(context_);
  const bool is_needed = std::ranges::any_of(attempts_, [this](const Attempt& attempt) {
    return attempt.is_pending() && !is_suspect(attempt) && !attempt.refusal_time;
  });
  if (!is_needed) return {};
  if (!demand_.get_priority().is_awaited()) return kBackgroundGracePeriod;
  return get_wait_duration() < policy.deadline ? policy.grace_period : Duration();
}

BlockFetch::Evidence BlockFetch::check_evidence(const ReaderProbe& candidate,
                                                std::ptrdiff_t issued_count,
                                                TimePoint evidence_time) {
  const TimePoint now = loop_.get_time();
  const Attempt* previous = find_attempt(candidate.reader);
  if (previous != nullptr &&
      (previous->is_pending() || now - previous->event_time < kMaxFetchRetryDelay))
    return Evidence::kExcluded;
  const ReaderHealth& health = *candidate.health;
  const bool is_replacing =
      health.replacement_time >= std::max(*search_time_, health.probe_failure_time) &&
      now - health.replacement_time < kFailoverTarget &&
      now >= candidate.get_recovery_time() + get_grace_policy(context_).recovery_period;
  if (!is_replacing) {
    if ((issued_count >= kMaxLateReaderCount && health.replacement_time == TimePoint()) ||
        (issued_count > 0 && health.repeat_count >= kMaxRepeatCount)) {
      return Evidence::kExcluded;
    }
    if (candidate.success_time < evidence_time) return Evidence::kMissing;
    if (now < candidate.settled_time) return Evidence::kExcluded;
  }
  const bool needs_prompt_reader = std::ranges::any_of(attempts_, [](const Attempt& attempt) {
    return attempt.is_pending() && attempt.state == ReadState::kSlowPath;
  });
  return needs_prompt_reader && health.latency > kMaxPromptProbeLatency ? Evidence::kSlow
                                                                        : Evidence::kSufficient;
}

void BlockFetch::replace_late_readers() {
  const TimePoint now = loop_.get_time();
  const GracePolicy& policy = get_grace_policy(context_);
  const TimePoint grace_end_time = *search_time_ + get_grace_period();
  if (now < grace_end_time - policy.grace_period) return;
  const auto issued_count =
      std::ranges::count_if(attempts_, std::bind_front(&BlockFetch::is_issued, this));
  list_candidates(kMaxCandidateCount);
  ReaderProbe* failing_node = nullptr;  // The one whose probe is the oldest.
  for (ReaderProbe& candidate : candidates_) {
    const TimePoint recovery_end_time = candidate.get_recovery_time() + policy.recovery_period;
    const TimePoint evidence_time = std::max(grace_end_time, recovery_end_time);
    const Evidence evidence = check_evidence(candidate, issued_count, evidence_time);
    if (evidence == Evidence::kSufficient) return start_replacement(candidate, issued_count > 0);
    if (evidence == Evidence::kSlow) candidate.request_probe();
    if (evidence != Evidence::kMissing) continue;
    // The nodes share one rate of probes, which the first ones must not use up with errors.
    if (candidate.reader && candidate.health->has_failed_probe()) {
      if (!candidate.is_pending() &&
          (failing_node == nullptr ||
           candidate.health->probe_time < failing_node->health->probe_time))
        failing_node = &candidate;
      continue;
    }
    candidate.request_probe(/*is_urgent=*/now >= evidence_time);
    if (candidate.is_answering() && recovery_end_time <= std::max(now, grace_end_time)) return;
  }
  if (failing_node != nullptr) failing_node->request_probe();
}

void BlockFetch::start_replacement(const ReaderProbe& candidate, bool is_repeated) {
  for (Attempt& attempt : attempts_) {
    if (!is_issued(attempt)) attempt.read.cancel_tasks();
  }
  // The start of the attempt destroys `candidate`.
  const std::shared_ptr<ReaderHealth> health = candidate.health;
  Attempt& attempt = start_attempt(Reader(candidate.reader));
  if (is_repeated && attempt.is_pending()) ++(attempt.repeat_health = health)->repeat_count;
}

bool BlockFetch::replace_failed_readers() {
  const TimePoint now = loop_.get_time();
  if (candidates_.empty())
    list_candidates(kCandidatesPerError * std::max(remaining_error_count_, 0));
  bool is_probing = false;
  for (ReaderProbe& candidate : candidates_) {
    const Attempt* previous = find_attempt(candidate.reader);
    if (previous != nullptr && previous->error) continue;
    // This process's own attempt tells damage from an outage.
    const bool is_first_reader = candidate.reader == first_reader_;
    if (remaining_error_count_ <= 0 && !is_first_reader) break;
    ReaderHealth& health = *candidate.health;
    if (!candidate.reader || is_first_reader || candidate.success_time ||
        now - health.replacement_time < kFailoverTarget) {
      return start_attempt(Reader(candidate.reader)).is_pending() || update_attempts();
    }
    if (remaining_error_count_ == 1 && now - health.error_time < kTrialInterval) continue;
    if (health.probe_failure_time < *search_time_) candidate.request_probe(/*is_urgent=*/true);
    if (!candidate.is_pending()) continue;
    is_probing = true;
    if (candidate.is_answering()) break;
  }
  return is_probing;
}

void BlockFetch::end_search() {
  search_time_.reset();
  candidates_.clear();
}

}  // namespace bootcache
