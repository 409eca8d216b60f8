#include "repository/hosts.h"

#include <boost/algorithm/string/predicate.hpp>

#include "repository/garbage_collection.h"

namespace bootcache {
namespace {

constexpr std::array kAddressMembers = {&Host::node_address, &Host::agent_address};

Status validate_addresses(const Catalog& catalog, const Host& host) {
  if (host.node_address == host.agent_address) {
    return make_error(ErrorCode::kInvalidArgument,
                      "host '{}' needs --node ADDRESS:PORT, --agent ADDRESS:PORT, or both with "
                      "different ports",
                      host.name);
  }
  for (const auto member : kAddressMembers) {
    const std::optional<NetworkAddress>& address = host.*member;
    if (!address) continue;
    if (address->port == 0) {
      return make_error(ErrorCode::kInvalidArgument,
                        "invalid address {}: expected a port from 1 to 65535",
                        address->to_string());
    }
    for (const auto& [name, other] : catalog.hosts) {
      if (name != host.name && (other.node_address == address || other.agent_address == address)) {
        return make_error(ErrorCode::kAlreadyExists,
                          "address {} is registered for host '{}'; use another address or port",
                          address->to_string(), name);
      }
    }
  }
  return {};
}

Result<Host> merge_addresses(Host registered, const Host& requested, AddressChange address_change) {
  for (const auto member : kAddressMembers) {
    if (!(requested.*member)) continue;
    std::optional<NetworkAddress>& address = registered.*member;
    if (address && address != requested.*member && address_change == AddressChange::kRefuse) {
      return make_error(ErrorCode::kAlreadyExists,
                        "host '{}' is registered with address {}; add --replace to change it to {}",
                        registered.name, address->to_string(), (requested.*member)->to_string());
    }
    address = requested.*member;
  }
  return registered;
}

// Returns `host` as it will be registered.
Result<Host> merge_host(const Catalog& catalog, const Host& host, AddressChange address_change) {
  Host merged =
      TRY(merge_addresses(catalog.get_host(host.name).value_or(host), host, address_change));
  if (catalog.get_host(host.name) != merged) TRY(validate_addresses(catalog, merged));
  return merged;
}

// Two spellings of one site would each fetch every block over its link.
Status check_site_spelling(const Catalog& catalog, const std::string& host_name,
                           const std::string& site) {
  std::set<std::string> sites = {kMainSite};
  for (const auto& [name, host] : catalog.hosts) {
    if (name != host_name) sites.insert(catalog.get_site(name));
  }
  for (const std::string& other : sites) {
    if (other == site || !boost::iequals(other, site)) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "site '{}' differs from site '{}' only in letter case; use --site {}", site,
                      other, other);
  }
  return {};
}

}  // namespace

Status add_host(RepositoryWriter& writer, const Host& host, AddressChange address_change,
                const std::optional<std::string>& site) {
  TRY(writer.update_catalog([&](const Catalog& catalog) -> CatalogUpdate {
    const std::string old_site = catalog.get_site(host.name);
    const std::string new_site =
        site.value_or(catalog.hosts.contains(host.name) ? old_site : kMainSite);
    if (new_site == old_site) return std::nullopt;
    TRY(merge_host(catalog, host, address_change));
    TRY(check_site_spelling(catalog, host.name, new_site));
    return SetSiteRecord{host.name, new_site};
  }));
  return writer.update_catalog([&](const Catalog& catalog) -> CatalogUpdate {
    const Host merged = TRY(merge_host(catalog, host, address_change));
    if (catalog.get_host(host.name) == merged) return std::nullopt;
    return SetHostRecord{merged};
  });
}

Status record_agent_directory(RepositoryWriter& writer, const std::string& name,
                              std::uint64_t directory_id) {
  const auto make_update = [&](const Catalog& catalog) -> CatalogUpdate {
    if (directory_id != 0 && catalog.get_directory_id(name) != 0) return std::nullopt;
    return SetHostRecord{TRY(catalog.get_host(name)), directory_id};
  };
  return run_with_reserve(writer, [&] { return writer.update_catalog(make_update); });
}

Status set_host_drained(RepositoryWriter& writer, const std::string& name, bool is_drained) {
  return writer.update_catalog([&](const Catalog& catalog) -> CatalogUpdate {
    Host host = TRY(catalog.get_host(name));
    if (std::exchange(host.is_drained, is_drained) == is_drained) return std::nullopt;
    return SetHostRecord{host};
  });
}

}  // namespace bootcache
