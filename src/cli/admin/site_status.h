#pragma once

#include "cli/admin/cluster_status.h"
#include "cli/admin/start_checks.h"
#include "cli/framework/output.h"

// What `status`, `stats` and `diagnose` report about sites.

namespace bootcache {

inline constexpr std::string_view kLinkBytesMetric = "bootcache_link_received_bytes_total";

struct SiteStatus {
  std::string name;
  std::vector<std::string> hosts;
  std::size_t ready_node_count = 0;       // Without drained ones.
  std::uint64_t link_received_bytes = 0;  // Since its daemons started.
  double link_round_trip_seconds = 0;     // 0 until one of its nodes has used the link.
};

void to_json(nlohmann::json& json, const SiteStatus& site);

bool has_remote_site(const std::vector<DaemonReport>& reports);
// Returns the sites that have a host, sorted by name.
std::vector<SiteStatus> summarize_sites(const std::vector<DaemonReport>& reports);
std::vector<TableRow> make_site_table(const std::vector<SiteStatus>& sites);

// Returns a warning if this process's round trips to the main site's hosts differ so much that a
// slow link may separate them, and otherwise nothing.
Task<std::vector<CheckResult>> check_sites(CommandContext& context, Catalog catalog);

}  // namespace bootcache
