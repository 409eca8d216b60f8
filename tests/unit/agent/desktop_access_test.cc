// Which clients may use a desktop, and what a failed or abandoned command leaves of it.

#include <gtest/gtest.h>

#include "agent/desktop/desktop_export.h"
#include "agent/desktop/desktop_file_frame.h"
#include "unit/agent/desktop_harness.h"

namespace bootcache {
namespace {

struct DesktopAccessHarness : DesktopHarness {
  explicit DesktopAccessHarness(std::uint64_t seed = 1) : DesktopHarness(seed) {
    const std::string socket_path = require_value(run_task(create_desktop("d1"))).at(0).socket_path;
    run_directory = get_parent_directory(socket_path);
    require_value(agent.get_disk().create_directories(run_directory));
  }

  Status force_reset() {
    return run_task(host.control.reset_desktops({.ids = {"d1"}, .is_forced = true}));
  }

  bool is_client_refused() {
    return has_error(run_task(client->run_request({.range = {0, kImageSize}})),
                     ErrorCode::kFailedPrecondition);
  }

  void write_from_hidden_client(bool has_pidfd = true) {
    client.emplace(host.hypervisor, "d1").hide_process(has_pidfd);
    require_value(run_task(client->open_disk()));
    write_and_flush_disk();
  }

  bool can_other_hidden_client_write(bool has_pidfd = true) {
    SimulatedClient other_client(host.hypervisor, "d1");
    other_client.hide_process(has_pidfd);
    require_value(run_task(other_client.open_disk()));
    require_value(run_task(other_client.run_request({.range = {0, kImageSize}})));
    return can_write(other_client, written_disk);
  }

  bool can_write(SimulatedClient& writer, const Bytes& disk) {
    const DiskRequest write{RequestType::kWrite, {0, kImageSize}, std::make_shared<Bytes>(disk)};
    return run_task(writer.run_request(write)).has_value();
  }

  void restart_agent_with_hidden_reader() {
    client.emplace(host.hypervisor, "d1").hide_process();
    require_value(run_task(client->open_disk()));
    restart_agent(/*loses_power=*/false);
  }

  // Fails `failure_count` operations of the data disk after the first `success_count`.
  void fail_data_disk(int success_count, int failure_count) {
    agent.get_disk().set_fault_injector(
        [=, this](FileOperation, const std::string& path) mutable -> Status {
          if (path.starts_with(run_directory) || success_count-- > 0 || failure_count-- <= 0)
            return {};
          has_injected_fault = true;
          return make_system_error(EIO, "injected fault");
        });
  }

  static std::string get_data_path(std::string_view suffix) {
    return fmt::format("{}/desktops/d1{}", SimulatedDaemon::kDataDirectory, suffix);
  }

