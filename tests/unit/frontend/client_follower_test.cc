#include "frontend/client_follower.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

namespace bootcache {
namespace {

constexpr int kReplyCount = 128;

struct ClientBehavior {
  bool is_runnable_before_reply = false;
  bool is_runnable_after_reply = true;
  int policy = SCHED_OTHER;
};

// A process with one thread, on the core of its creator.
class ClientProcess {
 public:
  explicit ClientProcess(ClientBehavior behavior) : behavior_(behavior) {
    if (pid_ == 0) {
      while (true) ::syscall(SYS_sched_yield);
    }
    cpu_set_t cores{};
    CPU_SET(core_, &cores);
    EXPECT_EQ(::sched_setaffinity(pid_, sizeof(cores), &cores), 0);
    const sched_param parameters{};
    EXPECT_EQ(::sched_setscheduler(pid_, behavior.policy, &parameters), 0);
  }
  ClientProcess(const ClientProcess&) = delete;
  ClientProcess& operator=(const ClientProcess&) = delete;
  ~ClientProcess() {
    ::kill(pid_, SIGKILL);
    ::waitpid(pid_, nullptr, 0);
  }

  // Returns how many of kReplyCount equal replies would move the desktop's thread.
  int count_moves(std::size_t byte_count, Duration duration) {
    ClientFollower follower(pid_);
    int move_count = 0;
    for (int index = 0; index < kReplyCount; ++index) {
      set_runnable(behavior_.is_runnable_before_reply);
      follower.prepare_reply();
      set_runnable(behavior_.is_runnable_after_reply);
      const std::optional<int> core = follower.observe_reply(byte_count, duration);
      EXPECT_EQ(core.value_or(core_), core_);
      move_count += core ? 1 : 0;
    }
    return move_count;
  }

 private:
  void set_runnable(bool is_runnable) {
    if (std::exchange(is_runnable_, is_runnable) == is_runnable) return;
    ::kill(pid_, is_runnable ? SIGCONT : SIGSTOP);
    if (!is_runnable) ::waitpid(pid_, nullptr, WUNTRACED);
  }

  ClientBehavior behavior_;
  bool is_runnable_ = true;
  int core_ = ::sched_getcpu();
  // After fork(3), ThreadSanitizer would start a second thread in the child.
  pid_t pid_ = static_cast<pid_t>(::syscall(SYS_clone, SIGCHLD, 0, 0, 0, 0));
};

TEST(ClientFollowerTest, SlowRepliesFindTheWaitersCoreAtABoundedRate) {
  const int move_count = ClientProcess({}).count_moves(0, 20us);
  EXPECT_GT(move_count, 0);
  EXPECT_LE(move_count, kReplyCount / 16);
}

TEST(ClientFollowerTest, FastRepliesAndLongCopiesMoveNothing) {
  ClientProcess client({});
  EXPECT_EQ(client.count_moves(0, 2us), 0);
  EXPECT_EQ(client.count_moves(128 * kKiB, 20us), 0);
}

TEST(ClientFollowerTest, ThreadThatNoReplyWakesIsNotFollowed) {
  EXPECT_EQ(ClientProcess({.is_runnable_after_reply = false}).count_moves(0, 20us), 0);
}

TEST(ClientFollowerTest, ThreadThatNeverSleepsIsNotFollowed) {
  EXPECT_EQ(ClientProcess({.is_runnable_before_reply = true}).count_moves(0, 20us), 0);
}

TEST(ClientFollowerTest, ThreadWithAnotherSchedulingPolicyIsNotFollowed) {
  EXPECT_EQ(ClientProcess({.policy = SCHED_BATCH}).count_moves(0, 20us), 0);
}

}  // namespace
}  // namespace bootcache
