#include "agent/desktop/desktop_store.h"

#include <gtest/gtest.h>

#include "common/async/async.h"
#include "support/simulated_event_loop.h"
#include "support/simulated_file_system.h"
#include "support/test_helpers.h"

namespace bootcache {
namespace {

TEST(DesktopStoreTest, NewRecordHasTwoCopies) {
  SimulatedClock clock;
  SimulatedFileSystem file_system;
  SimulatedProcess process(clock);
  DesktopStore store(process.loop, {file_system, process.executor, "/data"}, "d1");
  ASSERT_TRUE(file_system.create_directories("/data"));
  ASSERT_TRUE(run_until_complete(process.loop, store.create_record({})));
  file_system.corrupt_byte("/data/d1.desktop", 0);
  EXPECT_TRUE(run_until_complete(process.loop, store.load_record()));
}

TEST(DesktopStoreTest, LargestRecordFitsOneSectorAndKeepsEveryField) {
  SimulatedClock clock;
  SimulatedFileSystem file_system;
  SimulatedProcess process(clock);
  DesktopStore store(process.loop, {file_system, process.executor, "/data"}, "d1");
  ASSERT_TRUE(file_system.create_directories("/data"));
  const std::string uuid = "01234567-89ab-cdef-0123-456789abcdef";
  const DesktopRecord expected{
      .settings = {.image = {.name = std::string(64, 'i')},
                   .label = std::string(kMaxLabelLength, 'l'),
                   .order_serial = 500,
                   .image_time_ms = 1'800'000'000'001,
                   .label_time_ms = 1'800'000'000'003,
                   .creation_id = 900,
                   .domain_uuid = uuid,
                   .has_volatile_writes = true},
      .boot = BootedVersion{.version = 2, .file_index = 1},
      .replaced_boot = BootedVersion{.version = 1, .has_former_image = true},
      .ownership = {uuid,
                    7,
                    GuestState::kStarting,
                    {100, 200, uuid},
                    6,
                    true,
                    true,
                    GuestState::kUnknown,
                    {AnnouncedStart::Step::kResume, 300, 400},
                    SaveReporting::kByHook,
                    true,
                    1'800'000'000'002,
                    true},
      .boot_order_serial = 600,
      .replaced_boot_order_serial = 700,
      .deferred_order_serial = 800};
  ASSERT_TRUE(run_until_complete(process.loop, store.create_record(expected)));
  const DesktopRecord actual = require_value(run_until_complete(process.loop, store.load_record()));
  EXPECT_EQ(actual.ownership, expected.ownership);
  EXPECT_EQ(actual.settings.order_serial, 500U);
  EXPECT_EQ(actual.boot_order_serial, 600U);
  EXPECT_EQ(actual.replaced_boot_order_serial, 700U);
  EXPECT_EQ(actual.deferred_order_serial, 800U);
  EXPECT_EQ(actual.settings, expected.settings);
  EXPECT_EQ(actual.settings.creation_id, 900U);
  EXPECT_FALSE(actual.boot.value().has_former_image);
  EXPECT_TRUE(actual.replaced_boot.value().has_former_image);
  EXPECT_EQ(actual.boot.value().file_index, 1);
  EXPECT_EQ(actual.replaced_boot.value().version, 1U);
  EXPECT_EQ(actual.replaced_boot.value().file_index, 0);
}

TEST(DesktopStoreTest, ConsecutiveTornUpdatesLeaveOneOfTheRecords) {
  const auto make_record = [](const char* label) {
    return DesktopRecord{.settings = {.image = {.name = "image"}, .label = label}};
  };
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    SimulatedClock clock;
    SimulatedFileSystem file_system(seed);
    SimulatedProcess process(clock, seed);
    DesktopStore store(process.loop, {file_system, process.executor, "/data"}, "desktop");
    ASSERT_TRUE(file_system.create_directories("/data"));
    ASSERT_TRUE(run_until_complete(process.loop, store.create_record(make_record("a"))));

    file_system.fail_operation(FileOperation::kWrite);
    for (const char* label : {"b", "c"}) {
      ASSERT_FALSE(run_until_complete(process.loop, store.update_record(make_record(label))));
    }
    if (seed % 2 == 0) file_system.simulate_power_loss();

    const Result<DesktopRecord> record = run_until_complete(process.loop, store.load_record());
    ASSERT_TRUE(record) << "seed=" << seed;
    const std::string& label = record->settings.label;
    EXPECT_TRUE(label == "a" || label == "b" || label == "c") << label;
  }
}

TEST(DesktopStoreTest, ClientListNeedsNoFreeSpace) {
  SimulatedClock clock;
  SimulatedFileSystem file_system;
  SimulatedProcess process(clock);
  const auto make_store = [&] {
    return DesktopStore(process.loop, {file_system, process.executor, "/data"}, "d1", "/run");
  };
  const auto expect_stored_clients = [&](const StoredClients& expected) {
    DesktopStore next_store = make_store();
    EXPECT_EQ(require_value(run_until_complete(process.loop, next_store.load_clients())), expected);
  };
  ASSERT_TRUE(file_system.create_directories("/data"));
  DesktopStore store = make_store();
  ASSERT_TRUE(run_until_complete(process.loop, store.create_record({})));
  // The run directory is missing. Each list must replace the previous one, wherever that is.
  StoredClients clients;
  for (const std::uint64_t capacity_bytes : {0 * kMiB, 0 * kMiB, kMiB, 0 * kMiB}) {
    file_system.set_capacity_bytes(capacity_bytes);
    clients.push_back({.identity = {.pid = static_cast<int>(clients.size()) + 1}});
    ASSERT_TRUE(run_until_complete(process.loop, store.save_clients(clients)));
    ASSERT_TRUE(run_until_complete(process.loop, store.update_record({})));
    expect_stored_clients(clients);
  }
  ASSERT_TRUE(run_until_complete(process.loop, store.save_clients({})));
  expect_stored_clients({});
  ASSERT_TRUE(run_until_complete(process.loop, store.save_clients(clients)));
  const auto caller = std::make_shared<int>();
  ASSERT_TRUE(run_until_complete(process.loop, store.remove_files(caller)));
  expect_stored_clients(clients);
}

// The first update of each seed is stored as an attribute, and the second may fail at any step.
TEST(DesktopStoreTest, ResetIsAtomicAndDurableIfAnOverwriteNeedsSpace) {
  const auto make_record = [](const char* label) {
    return DesktopRecord{.settings = {.image = {.name = "image"}, .label = label}};
  };
  for (std::uint64_t seed = 0; seed < 400; ++seed) {
    SimulatedClock clock;
    SimulatedFileSystem file_system(seed);
    SimulatedProcess process(clock, seed);
    DesktopStore store(process.loop, {file_system, process.executor, "/data"}, "desktop");
    ASSERT_TRUE(file_system.create_directories("/data"));
    ASSERT_TRUE(run_until_complete(process.loop, store.create_record(make_record("a"))));
    file_system.fail_operation(FileOperation::kWrite, ErrorCode::kNoSpace);
    ASSERT_TRUE(run_until_complete(process.loop, store.update_record(make_record("b"))));

    const bool is_full = seed % 2 == 0;
    std::uint64_t remaining_count = seed / 2 % 12;
    file_system.set_fault_injector([&](FileOperation operation, const std::string&) -> Status {
      if (remaining_count-- == 0) return make_system_error(EIO, "injected fault");
      if (!is_full || operation != FileOperation::kWrite) return {};
      return make_system_error(ENOSPC, "injected fault");
    });
    const Status status = run_until_complete(process.loop, store.update_record(make_record("c")));
    file_system.set_fault_injector(nullptr);
    file_system.simulate_power_loss();

    const auto record = require_value(run_until_complete(process.loop, store.load_record()));
    EXPECT_EQ(record.settings.label, status ? "c" : "b") << "seed=" << seed;
  }
}

}  // namespace
}  // namespace bootcache
