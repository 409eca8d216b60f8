#include "cli/admin/outage_status.h"

#include "cluster/catalog/agent_majority.h"
#include "common/json.h"

namespace bootcache {

std::string OutageBootStatus::to_string() const {
  const std::string votes = voter_count == 0
                                ? "the main site has no agent that could vote"
                                : fmt::format("{} of {} agents can vote, and {} are needed",
                                              ready_voter_count, voter_count, voter_count / 2 + 1);
  return fmt::format("{}; boots that began in an outage: {}",
                     is_enabled ? votes : "only named versions", boot_count);
}

void to_json(Json& json, const OutageBootStatus& status) {
  json = {{"enabled", status.is_enabled},
          {"voter_count", status.voter_count},
          {"ready_voter_count", status.ready_voter_count},
          {"boot_count", status.boot_count}};
}

OutageBootStatus summarize_outage_boots(const Catalog& catalog,
                                        const std::vector<DaemonReport>& reports) {
  const std::vector<DaemonAddress> voters = list_voters(catalog);
  OutageBootStatus summary{.is_enabled = catalog.has_outage_boots, .voter_count = voters.size()};
  for (const auto& [daemon, status] : reports) {
    if (!status) continue;
    summary.boot_count += sum_metric(status->metrics, "bootcache_agent_outage_boots_total");
    if (std::ranges::count(voters, daemon.address, &DaemonAddress::address) > 0)
      summary.ready_voter_count += sum_metric(status->metrics, "bootcache_catalog_can_vote");
  }
  return summary;
}

}  // namespace bootcache
