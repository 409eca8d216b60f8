#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <map>

#include "common/async/runtime.h"
#include "profile/plan_protocol.h"

namespace bootcache {

// The node's side of kSyncPlanMethod. Its state is only in memory; agents restore it.
class PlanService {
 public:
  static constexpr std::size_t kMaxVersionCount = 64;
  static constexpr std::size_t kMaxSharedBlockCount = 16384;
  // A branch changes its writer at most this often.
  static constexpr Duration kWriterLease = 250ms;
  // Long enough for a new branch to reach the other boots that are reading the same blocks.
  static constexpr Duration kBranchInterval = 500ms;

  explicit PlanService(Runtime runtime) : runtime_(runtime) {}

  PlanSyncReply sync_plan(const PlanSyncRequest& request);

 private:
  struct Writer {
    std::uint32_t id = 0;
    TimePoint lease_end_time = TimePoint::min();
    TimePoint idle_time = TimePoint::min();  // kWriterLease after its last append.
  };

  struct Follower : FollowerReport {
    TimePoint expiry_time;
  };

  struct Version {
    LoadPlan plan;
    std::map<std::uint32_t, Writer> writers;  // By branch ID.
    TimePoint next_branch_time = TimePoint::min();
    // How many of the `report_count` UnlistedReads had each block that the plan lacks.
    boost::unordered_flat_map<std::uint32_t, std::uint32_t> read_counts;
    std::size_t report_count = 0;
    boost::unordered_flat_map<std::uint32_t, Follower> followers;  // By host ID.
    TimePoint request_time;
  };

  Version& find_or_add_version(const VersionDigest& digest);
  // Returns whether the request's boot is the writer of its branch.
  bool append_blocks(Version& version, const PlanSyncRequest& request);
  FollowerRank rank_follower(Version& version, const FollowerReport& report) const;
  void add_unlisted_reads(Version& version, const UnlistedReads& reads);

  Runtime runtime_;
  std::map<VersionDigest, Version> versions_;
};

void add_plan_method(MethodTable& methods, Runtime runtime);

}  // namespace bootcache
