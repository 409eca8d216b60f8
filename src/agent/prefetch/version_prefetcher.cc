#include "agent/prefetch/version_prefetcher.h"

#include "common/async/async.h"

namespace bootcache {
namespace {

// A writer's host exchanges blocks with the plan's owner at the minimum interval. The others do so
// at random times, and the more hosts there are, the more rarely, which bounds the owner's load.
constexpr Duration kMinExchangeInterval = 20ms;
constexpr Duration kExchangeIntervalPerHost = 700us;
constexpr Duration kMaxExchangeInterval = 1s;
// The fastest followers of each branch, its writer included, read as far ahead as the writer does.
// Whichever waits least then writes.
constexpr std::uint32_t kMinCandidateCount = 2;
constexpr std::uint32_t kMaxCandidateCount = 4;
constexpr std::uint32_t kFollowersPerCandidate = 6;

}  // namespace

VersionPrefetcher::VersionPrefetcher(PrefetchContext& context, const VersionKey& key,
                                     VersionReader& reader)
    : context_(context),
      read_around_(context.runtime.loop, context.cluster, reader),
      loader_(context.runtime, reader, read_around_),
      frontier_(context.runtime.loop),
      version_{key, reader, loader_, read_around_, frontier_},
      update_requested_(context.runtime.loop) {}

std::unique_ptr<DesktopPrefetcher> VersionPrefetcher::make_desktop_prefetcher() {
  return std::make_unique<DesktopPrefetcher>(context_, version_);
}

void VersionPrefetcher::add_desktop(std::unique_ptr<DesktopPrefetcher> desktop, bool is_new_boot) {
  if (is_new_boot) desktop->start_recording();
  desktops_.push_back(std::move(desktop));
  if (is_new_boot && context_.options.use_readahead) loader_.load_map();
  if (context_.options.use_profiles && lookup_scope_.is_empty())
    lookup_scope_.spawn_task(find_plans());
}

void VersionPrefetcher::observe_reads(DesktopPrefetcher& desktop, const ReadReport& report) {
  desktop.observe_reads(report);
  if (version_.final_append || (!report.reads.empty() && desktop.needs_plan_updates()))
    request_update();
}

void VersionPrefetcher::remove_desktop(DesktopPrefetcher& desktop) {
  desktop.stop_recording();
  if (version_.final_append) request_update();
  if (offering_desktop_ == &desktop) offering_desktop_ = nullptr;
  std::erase_if(desktops_, [&](const auto& entry) { return entry.get() == &desktop; });
}

void VersionPrefetcher::stop_recordings() {
  for (const auto& desktop : desktops_) desktop->stop_recording();
}

void VersionPrefetcher::request_update() {
  needs_update_ = true;
  update_requested_.notify_all();
}

Task<> VersionPrefetcher::find_plans() {
  // A boot that ends before the lookup does is recorded too.
  version_.plans.own = context_.plans.open_replica(version_.key);
  version_.plans = co_await context_.plans.find_plans(version_.key);
  for (const auto& desktop : desktops_) desktop->start_plan();
  if (update_scope_.is_empty()) update_scope_.spawn_task(update_plan());
}

Task<> VersionPrefetcher::update_plan() {
  EventLoop& loop = context_.runtime.loop;
  Duration idle_interval{};
  while (true) {
    while (!std::exchange(needs_update_, false)) co_await update_requested_.wait_for_notification();
    const std::uint64_t revision = version_.plans.own->get_plan()->get_revision();
    const bool is_writing = co_await exchange_blocks();
    // A plan that has stopped growing is polled ever more rarely.
    const bool has_grown = version_.plans.own->get_plan()->get_revision() != revision;
    idle_interval = has_grown ? 0s : idle_interval + kMinExchangeInterval;
    const Duration interval = std::clamp<Duration>(
        context_.catalog.get_catalog().hosts.size() * kExchangeIntervalPerHost + idle_interval,
        kMinExchangeInterval, kMaxExchangeInterval);
    const double jitter = std::uniform_real_distribution(0.5, 1.5)(context_.runtime.random);
    co_await sleep_for(
        loop, is_writing ? kMinExchangeInterval : from_seconds(jitter * to_seconds(interval)));
  }
}

Task<bool> VersionPrefetcher::exchange_blocks() {
  if (version_.final_append)
    static_cast<void>(co_await sync_plan(*std::exchange(version_.final_append, std::nullopt)));
  // Only a plan that has just arrived shows whether a boot is ahead of its writer.
  if (std::ranges::none_of(desktops_, &DesktopPrefetcher::is_writing))
    static_cast<void>(co_await sync_plan());
  PlanAppend append;
  offering_desktop_ = select_writer(append);
  if (offering_desktop_ == nullptr) co_return false;
  const Result<bool> is_accepted = co_await sync_plan(append);
  if (is_accepted && offering_desktop_ != nullptr)
    offering_desktop_->handle_append_reply(append, *is_accepted);
  co_return is_accepted.value_or(false);
}

Task<Result<bool>> VersionPrefetcher::sync_plan(PlanAppend append) {
  const std::shared_ptr<PlanReplica> replica = version_.plans.own;
  FollowerReport report;
  const DesktopPrefetcher* const follower = select_follower(report);
  const PlanSyncReply reply = CO_TRY(co_await replica->sync_with_owner(std::move(append), report));
  frontier_.observe_plan(*replica->get_plan(), reply.rank.host_count);
  const std::uint32_t candidate_count = std::clamp(reply.rank.host_count / kFollowersPerCandidate,
                                                   kMinCandidateCount, kMaxCandidateCount);
  for (const auto& desktop : desktops_) {
    desktop->record_rank(desktop.get() == follower &&
                         reply.rank.faster_host_count < candidate_count);
    desktop->review_plan();
  }
  co_return reply.is_writer;
}

const DesktopPrefetcher* VersionPrefetcher::select_follower(FollowerReport& report) {
  const DesktopPrefetcher* selected = nullptr;
  for (const auto& desktop : desktops_) {
    const std::optional<FollowerReport> offer = desktop->make_follower_report();
    if (!offer ||
        (selected != nullptr && offer->microseconds_per_block >= report.microseconds_per_block))
      continue;
    selected = desktop.get();
    report = *offer;
  }
  if (selected != nullptr && host_id_ == 0) host_id_ = context_.runtime.random();
  if (selected != nullptr) report.host_id = host_id_;
  return selected;
}

DesktopPrefetcher* VersionPrefetcher::select_writer(PlanAppend& append) {
  DesktopPrefetcher* selected = nullptr;
  for (const auto& desktop : desktops_) {
    std::optional<PlanAppend> offer = desktop->make_append();
    if (!offer || (selected != nullptr && offer->blocks.size() <= append.blocks.size())) continue;
    selected = desktop.get();
    append = std::move(*offer);
  }
  return selected;
}

}  // namespace bootcache
