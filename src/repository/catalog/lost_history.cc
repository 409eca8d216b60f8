#include "repository/catalog/lost_history.h"

namespace bootcache {

std::vector<Host> list_lost_hosts(const Catalog& catalog, const Catalog& lost) {
  std::vector<Host> lost_hosts;
  for (const auto* hosts : {&lost.hosts, &lost.unconfirmed_hosts}) {
    for (const auto& [name, host] : *hosts) {
      const bool is_registered = catalog.hosts.contains(name) &&
                                 (catalog.hosts.at(name).agent_address || !host.agent_address);
      const bool is_removed = catalog.removed_hosts.contains(name) &&
                              catalog.removed_hosts.at(name).restore_time > lost.restore_time;
      if (!is_registered && !is_removed && !catalog.unconfirmed_hosts.contains(name))
        lost_hosts.push_back(host);
    }
  }
  return lost_hosts;
}

std::vector<std::pair<ImageReference, std::string>> list_lost_pins(const Catalog& catalog,
                                                                   const Catalog& lost) {
  std::vector<std::pair<ImageReference, std::string>> pins;
  for (const ImageVersion* version : lost.list_versions()) {
    for (const std::string& holder : version->pin_holders) {
      const Result<ImageVersion> own = catalog.get_version(version->get_reference());
      if (!own || own->digest != version->digest || own->pin_holders.contains(holder)) continue;
      const auto release = own->unpin_restore_times.find(holder);
      if (release == own->unpin_restore_times.end() || release->second <= lost.restore_time)
        pins.emplace_back(version->get_reference(), holder);
    }
  }
  return pins;
}

bool covers_lost_catalog(const Catalog& catalog, const Catalog& lost) {
  return list_lost_hosts(catalog, lost).empty() && list_lost_pins(catalog, lost).empty() &&
         catalog.get_last_order_serial() >= lost.get_last_order_serial() &&
         std::ranges::all_of(lost.images, [&](const auto& entry) {
           return catalog.get_next_version_number(entry.first) >
                  entry.second.last_published_version;
         });
}

Status check_pinned_content(const Catalog& catalog, const Catalog& lost,
                            const ImageReference& reference, std::uint32_t order_serial) {
  const bool precedes_restore = catalog.order_serial_floor > 0 &&
                                order_serial != catalog.order_serial_floor &&
                                order_serial <= lost.get_last_order_serial();
  if (!reference.version || !precedes_restore) return {};
  const Result<ImageVersion> expected = lost.get_version(reference);
  const Result<ImageVersion> actual = catalog.get_version(reference);
  if (!expected || !actual || expected->digest == actual->digest) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "{} had digest {} before the repository was restored, and now has {}; choose "
                    "the image again with 'bootcache desktop reset' or 'create', and --image",
                    reference.to_string(), expected->digest.to_hex(), actual->digest.to_hex());
}

}  // namespace bootcache
