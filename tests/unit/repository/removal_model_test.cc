// Interleaves removals at random with boots, cancellations, restores and hosts that are off.

#include "repository/hosts.h"
#include "unit/repository/repository_fixture.h"

namespace bootcache {
namespace {

class RemovalModel : public RepositoryFixture {
 public:
  explicit RemovalModel(std::uint64_t seed) : random_(seed) {
    repository.publish_image("a", make_image_content(1));
    repository.publish_image("a", make_image_content(2));
    for (const char* name : {"host1", "host2", "host3"}) {
      repository.add_node_and_agent(name);
      require_value(record_agent_directory(writer, name, /*directory_id=*/1));
      hosts_[name] = {};
    }
  }

  bool has_version() {
    require_value(writer.refresh_catalog());
    return writer.get_catalog().get_version(reference_).has_value();
  }

  void run_random_step() {
    require_value(writer.refresh_catalog());
    const Catalog& catalog = writer.get_catalog();
    auto& [name, host] = *std::next(hosts_.begin(), static_cast<int>(random_() % hosts_.size()));
    const std::uint64_t draw = random_() % 100;
    if (draw < 15) {
      host.is_on = random_() % 2 == 0;
    } else if (draw < 45) {
      host.uses_version |= host.is_on && catalog.resolve_version_for_host(reference_, name);
    } else if (draw < 62) {
      host.uses_version &= !host.is_on;
    } else if (draw < 70) {
      std::ignore = restore_version(writer, reference_);
    } else if (draw < 72) {
      require_value(writer.append_record(RestoreClusterRecord{}));
    } else if (draw < 74) {
      std::ignore = writer.append_record(ChangeVersionRecord{"a", 1, VersionChange::kRetire});
    } else if (draw < 76) {
      // A command of release 0.4.0 ends its attempt.
      std::ignore = writer.append_record(
          ChangeVersionRecord{"a", 1, VersionChange::kRestore, /*is_removal_pending=*/true});
    } else if (removal_depth_ < removal_writers_.size()) {
      run_removal(/*is_interleaved=*/true);
    }
    require_value(writer.refresh_catalog());
    const Result<ImageVersion> version = catalog.get_version(reference_);
    for (const auto& [host_name, state] : hosts_) {
      const bool is_confirmed = version && version->removal.confirmations.contains(host_name);
      ASSERT_FALSE(state.uses_version && (!version || is_confirmed)) << host_name;
      ASSERT_TRUE(!is_confirmed || version->is_removal_pending) << host_name;
    }
  }

  // Only one host is on at a time.
  void confirm_on_each_host() {
    for (auto& [name, host] : hosts_) host = {};
    for (auto& [name, host] : hosts_) {
      host.is_on = true;
      run_removal(/*is_interleaved=*/false);
      host.is_on = false;
    }
  }

 private:
  struct ModelHost {
    bool is_on = false;
    bool uses_version = false;
  };

  // The task never suspends, so removals can nest.
  void run_removal(bool is_interleaved) {
    RepositoryWriter& removal_writer = removal_writers_.at(removal_depth_);
    const auto confirm_unused = [&](const UsageQuery& query) {
      if (is_interleaved) run_random_step();
      UsageReport report = answer_query(query);
      for (int index = 0; is_interleaved && index < 5; ++index) run_random_step();
      require_value(removal_writer.refresh_catalog());
      return make_ready_task(std::move(report));
    };
    ++removal_depth_;
    TaskScope().spawn_task(remove_version(removal_writer, reference_, confirm_unused),
                           [](const Result<ImageVersion>& /*version*/) {});
    --removal_depth_;
  }

  UsageReport answer_query(const UsageQuery& query) {
    UsageReport report;
    for (const auto& [name, host] : hosts_) {
      if (host.is_on) report.confirmations[name] = host.uses_version ? 0 : 1;
      if (host.is_on && host.uses_version) {
        report.status = make_error(ErrorCode::kFailedPrecondition, "in use on {}", name);
      } else if (!host.is_on && !query.confirmed_host_names.contains(name) && report.status) {
        report.status = make_error(ErrorCode::kUnavailable, "{} is off", name);
      }
    }
    return report;
  }

  const ImageReference reference_{"a", 1};
  Random random_;
  std::map<std::string, ModelHost> hosts_;
  std::array<RepositoryWriter, 2> removal_writers_{open_writer(), open_writer()};
  std::size_t removal_depth_ = 0;
};

TEST(RemovalModelTest, UsedVersionStaysAndUnusedVersionGoesWithOneHostOnAtATime) {
  int early_removal_count = 0;
  for (std::uint64_t seed = 1; seed <= 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    RemovalModel model(seed);
    for (int step = 0; step < 40 && model.has_version(); ++step) model.run_random_step();
    if (!model.has_version()) ++early_removal_count;
    model.confirm_on_each_host();
    EXPECT_FALSE(model.has_version());
  }
  EXPECT_GT(early_removal_count, 0);
}

}  // namespace
}  // namespace bootcache
