#pragma once

#include "cli/admin/cluster_status.h"

namespace bootcache {

// Whether current versions could boot in an array outage, and how many boots have begun in one.
struct OutageBootStatus {
  bool is_enabled = false;
  std::size_t voter_count = 0;
  std::size_t ready_voter_count = 0;  // Those that have answered and can vote.
  std::uint64_t boot_count = 0;       // Since each agent's start, including named versions.

  [[nodiscard]] bool has_majority() const { return 2 * ready_voter_count > voter_count; }
  [[nodiscard]] std::string to_string() const;
};

void to_json(nlohmann::json& json, const OutageBootStatus& status);

OutageBootStatus summarize_outage_boots(const Catalog& catalog,
                                        const std::vector<DaemonReport>& reports);

}  // namespace bootcache
