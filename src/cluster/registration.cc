#include "cluster/registration.h"

namespace bootcache {

Result<NetworkAddress> find_daemon_address(const Catalog& catalog, const std::string& name,
                                           DaemonRole role) {
  const auto address = role == DaemonRole::kNode ? &Host::node_address : &Host::agent_address;
  const auto host = catalog.hosts.find(name);
  if (host != catalog.hosts.end() && host->second.*address) return *(host->second.*address);
  return make_error(ErrorCode::kNotFound,
                    "no {1} is registered under the name '{0}'; check --name, or run "
                    "'bootcache host add {0} --{1} ADDRESS:PORT'",
                    name, to_string(role));
}

}  // namespace bootcache
