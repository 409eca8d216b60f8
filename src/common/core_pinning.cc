#include "common/core_pinning.h"

#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <fstream>
#include <memory>
#include <optional>
#include <thread>
#include <utility>

namespace bootcache {
namespace {

constexpr Duration kReviewInterval = 50ms;
// A thread is idle if it has fewer events between two reviews.
constexpr std::uint64_t kMinEventCount = 8;
// A thread is released if it waits longer for its core, on average.
constexpr Duration kMaxMeanRunQueueTime = 50us;
// Since Linux 6.12, a woken thread may preempt one with a longer slice. The default is 0.7 to 3 ms.
constexpr Duration kShortTimeSlice = 300us;
// With more busy threads, a preempted client is mostly another thread's, so preemption only adds
// context switches.
constexpr std::uint64_t kMaxPinnedThreadsPerCore = 8;

// The first version of struct sched_attr, which glibc declares only since 2.41.
struct SchedulingAttributes {
  std::uint32_t size = sizeof(SchedulingAttributes);
  std::uint32_t policy = SCHED_OTHER;
  std::uint64_t flags = 0;
  std::int32_t nice = 0;
  std::uint32_t priority = 0;
  std::uint64_t runtime_ns = 0;
  std::uint64_t deadline_ns = 0;
  std::uint64_t period_ns = 0;
};

struct RunQueueTotals {
  std::int64_t wait_time_ns = 0;
  std::int64_t run_count = 0;
};

// Every busy thread adds one in each interval.
std::atomic<std::uint64_t> process_review_count = 0;

// Only the main thread is never pinned.
bool get_process_cores(cpu_set_t& cores) {
  return ::sched_getaffinity(::getpid(), sizeof(cores), &cores) == 0;
}

class ThreadPinning {
 public:
  void count_event(TimePoint now) {
    ++event_count_;
    if (state_ == State::kMoving && event_count_ >= kMinEventCount) pin_to_core(::sched_getcpu());
    if (const auto core = std::exchange(next_core_, std::nullopt)) pin_to_core(*core);
    if (now - review_time_ >= kReviewInterval) review_pinning(now);
  }

  [[nodiscard]] bool can_change_core() const { return can_change_core_; }
  void change_core(int core) {
    if (core != ::sched_getcpu()) next_core_ = core;
  }

  void release_thread() {
    release_core();
    set_time_slice(Duration::zero());
    schedstat_file_.reset();
  }

 private:
  enum class State : std::uint8_t { kReleased, kMoving, kPinned };

  void review_pinning(TimePoint now) {
    const auto interval_count = (now - std::exchange(review_time_, now)) / kReviewInterval;
    if (std::exchange(event_count_, 0) < kMinEventCount) return release_thread();
    static const std::size_t core_count = get_core_count();
    const std::uint64_t review_count = ++process_review_count;
    const std::uint64_t busy_thread_count =
        (review_count - std::exchange(process_review_count_, review_count)) / interval_count;
    if (busy_thread_count > kMaxPinnedThreadsPerCore * core_count) return release_thread();

    const RunQueueTotals totals = read_run_queue_totals();
    if (totals.run_count == 0) return release_thread();
    set_time_slice(kShortTimeSlice);
    const RunQueueTotals previous = std::exchange(totals_, totals);
    const Duration wait_time(totals.wait_time_ns - previous.wait_time_ns);
    if (wait_time > kMaxMeanRunQueueTime * (totals.run_count - previous.run_count)) release_core();
    can_change_core_ = state_ == State::kPinned;
    if (state_ == State::kReleased) state_ = State::kMoving;
  }

  // Opening the file costs several times as much as reading it.
  RunQueueTotals read_run_queue_totals() {
    if (!schedstat_file_)
      schedstat_file_ = std::make_unique<std::ifstream>("/proc/thread-self/schedstat");
    RunQueueTotals totals;
    std::int64_t run_time_ns = 0;
    schedstat_file_->seekg(0) >> run_time_ns >> totals.wait_time_ns >> totals.run_count;
    return totals;
  }

  void pin_to_core(int core) {
    cpu_set_t cores;
    if (!get_process_cores(cores) || !CPU_ISSET(core, &cores)) return;
    CPU_ZERO(&cores);
    CPU_SET(core, &cores);
    ::sched_setaffinity(0, sizeof(cores), &cores);
    state_ = State::kPinned;
  }

  void release_core() {
    can_change_core_ = false;
    cpu_set_t cores;
    if (std::exchange(state_, State::kReleased) == State::kPinned && get_process_cores(cores))
      ::sched_setaffinity(0, sizeof(cores), &cores);
  }

  // Zero selects the default. It keeps the nice value, and any other policy of the operator's.
  void set_time_slice(Duration time_slice) {
    if (std::exchange(time_slice_, time_slice) == time_slice) return;
    SchedulingAttributes attributes;
    if (::syscall(SYS_sched_getattr, 0, &attributes, sizeof(attributes), 0) != 0 ||
        attributes.policy != SCHED_OTHER)
      return;
    attributes.runtime_ns = time_slice.count();
    ::syscall(SYS_sched_setattr, 0, &attributes, 0);
  }

  State state_ = State::kReleased;
  bool can_change_core_ = false;
  std::optional<int> next_core_;
  Duration time_slice_{};
  std::unique_ptr<std::ifstream> schedstat_file_;
  // These four refer to the previous review.
  TimePoint review_time_;
  std::uint64_t event_count_ = 0;
  std::uint64_t process_review_count_ = 0;
  RunQueueTotals totals_;
};

thread_local ThreadPinning thread_pinning;

}  // namespace

std::size_t get_core_count() {
  cpu_set_t cores;
  if (get_process_cores(cores)) return CPU_COUNT(&cores);
  return std::max(1U, std::thread::hardware_concurrency());
}

void update_core_pinning(TimePoint now) { thread_pinning.count_event(now); }

bool can_change_pinned_core() { return thread_pinning.can_change_core(); }

void change_pinned_core(int core) { thread_pinning.change_core(core); }

void release_core_pinning() { thread_pinning.release_thread(); }

}  // namespace bootcache
