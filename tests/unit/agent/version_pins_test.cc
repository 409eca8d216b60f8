#include "agent/pins/version_pins.h"

#include <gmock/gmock.h>

#include "unit/agent/desktop_harness.h"

namespace bootcache {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// The store writes to the agent's disk, so the agent's next process has its pins.
class VersionPinsTest : public testing::Test, protected DesktopHarness {
 protected:
  VersionPinsTest() {
    require_value(delete_desktop());
    cluster.repository.publish_image("lab", version_2);
    identity.start_checks("/run", [] { return false; });
  }

  Status pin_first_version(const std::string& holder) {
    return run_task(pins.pin_version(first_version, holder));
  }

  std::vector<std::string> list_users_after_power_loss() {
    restart_agent(/*loses_power=*/true);
    return list_version_users(1);
  }

  void change_first_version(VersionChange change,
                            const std::optional<RemovalProgress>& progress = {}) {
    require_value(cluster.repository.get_writer().append_record(
        ChangeVersionRecord{"lab", 1, change, progress.has_value(), progress}));
    require_value(run_task(catalog->refresh_catalog()));
  }

  const ImageVersion first_version =
      require_value(cluster.repository.get_catalog().get_version({"lab", 1}));
  SimulatedProcess process{cluster.clock};
  SimulatedArrayClient array{cluster.array, cluster.loop};
  SimulatedFileSystem identity_disk;
  std::unique_ptr<CatalogReader> catalog =
      require_value(run_task(open_catalog_reader(cluster.runtime, array, std::nullopt)));
  AgentIdentity identity{
      {cluster.runtime, *host.command_network, array, {identity_disk, process.executor, "/"}},
      *catalog,
      host.name};
  VersionPins pins{cluster.loop,
                   {agent.get_disk(), process.executor, SimulatedDaemon::kDataDirectory},
                   *catalog,
                   identity,
                   host.name};
};

TEST_F(VersionPinsTest, PinIsDurableWhicheverFileOperationHasFailedBefore) {
  bool has_failed = true;
  for (int success_count = 0; has_failed; ++success_count) {
    cut_power_after_operations(success_count, has_failed);
    const Status status = pin_first_version("/vm/a.qcow2");
    agent.get_disk().set_fault_injector(nullptr);
    if (!status) require_value(pin_first_version("/vm/a.qcow2"));
    EXPECT_THAT(list_users_after_power_loss(), ElementsAre(HasSubstr("/vm/a.qcow2")));

    require_value(run_task(pins.release_pins({.image = {"lab", 1}})));
    EXPECT_THAT(list_users_after_power_loss(), IsEmpty());
  }
}

TEST_F(VersionPinsTest, ReleaseOfOneHolderKeepsTheOthers) {
  for (const char* holder : {"", "", "/vm/a.qcow2"}) require_value(pin_first_version(holder));

  require_value(run_task(pins.release_pins({{"lab", 1}, "/vm/a.qcow2"})));

  EXPECT_THAT(list_users_after_power_loss(), ElementsAre(HasSubstr("opened the file")));
  EXPECT_THAT(list_version_users(2), IsEmpty());
}

TEST_F(VersionPinsTest, OnlyAHostWithAPinMayUseARetiredVersion) {
  change_first_version(VersionChange::kRetire);
  EXPECT_TRUE(has_error(pin_first_version(""), ErrorCode::kNotFound, "retired"));

  change_first_version(VersionChange::kRestore);
  require_value(pin_first_version(""));
  change_first_version(VersionChange::kRetire);
  EXPECT_TRUE(pin_first_version(""));
  EXPECT_TRUE(pin_first_version("/vm/a.qcow2"));
}

TEST_F(VersionPinsTest, HostThatHasConfirmedRefusesPinsUntilTheCancellation) {
  change_first_version(VersionChange::kRestore, RemovalProgress{.confirmations = {{host.name, 1}}});
  EXPECT_TRUE(has_error(pin_first_version(""), ErrorCode::kNotFound, "has confirmed"));

  change_first_version(VersionChange::kRestore);
  EXPECT_TRUE(pin_first_version(""));
}

TEST_F(VersionPinsTest, FirstPinInAnOutageNeedsAnEarlierReadByThisProcess) {
  const LocalStorage storage{identity_disk, process.executor, "."};
  require_value(
      identity_disk.replace_file(storage.get_path("catalog"), catalog->get_log().get_bytes()));
  array.set_unavailable(true);
  const auto restarted_catalog =
      require_value(run_task(open_catalog_reader(cluster.runtime, array, storage)));
  VersionPins restarted_pins(cluster.loop, storage, *restarted_catalog, identity, host.name);

  EXPECT_TRUE(has_error(run_task(restarted_pins.pin_version(first_version, "")),
                        ErrorCode::kIoError, "cannot read the catalog"));
  EXPECT_TRUE(pin_first_version(""));
}

TEST_F(VersionPinsTest, AgentThatCannotStoreTheRetirementGivesNoDurableConfirmation) {
  const auto is_durable = [&] {
    const VersionUsersQuery query{cluster.repository.get_catalog().sequence_number, "lab", 1};
    return require_value(run_task(call_json_method<VersionUsers>(
                             cluster.loop, *host.command_network, get_agent_address(),
                             kListVersionUsersMethod, query)))
        .is_durable;
  };
  EXPECT_TRUE(is_durable());
  bool has_failed = false;
  cut_power_after_operations(0, has_failed);
  change_first_version(VersionChange::kRetire);
  EXPECT_FALSE(is_durable());
  agent.get_disk().set_fault_injector(nullptr);
}

}  // namespace
}  // namespace bootcache
