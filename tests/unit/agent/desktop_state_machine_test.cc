#include "agent/desktop/desktop_state_machine.h"

#include <gmock/gmock.h>

#include "support/test_helpers.h"

namespace bootcache {
namespace {

using Step = AnnouncedStart::Step;
using testing::HasSubstr;

// Applies transitions in the order in which Desktop does.
class DesktopStateMachineTest : public testing::Test {
 protected:
  static constexpr const char* kUuid = "domain";
  static constexpr std::uint64_t kPreviousBootId = 1;
  static constexpr std::uint64_t kBootId = 2;

  [[nodiscard]] DesktopStateMachine get_state() const { return {"d1", record, evidence}; }
  [[nodiscard]] GuestRun get_run() const { return {kBootId, ownership.epoch}; }

  static std::string get_refusal(const auto& result) {
    if (result) return "no refusal";
    EXPECT_EQ(result.error().code, ErrorCode::kFailedPrecondition);
    return result.error().message;
  }

  void open_disk(bool loads_memory) {
    ownership = require_value(get_state().begin_start(
        qemu,
        VirtualMachine{.uuid = kUuid, .is_libvirt_domain = true, .loads_memory = loads_memory}));
    evidence.is_process_alive = true;
  }

  void begin_power_on() {
    ownership = get_state().announce_start({.domain_uuid = kUuid}, Step::kPowerOn);
    open_disk(/*loads_memory=*/false);
    record.replaced_boot = std::exchange(record.boot, {{.overlay = {.boot_id = kBootId}}});
  }

  void run_guest() {
    begin_power_on();
    ownership = require_value(get_state().finish_start());
    ownership = require_value(get_state().confirm_start(qemu));
  }

  void stop_guest(StopReason reason) {
    evidence.is_process_alive = false;
    ownership = get_state().apply_stop({.type = GuestEventType::kReleased,
                                        .domain_uuid = kUuid,
                                        .saved_run = get_run(),
                                        .stop_reason = reason});
  }

  void begin_resume(const GuestEvent& event) {
    ASSERT_TRUE(get_state().check_resume(event));
    ownership = get_state().announce_start(event, Step::kRestore);
    ASSERT_TRUE(get_state().continues_restore(event));
    ownership = get_state().announce_start(event, Step::kResume);
    open_disk(/*loads_memory=*/true);
  }

