#include <gtest/gtest.h>

#include "agent/desktop/desktop_store.h"
#include "unit/agent/desktop_harness.h"

namespace bootcache {
namespace {

class DesktopTest : public testing::Test, protected DesktopHarness {};

TEST_F(DesktopTest, ResetIsRefusedUntilTheStoredClientExits) {
  ASSERT_TRUE(start_client());
  EXPECT_TRUE(has_error(reset_desktop(), ErrorCode::kFailedPrecondition, "connected"));
  restart_agent(/*loses_power=*/false);
  restart_agent(/*loses_power=*/false);
  EXPECT_TRUE(has_error(reset_desktop(), ErrorCode::kFailedPrecondition, "expected to reconnect"));
  client.reset();
  EXPECT_TRUE(reset_desktop());
}

TEST_F(DesktopTest, OpenReadsAnOrderThatThePollHasNotSeen) {
  assign_label();
  ASSERT_TRUE(start_client());
  write_and_flush_disk();
  order_label_reset();
  ASSERT_TRUE(start_client());
  EXPECT_EQ(read_disk(), version_1);
}

TEST_F(DesktopTest, OpenWaitsForAnOrderThroughBriefArrayErrors) {
  assign_label();
  ASSERT_TRUE(start_client());
  write_and_flush_disk();
  const auto set_array_unavailable = [&](bool is_unavailable) {
    for (SimulatedDaemon* daemon : host.list_daemons())
      daemon->set_array_unavailable(is_unavailable);
  };
  set_array_unavailable(true);
  order_label_reset();
  const Timer repair_timer = cluster.loop.start_timer(1s, [&] { set_array_unavailable(false); });
  ASSERT_TRUE(start_client());
  EXPECT_EQ(read_disk(), version_1);
}

TEST_F(DesktopTest, OpenDuringTheAgentsStopGetsTheOrder) {
  assign_label();
  ASSERT_TRUE(start_client());
  write_and_flush_disk();
  cluster.array.set_latency(200ms);
  order_label_reset();
  const Timer stop_timer = cluster.loop.start_timer(100ms, [&] { agent.restart_gracefully(); });
  ASSERT_TRUE(start_client());
  EXPECT_EQ(read_disk(), version_1);
}

TEST_F(DesktopTest, QueuedStopThatReappearsDoesNotEndALaterGuest) {
  ASSERT_TRUE(power_on_guest());
  client.reset();
  SimulatedExecutor executor(cluster.clock, cluster.random);
  const LocalStorage storage =
      get_desktop_storage({agent.get_disk(), executor, SimulatedDaemon::kDataDirectory});
  ASSERT_TRUE(run_task(queue_guest_stop(cluster.loop, storage,
                                        {.id = "d1",
                                         .type = GuestEventType::kReleased,
                                         .domain_uuid = kDomainUuid,
                                         .stop_reason = StopReason::kPowerOff})));
  const std::string path = storage.get_path("d1.stops-v1");
  const Bytes queued_stop = require_value(agent.get_disk().read_file(path));
  ASSERT_TRUE(power_on_guest());
  write_and_flush_disk();
  ASSERT_TRUE(agent.get_disk().replace_file(path, queued_stop));
  stop_guest(StopReason::kSave);
  EXPECT_TRUE(has_error(power_on_guest(), ErrorCode::kFailedPrecondition, "saved guest"));
}

TEST_F(DesktopTest, OrderWaitsForAHiddenClientThroughRestarts) {
  assign_label();
  client.emplace(host.hypervisor, "d1").hide_process();
  ASSERT_TRUE(run_task(client->open_disk()));
  write_and_flush_disk();
  order_label_reset();
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    restart_agent(/*loses_power=*/false);
    ASSERT_TRUE(run_task(SimulatedClient(host.hypervisor, "d1").open_disk()));
    EXPECT_TRUE(has_pending_order());
  }
  EXPECT_EQ(read_disk(), written_disk);
  ASSERT_TRUE(start_client());
  EXPECT_EQ(read_disk(), version_1);
}

TEST_F(DesktopTest, OrderKeepsTheDiskOfAGuestWhoseSaveWasNotReported) {
  assign_label();
  ASSERT_TRUE(power_on_guest());
  write_and_flush_disk();
  client.reset();
  order_label_reset();
  EXPECT_TRUE(has_pending_order());
  ASSERT_TRUE(report_event(GuestEventType::kReleased));
  EXPECT_TRUE(has_pending_order());
  ASSERT_TRUE(start_client());
  EXPECT_EQ(read_disk(), written_disk);
}

TEST_F(DesktopTest, ForcedResetRevokesAClientThatHasYetToReconnect) {
  const auto force_reset = [&] {
    return run_task(host.control.reset_desktops({.ids = {"d1"}, .is_forced = true}));
  };
  ASSERT_TRUE(start_client());
  write_and_flush_disk();
  EXPECT_TRUE(has_error(force_reset(), ErrorCode::kFailedPrecondition, "connected"));
  restart_agent(/*loses_power=*/false);
  agent.get_disk().set_capacity_bytes(0);
  EXPECT_TRUE(force_reset());
  agent.get_disk().set_capacity_bytes(kGiB);
  for (int round = 0; round < 2; ++round) {
    EXPECT_TRUE(has_error(run_task(client->run_request({.range = {0, kImageSize}})),
                          ErrorCode::kFailedPrecondition, "--force"));
    restart_agent(/*loses_power=*/false);
  }
  EXPECT_TRUE(reset_desktop());
  ASSERT_TRUE(start_client());
  EXPECT_EQ(read_disk(), version_1);
}

TEST_F(DesktopTest, ResetWaitsForADisconnectThatArrivesLate) {
  ASSERT_TRUE(start_client());
  cluster.loop.post_delayed_callback(500ms, [&] { client.reset(); });
  EXPECT_TRUE(reset_desktop());
}

TEST_F(DesktopTest, FullDiskAllowsRestartReadsAndReset) {
  ASSERT_TRUE(start_client());
  write_and_flush_disk();
  agent.get_disk().set_capacity_bytes(0);
  restart_agent(/*loses_power=*/false);
  ASSERT_TRUE(start_client());
  EXPECT_EQ(read_disk(), written_disk);
  client.reset();
  EXPECT_TRUE(reset_desktop());
}

TEST_F(DesktopTest, OnlyANewClientIsRefusedIfTheClientListCannotBeStored) {
  ASSERT_TRUE(start_client());
  write_and_flush_disk();
  restart_agent(/*loses_power=*/false);
  cluster.clock.advance_time(1ms);
  agent.get_disk().fail_operation(FileOperation::kWrite);
  EXPECT_EQ(read_disk(), written_disk);
  SimulatedClient tool(host.hypervisor, "d1");
  EXPECT_FALSE(run_task(tool.open_disk()));
  agent.get_disk().set_fault_injector(nullptr);
  EXPECT_TRUE(start_client());
}

TEST_F(DesktopTest, WritesAfterAFailedResetSurviveARestart) {
  ASSERT_TRUE(start_client());
  client.reset();
  agent.get_disk().fail_operation(FileOperation::kSync);
  EXPECT_FALSE(reset_desktop());
  agent.get_disk().set_fault_injector(nullptr);
  ASSERT_TRUE(start_client());
  write_and_flush_disk();
  restart_agent(/*loses_power=*/false);
  EXPECT_EQ(read_disk(), written_disk);
}

TEST_F(DesktopTest, WritesAfterAFailedResetThatStoredItsRecordSurviveARestart) {
  ASSERT_TRUE(start_client());
  client.reset();
  fail_later_operations(FileOperation::kSync, ".desktop", /*success_count=*/1);
  EXPECT_FALSE(reset_desktop());
  EXPECT_FALSE(start_client());
  agent.get_disk().set_fault_injector(nullptr);
  ASSERT_TRUE(start_client());
  write_and_flush_disk();
  restart_agent(/*loses_power=*/false);
  EXPECT_EQ(read_disk(), written_disk);
}

TEST_F(DesktopTest, VersionOfAFailedBootIsInUseUntilTheRecordIsRestored) {
  fail_later_operations(FileOperation::kSync, ".desktop", /*success_count=*/1);
  ASSERT_FALSE(start_client());
  cluster.repository.publish_image("lab", version_2);
  EXPECT_EQ(list_version_users(1), std::vector<std::string>{"d1"});
  agent.get_disk().set_fault_injector(nullptr);
  EXPECT_TRUE(list_version_users(1).empty());
  restart_agent(/*loses_power=*/false);
  ASSERT_TRUE(start_client());
  EXPECT_EQ(read_disk(), version_2);
}

TEST_F(DesktopTest, CreateAfterAFailedDeleteSurvivesPowerLoss) {
  for (int round = 0; round < 20; ++round) {
    ASSERT_TRUE(reset_desktop());  // Waits for recovery.
    fail_later_operations(FileOperation::kSyncDirectory, "desktops", /*success_count=*/1);
    ASSERT_FALSE(delete_desktop());
    if (round > 0) ASSERT_FALSE(run_task(create_desktop("d1")));
    agent.get_disk().set_fault_injector(nullptr);
    ASSERT_TRUE(run_task(create_desktop("d1")));
    restart_agent(/*loses_power=*/true);
    ASSERT_TRUE(has_desktop()) << "round=" << round;
  }
}

TEST_F(DesktopTest, BootAfterAFailedDeleteSurvivesPowerLoss) {
  fail_later_operations(FileOperation::kSyncDirectory, "desktops", /*success_count=*/1);
  ASSERT_FALSE(delete_desktop());
  agent.get_disk().set_fault_injector(nullptr);
  ASSERT_TRUE(start_client());
  write_and_flush_disk();
  restart_agent(/*loses_power=*/true);
  ASSERT_TRUE(start_client());
  EXPECT_EQ(read_disk(), written_disk);
}

TEST_F(DesktopTest, CreateThatIsRepeatedAfterAFailureAndARestartSurvivesPowerLoss) {
  for (int round = 0; round < 10; ++round) {
    ASSERT_TRUE(delete_desktop());
    agent.get_disk().fail_operation(FileOperation::kSyncDirectory);
    ASSERT_FALSE(run_task(create_desktop("d1")));
    restart_agent(/*loses_power=*/false);
    ASSERT_TRUE(run_task(create_desktop("d1")));
    restart_agent(/*loses_power=*/true);
    ASSERT_TRUE(has_desktop()) << "round=" << round;
  }
}

TEST_F(DesktopTest, VersionUsersIncludePendingOpensAndNamedVersions) {
  EXPECT_TRUE(list_version_users(1).empty());
  ASSERT_TRUE(run_task(create_desktop("d2", 1)));
  agent.set_disk_stalled(true);
  scope.spawn_task(client.emplace(host.hypervisor, "d1").open_disk(),
                   [](const auto& size) { EXPECT_TRUE(size); });
  cluster.clock.advance_time(1s);
  cluster.repository.publish_image("lab", version_2);
  cluster.loop.post_delayed_callback(1s, [&] { agent.set_disk_stalled(false); });
  EXPECT_EQ(list_version_users(1), (std::vector<std::string>{"d1", "d2"}));
  EXPECT_TRUE(list_version_users(2).empty());
}

TEST_F(DesktopTest, RemovedHostStartsNoBoot) {
  cluster.repository.remove_host(host.name);
  EXPECT_TRUE(has_error(start_client(), ErrorCode::kNotFound, "no agent is registered"));
}

TEST_F(DesktopTest, RegisteredAddressServesNoMutatingMethod) {
  ControlClient remote(cluster.loop, *host.command_network, get_agent_address());
  EXPECT_TRUE(has_error(run_task(remote.create_desktops({})), ErrorCode::kUnsupported));
  EXPECT_TRUE(has_error(run_task(remote.reset_desktops({})), ErrorCode::kUnsupported));
  EXPECT_TRUE(has_error(run_task(remote.delete_desktops({"d1"})), ErrorCode::kUnsupported));
  EXPECT_EQ(require_value(run_task(remote.list_desktops())).size(), 1U);
}

TEST_F(DesktopTest, ConcurrentCommandsLeaveAUsableDesktop) {
  const auto ignore_result = [](const auto& /*result*/) {};
  for (int round = 0; round < 100; ++round) {
    scope.spawn_task(host.control.delete_desktops({"d1", "d1"}), ignore_result);
    scope.spawn_task(host.control.reset_desktops({.ids = {"d1"}}), ignore_result);
    cluster.clock.advance_time(cluster.random() % 500 * 1us);
    scope.spawn_task(create_desktop("d1"), [](const auto& result) { EXPECT_TRUE(result); });
  }
  ASSERT_TRUE(cluster.clock.wait_until([&] { return scope.is_empty(); }, 10s));
  ASSERT_TRUE(run_task(create_desktop("d1")));
  ASSERT_TRUE(start_client());
  EXPECT_EQ(read_disk(), version_1);
}

TEST_F(DesktopTest, BootRecordIncludesAnOutageAndExcludesLaterReads) {
  ASSERT_TRUE(start_client());
  agent.set_array_hung(true);
  cluster.loop.post_delayed_callback(40s, [&] { agent.set_array_hung(false); });
  read_disk();
  cluster.clock.advance_time(1min);
  read_disk();
  cluster.clock.advance_time(1min);
  restart_agent(/*loses_power=*/false);
  const BootRecord boot = require_value(run_task(host.control.list_boots({}))).at(0);
  EXPECT_EQ(boot.read_count, 1U);
  EXPECT_NEAR(to_seconds(boot.read_wait_time), 41, 1);
  EXPECT_NEAR(to_seconds(boot.duration), to_seconds(boot.read_wait_time), 1.1);
}

TEST_F(DesktopTest, BootDurationExcludesTheReadsOfAnIdleDesktop) {
  ASSERT_TRUE(start_client());
  for (std::size_t byte_count = 0; byte_count < 5 * kMiB;) byte_count += read_disk().size();
  for (int index = 0; index < 2; ++index) {
    cluster.clock.advance_time(14s);
    read_disk();
  }
  cluster.clock.advance_time(5s);
  const BootRecord boot = require_value(run_task(host.control.list_boots({}))).at(0);
  EXPECT_EQ(boot.state, BootRecordState::kFinished);
  EXPECT_LE(boot.duration, 2s);
}

TEST_F(DesktopTest, DesktopOpensAfterATransientReadErrorAtStartup) {
  ASSERT_TRUE(start_client());
  write_and_flush_disk();
  for (const std::string_view suffix : {".clients", ".desktop", ".overlay"}) {
    SCOPED_TRACE(suffix);
    const auto get_state = [&] {
      return require_value(run_task(host.control.list_desktops())).at(0).state;
    };
    agent.kill_process();
    fail_later_operations(FileOperation::kRead, suffix, /*success_count=*/0);
    cluster.start_daemons();
    cluster.clock.advance_time(5s);
    EXPECT_EQ(get_state(), DesktopState::kDamaged);
    agent.get_disk().set_fault_injector(nullptr);
    cluster.clock.advance_time(2s);
    ASSERT_NE(get_state(), DesktopState::kDamaged);
    EXPECT_EQ(read_disk(), written_disk);
  }
}

TEST_F(DesktopTest, UnconfirmedPowerOnKeepsThePreviousWritesAndVersionThroughPowerLoss) {
  ASSERT_TRUE(power_on_guest());
  write_and_flush_disk();
  stop_guest(StopReason::kPowerOff);
  cluster.repository.publish_image("lab", version_2);
  ASSERT_TRUE(report_event(GuestEventType::kPrepare));
  ASSERT_TRUE(start_qemu());
  EXPECT_EQ(read_disk(), version_2);
  EXPECT_EQ(list_version_users(1), std::vector<std::string>{"d1"});
  restart_agent(/*loses_power=*/true);
  stop_guest(StopReason::kUnknown);
  ASSERT_TRUE(start_client());
  EXPECT_EQ(read_disk(), written_disk);
}

TEST_F(DesktopTest, UnconfirmedPowerOnThatHasWrittenIsNotReverted) {
  ASSERT_TRUE(report_event(GuestEventType::kPrepare));
  ASSERT_TRUE(start_qemu());
  write_and_flush_disk();
  stop_guest(StopReason::kPowerOff);
  ASSERT_TRUE(start_client());
  EXPECT_EQ(read_disk(), written_disk);
}

TEST_F(DesktopTest, AnnouncedStartSurvivesAnAgentRestart) {
  ASSERT_TRUE(power_on_guest());
  write_and_flush_disk();
  stop_guest(StopReason::kPowerOff);
  ASSERT_TRUE(report_event(GuestEventType::kPrepare));
  restart_agent(/*loses_power=*/false);
  ASSERT_TRUE(start_qemu());
  EXPECT_EQ(read_disk(), version_1);
}

TEST_F(DesktopTest, ToolCannotWriteAfterARestoreWhoseFailureWasNotReported) {
  ASSERT_TRUE(power_on_guest());
  stop_guest(StopReason::kSave);
  ASSERT_TRUE(report_event(GuestEventType::kRestore));
  ASSERT_TRUE(report_event(GuestEventType::kPrepare));
  ASSERT_TRUE(start_qemu(/*loads_memory=*/true));
  ASSERT_TRUE(report_event(GuestEventType::kStarted));
  ASSERT_TRUE(start_client());
  EXPECT_TRUE(has_error(
      run_task(client->run_request({.type = RequestType::kTrim, .range = {0, kImageSize}})),
      ErrorCode::kFailedPrecondition, "saved guest"));
}

TEST_F(DesktopTest, PowerOnAfterAnAbandonedRestoreNeverGetsTheSavedDisk) {
  ASSERT_TRUE(power_on_guest());
  stop_guest(StopReason::kSave);
  ASSERT_TRUE(report_event(GuestEventType::kRestore));
  EXPECT_TRUE(has_error(power_on_guest(), ErrorCode::kFailedPrecondition, "did not finish"));
  stop_guest(StopReason::kUnknown);
  ASSERT_TRUE(report_event(GuestEventType::kRestore));
  cluster.clock.advance_time(61s);
  EXPECT_TRUE(has_error(power_on_guest(), ErrorCode::kFailedPrecondition, "saved guest"));
}

TEST_F(DesktopTest, ResumedGuestReconnectsAndGetsTheNextEpoch) {
  ASSERT_TRUE(power_on_guest());
  write_and_flush_disk();
  stop_guest(StopReason::kSave);
  restart_agent(/*loses_power=*/true);
  const GuestRun saved_run = require_value(report_event(GuestEventType::kRestore)).run;
  ASSERT_TRUE(report_event(GuestEventType::kPrepare));
  ASSERT_TRUE(start_qemu(/*loads_memory=*/true));
  restart_agent(/*loses_power=*/false);
  EXPECT_EQ(require_value(report_event(GuestEventType::kStarted)).run,
            (GuestRun{saved_run.boot_id, saved_run.epoch + 1}));
  EXPECT_EQ(read_disk(), written_disk);
}

}  // namespace
}  // namespace bootcache
