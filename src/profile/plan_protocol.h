#pragma once

#include <optional>
#include <string>

#include "cluster/rpc/rpc.h"
#include "profile/load_plan.h"
#include "repository/catalog/catalog.h"

// The method through which agents read, extend and restore a version's load plan. The node that
// owns the version's digest serves it; see docs/formats/profiles.md.

namespace bootcache {

inline constexpr const char* kSyncPlanMethod = "sync_plan_v1";
// Each list of a request has at most this many blocks, so that it fits kMaxMethodArgumentBytes.
inline constexpr std::size_t kMaxSyncBlockCount = 131072;
// A boot must be this far ahead to replace a writer that is still appending.
inline constexpr std::size_t kMinLeadBlockCount = 64;

// Blocks that a running boot has read, and that the plan does not list. A branch has one writer at
// a time, so that it has the private files of only one desktop.
struct PlanAppend {
  std::uint32_t writer_id = 0;  // A random number that identifies the boot.
  std::uint32_t branch_id = 0;  // It creates the branch if the caller's plan lacks it.
  BlockIndexes blocks;

  bool operator==(const PlanAppend&) const = default;
};

// What a desktop has read besides the plan's boot blocks, in a boot or session that has ended.
struct UnlistedReads {
  // They were most of a boot, so they become a branch without another desktop's confirmation.
  bool is_boot = false;
  BlockIndexes blocks;

  bool operator==(const UnlistedReads&) const = default;
};

// A host's fastest boot near the end of a growing branch.
struct FollowerReport {
  std::uint32_t host_id = 0;  // A random number, or 0 if the host has no such boot.
  std::uint32_t branch_id = 0;
  // The boot's time per block, apart from its waits for misses. A writer reports a little less.
  std::uint32_t microseconds_per_block = 0;

  bool operator==(const FollowerReport&) const = default;
};

// What the recent reports of all hosts say about one of them.
struct FollowerRank {
  std::uint32_t host_count = 0;
  std::uint32_t faster_host_count = 0;  // On the same branch.

  bool operator==(const FollowerRank&) const = default;
};

struct PlanSyncRequest {
  VersionDigest digest;
  PlanDelta plan;  // It has blocks only after a reply has shown that the owner lacks them.
  PlanAppend append;
  UnlistedReads unlisted_reads;
  FollowerReport follower;

  bool operator==(const PlanSyncRequest&) const = default;
};

struct PlanSyncReply {
  PlanDelta plan;
  bool is_writer = false;  // The request's boot is the writer of its branch.
  FollowerRank rank;

  bool operator==(const PlanSyncReply&) const = default;
};

std::string encode_sync_request(const PlanSyncRequest& request);
Result<PlanSyncRequest> decode_sync_request(std::string_view encoded_request);
std::string encode_sync_reply(const PlanSyncReply& reply);
Result<PlanSyncReply> decode_sync_reply(std::string_view encoded_reply);

// For commands: returns the owner's plan, which lacks the stored branch, or
// kNotFound if the cluster has seen no boot.
Task<Result<LoadPlan>> fetch_cluster_plan(EventLoop& loop, Network& network, const Catalog& catalog,
                                          VersionDigest digest);

}  // namespace bootcache
