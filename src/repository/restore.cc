#include "repository/restore.h"

#include <ranges>

#include "repository/catalog/lost_history.h"
#include "repository/catalog/object_names.h"
#include "repository/hosts.h"
#include "repository/pins.h"
#include "repository/versions.h"

namespace bootcache {
namespace {

// No manifest has this fingerprint.
VersionDigest get_placeholder_digest() { return compute_fingerprint(to_bytes("lost version")); }

// Every release requires consecutive numbers, so a placeholder is staged and removed for each.
CatalogUpdate make_reservation_record(const Catalog& catalog, const Catalog& lost) {
  const VersionDigest digest = get_placeholder_digest();
  if (const ImageVersion* placeholder = catalog.find_version(digest))
    return ChangeVersionRecord{placeholder->image_name, placeholder->version,
                               VersionChange::kRemove};
  for (const auto& [name, image] : lost.images) {
    const std::uint32_t number = catalog.get_next_version_number(name);
    if (number > image.last_published_version) continue;
    return PublishVersionRecord{
        {.image_name = name,
         .version = number,
         .digest = digest,
         .size_bytes = 1,
         .data_object = select_content_object(catalog, digest, VersionFile::kData),
         .is_staged = true,
         .map_object = select_content_object(catalog, digest, VersionFile::kMap)}};
  }
  return std::nullopt;
}

// Returns the host's name for a report.
Result<std::string> register_lost_host(RepositoryWriter& writer, const Host& host,
                                       const Catalog& lost) {
  if (lost.hosts.contains(host.name)) {
    const Status status = add_host(writer, host, AddressChange::kAllow, lost.get_site(host.name));
    if (status) return host.name;
    if (status.error().code != ErrorCode::kAlreadyExists) return Failure(status.error());
  }
  // It was being removed, or another host has its address. Removals still need its answer.
  TRY(writer.append_record(SetHostRecord{host}));
  TRY(writer.append_record(RemoveHostRecord{.name = host.name, .is_confirmed = false}));
  return host.name + " (as a removed host)";
}

bool has_common_address(const Host& first, const Host& second) {
  return std::ranges::any_of(
      std::array{first.node_address, first.agent_address}, [&](const auto& address) {
        return address && (address == second.node_address || address == second.agent_address);
      });
}

Status repeat_host_removals(RepositoryWriter& writer, const Catalog& lost, RestoreReport& report) {
  const std::map<std::string, Host> hosts = writer.get_catalog().hosts;
  for (const Host& host : std::views::values(hosts)) {
    const bool is_confirmed = !lost.unconfirmed_hosts.contains(host.name);
    if (lost.hosts.contains(host.name) || (is_confirmed && !lost.removed_hosts.contains(host.name)))
      continue;
    const auto successor = std::ranges::find_if(
        lost.hosts, [&](const auto& entry) { return has_common_address(host, entry.second); });
    if (successor == lost.hosts.end()) {
      // Its agent may have started on the backup. After a forced removal, it is still asked.
      TRY(writer.append_record(RemoveHostRecord{host.name, is_confirmed, is_confirmed}));
      report.warnings.push_back(
          fmt::format("host {} was removed again, as it was after the backup", host.name));
      continue;
    }
    const bool is_forced = is_confirmed && lost.removed_hosts.at(host.name).is_forced;
    TRY(writer.append_record(RemoveHostRecord{host.name, is_confirmed, is_forced}));
    report.warnings.push_back(fmt::format(
        "host {} was removed again, because host {} has its address", host.name, successor->first));
  }
  return {};
}

Status update_directory_ids(RepositoryWriter& writer, const Catalog& lost) {
  for (const auto& entry : lost.agent_directory_ids) {
    TRY(writer.update_catalog([&](const Catalog& catalog) -> CatalogUpdate {
      const auto& [name, id] = entry;
      // A record with the ID 0 would also discard the IDs that daemons have seen since the last
      // reset.
      const bool has_same_state = catalog.get_directory_id(name) == id &&
                                  (id != 0 || catalog.get_directory_reset_checksum(name) ==
                                                  lost.get_directory_reset_checksum(name));
      if (!catalog.hosts.contains(name) || has_same_state) return std::nullopt;
      return SetHostRecord{catalog.hosts.at(name), id};
    }));
  }
  const Catalog& catalog = writer.get_catalog();
  for (const auto& [name, host] : lost.unconfirmed_hosts) {
    const std::uint64_t id = lost.get_directory_id(name);
    if (id == 0 || id == catalog.get_directory_id(name) || catalog.hosts.contains(name) ||
        !catalog.unconfirmed_hosts.contains(name))
      continue;
    TRY(writer.append_record(SetHostRecord{host, id}));
    TRY(writer.append_record(RemoveHostRecord{.name = name, .is_confirmed = false}));
  }
  return {};
}

// Repeats the `host add` or the confirmation that has followed an unconfirmed removal in `lost`.
Status resolve_unconfirmed_hosts(RepositoryWriter& writer, const Catalog& lost,
                                 RestoreReport& report) {
  const std::map<std::string, Host> hosts = writer.get_catalog().unconfirmed_hosts;
  for (const std::string& name : std::views::keys(hosts)) {
    if (!lost.unconfirmed_hosts.contains(name) && lost.removed_hosts.contains(name))
      TRY(writer.append_record(RemoveHostRecord{name, /*is_confirmed=*/true, /*is_forced=*/true}));
    if (!lost.hosts.contains(name) || writer.get_catalog().hosts.contains(name)) continue;
    report.registered_hosts.push_back(TRY(register_lost_host(writer, lost.hosts.at(name), lost)));
  }
  return {};
}

// Returns whether each other host with an address of `host` has yet to get its addresses from
// `lost`.
bool has_only_temporary_conflicts(const Catalog& catalog, const Catalog& lost, const Host& host) {
  return std::ranges::all_of(std::views::values(catalog.hosts), [&](const Host& other) {
    if (other.name == host.name || !has_common_address(host, other)) return true;
    if (other.name < host.name || !lost.hosts.contains(other.name)) return false;
    const Host& newer = lost.hosts.at(other.name);
    return (newer.node_address || !other.node_address) &&
           (newer.agent_address || !other.agent_address);
  });
}

Status update_host_addresses(RepositoryWriter& writer, const Catalog& lost, RestoreReport& report) {
  TRY(repeat_host_removals(writer, lost, report));
  for (const auto& [name, host] : lost.hosts) {
    if (!writer.get_catalog().hosts.contains(name)) continue;
    const Host previous = writer.get_catalog().hosts.at(name);
    if (const std::string site = lost.get_site(name); writer.get_catalog().get_site(name) != site) {
      TRY(writer.append_record(SetSiteRecord{name, site}));
      report.warnings.push_back(fmt::format(
          "host {} was moved to site {} again, as it was after the backup", name, site));
    }
    const Status status = add_host(writer, host, AddressChange::kAllow);
    if (!status && status.error().code != ErrorCode::kAlreadyExists) return Failure(status.error());
    if (!status && has_only_temporary_conflicts(writer.get_catalog(), lost, host)) {
      Host moved = previous;
      if (host.node_address) moved.node_address = host.node_address;
      if (host.agent_address) moved.agent_address = host.agent_address;
      TRY(writer.append_record(SetHostRecord{moved}));
    } else if (!status) {
      report.warnings.push_back(fmt::format("host {}: {}", name, status.error().message));
    }
    if (TRY(writer.get_catalog().get_host(name)) != previous)
      report.registered_hosts.push_back(name);
    if (previous.is_drained == host.is_drained) continue;
    TRY(set_host_drained(writer, name, host.is_drained));
    report.warnings.push_back(fmt::format("host {} was {} again, as it was after the backup", name,
                                          host.is_drained ? "drained" : "resumed"));
  }
  return {};
}

// Agents that have not restarted still vote and hold leases by `lost`, so commands must respect
// both.
Status repeat_outage_boots(RepositoryWriter& writer, const Catalog& lost, RestoreReport& report) {
  const Catalog& catalog = writer.get_catalog();
  if (catalog.has_outage_boots || !lost.has_leases()) return {};
  if (lost.has_outage_boots) {
    report.warnings.emplace_back(
        "outage boots were turned on again, as they were after the backup");
  } else if (catalog.has_leases()) {
    return {};
  }
  return writer.append_record(SetOutageBootsRecord{lost.has_outage_boots});
}

// Returns false if `status` reports a missing or truncated file, and passes other errors on.
Result<bool> is_complete(const Status& status) {
  if (!status && status.error().code != ErrorCode::kCorruption) return Failure(status.error());
  return status.has_value();
}

Status roll_back_to_complete_version(RepositoryWriter& writer, const ImageVersion& current,
                                     RestoreReport& report) {
  const Image image = writer.get_catalog().images.at(current.image_name);
  for (const std::uint32_t number : std::views::reverse(image.previous_versions)) {
    const ImageVersion& previous = image.versions.at(number);
    if (previous.is_retired || !TRY(is_complete(check_version_files(writer, previous)))) continue;
    TRY(set_current_version(writer, {current.image_name, number}, VersionChange::kRollBack));
    report.warnings.push_back(
        fmt::format("{} is now current in place of {}", previous.to_string(), current.to_string()));
    return {};
  }
  if (report.status) {
    report.status = make_error(ErrorCode::kCorruption,
                               "publish these current versions again, because they cannot boot:");
  }
  report.status.error().message += " " + current.to_string();
  return {};
}

// A backup that was copied during a command can have its record without its files.
Status handle_missing_files(RepositoryWriter& writer, RestoreReport& report) {
  const Catalog catalog = writer.get_catalog();
  for (const ImageVersion* version : catalog.list_versions()) {
    if (!TRY(is_complete(check_repository_file(writer, version->profile_object, kBlockSize)))) {
      TRY(writer.append_record(
          SetProfileRecord{.image_name = version->image_name, .version = version->version}));
      report.warnings.push_back(fmt::format("{} has lost its boot profile", version->to_string()));
    }
    const Status status = check_version_files(writer, *version);
    if (TRY(is_complete(status))) continue;
    report.warnings.push_back(
        fmt::format("{} is incomplete: {}", version->to_string(), status.error().message));
    if (catalog.is_current(*version)) TRY(roll_back_to_complete_version(writer, *version, report));
  }
  return {};
}

// Returns the digests of which no version has its files.
Result<std::vector<VersionDigest>> list_incomplete_digests(const RepositoryWriter& writer) {
  std::vector<VersionDigest> digests;
  std::vector<VersionDigest> complete_digests;
  for (const ImageVersion* version : writer.get_catalog().list_versions()) {
    const bool has_files = TRY(is_complete(check_version_files(writer, *version)));
    (has_files ? complete_digests : digests).push_back(version->digest);
  }
  for (const VersionDigest& digest : complete_digests) std::erase(digests, digest);
  return digests;
}

// Daemons keep the logs that restores have superseded. A host in one of those counts as lost,
// unless its removal is marked as repeated.
Status mark_repeated_removals(RepositoryWriter& writer, const Catalog& lost) {
  const Catalog& catalog = writer.get_catalog();
  for (const auto& [name, removed] : lost.removed_hosts) {
    if (catalog.hosts.contains(name) || catalog.unconfirmed_hosts.contains(name)) continue;
    const RemovedHost own =
        catalog.removed_hosts.contains(name) ? catalog.removed_hosts.at(name) : RemovedHost();
    // The backup has this removal.
    if (own.checksum == removed.checksum && own.restore_time == removed.restore_time) continue;
    if (own.host != removed.host || (removed.is_forced && !own.is_forced)) {
      TRY(writer.append_record(SetHostRecord{removed.host}));
      TRY(writer.append_record(
          RemoveHostRecord{name, /*is_confirmed=*/true, removed.is_forced || own.is_forced}));
    }
    TRY(writer.append_record(RemoveHostRecord{name, /*is_confirmed=*/true, /*is_forced=*/true}));
  }
  return {};
}

std::vector<const Catalog*> sort_newest_first(std::span<const Catalog> catalogs) {
  std::vector<const Catalog*> sorted;
  for (const Catalog& catalog : catalogs) sorted.push_back(&catalog);
  std::ranges::sort(sorted, std::greater(), [](const Catalog* catalog) {
    return std::pair(catalog->restore_time, catalog->sequence_number);
  });
  return sorted;
}

}  // namespace

Result<std::vector<std::string>> preserve_lost_names(RepositoryWriter& writer,
                                                     std::span<const Catalog> lost_catalogs) {
  std::vector<std::string> names;
  for (const Catalog* lost : sort_newest_first(lost_catalogs)) {
    for (const Host& host : list_lost_hosts(writer.get_catalog(), *lost))
      names.push_back(TRY(register_lost_host(writer, host, *lost)));
    for (const auto& [reference, holder] : list_lost_pins(writer.get_catalog(), *lost))
      TRY(pin_version(writer, reference, holder));
    while (TRY(make_reservation_record(writer.get_catalog(), *lost))) {
      TRY(writer.update_catalog(
          [&](const Catalog& catalog) { return make_reservation_record(catalog, *lost); }));
    }
  }
  return names;
}

Result<RestoreReport> restore_repository(RepositoryWriter& writer,
                                         std::span<const Catalog> lost_catalogs, WallTime time,
                                         HostEvidence evidence) {
  RestoreReport report;
  const Catalog& catalog = writer.get_catalog();
  const Catalog* newest =
      lost_catalogs.empty() ? nullptr : sort_newest_first(lost_catalogs).front();
  const bool has_newer_hosts = newest != nullptr && newest->restore_time >= catalog.restore_time;
  if (has_newer_hosts) TRY(update_host_addresses(writer, *newest, report));
  if (has_newer_hosts) TRY(resolve_unconfirmed_hosts(writer, *newest, report));
  for (const std::string& name : TRY(preserve_lost_names(writer, lost_catalogs)))
    report.registered_hosts.push_back(name);
  if (has_newer_hosts) TRY(update_directory_ids(writer, *newest));
  if (has_newer_hosts) TRY(mark_repeated_removals(writer, *newest));
  if (has_newer_hosts) TRY(repeat_outage_boots(writer, *newest, report));
  TRY(handle_missing_files(writer, report));

  // This record follows all repairs, because it makes daemons adopt the catalog.
  std::int64_t restore_time = time.time_since_epoch() / 1us;
  auto order_serial_floor = std::max(static_cast<std::uint32_t>(time.time_since_epoch() / 1s),
                                     catalog.get_last_order_serial() + 1);
  for (const Catalog& lost : lost_catalogs) {
    restore_time = std::max(restore_time, lost.restore_time + 1);
    order_serial_floor = std::max(order_serial_floor, lost.get_last_order_serial() + 1);
  }
  const std::vector<VersionDigest> digests = TRY(list_incomplete_digests(writer));
  // A running daemon does not know the hosts that an earlier restore has lost.
  const bool knows_hosts =
      evidence == HostEvidence::kOperator ||
      (evidence == HostEvidence::kRunningDaemon && newest != nullptr && !newest->may_lack_hosts);
  TRY(writer.append_record(
      RestoreClusterRecord{restore_time, order_serial_floor, !knows_hosts, digests}));
  return report;
}

}  // namespace bootcache