  std::string run_directory;
  bool has_injected_fault = false;
};

class DesktopAccessTest : public testing::Test, protected DesktopAccessHarness {};

TEST(FailedDesktopCommandTest, ResetOrDeleteHasAnEffectAfterARestartOnlyIfItSucceeded) {
  for (const bool is_delete : {false, true}) {
    for (const int failure_count : {1, 2, 1000}) {
      for (int success_count = 0;; ++success_count) {
        SCOPED_TRACE(fmt::format("is_delete={} success_count={} failure_count={}", is_delete,
                                 success_count, failure_count));
        DesktopAccessHarness harness(success_count);
        ASSERT_TRUE(harness.start_client());
        harness.write_and_flush_disk();
        harness.client.reset();
        harness.fail_data_disk(success_count, failure_count);
        const Status status = is_delete ? harness.delete_desktop() : harness.reset_desktop();
        harness.restart_agent(/*loses_power=*/false);
        EXPECT_EQ(harness.has_desktop(), !is_delete || !status);
        ASSERT_TRUE(harness.run_task(harness.create_desktop("d1")));
        ASSERT_TRUE(harness.start_client());
        ASSERT_TRUE(harness.read_disk() == (status ? harness.version_1 : harness.written_disk));
        if (!harness.has_injected_fault) break;
      }
    }
  }
}

TEST_F(DesktopAccessTest, CommandThatExitsWhileTheDiskIsStalledHasNoEffect) {
  ASSERT_TRUE(start_client());
  write_and_flush_disk();
  for (const bool is_delete : {false, true}) {
    client.reset();
    agent.set_disk_stalled(true);
    scope.spawn_task(is_delete ? host.control.delete_desktops({"d1"})
                               : host.control.reset_desktops({.ids = {"d1"}}),
                     [](const Status& /*status*/) { FAIL() << "the command did not wait"; });
    cluster.clock.advance_time(1s);
    scope.cancel_tasks();
    cluster.clock.advance_time(1s);
    agent.set_disk_stalled(false);
    cluster.clock.advance_time(1s);
    ASSERT_TRUE(start_client());
    EXPECT_TRUE(read_disk() == written_disk) << "is_delete=" << is_delete;
  }
}

TEST_F(DesktopAccessTest, FailedForcedResetKeepsTheClientExpectedAndAdmitsIt) {
  ASSERT_TRUE(start_client());
  write_and_flush_disk();
  restart_agent(/*loses_power=*/false);
  agent.get_disk().fail_operation(FileOperation::kSync);
  ASSERT_FALSE(force_reset());
  restart_agent(/*loses_power=*/false);
  EXPECT_TRUE(has_error(reset_desktop(), ErrorCode::kFailedPrecondition, "expected to reconnect"));
  EXPECT_EQ(read_disk(), written_disk);
}

TEST_F(DesktopAccessTest, ClientNeverGetsADesktopThatWasCreatedInAnEmptyDataDirectory) {
  ASSERT_TRUE(start_client());
  write_and_flush_disk();
  const auto move_files = [&](const std::string& old_suffix, const std::string& new_suffix) {
    agent.kill_process();
    for (const char* suffix : {".desktop", ".overlay", ".clients"}) {
      require_value(agent.get_disk().rename_file(get_data_path(suffix + old_suffix),
                                                 get_data_path(suffix + new_suffix)));
    }
    cluster.start_daemons();
  };
  move_files("", "-unmounted");
  ASSERT_TRUE(run_task(create_desktop("d1")));
  EXPECT_TRUE(is_client_refused());
  move_files("-unmounted", "");
  EXPECT_EQ(read_disk(), written_disk);
}

TEST_F(DesktopAccessTest, HiddenClientsWriteOneAtATime) {
  for (const bool has_pidfd : {true, false}) {
    write_from_hidden_client(has_pidfd);
    EXPECT_FALSE(can_other_hidden_client_write(has_pidfd));
    SimulatedClient visible_guest(host.hypervisor, "d1");
    visible_guest.set_virtual_machine({});
    EXPECT_FALSE(run_task(visible_guest.open_disk()));
    restart_agent(/*loses_power=*/false);
    EXPECT_EQ(read_disk(), written_disk);
    client.reset();
    EXPECT_TRUE(can_other_hidden_client_write(has_pidfd));
  }
}

TEST_F(DesktopAccessTest, HiddenClientThatHasYetToReconnectIsProtectedUntilItIsRevoked) {
  write_from_hidden_client();
  restart_agent(/*loses_power=*/false);
  EXPECT_FALSE(can_other_hidden_client_write());
  EXPECT_TRUE(has_error(reset_desktop(), ErrorCode::kFailedPrecondition, "hidden"));
  EXPECT_TRUE(has_error(delete_desktop(), ErrorCode::kFailedPrecondition, "hidden"));
  ASSERT_TRUE(force_reset());
  ASSERT_TRUE(delete_desktop());
  restart_agent(/*loses_power=*/false);
  ASSERT_TRUE(run_task(create_desktop("d1")));
  EXPECT_TRUE(is_client_refused());
  EXPECT_TRUE(can_other_hidden_client_write());
}

TEST_F(DesktopAccessTest, HiddenClientWithoutWritesIsRevokedByTheNextGuest) {
  for (const bool is_guest_hidden : {true, false}) {
    restart_agent_with_hidden_reader();
    {
      SimulatedClient guest(host.hypervisor, "d1");
      is_guest_hidden ? guest.hide_process() : guest.set_virtual_machine({});
      ASSERT_TRUE(run_task(guest.open_disk()));
      EXPECT_TRUE(can_write(guest, version_1));
    }
    cluster.clock.advance_time(1s);  // The agent stores the guest's disconnect.
    restart_agent(/*loses_power=*/false);
    EXPECT_TRUE(is_client_refused());
  }
}

TEST_F(DesktopAccessTest, HiddenGuestWithoutWritesReconnectsBesideANewTool) {
  restart_agent_with_hidden_reader();
  SimulatedClient tool(host.hypervisor, "d1");
  tool.hide_process();
  ASSERT_TRUE(run_task(tool.open_disk()));
  write_and_flush_disk();
  EXPECT_FALSE(can_write(tool, version_1));
  EXPECT_EQ(read_disk(), written_disk);
}

TEST_F(DesktopAccessTest, AnnouncedHiddenGuestIsProtectedBeforeItsFirstWrite) {
  ASSERT_TRUE(report_event(GuestEventType::kPrepare));
  restart_agent_with_hidden_reader();
  EXPECT_FALSE(can_other_hidden_client_write());
  EXPECT_TRUE(can_write(*client, version_1));
}

TEST_F(DesktopAccessTest, PowerOnNeedsNoOperatorIfAHiddenGuestExitedBeforeItReconnected) {
  for (const bool has_pidfd : {true, true, false, false}) {
    ASSERT_TRUE(report_event(GuestEventType::kPrepare));
    client.emplace(host.hypervisor, "d1").hide_process(has_pidfd);
    ASSERT_TRUE(run_task(client->open_disk()));
    ASSERT_TRUE(report_event(GuestEventType::kStarted));
    EXPECT_EQ(read_disk(), version_1);
    write_and_flush_disk();
    restart_agent(/*loses_power=*/false);
    stop_guest(StopReason::kPowerOff);
  }
}

TEST_F(DesktopAccessTest, HiddenToolOnTheDiskOfASavedGuestDoesNotBlockItsResume) {
  ASSERT_TRUE(power_on_guest());
  stop_guest(StopReason::kSave);
  SimulatedClient tool(host.hypervisor, "d1");
  tool.hide_process();
  ASSERT_TRUE(run_task(tool.open_disk()));
  ASSERT_TRUE(report_event(GuestEventType::kRestore));
  ASSERT_TRUE(report_event(GuestEventType::kPrepare));
  write_from_hidden_client();
  EXPECT_FALSE(can_other_hidden_client_write());
}

TEST_F(DesktopAccessTest, FlushFailsWhileTheOverlayIsNotAtItsPath) {
  ASSERT_TRUE(start_client());
  write_and_flush_disk();
  const auto flush_disk = [&] {
    return run_task(client->run_request({.type = RequestType::kFlush}));
  };
  ASSERT_TRUE(agent.get_disk().rename_file(get_data_path(".overlay"), get_data_path(".moved")));
  ASSERT_TRUE(
      run_task(client->run_request({.type = RequestType::kTrim, .range = {0, kBlockSize}})));
  EXPECT_FALSE(flush_disk());
  ASSERT_TRUE(agent.get_disk().rename_file(get_data_path(".moved"), get_data_path(".overlay")));
  EXPECT_TRUE(flush_disk());
}

class DesktopFilesTest : public testing::Test {
 protected:
  DesktopFilesTest() { require_value(file_system.create_directories("/data")); }

