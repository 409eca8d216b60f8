#include "frontend/client_follower.h"

#include <gtest/gtest.h>

#include <map>

#include "support/simulated_event_loop.h"

namespace bootcache {
namespace {

struct SchedulerModel {
  struct Thread {
    ClientThreadState state;
    std::uint64_t run_count = 0;
  };

  std::map<pid_t, Thread> threads{
      {1, {.state{.core = 1}}}, {2, {.state{.core = 2}}}, {3, {.state{.core = 3}}}};
  int forbidden_core = -1;
  bool is_on_server_thread = true;
  Duration server_delay{};
  std::optional<int> pinned_core;
  bool has_idle_policy = false;
  int state_read_count = 0;
};

class ModelScheduler final : public ThreadScheduler {
 public:
  explicit ModelScheduler(SchedulerModel& model) : model_(model) {}

  std::vector<pid_t> list_client_threads() override {
    std::vector<pid_t> thread_ids;
    thread_ids.reserve(model_.threads.size());
    for (const auto& [thread_id, thread] : model_.threads) thread_ids.push_back(thread_id);
    return thread_ids;
  }
  std::optional<ClientThreadState> read_client_state(pid_t thread_id) override {
    ++model_.state_read_count;
    if (!model_.threads.contains(thread_id)) return std::nullopt;
    return model_.threads[thread_id].state;
  }
  std::optional<std::uint64_t> read_client_run_count(pid_t thread_id) override {
    if (!model_.threads.contains(thread_id)) return std::nullopt;
    return model_.threads[thread_id].run_count;
  }
  Duration read_server_delay() override { return model_.server_delay; }
  [[nodiscard]] bool is_on_server_thread() const override { return model_.is_on_server_thread; }
  bool pin_server(int core) override {
    if (core != model_.forbidden_core) model_.pinned_core = core;
    return core != model_.forbidden_core;
  }
  void unpin_server() override { model_.pinned_core.reset(); }
  void set_idle_policy(bool is_idle) override { model_.has_idle_policy = is_idle; }

 private:
  SchedulerModel& model_;
};

class ClientFollowerTest : public testing::Test {
 protected:
  ClientFollowerTest() { follower->set_enabled(true); }

  // Returns how many of the replies were sent with the idle policy.
  int send_replies(int reply_count, bool is_serial = true) {
    int idle_reply_count = 0;
    for (int index = 0; index < reply_count; ++index) {
      SchedulerModel::Thread hidden_thread;
      auto& thread = model.threads.empty() ? hidden_thread : model.threads.at(client_thread_id);
      thread.state.is_runnable = is_client_polling;
      int send_count = 0;
      const Duration old_delay = model.server_delay;
      follower->wake_client(is_serial, [&] {
        ++send_count;
        ++thread.run_count;
        thread.state.is_runnable = true;
        if (!model.has_idle_policy) return;
        ++idle_reply_count;
        model.server_delay += delay_per_reply;
      });
      EXPECT_EQ(send_count, 1);
      EXPECT_FALSE(model.has_idle_policy);
      clock.advance_time(round_trip_time + model.server_delay - old_delay);
    }
    return idle_reply_count;
  }

  SimulatedClock clock;
  SimulatedEventLoop loop{clock};
  SchedulerModel model;
  std::optional<ClientFollower> follower{std::in_place, loop,
                                         std::make_unique<ModelScheduler>(model)};
  pid_t client_thread_id = 2;
  bool is_client_polling = false;
  Duration round_trip_time = 50us;
  Duration delay_per_reply = 15us;
};

TEST_F(ClientFollowerTest, FollowsTheThreadThatRepliesWake) {
  send_replies(30);
  EXPECT_EQ(model.pinned_core, 2);
  model.state_read_count = 0;
  EXPECT_EQ(send_replies(1000), 1000);
  EXPECT_LT(model.state_read_count, 30);

  model.threads[2].state.core = 7;
  send_replies(64);
  EXPECT_EQ(model.pinned_core, 7);

  client_thread_id = 3;
  model.threads.erase(2);
  send_replies(200);
  EXPECT_EQ(model.pinned_core, 3);

  client_thread_id = 1;
  send_replies(200);
  EXPECT_EQ(model.pinned_core, 1);
}

TEST_F(ClientFollowerTest, SlowRoundTripsRevealAMoveEarly) {
  send_replies(1000);
  round_trip_time = 100us;
  for (int core = 4; core < 8; ++core) {
    model.threads[2].state.core = core;
    send_replies(9);
    EXPECT_EQ(model.pinned_core, core);
    send_replies(100);
  }
}

TEST_F(ClientFollowerTest, UnpinsForConcurrentRequests) {
  send_replies(30);
  EXPECT_LT(send_replies(1000, /*is_serial=*/false), 10);
  EXPECT_EQ(model.pinned_core, std::nullopt);
}

TEST_F(ClientFollowerTest, UnpinsWhenIdleAndLeavesNoTimer) {
  send_replies(30);
  clock.advance_time(200ms);
  EXPECT_EQ(model.pinned_core, std::nullopt);
  EXPECT_EQ(clock.get_next_due_time(), TimePoint::max());
}

TEST_F(ClientFollowerTest, UnpinsWhenDisabledOrDestroyed) {
  send_replies(30);
  follower->set_enabled(false);
  EXPECT_EQ(send_replies(100), 0);
  EXPECT_EQ(model.pinned_core, std::nullopt);

  follower->set_enabled(true);
  EXPECT_GT(send_replies(30), 0);
  follower.reset();
  EXPECT_EQ(model.pinned_core, std::nullopt);
}

TEST_F(ClientFollowerTest, BusyCoreCostsLittleTimeAndFollowingResumesAfterwards) {
  delay_per_reply = 4ms;
  send_replies(100'000);
  EXPECT_LT(model.server_delay, 100'000 * round_trip_time / 20);

  delay_per_reply = 15us;
  send_replies(10'000);
  EXPECT_EQ(send_replies(100), 100);
}

TEST_F(ClientFollowerTest, PollingClientIsRarelyProbed) {
  is_client_polling = true;
  EXPECT_EQ(send_replies(10'000), 0);
  EXPECT_LT(model.state_read_count, 100);
}

TEST_F(ClientFollowerTest, IgnoresARealTimeClient) {
  model.threads[2].state.is_real_time = true;
  EXPECT_EQ(send_replies(1000), 0);
}

TEST_F(ClientFollowerTest, IgnoresAHiddenClient) {
  model.threads.clear();
  EXPECT_EQ(send_replies(1000), 0);
}

TEST_F(ClientFollowerTest, UnpinsWhenTheClientMovesToAForbiddenCore) {
  send_replies(30);
  model.threads[2].state.core = model.forbidden_core = 7;
  send_replies(64);
  EXPECT_EQ(send_replies(1000), 0);
  EXPECT_EQ(model.pinned_core, std::nullopt);
}

TEST_F(ClientFollowerTest, AnotherThreadKeepsItsPolicy) {
  send_replies(30);
  model.is_on_server_thread = false;
  EXPECT_EQ(send_replies(10), 0);
}

}  // namespace
}  // namespace bootcache
