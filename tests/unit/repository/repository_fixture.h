#pragma once

#include <gmock/gmock.h>

#include "common/async/async.h"
#include "repository/catalog/catalog_reader.h"
#include "repository/removal.h"
#include "repository/verify.h"
#include "support/simulated_array.h"
#include "support/simulated_file_system.h"
#include "support/test_helpers.h"
#include "support/test_repository.h"

namespace bootcache {

inline Bytes make_image_content(std::uint64_t seed) {
  return make_random_bytes(kBlockSize + 100, seed);
}

// Adapts a synchronous function to ConfirmUnused.
inline ConfirmUnused make_confirmation(Function<Status(const UsageQuery&)> answer_query = nullptr) {
  return [answer_query = std::move(answer_query)](const UsageQuery& query) mutable {
    return make_ready_task(UsageReport{answer_query ? answer_query(query) : Status()});
  };
}

// A repository on a simulated array, with one reading process.
struct RepositoryFixture {
  static constexpr const char* kCatalogPath = "/repository/catalog";

  explicit RepositoryFixture(std::uint64_t seed = 1) : file_system(seed) {}

  template <typename T>
  T run_task(Task<T> task) {
    return run_until_complete(process.loop, std::move(task));
  }

  // Returns a writer that shares no state with repository.get_writer().
  RepositoryWriter open_writer() {
    return require_value(
        RepositoryWriter::open_repository(file_system, repository.get_directory()));
  }

  // Like a command, it keeps no local copy of the catalog.
  Result<std::unique_ptr<CatalogReader>> open_command_reader() {
    return run_task(open_catalog_reader(process.get_runtime(), array_client, std::nullopt));
  }

  // Returns what a daemon would see.
  Catalog read_visible_catalog() { return require_value(open_command_reader())->get_catalog(); }

  VerificationReport verify_blocks(const ImageVersion& version) {
    const auto reader = require_value(open_command_reader());
    BackgroundScheduler scheduler(process.get_runtime(), *reader, kBlockSize);
    return require_value(run_task(verify_version(scheduler, array_client, version)));
  }

  void expect_all_versions_intact() {
    const Catalog catalog = read_visible_catalog();
    for (const ImageVersion* version : catalog.list_versions()) {
      EXPECT_THAT(verify_blocks(*version).first_errors, testing::IsEmpty()) << version->to_string();
    }
  }

  // Omits the catalog and its claim files.
  std::vector<std::string> list_image_files() {
    auto names = require_value(file_system.list_directory(repository.get_directory()));
    std::erase_if(names, [](const std::string& name) { return name.starts_with("catalog"); });
    return names;
  }

  SimulatedClock clock;
  SimulatedProcess process{clock};
  SimulatedFileSystem file_system;
  TestRepository repository{file_system};
  RepositoryWriter& writer = repository.get_writer();
  SimulatedArray array{clock, file_system, repository.get_directory()};
  SimulatedArrayClient array_client{array, process.loop};
};

}  // namespace bootcache
