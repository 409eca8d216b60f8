#include "repository/versions.h"
#include "unit/repository/repository_fixture.h"

namespace bootcache {
namespace {

class RemovalTest : public testing::Test, protected RepositoryFixture {
 protected:
  RemovalTest() {
    repository.add_node_and_agent("host1");
    repository.publish_image("a", make_image_content(1));
    repository.publish_image("a", make_image_content(2));
  }

  // The agents confirm at once until a@1 is retired; `answer_final_query` answers afterwards.
  Result<ImageVersion> remove_first_version(
      Function<Status(const UsageQuery&)> answer_final_query) {
    return run_task(remove_version(
        writer, {"a", 1}, make_confirmation([&](const UsageQuery& query) {
          return writer.get_catalog().resolve_version({"a", 1}) ? Status()
                                                                : answer_final_query(query);
        })));
  }

  // The agent gives `answers` in order.
  Status remove_first_host(std::vector<Status> answers) {
    std::size_t query_count = 0;
    Status status = run_task(remove_host(writer, "host1", make_confirmation([&](const UsageQuery&) {
                                           return answers.at(query_count++);
                                         })));
    EXPECT_EQ(query_count, answers.size());
    return status;
  }

  // Returns the number of agents whose confirmation a removal requires.
  std::size_t count_required_agents() {
    std::size_t agent_count = 0;
    EXPECT_FALSE(remove_first_version([&](const UsageQuery& query) {
      agent_count = query.agent_hosts.size();
      return in_use;
    }));
    return agent_count;
  }

  void expect_first_version_usable() {
    EXPECT_TRUE(read_visible_catalog().resolve_version({"a", 1}));
    expect_all_versions_intact();
  }

  const Status in_use = make_error(ErrorCode::kFailedPrecondition, "in use on host1");
  const Status unreachable = make_error(ErrorCode::kUnavailable, "host1 is unreachable");
};

TEST_F(RemovalTest, AgentsConfirmAfterTheRetirementIsVisibleAndBeforeFilesAreDeleted) {
  int final_query_count = 0;
  require_value(remove_first_version([&](const UsageQuery& query) {
    CatalogLog log;
    log.append_frames(require_value(file_system.read_file(kCatalogPath)));
    EXPECT_EQ(query.position, log.get_catalog().get_position());
    EXPECT_TRUE(
        has_error(log.get_catalog().resolve_version({"a", 1}), ErrorCode::kNotFound, "retired"));
    EXPECT_EQ(list_image_files().size(), 4);
    ++final_query_count;
    return Status();
  }));

  EXPECT_EQ(final_query_count, 1);
  EXPECT_FALSE(read_visible_catalog().get_version({"a", 1}));
  EXPECT_EQ(list_image_files().size(), 2);
}

TEST_F(RemovalTest, VersionKnownToBeInUseIsNeverRetired) {
  const std::uint64_t sequence_number = writer.get_catalog().sequence_number;

  const auto result = run_task(remove_version(
      writer, {"a", 1}, make_confirmation([&](const UsageQuery&) { return in_use; })));

  EXPECT_TRUE(has_error(result, ErrorCode::kFailedPrecondition, "host1"));
  EXPECT_EQ(read_visible_catalog().sequence_number, sequence_number);
}

TEST_F(RemovalTest, RefusalAfterRetirementRestoresTheVersion) {
  EXPECT_TRUE(has_error(remove_first_version([&](const UsageQuery&) { return unreachable; }),
                        ErrorCode::kUnavailable, "host1"));
  expect_first_version_usable();
}

TEST_F(RemovalTest, ConfirmationIsInvalidIfTheRetirementWasInterrupted) {
  EXPECT_FALSE(remove_first_version([&](const UsageQuery&) {
    RepositoryWriter other_writer = open_writer();
    require_value(restore_version(other_writer, {"a", 1}));
    return other_writer.append_record(ChangeVersionRecord{"a", 1, VersionChange::kRetire});
  }));
  expect_first_version_usable();
}

TEST_F(RemovalTest, ConfirmationIsInvalidIfAnAgentWasAdded) {
  EXPECT_FALSE(remove_first_version([&](const UsageQuery&) {
    TestRepository(file_system).add_node_and_agent("host2");
    return Status();
  }));
  expect_first_version_usable();
}

TEST_F(RemovalTest, CancellationDuringARetryOfAPendingRemovalPrevails) {
  for (const Status& answer : {Status(), unreachable}) {
    for (const int cancelling_query_index : {0, 1}) {
      EXPECT_FALSE(remove_first_version([&](const UsageQuery&) { return unreachable; }));
      const ImageVersion version = require_value(read_visible_catalog().get_version({"a", 1}));
      ASSERT_TRUE(version.is_removal_pending);

      int query_index = 0;
      require_value(
          run_task(remove_versions(writer, {version}, make_confirmation([&](const UsageQuery&) {
                                     if (query_index++ != cancelling_query_index) return Status();
                                     RepositoryWriter other_writer = open_writer();
                                     require_value(restore_version(other_writer, {"a", 1}));
                                     return answer;
                                   }))));

      EXPECT_FALSE(
          require_value(read_visible_catalog().resolve_version({"a", 1})).is_removal_pending);
    }
  }
}

TEST_F(RemovalTest, RetiredVersionCannotBecomeCurrent) {
  require_value(writer.append_record(ChangeVersionRecord{"a", 1, VersionChange::kRetire}));

  EXPECT_TRUE(has_error(set_current_version(writer, {"a", 1}, VersionChange::kPromote),
                        ErrorCode::kNotFound, "retired"));
  EXPECT_TRUE(has_error(set_current_version(writer, {.name = "a"}, VersionChange::kRollBack),
                        ErrorCode::kNotFound, "retired"));
}

TEST_F(RemovalTest, CurrentVersionIsRemovedLastAndItsNumberIsNotReused) {
  EXPECT_TRUE(has_error(run_task(remove_version(writer, {"a", 2}, make_confirmation())),
                        ErrorCode::kFailedPrecondition, "current"));

  require_value(run_task(remove_version(writer, {"a", 1}, make_confirmation())));
  require_value(run_task(remove_version(writer, {"a", 2}, make_confirmation())));

  EXPECT_EQ(repository.publish_image("a", make_image_content(1)).version, 3);
  expect_all_versions_intact();
}

TEST_F(RemovalTest, HostWithDesktopsStaysRegistered) {
  EXPECT_TRUE(has_error(remove_first_host({in_use}), ErrorCode::kFailedPrecondition));
  EXPECT_TRUE(read_visible_catalog().get_host("host1"));
}

TEST_F(RemovalTest, RemovedHostIsStillQueriedUntilItsAgentConfirms) {
  require_value(remove_first_host({unreachable, unreachable}));
  EXPECT_FALSE(read_visible_catalog().get_host("host1"));
  EXPECT_EQ(count_required_agents(), 1);

  require_value(remove_first_host({Status()}));
  EXPECT_EQ(count_required_agents(), 0);
}

TEST_F(RemovalTest, HostThatBootsADesktopDuringItsRemovalIsStillQueried) {
  require_value(remove_first_host({Status(), in_use}));

  EXPECT_EQ(count_required_agents(), 1);
}

}  // namespace
}  // namespace bootcache
