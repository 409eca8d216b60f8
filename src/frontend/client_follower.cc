#include "frontend/client_follower.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <filesystem>

namespace bootcache {
namespace {

// A reply takes about 2 us without an interrupt, and over 8 us with one in a virtual machine.
constexpr Duration kSlowReplyDuration = 6us;
constexpr std::size_t kCopiedBytesPerNanosecond = 5;

// A probe and a move take about 40 us. At most one reply in four has one, or one in 16 while
// following is futile.
constexpr int kProbeCost = 16;
constexpr int kFastReplyCredit = 5;
constexpr int kSlowReplyCredit = 1;
constexpr int kMaxProbeCredit = 8 * kProbeCost;

// A candidate is followed after three matches, and replaced when its score becomes negative.
constexpr int kMatchScore = 4;
constexpr int kMinFollowedScore = 3 * kMatchScore;
constexpr int kMaxScore = 16 * kMatchScore;

}  // namespace

// A thread that never sleeps, such as a busy vCPU, matches too. Sharing its core would delay
// requests by whole time slices.
void ClientFollower::prepare_reply() {
  if (has_candidate_slept_ || candidate_score_ < kMinFollowedScore) return;
  const std::optional<TaskStat> thread = read_candidate();
  has_candidate_slept_ = thread && !thread->is_runnable();
  if (!has_candidate_slept_) open_next_candidate();
}

std::optional<int> ClientFollower::observe_reply(std::size_t byte_count, Duration duration) {
  const bool is_slow =
      duration >= kSlowReplyDuration + Duration(byte_count / kCopiedBytesPerNanosecond);
  probe_credit_ =
      std::min(probe_credit_ + (is_slow ? kSlowReplyCredit : kFastReplyCredit), kMaxProbeCredit);
  if (!is_slow || probe_credit_ < kProbeCost || client_pid_ == 0) return std::nullopt;
  probe_credit_ -= kProbeCost;
  return probe_candidate();
}

std::optional<int> ClientFollower::probe_candidate() {
  if (!candidate_stat_file_) open_next_candidate();
  const std::optional<TaskStat> thread = read_candidate();
  // A real-time thread would not let this one run on its core.
  if (!thread || thread->policy != SCHED_OTHER) {
    candidate_score_ = -1;
  } else if (thread->is_runnable()) {
    candidate_score_ = std::min(candidate_score_ + kMatchScore, kMaxScore);
    if (has_candidate_slept_ && candidate_score_ >= kMinFollowedScore) return thread->core;
  } else {
    // A reply is also slow if its waiter has preempted this thread, and then sleeps again.
    candidate_score_ -= thread->core == ::sched_getcpu() ? 1 : kMatchScore;
  }
  if (candidate_score_ < 0) candidate_stat_file_.reset();
  return std::nullopt;
}

std::optional<TaskStat> ClientFollower::read_candidate() const {
  std::array<char, 1024> text;
  const ssize_t length = ::pread(candidate_stat_file_.get(), text.data(), text.size(), 0);
  return parse_task_stat(std::string_view(text.data(), std::max<ssize_t>(length, 0)));
}

void ClientFollower::open_next_candidate() {
  candidate_score_ = 0;
  has_candidate_slept_ = false;
  if (remaining_thread_paths_.empty()) {
    std::error_code error;
    std::filesystem::directory_iterator entry(fmt::format("/proc/{}/task", client_pid_), error);
    for (; entry != std::filesystem::directory_iterator(); entry.increment(error))
      remaining_thread_paths_.push_back(entry->path() / "stat");
    if (remaining_thread_paths_.empty()) return;
  }
  candidate_stat_file_.reset(::open(remaining_thread_paths_.back().c_str(), O_RDONLY | O_CLOEXEC));
  remaining_thread_paths_.pop_back();
}

}  // namespace bootcache
