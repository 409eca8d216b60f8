#include "frontend/client_follower.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

namespace bootcache {
namespace {

constexpr int kReplyCount = 1600;

// A process with one thread, on the core of its creator.
class ClientProcess {
 public:
  ClientProcess(bool is_runnable, int policy) {
    if (pid_ == 0) {
      while (true) is_runnable ? ::sched_yield() : ::pause();
    }
    cpu_set_t cores{};
    CPU_SET(core_, &cores);
    EXPECT_EQ(::sched_setaffinity(pid_, sizeof(cores), &cores), 0);
    const sched_param parameters{};
    EXPECT_EQ(::sched_setscheduler(pid_, policy, &parameters), 0);
    if (is_runnable) return;
    ::kill(pid_, SIGSTOP);
    ::waitpid(pid_, nullptr, WUNTRACED);
  }
  ClientProcess(const ClientProcess&) = delete;
  ClientProcess& operator=(const ClientProcess&) = delete;
  ~ClientProcess() {
    ::kill(pid_, SIGKILL);
    ::waitpid(pid_, nullptr, 0);
  }

  // Returns how many of kReplyCount equal replies would move the desktop's thread.
  [[nodiscard]] int count_moves(std::size_t byte_count, Duration duration) const {
    ClientFollower follower(pid_);
    int move_count = 0;
    for (int index = 0; index < kReplyCount; ++index) {
      const std::optional<int> core = follower.observe_reply(byte_count, duration);
      EXPECT_EQ(core.value_or(core_), core_);
      move_count += core ? 1 : 0;
    }
    return move_count;
  }

 private:
  int core_ = ::sched_getcpu();
  pid_t pid_ = ::fork();
};

TEST(ClientFollowerTest, SlowRepliesFindTheClientsCoreAtABoundedRate) {
  const int move_count = ClientProcess(/*is_runnable=*/true, SCHED_OTHER).count_moves(0, 20us);
  EXPECT_GT(move_count, 0);
  EXPECT_LE(move_count, kReplyCount / 16);
}

TEST(ClientFollowerTest, FastRepliesAndLongCopiesMoveNothing) {
  const ClientProcess client(/*is_runnable=*/true, SCHED_OTHER);
  EXPECT_EQ(client.count_moves(0, 2us), 0);
  EXPECT_EQ(client.count_moves(128 * kKiB, 20us), 0);
}

TEST(ClientFollowerTest, ThreadThatNoReplyWakesIsNotFollowed) {
  EXPECT_EQ(ClientProcess(/*is_runnable=*/false, SCHED_OTHER).count_moves(0, 20us), 0);
}

TEST(ClientFollowerTest, ThreadWithAnotherSchedulingPolicyIsNotFollowed) {
  EXPECT_EQ(ClientProcess(/*is_runnable=*/true, SCHED_BATCH).count_moves(0, 20us), 0);
}

}  // namespace
}  // namespace bootcache
