#pragma once

#include <string>

#include "cluster/rpc/rpc.h"
#include "profile/boot_profile.h"
#include "repository/catalog/catalog.h"

// Agents share what they learn about a version's boot through the node that owns its digest. That
// node keeps an append-only log of block indexes.

namespace bootcache {

inline constexpr const char* kExchangeProfileMethod = "exchange_profile";

// How much of a log the caller has. A log that was lost or has expired restarts with a new id.
struct ProfileCursor {
  std::uint64_t log_id = 0;
  std::uint64_t block_count = 0;
};

struct SharedBlock {
  std::uint32_t block_index = 0;
  // Identifies the leading boot that read the block. Concurrent leaders' blocks are interleaved.
  std::uint32_t sequence_id = 0;

  bool operator==(const SharedBlock&) const = default;
};
using SharedBlocks = std::vector<SharedBlock>;

struct ProfileRequest {
  VersionDigest digest;
  ProfileCursor cursor;
  // A boot is reading blocks that no profile lists; see BootPrefetcher.
  bool requests_leadership = false;
  // What the caller's leading boots have read since its last request.
  SharedBlocks new_blocks;
};

struct ProfileReply {
  ProfileCursor cursor;
  bool grants_leadership = false;
  // The log after the request's cursor.
  SharedBlocks new_blocks;
};

std::string encode_profile_request(const ProfileRequest& request);
Result<ProfileRequest> decode_profile_request(std::string_view encoded_request);
std::string encode_profile_reply(const ProfileReply& reply);
Result<ProfileReply> decode_profile_reply(std::string_view encoded_reply);

// Returns the log of `digest` from its owner, or kNotFound if no recent boot has added to it.
Task<Result<BlockIndexes>> fetch_shared_profile(EventLoop& loop, Network& network,
                                                const Catalog& catalog, VersionDigest digest);

}  // namespace bootcache
