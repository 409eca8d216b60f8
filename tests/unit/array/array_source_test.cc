#include "array/array_source.h"

#include "support/array_load.h"
#include "support/test_helpers.h"

namespace bootcache {
namespace {

using enum SimulatedArrayClient::ReadFault;

struct FaultyLayout : FixedArrayLayout {
  using FixedArrayLayout::FixedArrayLayout;

  Task<Result<ArrayExtent>> locate_block(BlockRequest request) override {
    if (is_hung) co_await std::suspend_always();
    if (is_outdated) co_return ArrayExtent{.object = "deleted"};
    co_return co_await FixedArrayLayout::locate_block(request);
  }

  Task<Status> refresh_from_repository() override {
    is_outdated = false;
    co_return refresh_status;
  }

  bool is_hung = false;
  bool is_outdated = false;
  Status refresh_status;
};

class ArraySourceTest : public testing::Test {
 protected:
  Result<Block> generate_block(const ArrayExtent& extent) {
    if (object_errors_.contains(extent.object))
      return make_error(object_errors_[extent.object], "injected error");
    return block_;
  }

  void start_fetch(const Priority& priority = {}) {
    result_.reset();
    const Fingerprint& fingerprint = block_.get_fingerprint();
    tasks_.spawn_task(source_->fetch_block({fingerprint, {.digest = fingerprint, .index = 42}},
                                           demand_.emplace(priority)),
                      [this](Result<FetchedBlock> result) { result_ = std::move(result); });
  }

  bool wait_for_result(Duration timeout) {
    return clock_.wait_until([this] { return result_.has_value(); }, timeout);
  }

  void expect_block_within(Duration timeout) {
    ASSERT_TRUE(wait_for_result(timeout));
    EXPECT_EQ(require_value(*result_).block.get_fingerprint(), block_.get_fingerprint());
    EXPECT_EQ(source_->get_stall_duration(), 0s);
  }

  const Block block_{Buffer::copy_bytes(make_random_bytes(kBlockSize, 1))};
  std::map<std::string, ErrorCode> object_errors_;
  SimulatedClock clock_;
  SimulatedProcess process_{clock_};
  SimulatedArray array_{clock_,
                        [this](const ArrayExtent& extent) { return generate_block(extent); }};
  SimulatedArrayClient client_{array_, process_.loop};
  FaultyLayout layout_{{.reads_per_second = 15'000}};
  std::unique_ptr<ArraySource> source_ =
      make_array_source(process_.get_runtime(), client_, layout_);
  std::optional<Demand> demand_;
  std::optional<Result<FetchedBlock>> result_;
  TaskScope tasks_;
};

TEST_F(ArraySourceTest, SlowReadIsIssuedOnce) {
  array_.set_latency(5min);
  start_fetch();
  expect_block_within(5min);
  EXPECT_EQ(array_.get_read_count("data", 42 * kBlockSize), 1);
  EXPECT_LE(array_.get_read_count("map", 0), 6);  // Probes of the path.
  EXPECT_EQ(process_.metrics.export_values().at("bootcache_array_reads_total"), 1);
}

TEST_F(ArraySourceTest, SchedulerReceivesTheFileOfEachBlock) {
  Demand demand({.waiter_count = 1});
  std::vector<VersionFile> completed_files;
  source_->set_paused(true);
  for (const VersionFile file : {VersionFile::kData, VersionFile::kMap}) {
    tasks_.spawn_task(source_->fetch_block({block_.get_fingerprint(), {.file = file}}, demand),
                      [&, file](const auto& /*result*/) { completed_files.push_back(file); });
  }
  source_->set_paused(false);
  clock_.advance_time(1s);
  EXPECT_EQ(completed_files, (std::vector{VersionFile::kMap, VersionFile::kData}));
}

TEST_F(ArraySourceTest, TransientFaultsAreRetried) {
  for (const auto fault : {kBitFlip, kShortReply, kIoError, kDisconnect}) {
    client_.inject_read_fault(fault, 3);
    start_fetch();
    expect_block_within(1s);
  }
}

TEST_F(ArraySourceTest, PermanentMismatchFailsAfterBoundedRetries) {
  client_.inject_read_fault(kBitFlip, SimulatedArrayClient::kAlways);
  start_fetch();
  ASSERT_TRUE(wait_for_result(1s));
  EXPECT_TRUE(has_error(*result_, ErrorCode::kCorruption, "version=image@1 block_index=42"));
  EXPECT_EQ(array_.get_read_count(), 4);
}

TEST_F(ArraySourceTest, UnreadableBlockFailsIfManifestIsReadable) {
  for (const ErrorCode code : {ErrorCode::kIoError, ErrorCode::kNotFound}) {
    object_errors_["data"] = code;
    start_fetch();
    ASSERT_TRUE(wait_for_result(1s));
    EXPECT_TRUE(has_error(*result_, code, "version=image@1 block_index=42"));
    EXPECT_EQ(source_->get_stall_duration(), 0s);
  }
}

TEST_F(ArraySourceTest, MissingObjectIsLocatedAgainInFreshCatalog) {
  layout_.is_outdated = true;
  object_errors_["deleted"] = ErrorCode::kNotFound;
  start_fetch();
  expect_block_within(20ms);
}

TEST_F(ArraySourceTest, ReadWaitsThroughEveryKindOfOutage) {
  layout_.refresh_status = make_error(ErrorCode::kNotFound, "no catalog");
  for (const ErrorCode code :
       {ErrorCode::kUnavailable, ErrorCode::kIoError, ErrorCode::kNotFound}) {
    object_errors_ = {{"data", code}, {"map", code}};
    const std::uint64_t initial_read_count = array_.get_read_count();
    start_fetch();
    EXPECT_FALSE(wait_for_result(100s));
    EXPECT_EQ(source_->get_stall_duration(), 100s);
    EXPECT_LT(array_.get_read_count() - initial_read_count, 400);
    object_errors_.clear();
    expect_block_within(1100ms);
  }
}

TEST_F(ArraySourceTest, SpeculationIsDeclinedInOutage) {
  client_.set_unavailable(true);
  start_fetch({.read_class = ReadClass::kPrefetch, .admission = Admission::kUnlessSaturated});
  ASSERT_TRUE(wait_for_result(10ms));
  EXPECT_TRUE(has_error(*result_, ErrorCode::kDeclined));
}

TEST_F(ArraySourceTest, PauseDefersReadWithoutStall) {
  source_->set_paused(true);
  start_fetch();
  EXPECT_FALSE(wait_for_result(3s));
  EXPECT_EQ(source_->get_stall_duration(), 0s);
  source_->set_paused(false);
  expect_block_within(1ms);
}

TEST_F(ArraySourceTest, HungCatalogReadCountsAsStall) {
  layout_.is_hung = true;
  start_fetch();
  EXPECT_FALSE(wait_for_result(3s));
  EXPECT_EQ(source_->get_stall_duration(), 3s);
}

TEST_F(ArraySourceTest, CancellationEndsStall) {
  client_.set_hung(true);
  start_fetch();
  EXPECT_FALSE(wait_for_result(3s));
  EXPECT_EQ(source_->get_stall_duration(), 3s);
  tasks_.cancel_tasks();
  EXPECT_EQ(source_->get_stall_duration(), 0s);
}

}  // namespace
}  // namespace bootcache