  const ClientIdentity qemu{.pid = 10, .start_time_ticks = 1, .host_boot_id = "boot"};
  const ClientIdentity tool{.pid = 11, .start_time_ticks = 1, .host_boot_id = "boot"};
  DesktopRecord record{.boot = {{.overlay = {.boot_id = kPreviousBootId}}}};
  DesktopOwnership& ownership = record.ownership;
  GuestEvidence evidence{.time = WallTime(1000s), .host_boot_id = "boot"};
};

TEST_F(DesktopStateMachineTest, OnlyTheGuestsWriteConfirmsAPowerOn) {
  begin_power_on();
  EXPECT_EQ(ownership.state, GuestState::kStarting);
  EXPECT_FALSE(ownership.is_writable());
  EXPECT_THAT(get_refusal(get_state().confirm_start(tool)), HasSubstr("not finished starting"));

  ownership = require_value(get_state().confirm_start(qemu));

  EXPECT_EQ(ownership.state, GuestState::kRunning);
  EXPECT_EQ(ownership.confirmed_epoch, 1U);
  EXPECT_TRUE(ownership.is_writable());
}

TEST_F(DesktopStateMachineTest, FailedPowerOnRestoresThePreviousBootAndDefersItsOrders) {
  begin_power_on();
  record.boot_order_serial = 7;
  record.replaced_boot_order_serial = 3;
  EXPECT_FALSE(get_state().has_failed_power_on());
  evidence.is_process_alive = false;
  EXPECT_TRUE(get_state().has_failed_power_on());
  EXPECT_TRUE(
      get_state().reverts_power_on({.type = GuestEventType::kReleased, .domain_uuid = kUuid}));

  const DesktopRecord reverted = get_state().revert_start();

  EXPECT_EQ(reverted.ownership.state, GuestState::kOff);
  EXPECT_EQ(reverted.boot.value_or(BootedVersion{}).overlay.boot_id, kPreviousBootId);
  EXPECT_FALSE(reverted.replaced_boot);
  EXPECT_EQ(reverted.boot_order_serial, 3U);
  EXPECT_EQ(reverted.deferred_order_serial, 7U);
}

TEST_F(DesktopStateMachineTest, PowerOnThatIsMarkedAsFailedAcceptsNoWrite) {
  begin_power_on();
  ownership = require_value(get_state().finish_start());
  evidence.is_process_alive = false;
  EXPECT_FALSE(get_state().has_failed_power_on());

  ownership = get_state().fail_start();

  EXPECT_TRUE(get_state().has_failed_power_on());
  EXPECT_THAT(get_refusal(get_state().confirm_start(qemu)), HasSubstr("not finished starting"));
}

TEST_F(DesktopStateMachineTest, AnnouncedPowerOnExpires) {
  ownership = get_state().announce_start({.domain_uuid = kUuid}, Step::kPowerOn);
  evidence.time += 5min - 1s;
  EXPECT_TRUE(get_state().awaits_power_on());
  evidence.time += 1s;
  EXPECT_FALSE(get_state().expects_guest());
  EXPECT_THAT(get_refusal(get_state().finish_start()), HasSubstr("has not announced"));
}

TEST_F(DesktopStateMachineTest, AnnouncedPowerOnAdmitsOnlyItsDomainWithoutSavedMemory) {
  ownership = get_state().announce_start({.domain_uuid = kUuid}, Step::kPowerOn);

  EXPECT_THAT(get_refusal(get_state().begin_start(qemu, VirtualMachine{.uuid = "other"})),
              HasSubstr("belongs to the domain"));
  EXPECT_THAT(get_refusal(get_state().begin_start(
                  qemu, VirtualMachine{.uuid = kUuid, .loads_memory = true})),
              HasSubstr("loads guest memory"));
}

TEST_F(DesktopStateMachineTest, SavedGuestRefusesWritesPowerOnsAndOtherDomains) {
  run_guest();
  stop_guest(StopReason::kSave);

  EXPECT_FALSE(get_state().is_powered_off());
  EXPECT_THAT(get_refusal(get_state().confirm_start(tool)), HasSubstr("saved guest"));
  EXPECT_THAT(get_refusal(get_state().check_power_on({.domain_uuid = kUuid})),
              HasSubstr("saved guest"));
  EXPECT_THAT(get_refusal(get_state().check_owner({.domain_uuid = "other"})),
              HasSubstr("belongs to the domain"));
}

TEST_F(DesktopStateMachineTest, SaveImageResumesUntilItsGuestWrites) {
  run_guest();
  const GuestEvent restore{.domain_uuid = kUuid, .saved_run = get_run()};
  stop_guest(StopReason::kSave);
  begin_resume(restore);
  stop_guest(StopReason::kUnknown);
  EXPECT_EQ(ownership.state, GuestState::kSaved);

  begin_resume(restore);
  ownership = require_value(get_state().confirm_start(qemu));
  stop_guest(StopReason::kSave);

  EXPECT_THAT(get_refusal(get_state().check_resume(restore)),
              HasSubstr("expected boot_id=2 epoch=1"));
  EXPECT_TRUE(get_state().check_resume({.domain_uuid = kUuid, .saved_run = get_run()}));
}

TEST_F(DesktopStateMachineTest, PowerOffAllowsAPowerOnAndNoResume) {
  run_guest();
  const GuestEvent event{.domain_uuid = kUuid, .saved_run = get_run()};
  stop_guest(StopReason::kPowerOff);

  EXPECT_TRUE(get_state().is_powered_off());
  EXPECT_TRUE(get_state().check_power_on(event));
  EXPECT_THAT(get_refusal(get_state().check_resume(event)), HasSubstr("was not saved"));
}

TEST_F(DesktopStateMachineTest, UnreportedStopProtectsTheDiskUntilTheLogShowsAPowerOff) {
  run_guest();
  evidence.is_process_alive = false;
  EXPECT_THAT(get_refusal(get_state().confirm_start(tool)), HasSubstr("no stop of its guest"));
  ownership.has_disconnected = true;

  GuestEvent event{.domain_uuid = kUuid, .logged_stop_reason = StopReason::kUnknown};
  EXPECT_THAT(get_refusal(get_state().check_power_on(event)), HasSubstr("may have the disk"));
  event.logged_stop_reason = StopReason::kSave;
  EXPECT_TRUE(get_state().has_logged_save(event));
  event.logged_stop_reason = StopReason::kPowerOff;
  EXPECT_TRUE(get_state().check_power_on(event));
}

TEST_F(DesktopStateMachineTest, HiddenGuestsDisconnectMayBeASave) {
  run_guest();
  EXPECT_TRUE(get_state().check_known_not_saved());
  evidence.has_unreported_guest = true;
  EXPECT_THAT(get_refusal(get_state().check_known_not_saved()), HasSubstr("may have the disk"));
}

TEST_F(DesktopStateMachineTest, HostRebootAllowsAResetOfAnUnreportedGuestButNoWrite) {
  run_guest();
  ownership.has_disconnected = true;
  evidence.is_process_alive = false;
  EXPECT_EQ(get_state().classify_exited_guest(), ownership);

  evidence.host_boot_id = "next boot";
  ownership = get_state().classify_exited_guest();

  EXPECT_TRUE(get_state().check_known_not_saved());
  EXPECT_TRUE(get_state().has_unreported_exit());
}

TEST_F(DesktopStateMachineTest, GuestWithoutLibvirtIsPoweredOffOnceItsProcessExits) {
  EXPECT_THAT(get_refusal(get_state().check_unannounced_start({.is_libvirt_domain = true})),
              HasSubstr("without the bootcache hook"));
  ASSERT_TRUE(get_state().check_unannounced_start({}));
  ownership = get_state().adopt_guest(qemu, {});
  evidence.is_process_alive = true;
  EXPECT_FALSE(get_state().is_powered_off());
  evidence.is_process_alive = false;
  EXPECT_TRUE(get_state().is_powered_off());
}

TEST_F(DesktopStateMachineTest, OnlyAForcedResetRemovesTheOwnerAndAnAnnouncedPowerOn) {
  ownership = get_state().announce_start({.domain_uuid = kUuid}, Step::kPowerOn);

  const DesktopRecord reset = get_state().discard_boot({}, /*removes_owner=*/false);
  const DesktopRecord forced = get_state().discard_boot({}, /*removes_owner=*/true);

  EXPECT_FALSE(reset.boot);
  EXPECT_EQ(reset.ownership, ownership);
  EXPECT_EQ(forced.ownership, DesktopOwnership{});
}

}  // namespace
}  // namespace bootcache
