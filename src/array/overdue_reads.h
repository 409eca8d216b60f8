#pragma once

#include <map>
#include <set>

#include "common/async/wait_queue.h"
#include "image/block_source.h"

namespace bootcache {

// The reads that --no-copy sources have not answered in time, by version. Such a source can hang
// while the array works, so these reads count against a limit of their own instead of the
// ArrayScheduler's window. See journal/read-liveness.md.
class OverdueReads {
 public:
  static constexpr Duration kTimeout = 500ms;
  static constexpr Duration kStallDuration = 3s;
  static_assert(kTimeout < kStallDuration, "only an overdue read can show a stall");
  static constexpr std::size_t kMaxCountPerVersion = 4;

  // Registers one read until it is destroyed.
  class Entry {
   public:
    Entry(OverdueReads& reads, const VersionDigest& digest, TimePoint issue_time)
        : reads_(reads),
          digest_(digest),
          position_(reads.issue_times_[digest].insert(issue_time)) {}
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;

    ~Entry() {
      const auto version = reads_.issue_times_.find(digest_);
      version->second.erase(position_);
      if (version->second.empty()) reads_.issue_times_.erase(version);
      reads_.completions_.notify_all();
    }

   private:
    OverdueReads& reads_;
    VersionDigest digest_;
    std::multiset<TimePoint>::iterator position_;
  };

  explicit OverdueReads(EventLoop& loop) : loop_(loop), completions_(loop) {}

  // Returns true if no further read of the version's source may be issued.
  [[nodiscard]] bool is_at_limit(const VersionDigest& digest) const {
    const auto version = issue_times_.find(digest);
    return version != issue_times_.end() && version->second.size() >= kMaxCountPerVersion;
  }

  // Returns true if a read of the version's source has been unanswered for kStallDuration.
  [[nodiscard]] bool is_stalled(const VersionDigest& digest) const {
    const auto version = issue_times_.find(digest);
    return version != issue_times_.end() &&
           loop_.get_time() - *version->second.begin() >= kStallDuration;
  }

  // Awaiting the result returns when any overdue read ends, or after kTimeout.
  [[nodiscard]] auto wait_for_completion() { return completions_.wait_for_notification(kTimeout); }

 private:
  EventLoop& loop_;
  std::map<VersionDigest, std::multiset<TimePoint>> issue_times_;
  WaitQueue completions_;
};

}  // namespace bootcache
