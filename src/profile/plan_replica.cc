#include "profile/plan_replica.h"

#include <ranges>

#include "common/async/async.h"
#include "common/async/backoff.h"
#include "common/log.h"

namespace bootcache {
namespace {

constexpr Duration kMinPollInterval = 2s;
constexpr Duration kFetchRetryInterval = 30s;
constexpr Duration kDamageCheckDelay = 2s;
constexpr Duration kDamageCheckInterval = 100ms;
constexpr std::size_t kMaxUnsentReadsCount = 8;

// Anything shorter is a probe of the partition table.
constexpr std::size_t kMinBootBlockCount = 32;
// A test guest may boot by reading this much sequentially.
constexpr std::size_t kMaxSequentialBootBlockCount = 1024;
// The extents of real boots average about ten blocks.
constexpr std::size_t kMinScanExtentBlockCount = 64;

bool is_sequential_scan(BlockIndexes blocks) {
  if (blocks.size() <= kMaxSequentialBootBlockCount) return false;
  std::ranges::sort(blocks);
  std::size_t extent_count = 1;
  for (std::size_t position = 1; position < blocks.size(); ++position)
    extent_count += blocks[position] != blocks[position - 1] + 1 ? 1 : 0;
  return blocks.size() >= kMinScanExtentBlockCount * extent_count;
}

BlockIndexes copy_branch_blocks(const LoadPlan& plan, std::uint32_t branch_id) {
  const PlanBranch* branch = plan.find_branch(branch_id);
  return branch == nullptr ? BlockIndexes() : branch->blocks;
}

// Its zero digest keeps a replica from polling an owner.
SavedPlan make_mapped_plan(const SavedPlan& saved) {
  const std::span<const std::uint32_t> blocks = saved.stored_blocks;
  const auto boot_blocks =
      blocks.first(std::min<std::size_t>(saved.stored_inheritance.boot_block_count, blocks.size()));
  LoadPlan shared_plan;
  shared_plan.append_blocks(PlanBranch::kSharedId, blocks.subspan(boot_blocks.size()));
  return {.version = {.image_name = saved.version.image_name},
          .version_number = saved.stored_inheritance.source_version,
          .stored_blocks = {boot_blocks.begin(), boot_blocks.end()},
          .replicated_branches = shared_plan.make_delta()};
}

Fingerprint find_stored_fingerprint(const Catalog& catalog, const VersionKey& key) {
  const auto image = catalog.images.find(key.image_name);
  if (image == catalog.images.end()) return {};
  for (const auto& [number, version] : std::views::reverse(image->second.versions)) {
    if (version.digest == key.digest && !version.profile_fingerprint.is_zero())
      return version.profile_fingerprint;
  }
  return {};
}

// A fetch that has a waiter retries a damaged block for a minute, although boots work without the
// profile. A second request without a waiter returns the error, and ends it.
Task<Result<FetchedBlock>> fetch_profile_block(const PlanReplica::Dependencies& dependencies,
                                               BlockRequest request) {
  EventLoop& loop = dependencies.runtime.loop;
  Demand demand({.waiter_count = 1});
  Demand check_demand({.read_class = ReadClass::kPrefetch});
  TaskScope scope;
  std::optional<Future<Result<FetchedBlock>>> check;
  co_return co_await supervise_task(
      loop, dependencies.block_source.fetch_block(request, demand), kDamageCheckDelay,
      kDamageCheckInterval, [&]() -> Status {
        if (!check)
          check = start_task(loop, scope, dependencies.cluster.fetch_block(request, check_demand));
        if (!check->is_ready() || check->get_value() || is_outage(check->get_value().error()))
          return {};
        return Failure(check->get_value().error());
      });
}

}  // namespace

void PlanReplica::Operation::start_run(Task<> task) {
  scope_.cancel_tasks();
  start_time_ = loop_.get_time();
  scope_.spawn_task(std::move(task), [this] { completions_.notify_all(); });
}

void PlanReplica::Operation::cancel_run() {
  scope_.cancel_tasks();
  start_time_.reset();
  completions_.notify_all();
}

bool PlanReplica::Operation::is_recent(Duration duration) const {
  return !scope_.is_empty() || (start_time_ && loop_.get_time() - *start_time_ < duration);
}

Task<bool> PlanReplica::Operation::wait_until_done(Duration timeout) {
  const TimePoint deadline = start_time_.value_or(loop_.get_time()) + timeout;
  while (!scope_.is_empty() && loop_.get_time() < deadline)
    co_await completions_.wait_for_notification(deadline - loop_.get_time());
  co_return scope_.is_empty();
}

PlanReplica::PlanReplica(const Dependencies& dependencies, const SavedPlan& saved,
                         Function<void()> on_change)
    : dependencies_(dependencies),
      loop_(dependencies.runtime.loop),
      version_(saved.version),
      version_number_(saved.version_number),
      on_change_(std::move(on_change)),
      sync_mutex_(loop_),
      sync_(loop_),
      stored_fetch_(loop_) {
  replace_plan(saved);
  if (!version_.digest.is_zero()) scope_.spawn_task(poll_owner());
}

SavedPlan PlanReplica::make_saved_plan() const {
  return {.version = version_,
          .version_number = version_number_,
          .stored_fingerprint = stored_fingerprint_,
          .stored_blocks = stored_blocks_,
          .replicated_branches = plan_->make_delta(),
          .unsent_blocks = copy_branch_blocks(*plan_, PlanBranch::kUnsentId),
          .stored_inheritance = stored_inheritance_};
}

void PlanReplica::replace_plan(const SavedPlan& saved) {
  plan_ = std::make_shared<LoadPlan>();
  planned_revision_.reset();
  stored_fingerprint_ = saved.stored_fingerprint;
  stored_blocks_ = saved.stored_blocks;
  stored_inheritance_ = saved.stored_inheritance;
  mapped_replica_.reset();
  if (stored_inheritance_.source_version == 0) {
    plan_->append_blocks(PlanBranch::kStoredId, saved.stored_blocks);
  } else {
    mapped_replica_ = std::make_shared<PlanReplica>(dependencies_, make_mapped_plan(saved), [] {});
  }
  plan_->merge_delta(saved.replicated_branches);
  plan_->append_blocks(PlanBranch::kUnsentId, saved.unsent_blocks);
}

std::shared_ptr<const PlannedBlocks> PlanReplica::get_planned_blocks() {
  if (std::exchange(planned_revision_, plan_->get_revision()) == plan_->get_revision())
    return planned_blocks_;
  PlannedBlocks blocks;
  if (has_complete_boot()) {
    blocks = {plan_->list_boot_blocks(),
              plan_->remove_boot_blocks(copy_branch_blocks(*plan_, PlanBranch::kSharedId))};
  }
  if (blocks != *planned_blocks_) planned_blocks_ = std::make_shared<PlannedBlocks>(blocks);
  return planned_blocks_;
}

void PlanReplica::add_boot(const BootProfile& boot,
                           std::span<const std::uint32_t> written_branch_ids) {
  const BlockIndexes& blocks = boot.get_blocks();
  if (blocks.size() < kMinBootBlockCount || is_sequential_scan(blocks)) return;
  const std::uint64_t revision = plan_->get_revision();
  BlockIndexes unlisted_blocks = plan_->remove_boot_blocks(blocks);
  if (2 * unlisted_blocks.size() > blocks.size())
    plan_->append_blocks(PlanBranch::kUnsentId, std::exchange(unlisted_blocks, {}));
  plan_->confirm_boot(boot, written_branch_ids);
  if (plan_->get_revision() != revision) {
    on_change_();
    request_sync();
  }
  add_unlisted_blocks(std::move(unlisted_blocks));
}

void PlanReplica::add_session(std::span<const std::uint32_t> blocks) {
  BlockIndexes unlisted_blocks = plan_->remove_boot_blocks(blocks);
  if (!is_sequential_scan(unlisted_blocks)) add_unlisted_blocks(std::move(unlisted_blocks));
}

void PlanReplica::add_unlisted_blocks(BlockIndexes blocks) {
  if (blocks.empty() || unsent_reads_.size() == kMaxUnsentReadsCount) return;
  unsent_reads_.push_back(std::move(blocks));
  request_sync();
}

Task<Result<PlanSyncReply>> PlanReplica::sync_with_owner(PlanAppend append,
                                                         FollowerReport follower) {
  const AsyncMutex::Lock lock = co_await sync_mutex_.acquire_lock();
  PlanSyncRequest request{.plan = plan_->make_delta({}, /*max_block_count=*/0),
                          .append = std::move(append),
                          .follower = follower};
  PlanSyncReply reply = CO_TRY(co_await exchange_with_owner(request));
  const PlanSyncReply first_reply = reply;
  // An owner that has just taken over lacks the plan. One that is full may never accept all of it.
  for (PlanDelta previous_upload;;) {
    request = {.plan = plan_->make_delta(reply.plan, kMaxSyncBlockCount)};
    if (request.plan == previous_upload ||
        (!request.plan.has_blocks() && request.plan.boot_count <= reply.plan.boot_count))
      break;
    previous_upload = request.plan;
    reply = CO_TRY(co_await exchange_with_owner(request));
  }
  while (!unsent_reads_.empty() || plan_->find_branch(PlanBranch::kUnsentId) != nullptr) {
    const bool is_boot = plan_->find_branch(PlanBranch::kUnsentId) != nullptr;
    request = {
        .plan = plan_->make_delta({}, /*max_block_count=*/0),
        .unlisted_reads = {is_boot, is_boot ? copy_branch_blocks(*plan_, PlanBranch::kUnsentId)
                                            : unsent_reads_.front()}};
    BlockIndexes& blocks = request.unlisted_reads.blocks;
    blocks.resize(std::min(blocks.size(), kMaxSyncBlockCount));
    CO_TRY(co_await exchange_with_owner(request));
    if (is_boot) {
      SavedPlan saved = make_saved_plan();
      saved.unsent_blocks.erase(
          saved.unsent_blocks.begin(),
          saved.unsent_blocks.begin() + std::min(blocks.size(), saved.unsent_blocks.size()));
      replace_plan(saved);
      on_change_();
    } else {
      unsent_reads_.pop_front();
    }
  }
  co_return first_reply;
}

void PlanReplica::request_sync(Duration min_interval) {
  if (!version_.digest.is_zero() && !sync_.is_recent(min_interval)) sync_.start_run(run_sync());
}

void PlanReplica::update_stored_profile() {
  const Catalog& catalog = dependencies_.catalog.get_catalog();
  // A removed version keeps its profile for its successor.
  if (catalog.find_version(version_.digest) == nullptr) return;
  const Fingerprint fingerprint = find_stored_fingerprint(catalog, version_);
  if (std::exchange(requested_stored_fingerprint_, fingerprint) != fingerprint)
    stored_fetch_.cancel_run();
  if (fingerprint != stored_fingerprint_ && !stored_fetch_.is_recent(kFetchRetryInterval))
    stored_fetch_.start_run(fetch_stored_profile(fingerprint));
}

Task<> PlanReplica::poll_owner() {
  Random& random = dependencies_.runtime.random;
  // When a whole site starts, some agents precede the owner.
  Backoff retry_backoff(kMinPollInterval, kMaxPollInterval);
  while (true) {
    request_sync();
    co_await sync_.wait_until_done(kMaxPollInterval);
    if (!has_sync_failed_) retry_backoff.reset_delay();
    const Duration jitter(random() % (kMaxPollInterval / 5).count());
    co_await sleep_for(loop_, has_sync_failed_ ? retry_backoff.take_next_delay(random)
                                               : kMaxPollInterval - jitter);
  }
}

Task<> PlanReplica::run_sync() {
  const Result<PlanSyncReply> result = co_await sync_with_owner();
  has_sync_failed_ = !result;
  if (result) co_return;
  log_debug("plan_sync_failed", "image={} error=\"{}\"", version_.image_name,
            result.error().message);
}

Task<Result<PlanSyncReply>> PlanReplica::exchange_with_owner(PlanSyncRequest request) {
  request.digest = version_.digest;
  const MethodCall call{.method = kSyncPlanMethod, .argument = encode_sync_request(request)};
  const std::string encoded_reply =
      CO_TRY(co_await dependencies_.cluster.call_owner(request.digest, call));
  PlanSyncReply reply = CO_TRY(decode_sync_reply(encoded_reply));
  const std::uint64_t revision = plan_->get_revision();
  plan_->merge_delta(reply.plan);
  if (plan_->get_revision() != revision) on_change_();
  co_return reply;
}

Task<> PlanReplica::fetch_stored_profile(Fingerprint fingerprint) {
  Result<BlockIndexes> blocks;
  ProfileInheritance inheritance;
  if (!fingerprint.is_zero()) {
    const Result<FetchedBlock> fetched = co_await fetch_profile_block(
        dependencies_, {fingerprint, {version_.digest, VersionFile::kProfile, 0}});
    blocks = fetched ? decode_stored_profile(fetched->block.get_bytes()) : Failure(fetched.error());
    if (fetched) inheritance = decode_profile_inheritance(fetched->block.get_bytes());
  }
  if (!blocks) {
    log_warning("stored_profile_ignored", "image={} error=\"{}\"", version_.image_name,
                blocks.error().message);
    co_return;
  }
  SavedPlan saved = make_saved_plan();
  saved.stored_fingerprint = fingerprint;
  saved.stored_blocks = std::move(*blocks);
  saved.stored_inheritance = inheritance;
  replace_plan(saved);
  on_change_();
}

}  // namespace bootcache
