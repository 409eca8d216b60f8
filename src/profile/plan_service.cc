#include "profile/plan_service.h"

#include <algorithm>

namespace bootcache {
namespace {

// A shared block needs two desktops, and one more for each this many reports.
constexpr std::size_t kReportsPerRequiredRead = 32;
constexpr std::size_t kMaxReadCountEntries = 131072;
constexpr Duration kFollowerLifetime = 1500ms;

}  // namespace

PlanSyncReply PlanService::sync_plan(const PlanSyncRequest& request) {
  if (!versions_.contains(request.digest) && request.plan == PlanDelta{} &&
      request.append.blocks.empty() && request.unlisted_reads.blocks.empty())
    return {};
  Version& version = find_or_add_version(request.digest);
  version.plan.merge_delta(request.plan);
  const bool is_writer = append_blocks(version, request);
  if (!request.unlisted_reads.blocks.empty()) add_unlisted_reads(version, request.unlisted_reads);
  return {.plan = version.plan.make_delta(request.plan),
          .is_writer = is_writer,
          .rank = rank_follower(version, request.follower)};
}

PlanService::Version& PlanService::find_or_add_version(const VersionDigest& digest) {
  if (!versions_.contains(digest) && versions_.size() == kMaxVersionCount) {
    versions_.erase(std::ranges::min_element(
        versions_, {}, [](const auto& entry) { return entry.second.request_time; }));
  }
  Version& version = versions_[digest];
  version.request_time = runtime_.loop.get_time();
  return version;
}

bool PlanService::append_blocks(Version& version, const PlanSyncRequest& request) {
  const PlanAppend& append = request.append;
  if (append.branch_id < PlanBranch::kMinBootId) return false;
  LoadPlan& plan = version.plan;
  const TimePoint now = runtime_.loop.get_time();
  const BlockIndexes new_blocks = plan.remove_boot_blocks(append.blocks);
  const Writer writer =
      version.writers.contains(append.branch_id) ? version.writers.at(append.branch_id) : Writer();
  if (writer.id != append.writer_id) {
    // A boot that is not well ahead of the plan would add nothing but its private files.
    if (2 * new_blocks.size() <= append.blocks.size()) return false;
    const std::size_t known_length = request.plan.get_branch_length(append.branch_id);
    if (const PlanBranch* branch = plan.find_branch(append.branch_id)) {
      if (now < (append.blocks.size() < kMinLeadBlockCount ? writer.idle_time
                                                           : writer.lease_end_time) ||
          branch->blocks.size() > known_length + new_blocks.size() / 2)
        return false;
    } else {
      // Every host takes its boot for the first one until it has seen the plan.
      if (known_length > 0 || now < version.next_branch_time ||
          request.plan.branches.size() < plan.get_branches().size())
        return false;
      version.next_branch_time = now + kBranchInterval;
    }
  }
  plan.append_blocks(append.branch_id, new_blocks);
  if (plan.find_branch(append.branch_id) == nullptr) return false;
  version.writers[append.branch_id] = {
      .id = append.writer_id,
      .lease_end_time = writer.id == append.writer_id ? writer.lease_end_time : now + kWriterLease,
      .idle_time = now + kWriterLease};
  return true;
}

FollowerRank PlanService::rank_follower(Version& version, const FollowerReport& report) const {
  const TimePoint now = runtime_.loop.get_time();
  erase_if(version.followers, [now](const auto& entry) { return now >= entry.second.expiry_time; });
  if (report.host_id != 0) version.followers[report.host_id] = {report, now + kFollowerLifetime};
  FollowerRank rank{.host_count = static_cast<std::uint32_t>(version.followers.size())};
  for (const auto& [host_id, other] : version.followers) {
    if (other.branch_id == report.branch_id &&
        std::pair(other.microseconds_per_block, host_id) <
            std::pair(report.microseconds_per_block, report.host_id))
      ++rank.faster_host_count;
  }
  return rank;
}

void PlanService::add_unlisted_reads(Version& version, const UnlistedReads& reads) {
  LoadPlan& plan = version.plan;
  const BlockIndexes new_blocks = plan.remove_boot_blocks(reads.blocks);
  if (reads.is_boot && 2 * new_blocks.size() > reads.blocks.size())
    return plan.append_blocks(PlanBranch::make_boot_id(runtime_.random()), new_blocks);

  const PlanBranch* shared = plan.find_branch(PlanBranch::kSharedId);
  const std::size_t shared_count = shared == nullptr ? 0 : shared->blocks.size();
  const std::size_t min_read_count = 2 + ++version.report_count / kReportsPerRequiredRead;
  BlockIndexes shared_blocks;
  for (const std::uint32_t index : new_blocks) {
    if (shared_count + shared_blocks.size() >= kMaxSharedBlockCount) break;
    if (plan.find_block(index) || ++version.read_counts[index] < min_read_count) continue;
    version.read_counts.erase(index);
    shared_blocks.push_back(index);
  }
  plan.append_blocks(PlanBranch::kSharedId, shared_blocks);
  // As in the Misra-Gries algorithm, frequent blocks outlast the others.
  while (version.read_counts.size() > kMaxReadCountEntries) {
    for (auto& [index, count] : version.read_counts) --count;
    erase_if(version.read_counts, [](const auto& entry) { return entry.second == 0; });
  }
}

void add_plan_method(MethodTable& methods, Runtime runtime) {
  methods[kSyncPlanMethod] =
      [service = PlanService(runtime)](const std::string& argument) mutable -> Result<std::string> {
    return encode_sync_reply(service.sync_plan(TRY(decode_sync_request(argument))));
  };
}

}  // namespace bootcache
