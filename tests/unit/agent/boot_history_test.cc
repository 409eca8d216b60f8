#include "agent/desktop/boot_history.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "common/async/async.h"
#include "support/simulated_event_loop.h"
#include "support/simulated_file_system.h"
#include "support/test_helpers.h"

namespace bootcache {
namespace {

using BootIds = std::vector<std::uint64_t>;
constexpr const char* kPath = "./boots.v1.jsonl";

class BootHistoryTest : public testing::Test {
 protected:
  BootHistoryTest() { reload_history(); }

  void reload_history() {
    history.emplace(process.loop, LocalStorage{file_system, process.executor, "."},
                    /*max_boot_count=*/3);
    run_until_complete(process.loop, history->load_boots());
  }

  // Boot N starts at minute N and takes 20 seconds.
  void record_boot(std::uint64_t boot_id, const std::string& label = "") {
    history->record_boot({.boot_id = boot_id,
                          .desktop = "d1",
                          .label = label,
                          .start_time = WallTime(boot_id * 1min),
                          .duration = 20s});
    run_until_complete(process.loop, history->wait_until_saved());
  }

  BootIds list_ids(const BootFilter& filter = {}) {
    BootIds ids;
    for (const BootRecord& boot : history->list_boots(filter)) ids.push_back(boot.boot_id);
    return ids;
  }

  SimulatedClock clock;
  SimulatedProcess process{clock};
  SimulatedFileSystem file_system;
  std::optional<BootHistory> history;
};

TEST_F(BootHistoryTest, MemoryAndFileKeepOnlyRecentBoots) {
  for (std::uint64_t boot_id = 1; boot_id <= 50; ++boot_id) record_boot(boot_id);
  reload_history();
  EXPECT_EQ(list_ids(), (BootIds{48, 49, 50}));
  EXPECT_LE(std::ranges::count(require_value(file_system.read_file(kPath)), std::byte{'\n'}), 6);
}

TEST_F(BootHistoryTest, TornLineLosesNoOtherBoot) {
  record_boot(1);
  record_boot(2);
  const Bytes content = require_value(file_system.read_file(kPath));
  ASSERT_TRUE(file_system.replace_file(kPath, ByteSpan(content).first(content.size() - 9)));
  reload_history();
  record_boot(3);
  reload_history();
  EXPECT_EQ(list_ids(), (BootIds{1, 3}));
}

TEST_F(BootHistoryTest, FiltersSelectTheLatestRecordsThatOverlapThePeriod) {
  for (std::uint64_t boot_id = 1; boot_id <= 3; ++boot_id) record_boot(boot_id);
  record_boot(2, "B12");
  reload_history();
  EXPECT_EQ(list_ids({.label = "B12"}), BootIds{2});
  EXPECT_EQ(list_ids({.since = WallTime(70s), .until = WallTime(130s)}), (BootIds{1, 2}));
  EXPECT_EQ(list_ids({.max_count = 1}), BootIds{3});
  EXPECT_EQ(list_ids({.desktop = "d2"}), BootIds{});
}

}  // namespace
}  // namespace bootcache
