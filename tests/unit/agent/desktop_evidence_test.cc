// Writes are discarded, and memory is resumed, only on evidence. Ordinary starts need no operator.

#include <gtest/gtest.h>

#include "unit/agent/desktop_harness.h"

namespace bootcache {
namespace {

class DesktopEvidenceTest : public testing::Test, protected DesktopHarness {
 protected:
  DesktopEvidenceTest() {
    assign_label();
    require_value(power_on_guest());
    write_and_flush_disk();
  }

  Result<DesktopInfo> report_from_libvirt(GuestEventType type, StopReason logged_stop_reason,
                                          std::uint64_t image_time_ms = 0) {
    return run_task(host.control.report_guest_event(
        {.id = "d1",
         .type = type,
         .domain_uuid = kDomainUuid,
         .saved_run =
             type == GuestEventType::kRestore
                 ? std::optional(require_value(run_task(host.control.list_desktops())).at(0).run)
                 : std::nullopt,
         .logged_stop_reason = logged_stop_reason,
         .image_time_ms = image_time_ms}));
  }

  void exit_without_report() {
    client.reset();
    cluster.clock.advance_time(1s);
  }

  Bytes read_with_tool() {
    require_value(start_client());
    Bytes disk = read_disk();
    client.reset();
    return disk;
  }
};

TEST_F(DesktopEvidenceTest, OrderForARunningGuestWaitsForThePowerOnThroughPowerLoss) {
  order_label_reset();
  EXPECT_TRUE(has_pending_order());
  restart_agent(/*loses_power=*/true);
  EXPECT_TRUE(has_pending_order());
  EXPECT_EQ(read_with_tool(), written_disk);
  ASSERT_TRUE(power_on_guest());
  EXPECT_FALSE(has_pending_order());
}

TEST_F(DesktopEvidenceTest, PowerOnAfterPowerLossNeedsNoLoggedStop) {
  restart_agent(/*loses_power=*/true);
  EXPECT_TRUE(has_error(report_from_libvirt(GuestEventType::kRestore, StopReason::kUnknown),
                        ErrorCode::kFailedPrecondition, "no save"));
  ASSERT_TRUE(report_from_libvirt(GuestEventType::kPrepare, StopReason::kUnknown));
  ASSERT_TRUE(start_qemu());
  EXPECT_EQ(read_disk(), version_1);
}

TEST_F(DesktopEvidenceTest, PowerOnSucceedsAfterAHostShutdownThatKilledTheGuest) {
  exit_without_report();
  restart_agent(/*loses_power=*/true);
  EXPECT_TRUE(report_from_libvirt(GuestEventType::kPrepare, StopReason::kUnknown));
}

TEST_F(DesktopEvidenceTest, UnreportedExitKeepsTheWritesUnlessTheLogShowsAPowerOff) {
  exit_without_report();
  EXPECT_TRUE(has_error(reset_desktop(), ErrorCode::kFailedPrecondition, "--force"));
  EXPECT_TRUE(has_error(delete_desktop(), ErrorCode::kFailedPrecondition, "--force"));
  EXPECT_FALSE(report_from_libvirt(GuestEventType::kPrepare, StopReason::kUnknown));
  EXPECT_TRUE(report_from_libvirt(GuestEventType::kPrepare, StopReason::kPowerOff));
}

TEST_F(DesktopEvidenceTest, LoggedSaveIsProtectedAfterAHostReboot) {
  exit_without_report();
  restart_agent(/*loses_power=*/true);
  order_label_reset();
  EXPECT_TRUE(has_pending_order());
  EXPECT_FALSE(report_from_libvirt(GuestEventType::kPrepare, StopReason::kSave));
  EXPECT_TRUE(report_from_libvirt(GuestEventType::kRestore, StopReason::kSave));
}

TEST_F(DesktopEvidenceTest, ImageThatPrecedesAWriteIsRefusedAfterAnUnreportedSave) {
  const std::uint64_t snapshot_time_ms = to_unix_milliseconds(cluster.loop.get_wall_time());
  cluster.clock.advance_time(1s);
  write_and_flush_disk();
  const std::uint64_t save_time_ms = to_unix_milliseconds(cluster.loop.get_wall_time());
  exit_without_report();
  restart_agent(/*loses_power=*/true);
  EXPECT_TRUE(
      has_error(report_from_libvirt(GuestEventType::kRestore, StopReason::kSave, snapshot_time_ms),
                ErrorCode::kFailedPrecondition, "ran on"));
  EXPECT_TRUE(report_from_libvirt(GuestEventType::kRestore, StopReason::kSave, save_time_ms));
}

TEST_F(DesktopEvidenceTest, ToolKeepsThePreviousDiskDuringAnAnnouncedPowerOn) {
  stop_guest(StopReason::kPowerOff);
  ASSERT_TRUE(report_from_libvirt(GuestEventType::kPrepare, StopReason::kPowerOff));
  ASSERT_TRUE(start_client());
  SimulatedClient qemu(host.hypervisor, "d1");
  qemu.set_virtual_machine({.uuid = kDomainUuid, .is_libvirt_domain = true});
  EXPECT_TRUE(has_error(run_task(qemu.open_disk()), ErrorCode::kFailedPrecondition, "has it open"));
  EXPECT_EQ(read_disk(), written_disk);
  ASSERT_TRUE(start_qemu());
  EXPECT_EQ(read_disk(), version_1);
}

TEST_F(DesktopEvidenceTest, WriteOfAToolDoesNotConfirmAFailedStart) {
  stop_guest(StopReason::kPowerOff);
  ASSERT_TRUE(report_event(GuestEventType::kPrepare));
  ASSERT_TRUE(start_qemu());
  {
    SimulatedClient tool(host.hypervisor, "d1");
    ASSERT_TRUE(run_task(tool.open_disk()));
    stop_guest(StopReason::kUnknown);
    EXPECT_FALSE(
        run_task(tool.run_request({.type = RequestType::kTrim, .range = {0, kImageSize}})));
  }
  EXPECT_EQ(read_with_tool(), written_disk);
}

TEST_F(DesktopEvidenceTest, ToolGetsThePreviousDiskAfterPowerLossDuringAStart) {
  stop_guest(StopReason::kPowerOff);
  ASSERT_TRUE(power_on_guest());
  restart_agent(/*loses_power=*/true);
  EXPECT_EQ(read_with_tool(), written_disk);
}

TEST_F(DesktopEvidenceTest, QemuWithoutLibvirtGetsAnOrderFromASlowCatalog) {
  stop_guest(StopReason::kPowerOff);
  cluster.array.set_latency(3s);
  order_label_reset();
  client.emplace(host.hypervisor, "d1").set_virtual_machine({.uuid = kDomainUuid});
  ASSERT_TRUE(run_task(client->open_disk()));
  EXPECT_EQ(read_disk(), version_1);
}

}  // namespace
}  // namespace bootcache
