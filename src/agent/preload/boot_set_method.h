#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cluster/rpc/rpc.h"

// The method through which commands check and load an agent's boot sets.

namespace bootcache {

enum class BootSetState : std::uint8_t {
  kNotLoaded,  // Incomplete, and the agent will not load it without a request.
  kNoProfile,
  kPending,
  kLoaded,
  kNoSpace,
  kFailed,  // Automatic preloading retries it.
};

struct BootSetQuery {
  std::uint64_t sequence_number = 0;  // Of a catalog that has `versions`.
  std::vector<std::string> versions;  // NAME@VERSION.
  // Starts loading, even with preloading off. Repeat the query while a version is kPending.
  bool starts_loading = false;
  std::uint64_t checksum = 0;  // With `sequence_number`, a CatalogPosition.
  // Equal in the repetitions of a query. A new non-zero value starts a verification of the blocks
  // that are only on the disk.
  std::uint32_t job_id = 0;
};

struct BootSetStatus {
  BootSetState state = BootSetState::kNotLoaded;
  std::uint64_t block_count = 0;
  std::uint64_t cached_block_count = 0;
  std::string error;          // For kFailed.
  bool is_verifying = false;  // With kPending.
  std::string plan_basis;     // See VersionPlans::describe_basis. Release 0.4 sends none.
};

struct BootSetReport {
  std::vector<BootSetStatus> boot_sets;  // One for each version of the query.
  std::uint64_t free_bytes = 0;          // In the data directory; 0 if its disk fails.
};

using BootSetHandler = Function<Task<Result<BootSetReport>>(BootSetQuery)>;

void add_boot_set_method(MethodTable& methods, BootSetHandler handler);

Task<Result<BootSetReport>> query_boot_sets(EventLoop& loop, Network& network,
                                            NetworkAddress agent_address, BootSetQuery query);

}  // namespace bootcache
