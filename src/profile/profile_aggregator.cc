#include "profile/profile_aggregator.h"

#include <algorithm>

#include "common/async/async.h"
#include "common/async/async_mutex.h"
#include "profile/live_profile.h"

namespace bootcache {
namespace {

std::size_t count_differing_blocks(BlockIndexes first, BlockIndexes second) {
  std::ranges::sort(first);
  std::ranges::sort(second);
  BlockIndexes difference;
  std::ranges::set_symmetric_difference(first, second, std::back_inserter(difference));
  return difference.size();
}

bool is_settled(const LearnedProfile& profile) {
  return profile.boot_count >= ProfileLearner::kSettledBootCount;
}

// A smaller change is not worth a download by every host.
bool differs_significantly(const LearnedProfile& old_profile, const LearnedProfile& new_profile) {
  return count_differing_blocks(old_profile.boot_blocks, new_profile.boot_blocks) >
             old_profile.boot_blocks.size() / 100 ||
         count_differing_blocks(old_profile.application_blocks, new_profile.application_blocks) >
             old_profile.application_blocks.size() / 10;
}

// Runs the requests one at a time on `executor`, because learning from one can take a second.
class ProfileSyncService {
 public:
  ProfileSyncService(EventLoop& loop, BlockingExecutor& executor)
      : loop_(loop), executor_(executor), mutex_(loop), aggregator_(loop) {}

  Task<Result<std::string>> serve_request(std::string argument) {
    const AsyncMutex::Lock lock = co_await mutex_.acquire_lock();
    co_return co_await run_blocking(
        loop_, executor_, [this, argument = std::move(argument)]() -> Result<std::string> {
          ProfileSyncRequest request = TRY(decode_sync_request(argument));
          return encode_sync_reply(aggregator_.sync_profile(std::move(request)));
        });
  }

 private:
  EventLoop& loop_;
  BlockingExecutor& executor_;
  AsyncMutex mutex_;
  ProfileAggregator aggregator_;
};

}  // namespace

ProfileSyncReply ProfileAggregator::sync_profile(ProfileSyncRequest request) {
  if (!versions_.contains(request.digest) && !request.profile && request.recordings.empty() &&
      request.offered_recording_count == 0) {
    return {};
  }
  Version& version = find_or_add_version(request.digest);
  if (request.profile && request.revision > version.revision) {
    version.revision = request.revision;
    version.profile = std::move(*request.profile);
    version.needs_rebuild = version.learner.has_value();
    if (version.learner) version.learner->add_earlier_profile(version.profile);
  }
  for (BlockRecording& recording : request.recordings) add_recording(version, std::move(recording));
  if (request.requires_rebuild || loop_.get_time() - version.build_time >= kRebuildInterval)
    rebuild_profile(version);

  const auto sample_count = static_cast<std::uint8_t>(std::min<double>(
      request.offered_recording_count, version.sample_bucket.get_token_count(loop_.get_time())));
  version.sample_bucket.take_tokens(sample_count, loop_.get_time());
  ProfileSyncReply reply{.revision = version.revision, .requested_recording_count = sample_count};
  if (version.revision > request.revision) reply.profile = version.profile;
  return reply;
}

ProfileAggregator::Version& ProfileAggregator::find_or_add_version(const VersionDigest& digest) {
  if (!versions_.contains(digest) && versions_.size() == kMaxVersionCount) {
    versions_.erase(std::ranges::min_element(
        versions_, {}, [](const auto& entry) { return entry.second.request_time; }));
  }
  Version& version = versions_[digest];
  version.request_time = loop_.get_time();
  return version;
}

void ProfileAggregator::add_recording(Version& version, BlockRecording recording) {
  if (!version.learner) {
    discard_idle_learner();
    version.learner.emplace();
    if (version.revision > 0) version.learner->add_earlier_profile(version.profile);
  }
  version.recording_time = loop_.get_time();
  const std::size_t block_count = recording.blocks.size();
  const bool is_boot = recording.phase == BlockRecording::Phase::kBoot;
  if (!version.learner->add_recording(std::move(recording))) return;
  version.unpublished_block_count += block_count;
  version.needs_rebuild = true;
  if (is_boot && !is_settled(version.profile)) rebuild_profile(version);
}

void ProfileAggregator::discard_idle_learner() {
  std::vector<Version*> learning_versions;
  for (auto& [digest, version] : versions_) {
    if (version.learner) learning_versions.push_back(&version);
  }
  if (learning_versions.size() < kMaxLearnerCount) return;
  Version& version = *std::ranges::min(learning_versions, {}, &Version::recording_time);
  rebuild_profile(version);
  version.learner.reset();
}

void ProfileAggregator::rebuild_profile(Version& version) {
  if (!version.learner || !std::exchange(version.needs_rebuild, false)) return;
  version.build_time = loop_.get_time();
  LearnedProfile profile = version.learner->build_profile();
  if (profile == version.profile ||
      (is_settled(version.profile) && !differs_significantly(version.profile, profile))) {
    return;
  }
  version.profile = std::move(profile);
  version.revision += 1 + std::exchange(version.unpublished_block_count, 0);
}

void add_profile_methods(MethodTable& methods, Runtime runtime, BlockingExecutor& executor) {
  methods[kSyncProfileMethod] =
      std::bind_front(&ProfileSyncService::serve_request,
                      std::make_unique<ProfileSyncService>(runtime.loop, executor));
  methods[kExchangeProfileMethod] =
      [logs =
           LiveProfileLogs(runtime)](const std::string& argument) mutable -> Result<std::string> {
    return encode_profile_reply(logs.exchange_profile(TRY(decode_profile_request(argument))));
  };
}

}  // namespace bootcache
