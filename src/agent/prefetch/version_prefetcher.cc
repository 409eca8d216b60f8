#include "agent/prefetch/version_prefetcher.h"

#include "common/async/async.h"

namespace bootcache {
namespace {

// Hosts that fetch a leader's new block at the same time fill its owner's link, and the leader's
// next miss waits behind their copies. Hosts without a leader therefore poll the log at random
// times, and the more hosts there are, the more rarely (journal/fan-out.md).
constexpr Duration kMinExchangeInterval = 50ms;
constexpr Duration kExchangeIntervalPerHost = 2ms;
constexpr Duration kMaxExchangeInterval = 2s;

}  // namespace

VersionPrefetcher::MapPredictor::MapPredictor(const ImageGeometry& geometry)
    : page_count_(std::min(geometry.get_page_count(), kMaxPrefetchedPageCount)) {}

std::optional<Candidate> VersionPrefetcher::MapPredictor::peek_candidate() const {
  if (next_index_ == page_count_) return std::nullopt;
  return Candidate{next_index_, kMapPageRank, CandidateKind::kMapPage};
}

VersionPrefetcher::VersionPrefetcher(PrefetchContext& context, const VersionKey& key,
                                     VersionReader& reader)
    : context_(context),
      read_around_(context.runtime.loop, context.cluster, reader),
      fetcher_(context.runtime, context.scheduler, reader, read_around_),
      live_profile_(context.cluster, key.digest),
      version_{key, fetcher_, read_around_, live_profile_},
      map_predictor_(reader.get_geometry()),
      map_source_{{},
                  map_predictor_,
                  [this](const Candidate& candidate) {
                    return fetcher_.try_start_fetch(candidate,
                                                    {.read_class = ReadClass::kPrefetch});
                  }},
      boot_activity_(context.runtime.loop) {}

std::unique_ptr<DesktopPrefetcher> VersionPrefetcher::make_desktop_prefetcher() {
  return std::make_unique<DesktopPrefetcher>(context_, version_);
}

void VersionPrefetcher::add_desktop(std::unique_ptr<DesktopPrefetcher> desktop, bool is_new_boot) {
  if (is_new_boot) desktop->start_recording();
  desktops_.push_back(std::move(desktop));
  if (is_new_boot && context_.options.use_readahead)
    context_.scheduler.activate_source(map_source_);
  if (!context_.options.use_profiles) return;
  if (load_scope_.is_empty()) load_scope_.spawn_task(load_known_profile());
  if (exchange_scope_.is_empty()) exchange_scope_.spawn_task(exchange_live_profile());
}

void VersionPrefetcher::observe_reads(DesktopPrefetcher& desktop, const ReadReport& report) {
  desktop.observe_reads(report);
  if (!desktop.is_recording_boot() || report.reads.empty()) return;
  has_boot_activity_ = true;
  boot_activity_.notify_all();
}

void VersionPrefetcher::remove_desktop(DesktopPrefetcher& desktop) {
  desktop.stop_recording();
  std::erase_if(desktops_, [&](const auto& entry) { return entry.get() == &desktop; });
}

void VersionPrefetcher::start_optional_fetch(std::uint64_t block_index) {
  fetcher_.start_optional_fetch(block_index);
}

void VersionPrefetcher::stop_recordings() {
  for (const auto& desktop : desktops_) desktop->stop_recording();
}

Task<> VersionPrefetcher::load_known_profile() {
  version_.known_profile = co_await context_.profiles.get_profile(version_.key);
  for (const auto& desktop : desktops_) {
    if (desktop->is_recording_boot() && !desktop->has_read()) desktop->start_known_profile();
  }
  context_.scheduler.start_fetches();
}

Task<> VersionPrefetcher::exchange_live_profile() {
  EventLoop& loop = context_.runtime.loop;
  while (true) {
    while (!std::exchange(has_boot_activity_, false))
      co_await boot_activity_.wait_for_notification();
    const TimePoint start_time = loop.get_time();
    const bool is_granted =
        co_await live_profile_.exchange_blocks(find_leadership_candidate() != nullptr);
    const Duration interval =
        std::clamp<Duration>(context_.catalog.get_catalog().hosts.size() * kExchangeIntervalPerHost,
                             kMinExchangeInterval, kMaxExchangeInterval);
    for (const auto& desktop : desktops_) desktop->review_profiles(start_time);
    context_.scheduler.start_fetches();

    DesktopPrefetcher* candidate = find_leadership_candidate();
    if (candidate != nullptr && is_granted) candidate->start_leading();
    const bool is_leaderless =
        candidate == nullptr && std::ranges::none_of(desktops_, &DesktopPrefetcher::is_leading);
    const double jitter = std::uniform_real_distribution(0.5, 1.5)(context_.runtime.random);
    co_await sleep_for(
        loop, is_leaderless ? from_seconds(jitter * to_seconds(interval)) : kMinExchangeInterval);
  }
}

DesktopPrefetcher* VersionPrefetcher::find_leadership_candidate() {
  const auto desktop = std::ranges::find_if(desktops_, &DesktopPrefetcher::should_lead);
  return desktop == desktops_.end() ? nullptr : desktop->get();
}

}  // namespace bootcache
