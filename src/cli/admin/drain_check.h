#pragma once

#include "cli/framework/command_context.h"
#include "repository/repository_writer.h"

// Checks the effect of a drain. A finished transfer does not show it, because the sender's disk can
// be damaged, and a receiver can lack space, fail to write or restart.

namespace bootcache {

// How many blocks of each version the nodes have.
struct DrainBaseline {
  std::vector<ImageVersion> versions;
  std::vector<Result<std::uint64_t>> block_counts;
};

// Counts the blocks of the current and staged versions, as if `host_name` were not drained.
Task<DrainBaseline> measure_drain_baseline(CommandContext& context, Catalog catalog,
                                           std::string host_name);

// Fails if the active nodes have fewer blocks than `baseline`, and gain no more. It warns about the
// versions that the nodes cannot count, which must not prevent an upgrade.
Task<Status> check_drain_result(CommandContext& context, RepositoryWriter& writer,
                                const DrainBaseline& baseline, std::string host_name);

}  // namespace bootcache
