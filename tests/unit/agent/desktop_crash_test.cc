#include <gtest/gtest.h>

#include "unit/agent/desktop_harness.h"

namespace bootcache {
namespace {

TEST(DesktopCrashTest, PowerLossAtEachFileOperationOfAPowerOnLeavesTheOldDiskOrANewOne) {
  bool has_failed = true;
  for (int seed = 0; has_failed; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    DesktopHarness harness(seed);
    ASSERT_TRUE(harness.power_on_guest());
    harness.write_and_flush_disk();
    harness.stop_guest(StopReason::kPowerOff);
    has_failed = false;
    harness.cut_power_after_operations(seed / 4, has_failed);
    const bool has_opened = harness.report_event(GuestEventType::kPrepare) && harness.start_qemu();
    const bool has_started = has_opened && harness.report_event(GuestEventType::kStarted);
    harness.restart_agent(/*loses_power=*/true);
    harness.stop_guest(StopReason::kPowerOff);
    ASSERT_TRUE(harness.start_client());
    const Bytes disk = harness.read_disk();
    EXPECT_TRUE((disk == harness.version_1 && has_opened) ||
                (disk == harness.written_disk && !has_started));
    harness.client.reset();
    ASSERT_TRUE(harness.power_on_guest());
    EXPECT_EQ(harness.read_disk(), harness.version_1);
  }
}

TEST(DesktopCrashTest, OrderAppliesOnceAfterPowerLossAtEachFileOperation) {
  bool has_failed = true;
  for (int seed = 0; has_failed; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    DesktopHarness harness(seed);
    harness.assign_label();
    ASSERT_TRUE(harness.start_client());
    harness.write_and_flush_disk();
    harness.order_label_reset();
    has_failed = false;
    harness.cut_power_after_operations(seed / 4, has_failed);
    if (harness.start_client()) EXPECT_EQ(harness.read_disk(), harness.version_1);
    harness.restart_agent(/*loses_power=*/true);
    ASSERT_TRUE(harness.start_client());
    EXPECT_EQ(harness.read_disk(), harness.version_1);
    harness.write_and_flush_disk();
    harness.restart_agent(/*loses_power=*/true);
    ASSERT_TRUE(harness.start_client());
    EXPECT_EQ(harness.read_disk(), harness.written_disk);
  }
}

TEST(DesktopCrashTest, CrashDuringResetAndBootLeavesTheOldDiskOrANewOne) {
  std::set<bool> outcomes;
  for (int seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    DesktopHarness harness(seed);
    ASSERT_TRUE(harness.start_client());
    harness.write_and_flush_disk();
    harness.cluster.repository.publish_image("lab", harness.version_2);
    harness.client.emplace(harness.host.hypervisor, "d1");
    bool is_reset_acknowledged = false;
    harness.scope.spawn_task(
        harness.host.control.reset_desktops({.ids = {"d1"}}), [&](const Status& status) {
          is_reset_acknowledged = status.has_value();
          harness.scope.spawn_task(harness.client->open_disk(),
                                   [](const auto& size) { EXPECT_TRUE(size); });
        });
    harness.cluster.clock.advance_time(seed * 15us);
    harness.scope.cancel_tasks();
    harness.restart_agent(/*loses_power=*/seed % 2 == 0);
    ASSERT_TRUE(harness.start_client());
    const Bytes disk = harness.read_disk();
    EXPECT_TRUE(disk == harness.version_2 ||
                (disk == harness.written_disk && !is_reset_acknowledged));
    outcomes.insert(disk == harness.version_2);
  }
  EXPECT_EQ(outcomes.size(), 2U);
}

TEST(DesktopCrashTest, PowerLossAtEachFileOperationOfALifecycleLeavesNoDamage) {
  bool has_failed = true;
  for (int seed = 0; has_failed; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    DesktopHarness harness(seed);
    has_failed = false;
    harness.agent.get_disk().set_fault_injector(
        [&has_failed, remaining_count = seed / 4](FileOperation,
                                                  const std::string&) mutable -> Status {
          has_failed = --remaining_count < 0;
          if (has_failed) return make_error(ErrorCode::kIoError, "power is off");
          return {};
        });
    std::ignore = harness.start_client();
    harness.client.reset();
    std::ignore = harness.delete_desktop();
    std::ignore = harness.run_task(harness.create_desktop("d1"));
    harness.restart_agent(/*loses_power=*/true);
    ASSERT_TRUE(harness.run_task(harness.create_desktop("d1")));
    ASSERT_TRUE(harness.start_client());
    EXPECT_EQ(harness.read_disk(), harness.version_1);
  }
}

}  // namespace
}  // namespace bootcache
