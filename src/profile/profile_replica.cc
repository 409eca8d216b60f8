#include "profile/profile_replica.h"

#include <ranges>

#include "common/async/async.h"
#include "common/async/backoff.h"
#include "common/log.h"

namespace bootcache {
namespace {

constexpr Duration kMinPollInterval = 2s;
// Between the polls that get_profile causes.
constexpr Duration kMinRequestedSyncInterval = 1s;
constexpr Duration kFetchRetryInterval = 30s;
constexpr Duration kDamageCheckDelay = 2s;
constexpr Duration kDamageCheckInterval = 100ms;

Fingerprint find_stored_fingerprint(const Catalog& catalog, const VersionKey& key) {
  const auto image = catalog.images.find(key.image_name);
  if (image == catalog.images.end()) return {};
  for (const auto& [number, version] : std::views::reverse(image->second.versions)) {
    if (version.digest == key.digest && !version.profile_fingerprint.is_zero())
      return version.profile_fingerprint;
  }
  return {};
}

std::uint64_t compute_profile_checksum(const VersionDigest& digest, const LearnedProfile& profile) {
  const std::uint64_t checksum =
      compute_checksum(std::as_bytes(std::span(profile.boot_blocks)), digest.words[0]);
  return compute_checksum(std::as_bytes(std::span(profile.application_blocks)), checksum);
}

std::optional<LearnedProfile> learn_profile(const std::vector<BlockRecording>& recordings) {
  ProfileLearner learner;
  std::optional<LearnedProfile> profile;
  // Each build tells the learner how long a complete boot is.
  for (const BlockRecording& recording : recordings) {
    if (learner.add_recording(recording)) profile = learner.build_profile();
  }
  return profile;
}

std::shared_ptr<const KnownProfile> make_known_profile(const LearnedProfile& source,
                                                       bool is_inherited) {
  auto profile = std::make_shared<KnownProfile>();
  profile->boot_blocks.append_blocks(source.boot_blocks);
  for (const std::uint32_t index : source.application_blocks) {
    if (!profile->boot_blocks.find_position(index)) profile->application_blocks.append_block(index);
  }
  profile->is_inherited = is_inherited;
  return profile;
}

// A fetch that has a waiter retries a damaged block for a minute, although boots work without the
// profile. A second request without a waiter returns the error, and ends it.
Task<Result<FetchedBlock>> fetch_profile_block(const ProfileStore::Dependencies& dependencies,
                                               BlockRequest request) {
  EventLoop& loop = dependencies.runtime.loop;
  Demand demand({.waiter_count = 1});
  Demand check_demand({.read_class = ReadClass::kPrefetch});
  TaskScope scope;
  std::optional<Future<Result<FetchedBlock>>> check;
  co_return co_await supervise_task(
      loop, dependencies.block_source.fetch_block(request, demand), kDamageCheckDelay,
      kDamageCheckInterval, [&]() -> Status {
        if (!check)
          check = start_task(loop, scope, dependencies.cluster.fetch_block(request, check_demand));
        if (!check->is_ready() || check->get_value() || is_outage(check->get_value().error()))
          return {};
        return Failure(check->get_value().error());
      });
}

}  // namespace

void ProfileReplica::Operation::start_run(Task<> task) {
  scope_.cancel_tasks();
  start_time_ = loop_.get_time();
  scope_.spawn_task(std::move(task), [this] { completions_.notify_all(); });
}

void ProfileReplica::Operation::cancel_run() {
  scope_.cancel_tasks();
  start_time_.reset();
  completions_.notify_all();
}

bool ProfileReplica::Operation::is_recent(Duration duration) const {
  return !scope_.is_empty() || (start_time_ && loop_.get_time() - *start_time_ < duration);
}

Task<bool> ProfileReplica::Operation::wait_until_done(Duration timeout) {
  const TimePoint deadline = start_time_.value_or(loop_.get_time()) + timeout;
  while (!scope_.is_empty() && loop_.get_time() < deadline)
    co_await completions_.wait_for_notification(deadline - loop_.get_time());
  co_return scope_.is_empty();
}

ProfileReplica::ProfileReplica(const ProfileStore::Dependencies& dependencies, ReplicaState state,
                               Function<void()> on_change)
    : dependencies_(dependencies),
      loop_(dependencies.runtime.loop),
      state_(std::move(state)),
      on_change_(std::move(on_change)),
      own_profile_checksum_(compute_profile_checksum(state_.version.digest, merge_own_profile())),
      sync_mutex_(loop_),
      sync_(loop_),
      stored_fetch_(loop_),
      learning_(loop_) {
  if (!state_.version.digest.is_zero()) scope_.spawn_task(poll_owner());
}

std::shared_ptr<const KnownProfile> ProfileReplica::get_profile(const ProfileReplica* predecessor) {
  const ProfileReplica& source = has_own_profile() || predecessor == nullptr ? *this : *predecessor;
  if (!known_profile_ || source_checksum_ != source.own_profile_checksum_) {
    source_checksum_ = source.own_profile_checksum_;
    known_profile_ =
        make_known_profile(source.merge_own_profile(), /*is_inherited=*/&source != this);
  }
  return known_profile_;
}

void ProfileReplica::add_recording(BlockRecording recording) {
  std::vector<BlockRecording>& recordings = state_.unsent_recordings;
  // Boots precede sessions, so they are sent first. They are also dropped last.
  const auto position =
      std::ranges::upper_bound(recordings, recording.phase, {}, &BlockRecording::phase);
  recordings.insert(position, std::move(recording));
  if (recordings.size() > kMaxUnsentRecordingCount)
    recordings.erase(std::ranges::max_element(recordings, {}, &BlockRecording::phase));
  has_unlearned_recordings_ = true;
  if (state_.revision == 0 && !learning_.is_recent(0s))
    learning_.start_run(learn_from_unsent_recordings());
  on_change_();
  if (!sync_.is_recent(0s)) sync_.start_run(run_sync());
}

Task<Status> ProfileReplica::sync_with_owner(bool requires_rebuild) {
  const AsyncMutex::Lock lock = co_await sync_mutex_.acquire_lock();
  std::vector<BlockRecording>& recordings = state_.unsent_recordings;
  do {
    const auto offered_count = static_cast<std::uint8_t>(recordings.size());
    const ProfileSyncReply reply = CO_TRY(co_await exchange_with_owner(
        {.requires_rebuild = requires_rebuild, .offered_recording_count = offered_count}));
    std::vector<BlockRecording> offered(recordings.begin(), recordings.begin() + offered_count);
    ProfileSyncRequest upload{.requires_rebuild = requires_rebuild, .recordings = offered};
    upload.recordings.resize(std::min(offered_count, reply.requested_recording_count));
    if (reply.revision < state_.revision) upload.profile = state_.learned;
    if (upload.profile || !upload.recordings.empty())
      CO_TRY(co_await exchange_with_owner(std::move(upload)));

    // add_recording may have changed the list meanwhile.
    for (const BlockRecording& recording : offered) {
      const auto entry = std::ranges::find(recordings, recording);
      if (entry != recordings.end()) recordings.erase(entry);
    }
    if (offered_count > 0) on_change_();
  } while (!recordings.empty());
  co_return {};
}

void ProfileReplica::request_sync_if_stale() {
  if (!state_.version.digest.is_zero() && !sync_.is_recent(kMinRequestedSyncInterval))
    sync_.start_run(run_sync());
}

void ProfileReplica::update_stored_profile() {
  const Catalog& catalog = dependencies_.catalog.get_catalog();
  // A removed version keeps its profile for its successor.
  if (catalog.find_version(state_.version.digest) == nullptr) return;
  const Fingerprint fingerprint = find_stored_fingerprint(catalog, state_.version);
  if (std::exchange(requested_stored_fingerprint_, fingerprint) != fingerprint)
    stored_fetch_.cancel_run();
  if (fingerprint != state_.stored_fingerprint && !stored_fetch_.is_recent(kFetchRetryInterval))
    stored_fetch_.start_run(fetch_stored_profile(fingerprint));
}

Task<> ProfileReplica::poll_owner() {
  Random& random = dependencies_.runtime.random;
  // When a whole site starts, some agents precede the owner.
  Backoff retry_backoff(kMinPollInterval, kMaxPollInterval);
  while (true) {
    if (!sync_.is_recent(0s)) sync_.start_run(run_sync());
    co_await sync_.wait_until_done(kMaxPollInterval);
    if (!has_sync_failed_) retry_backoff.reset_delay();
    const Duration jitter(random() % (kMaxPollInterval / 5).count());
    co_await sleep_for(loop_, has_sync_failed_ ? retry_backoff.take_next_delay(random)
                                               : kMaxPollInterval - jitter);
  }
}

Task<> ProfileReplica::run_sync() {
  const Status status = co_await sync_with_owner(/*requires_rebuild=*/false);
  has_sync_failed_ = !status;
  if (status) co_return;
  log_debug("profile_sync_failed", "image={} error=\"{}\"", state_.version.image_name,
            status.error().message);
}

Task<Result<ProfileSyncReply>> ProfileReplica::exchange_with_owner(ProfileSyncRequest request) {
  request.digest = state_.version.digest;
  request.revision = state_.revision;
  const MethodCall call{.method = kSyncProfileMethod, .argument = encode_sync_request(request)};
  const std::string encoded_reply =
      CO_TRY(co_await dependencies_.cluster.call_owner(request.digest, call));
  ProfileSyncReply reply = CO_TRY(decode_sync_reply(encoded_reply));
  if (reply.profile && reply.revision > state_.revision) {
    state_.revision = reply.revision;
    state_.learned = std::move(*reply.profile);
    handle_profile_change();
  }
  co_return reply;
}

// One run covers all recordings that arrived during the previous run.
Task<> ProfileReplica::learn_from_unsent_recordings() {
  while (std::exchange(has_unlearned_recordings_, false) && state_.revision == 0) {
    std::optional<LearnedProfile> profile =
        co_await run_blocking(loop_, dependencies_.storage.executor,
                              std::bind_front(learn_profile, state_.unsent_recordings));
    if (!profile || state_.revision != 0) continue;
    state_.learned = std::move(*profile);
    handle_profile_change();
  }
}

Task<> ProfileReplica::fetch_stored_profile(Fingerprint fingerprint) {
  Result<BlockIndexes> blocks;
  if (!fingerprint.is_zero()) {
    const Result<FetchedBlock> fetched = co_await fetch_profile_block(
        dependencies_, {fingerprint, {state_.version.digest, VersionFile::kProfile, 0}});
    blocks = fetched ? decode_stored_profile(fetched->block.get_bytes()) : Failure(fetched.error());
  }
  if (!blocks) {
    log_warning("stored_profile_ignored", "image={} error=\"{}\"", state_.version.image_name,
                blocks.error().message);
    co_return;
  }
  state_.stored_fingerprint = fingerprint;
  state_.stored_blocks = std::move(*blocks);
  handle_profile_change();
}

LearnedProfile ProfileReplica::merge_own_profile() const {
  if (state_.stored_blocks.empty()) return state_.learned;
  BootProfile boot_blocks;
  boot_blocks.append_blocks(state_.stored_blocks);
  boot_blocks.append_blocks(state_.learned.boot_blocks);
  return {.boot_blocks = boot_blocks.get_blocks(),
          .application_blocks = state_.learned.application_blocks};
}

void ProfileReplica::handle_profile_change() {
  own_profile_checksum_ = compute_profile_checksum(state_.version.digest, merge_own_profile());
  on_change_();
}

}  // namespace bootcache
