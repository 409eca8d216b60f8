#pragma once

#include "common/async/async_mutex.h"
#include "profile/profile_file.h"
#include "profile/profile_protocol.h"
#include "profile/profile_store.h"

namespace bootcache {

// This host's copy of one version's profile. It polls the version's owner until it is destroyed.
class ProfileReplica {
 public:
  static constexpr Duration kMaxPollInterval = 15s;
  static constexpr std::size_t kMaxUnsentRecordingCount = 8;

  // It calls `on_change` after each change of get_state().
  ProfileReplica(const ProfileStore::Dependencies& dependencies, ReplicaState state,
                 Function<void()> on_change);

  [[nodiscard]] const ReplicaState& get_state() const { return state_; }
  [[nodiscard]] bool has_own_profile() const {
    return !state_.learned.boot_blocks.empty() || !state_.stored_blocks.empty();
  }

  // Returns the version's own profile if it has one, and otherwise that of `predecessor`, which may
  // be null.
  std::shared_ptr<const KnownProfile> get_profile(const ProfileReplica* predecessor);

  void add_recording(BlockRecording recording);

  // Sends the recordings that the owner requests, and takes or restores its profile.
  Task<Status> sync_with_owner(bool requires_rebuild);

  // These start their work in the background if it is necessary, and return at once.
  void request_sync_if_stale();
  void update_stored_profile();

  // Each waits until its background work is complete, which it returns, or has lasted `timeout`.
  Task<bool> wait_for_sync(Duration timeout) { return sync_.wait_until_done(timeout); }
  Task<bool> wait_for_stored_profile(Duration timeout) {
    return stored_fetch_.wait_until_done(timeout);
  }
  Task<bool> wait_for_learning(Duration timeout) { return learning_.wait_until_done(timeout); }

 private:
  // At most one run of a task, for which callers share a deadline.
  class Operation {
   public:
    explicit Operation(EventLoop& loop) : loop_(loop), completions_(loop) {}

    // Cancels the previous run.
    void start_run(Task<> task);
    void cancel_run();
    // Whether the last run is in progress, or has started less than `duration` ago.
    [[nodiscard]] bool is_recent(Duration duration) const;
    Task<bool> wait_until_done(Duration timeout);

   private:
    EventLoop& loop_;
    std::optional<TimePoint> start_time_;
    WaitQueue completions_;
    TaskScope scope_;
  };

  Task<> poll_owner();
  Task<> run_sync();
  Task<Result<ProfileSyncReply>> exchange_with_owner(ProfileSyncRequest request);
  Task<> learn_from_unsent_recordings();
  Task<> fetch_stored_profile(Fingerprint fingerprint);
  [[nodiscard]] LearnedProfile merge_own_profile() const;
  void handle_profile_change();

  const ProfileStore::Dependencies& dependencies_;
  EventLoop& loop_;
  ReplicaState state_;
  Function<void()> on_change_;
  std::uint64_t own_profile_checksum_ = 0;
  // The result of get_profile, and the own_profile_checksum_ of its source.
  std::shared_ptr<const KnownProfile> known_profile_;
  std::uint64_t source_checksum_ = 0;
  Fingerprint requested_stored_fingerprint_;
  bool has_sync_failed_ = false;
  bool has_unlearned_recordings_ = false;
  AsyncMutex sync_mutex_;
  Operation sync_;
  Operation stored_fetch_;
  Operation learning_;
  TaskScope scope_;
};

}  // namespace bootcache
