// While no host can read the catalog, only a named version boots.

#include <gtest/gtest.h>

#include "unit/agent/desktop_harness.h"

namespace bootcache {
namespace {

class DesktopOutageTest : public testing::Test, protected DesktopHarness {
 protected:
  static constexpr Duration kOutageDuration = 60s;

  DesktopOutageTest() {
    cluster.repository.publish_image("lab", version_2);
    assign_label();
  }

  void choose_image(std::optional<std::uint32_t> version) {
    require_value(run_task(
        host.control.reset_desktops({.ids = {"d1"}, .image = ImageReference{"lab", version}})));
  }

  void order_assignment(std::optional<std::uint32_t> version) {
    require_value(cluster.repository.get_writer().append_record(
        ResetLabelRecord{.image = {"lab", version}, .label = "B12"}));
  }

  // The array stays hung until end_outage, or for kOutageDuration.
  void start_outage() {
    agent.set_array_hung(true);
    outage_timer = cluster.loop.start_timer(kOutageDuration, [this] { end_outage(); });
  }

  void end_outage() { agent.set_array_hung(false); }

  // Returns the duration of a power-on with libvirt's events.
  Duration measure_power_on() {
    const TimePoint start_time = cluster.loop.get_time();
    require_value(
        run_task(host.control.report_guest_event({.id = "d1",
                                                  .type = GuestEventType::kPrepare,
                                                  .domain_uuid = kDomainUuid,
                                                  .logged_stop_reason = StopReason::kPowerOff})));
    require_value(start_qemu());
    require_value(report_event(GuestEventType::kStarted));
    return cluster.loop.get_time() - start_time;
  }

  Task<Result<std::uint64_t>> open_qemu_disk() {
    client.emplace(host.hypervisor, "d1")
        .set_virtual_machine({.uuid = kDomainUuid, .is_libvirt_domain = true});
    return client->open_disk();
  }

  std::uint32_t get_booted_version() {
    return require_value(run_task(host.control.list_desktops())).at(0).version.value_or(0);
  }

  Timer outage_timer;
};

TEST_F(DesktopOutageTest, NamedVersionBootsWithACleanDisk) {
  choose_image(1);
  require_value(power_on_guest());
  ASSERT_EQ(read_disk(), version_1);
  write_and_flush_disk();
  stop_guest(StopReason::kPowerOff);
  start_outage();

  EXPECT_LT(measure_power_on(), 5s);

  EXPECT_EQ(read_disk(), version_1);
}

TEST_F(DesktopOutageTest, NamedVersionWithoutALabelBootsWithoutAMountAfterARestart) {
  choose_image(1);
  require_value(run_task(host.control.reset_desktops({.ids = {"d1"}, .label = ""})));
  cluster.clock.advance_time(1s);
  restart_agent(/*loses_power=*/true);
  agent.set_array_unmounted(true);

  ASSERT_TRUE(start_client());

  EXPECT_EQ(get_booted_version(), 1);
}

TEST_F(DesktopOutageTest, VersionThatAnOrderAssignedToARunningGuestBoots) {
  require_value(power_on_guest());
  order_assignment(1);
  ASSERT_TRUE(has_pending_order());
  stop_guest(StopReason::kPowerOff);
  start_outage();

  EXPECT_LT(measure_power_on(), 5s);

  EXPECT_EQ(get_booted_version(), 1);
}

TEST_F(DesktopOutageTest, CurrentVersionWaitsAndGetsAPublishThatTheHostHasMissed) {
  start_outage();
  cluster.repository.publish_image("lab", written_disk);

  EXPECT_GE(measure_power_on(), kOutageDuration);

  EXPECT_EQ(get_booted_version(), 3);
}

TEST_F(DesktopOutageTest, StopOfAPowerOnThatQemuHasAbandonedDoesNotWaitForTheArray) {
  start_outage();
  require_value(report_event(GuestEventType::kPrepare));
  ASSERT_TRUE(has_error(run_task(apply_timeout(cluster.loop, open_qemu_disk(), 10s,
                                               make_error(ErrorCode::kTimeout, "open-timeout"))),
                        ErrorCode::kTimeout));
  const TimePoint start_time = cluster.loop.get_time();

  stop_guest(StopReason::kUnknown);

  EXPECT_LT(cluster.loop.get_time() - start_time, 3s);
}

TEST_F(DesktopOutageTest, KnownOrderToFollowTheCurrentVersionMakesTheBootWait) {
  choose_image(1);
  require_value(power_on_guest());
  order_assignment(std::nullopt);
  ASSERT_TRUE(has_pending_order());
  stop_guest(StopReason::kPowerOff);
  start_outage();

  EXPECT_GE(measure_power_on(), kOutageDuration);

  EXPECT_EQ(get_booted_version(), 2);
}

TEST_F(DesktopOutageTest, NamedVersionGetsAnUnannouncedOrderWhileTheArrayAnswers) {
  choose_image(1);
  cluster.array.set_latency(500ms);
  order_assignment(2);

  require_value(power_on_guest());

  EXPECT_EQ(get_booted_version(), 2);
}

TEST_F(DesktopOutageTest, MissedOrderDiscardsNoLaterWriteOfAClientWithoutLibvirt) {
  choose_image(1);
  cluster.clock.advance_time(2s);
  start_outage();
  order_label_reset();

  ASSERT_TRUE(start_client());
  write_and_flush_disk();
  client.reset();
  cluster.clock.advance_time(2 * kOutageDuration);

  ASSERT_TRUE(start_client());
  EXPECT_TRUE(read_disk() == written_disk);
}

TEST_F(DesktopOutageTest, MissedOrderKeepsTheSessionAndAppliesToTheNextPowerOn) {
  choose_image(1);
  require_value(power_on_guest());
  ASSERT_EQ(read_disk(), version_1);
  stop_guest(StopReason::kPowerOff);
  start_outage();
  order_assignment(2);

  EXPECT_LT(measure_power_on(), 5s);
  EXPECT_EQ(get_booted_version(), 1);
  write_and_flush_disk();
  end_outage();
  EXPECT_TRUE(has_pending_order());
  EXPECT_EQ(read_disk(), written_disk);

  stop_guest(StopReason::kPowerOff);
  require_value(power_on_guest());
  EXPECT_EQ(read_disk(), version_2);
}

}  // namespace
}  // namespace bootcache