  template <typename T>
  T require_result(Task<Result<T>> task) {
    return require_value(run_until_complete(process.loop, std::move(task)));
  }

  SimulatedClock clock;
  SimulatedFileSystem file_system;
  SimulatedProcess process{clock};
  DesktopStore store{process.loop, {file_system, process.executor, "/data"}, "d1"};
};

TEST_F(DesktopFilesTest, ClientListOfFormat1KeepsActiveAndRevokedClients) {
  const StoredClients expected{{{1, 2, "boot"}, StoredClient::kRecordBootId, true},
                               {{3, 4, "boot"}, StoredClient::kDiscardedBootId, false}};
  Bytes body;
  ByteWriter writer(body);
  for (const StoredClient& client : expected) {
    writer.write_value<std::uint32_t>(1);
    write_client(writer, client.identity);
  }
  ASSERT_TRUE(file_system.replace_file("/data/d1.clients", encode_file("BCCLIENT", 1, body)));
  EXPECT_EQ(require_result(store.load_clients()), expected);
}

TEST_F(DesktopFilesTest, UnconfirmedBootOfAnExitedGuestIsExportedOnlyIfItHasWrites) {
  const BootedVersion boot{.overlay = {.boot_id = 2, .size_bytes = kBlockSize}, .version = 2};
  require_result(store.create_record({.boot = boot,
                                      .replaced_boot = BootedVersion{.version = 1},
                                      .ownership = {.state = GuestState::kStarting}}));
  const auto overlay = require_result(store.open_overlay(boot, OverlayOpenMode::kCreate));
  EXPECT_EQ(require_result(find_exported_boot(store)).version, 1U);
  require_result(overlay->apply_write({.offset = 0, .length = kSectorSize}));
  EXPECT_EQ(require_result(find_exported_boot(store)).version, 2U);
}

}  // namespace
}  // namespace bootcache
