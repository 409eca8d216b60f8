#include "agent/prefetch/version_prefetcher.h"

#include "common/async/async.h"
#include "common/log.h"

namespace bootcache {
namespace {

constexpr Duration kFastExchangeInterval = 50ms;
constexpr Duration kSlowExchangeInterval = 200ms;
// While the log grows, every follower depends on a leader whose misses share their links.
constexpr Duration kThrottleDuration = 1s;
// Until leaders have read this many blocks, any boot counts as the first: theirs may have been
// probes.
constexpr std::uint64_t kMinLedBlockCount = 64;

// Hosts that request a leader's new block at the same time fill its owner's link, and the leader's
// next miss waits behind their copies. Each host therefore stays a random time behind the log
// (journal/fan-out.md). It can afford about as long as the leader had run before its first boot.
Duration draw_prefetch_lag(std::size_t host_count, std::uint64_t logged_block_count,
                           Random& random) {
  constexpr std::size_t kMaxHostCountWithoutLag = 16;
  constexpr Duration kLagPerHost = 30ms;
  constexpr Duration kBaseLag = 600ms;
  constexpr Duration kLagPerLoggedBlock = 2ms;
  constexpr Duration kMaxLag = 4s;
  if (host_count <= kMaxHostCountWithoutLag) return 0s;
  const Duration max_lag =
      std::min<Duration>({kBaseLag + logged_block_count * kLagPerLoggedBlock,
                          (host_count - kMaxHostCountWithoutLag) * kLagPerHost, kMaxLag});
  return from_seconds(std::uniform_real_distribution()(random) * to_seconds(max_lag));
}

}  // namespace

VersionPrefetcher::VersionPrefetcher(const Dependencies& dependencies, VersionReader& reader)
    : dependencies_(dependencies),
      reader_(reader),
      queue_(dependencies.runtime, reader),
      profile_(queue_),
      boot_activity_(dependencies.runtime.loop) {}

std::unique_ptr<BootPrefetcher> VersionPrefetcher::make_boot_prefetcher() {
  return std::make_unique<BootPrefetcher>(BootPrefetcher::Dependencies{
      dependencies_.runtime.loop, queue_, profile_, dependencies_.budget, dependencies_.options});
}

void VersionPrefetcher::add_desktop(std::unique_ptr<BootPrefetcher> desktop,
                                    const BaseImageOptions& options) {
  BootPrefetcher& added_desktop = *desktops_.emplace_back(std::move(desktop));
  if (!options.is_new_boot) return;
  const VersionKey version{options.image_name, options.digest, options.size_bytes};
  added_desktop.start_boot([this, version](BlockIndexes blocks) {
    dependencies_.profiles.add_recording({.version = version, .blocks = std::move(blocks)});
  });
  if (scope_.is_empty()) scope_.spawn_task(maintain_profile(version));
}

void VersionPrefetcher::observe_reads(BootPrefetcher& desktop, std::span<const ByteRange> reads) {
  if (desktop.is_booting()) {
    has_boot_activity_ = true;
    boot_activity_.notify_all();
  }
  desktop.observe_reads(reads);
}

void VersionPrefetcher::remove_desktop(BootPrefetcher& desktop) {
  desktop.finish_boot();
  std::erase_if(desktops_, [&](const auto& entry) { return entry.get() == &desktop; });
  if (desktops_.empty()) queue_.clear_queue();
}

void VersionPrefetcher::finish_boots() {
  for (const auto& desktop : desktops_) desktop->finish_boot();
}

Task<> VersionPrefetcher::maintain_profile(VersionKey version) {
  const auto known_profile = co_await dependencies_.profiles.get_profile(version);
  if (!co_await is_superseded(*known_profile))
    profile_.append_blocks(known_profile->boot_blocks.get_blocks());
  initial_block_count_ = profile_.get_block_count();

  while (true) {
    while (!std::exchange(has_boot_activity_, false))
      co_await boot_activity_.wait_for_notification();
    const bool is_changing = co_await exchange_profile();
    co_await sleep_for(dependencies_.runtime.loop,
                       is_changing ? kFastExchangeInterval : kSlowExchangeInterval);
  }
}

// A patch moves files, so the boots of other versions list blocks that no desktop reads. They are
// used only until this version has a substantial profile (journal/thousand-hosts.md).
Task<bool> VersionPrefetcher::is_superseded(const KnownProfile& profile) {
  const std::size_t block_count = profile.boot_blocks.get_blocks().size();
  if (!profile.is_inherited || block_count == 0) co_return false;
  const Result<ProfileReply> reply = co_await call_log_owner({.digest = reader_.get_digest()});
  co_return reply && reply->cursor.block_count >= block_count / 2;
}

Task<Result<ProfileReply>> VersionPrefetcher::call_log_owner(const ProfileRequest& request) {
  const MethodCall call{.method = kExchangeProfileMethod,
                        .argument = encode_profile_request(request)};
  const std::string reply = CO_TRY(co_await dependencies_.cluster.call_owner(request.digest, call));
  co_return decode_profile_reply(reply);
}

Task<bool> VersionPrefetcher::exchange_profile() {
  const TimePoint start_time = dependencies_.runtime.loop.get_time();
  const ProfileRequest request{.digest = reader_.get_digest(),
                               .cursor = cursor_,
                               .requests_leadership = find_leadership_candidate() != nullptr,
                               .new_blocks = profile_.take_unshared_blocks()};
  const Result<ProfileReply> owner_reply = co_await call_log_owner(request);

  // A host that reaches no node has no other boots to follow, so it grants leadership itself.
  const ProfileReply local_reply{
      .cursor = cursor_,
      .grants_leadership = request.requests_leadership,
      .grant_count = grant_count_ + (request.requests_leadership ? 1 : 0)};
  const ProfileReply reply = owner_reply.value_or(local_reply);
  append_shared_blocks(reply);
  grant_count_ = reply.grant_count;
  led_block_count_ = std::max(led_block_count_ + request.new_blocks.size(), cursor_.block_count);
  for (const auto& desktop : desktops_) desktop->review_unlisted_blocks(start_time);

  BootPrefetcher* candidate = find_leadership_candidate();
  if (candidate != nullptr && reply.grants_leadership) {
    const Catalog& catalog = dependencies_.catalog.get_catalog();
    candidate->grant_role(candidate->select_role(get_leadership_state()),
                          dependencies_.runtime.random(),
                          dependencies_.options.readahead_bonus.value_or(get_leader_bonus(
                              catalog.hosts.size(), catalog.array_reads_per_second)));
  }
  co_return candidate != nullptr || !reply.new_blocks.empty();
}

void VersionPrefetcher::append_shared_blocks(const ProfileReply& reply) {
  const bool is_new_log = std::exchange(cursor_, reply.cursor).log_id != reply.cursor.log_id;
  if (is_new_log) {
    prefetch_lag_ = draw_prefetch_lag(dependencies_.catalog.get_catalog().hosts.size(),
                                      cursor_.block_count, dependencies_.runtime.random);
  }
  if (reply.new_blocks.empty()) return;
  for (const SharedBlock block : reply.new_blocks) profile_.append_shared_block(block);
  // If a stored or learned profile lists most of the log, no boot depends on the leader.
  const bool is_log_redundant =
      profile_.get_block_count() - initial_block_count_ < cursor_.block_count / 2;
  if (is_new_log || is_log_redundant || prefetch_lag_ == 0s || queue_.is_network_fast())
    return profile_.release_blocks(profile_.get_block_count());

  queue_.set_throttled(true);
  throttle_timer_ = dependencies_.runtime.loop.start_timer(kThrottleDuration,
                                                           [this] { queue_.set_throttled(false); });
  const bool has_only_followers = std::ranges::all_of(
      desktops_, [](const auto& desktop) { return desktop->get_role() == BootRole::kFollower; });
  if (!has_only_followers) return profile_.release_blocks(profile_.get_block_count());
  scope_.spawn_task(release_after_lag(profile_.get_block_count()));
}

Task<> VersionPrefetcher::release_after_lag(std::size_t block_count) {
  co_await sleep_for(dependencies_.runtime.loop, prefetch_lag_);
  profile_.release_blocks(block_count);
}

LeadershipState VersionPrefetcher::get_leadership_state() const {
  return {.is_first_boot = led_block_count_ < kMinLedBlockCount, .grant_count = grant_count_};
}

BootPrefetcher* VersionPrefetcher::find_leadership_candidate() {
  const auto desktop = std::ranges::find_if(desktops_, [this](const auto& candidate) {
    return candidate->select_role(get_leadership_state()) > candidate->get_role();
  });
  return desktop == desktops_.end() ? nullptr : desktop->get();
}

}  // namespace bootcache
