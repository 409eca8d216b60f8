#pragma once

#include <map>
#include <string>
#include <vector>

#include "cluster/rpc/rpc.h"
#include "repository/catalog/catalog_reader.h"

// Methods that both daemons serve, and calls to many daemons. json_method.h has the helpers that
// define and call a method with JSON arguments.

namespace bootcache {

enum class DaemonRole { kNode, kAgent };

// Returns "node" or "agent".
std::string to_string(DaemonRole role);

struct DaemonAddress {
  std::string name;
  DaemonRole role = DaemonRole::kNode;
  NetworkAddress address;
  bool is_drained = false;
  std::string site = kMainSite;
};

// Returns the registered daemons, drained ones included, sorted by name and then by role.
std::vector<DaemonAddress> list_daemons(const Catalog& catalog,
                                        std::optional<DaemonRole> role = std::nullopt);

// Returns kNotFound if `name` is registered only in another letter case, or with or without a DNS
// domain.
Status check_host_name_spelling(const Catalog& catalog, const std::string& name);

// Returns the registered address of a daemon, or kNotFound with the command that registers it.
Result<NetworkAddress> find_daemon_address(const Catalog& catalog, const std::string& name,
                                           DaemonRole role);

// Like find_daemon_address, for a daemon that starts. It does not rely on an outdated local copy.
// An agent that is no longer registered, but may have desktops, gets its last address.
Task<Result<NetworkAddress>> find_listen_address(EventLoop& loop, CatalogReader& reader,
                                                 std::string name, DaemonRole role);

// Makes `call` to all `daemons` in parallel, and returns the results in the same order.
Task<std::vector<Result<std::string>>> call_daemons(EventLoop& loop, Network& network,
                                                    std::vector<DaemonAddress> daemons,
                                                    MethodCall call);

// The result of "status", a JSON object with these fields.
struct DaemonStatus {
  std::string name;
  std::string role;
  std::string release;
  std::string cluster_id;
  std::uint64_t catalog_sequence_number = 0;
  std::uint64_t catalog_checksum = 0;
  // CatalogReader::get_repository_position.
  std::uint64_t repository_sequence_number = 0;
  std::uint64_t repository_checksum = 0;
  // Hosts that the daemon knew before a restore, and that the catalog lacks.
  std::vector<std::string> lost_hosts;
  // Why the daemon cannot read the repository itself. Empty if it can.
  std::string repository_error;
  // ClusterKey::compute_id of each key in the daemon's key file, the current key first.
  std::vector<std::string> key_ids;
  // Metrics::export_values().
  std::map<std::string, double> metrics;
};

// Adds "status" to `methods`. `network` and `catalog` outlive the method.
void add_status_method(MethodTable& methods, Runtime runtime, Network& network,
                       CatalogReader& catalog, std::string name, DaemonRole role);

// Calls "status" on all `daemons` in parallel, and returns the results in the same order.
Task<std::vector<Result<DaemonStatus>>> fetch_statuses(EventLoop& loop, Network& network,
                                                       std::vector<DaemonAddress> daemons,
                                                       Duration timeout = 5s);

}  // namespace bootcache
