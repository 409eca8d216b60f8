#include "repository/catalog/catalog_record.h"

#include <cmath>

#include "common/names.h"
#include "image/fingerprint_map.h"
#include "repository/catalog/object_names.h"

namespace bootcache {
namespace {

void cancel_removal(ImageVersion& version, std::uint64_t sequence_number) {
  version.is_removal_pending = false;
  version.removal = {};
  version.cancel_sequence_number = sequence_number;
}

void add_removal_progress(RemovalProgress& removal, const RemovalProgress& progress) {
  removal.overrides_assignments |= progress.overrides_assignments;
  if (std::exchange(removal.catalog_file_id, progress.catalog_file_id) != progress.catalog_file_id)
    removal.confirmations.clear();
  for (const auto& [name, id] : progress.confirmations) removal.confirmations[name] = id;
  std::erase_if(removal.confirmations, [](const auto& entry) { return entry.second == 0; });
}

// Precondition: the version exists.
ImageVersion& get_mutable_version(Catalog& catalog, const ImageReference& reference) {
  Image& image = catalog.images.at(reference.name);
  return image.versions.at(reference.version ? *reference.version : *image.current_version);
}

void make_version_current(Image& image, std::uint32_t version, std::uint64_t sequence_number) {
  if (image.current_version) image.previous_versions.push_back(*image.current_version);
  std::erase(image.previous_versions, version);
  image.current_version = version;
  image.versions.at(version).is_staged = false;
  cancel_removal(image.versions.at(version), sequence_number);
}

// Blocks are addressed by digest, so a copy in the repository serves every version with that
// digest, including those published with --no-copy, and must stay until the last one is removed.
void share_repository_copy(Catalog& catalog, ImageVersion& new_version) {
  for (auto& [name, image] : catalog.images) {
    for (auto& [number, version] : image.versions) {
      if (version.digest != new_version.digest) continue;
      if (is_content_object(new_version.data_object)) {
        version.data_object = new_version.data_object;
      } else if (is_content_object(version.data_object)) {
        new_version.data_object = version.data_object;
      }
    }
  }
}

void erase_dangling_assignments(Catalog& catalog, const std::string& image_name) {
  const auto is_dangling = [&](const ImageAssignment& assignment) {
    return assignment.image.name == image_name && !catalog.get_version(assignment.image);
  };
  std::erase_if(catalog.desktop_assignments,
                [&](const auto& entry) { return is_dangling(entry.second); });
  std::erase_if(catalog.displaced_assignments,
                [&](const auto& entry) { return is_dangling(entry.second); });
  for (auto& [label, order] : catalog.label_orders) {
    if (is_dangling(order.assignment)) order.assignment = {};
  }
}

// Advances the serial, unless the order would raise `entry_count` above `max_entry_count`.
Status admit_order(Catalog& catalog, std::uint32_t unix_time, std::size_t entry_count,
                   std::size_t max_entry_count) {
  if (entry_count > max_entry_count || catalog.order_serial == UINT32_MAX) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the catalog cannot hold this order: entry_count={} limit={} order_serial={}",
                      entry_count, max_entry_count, catalog.order_serial);
  }
  catalog.order_serial = std::max(catalog.order_serial + 1, unix_time);
  return {};
}

Status apply_change(Catalog& catalog, const ResetLabelRecord& record) {
  if (record.label.empty()) return make_error(ErrorCode::kInvalidArgument, "the label is empty");
  TRY(validate_label(record.label));
  if (!record.image.name.empty()) TRY(catalog.resolve_version(record.image));
  TRY(admit_order(catalog, record.unix_time,
                  catalog.label_orders.size() + 1 - catalog.label_orders.count(record.label),
                  ResetLabelRecord::kMaxLabelCount));
  LabelOrder& order = catalog.label_orders[record.label];
  order.reset_serial = catalog.order_serial;
  if (record.image.name.empty()) return {};
  order.assignment = {catalog.order_serial, record.image, ""};
  get_mutable_version(catalog, record.image).removal = {};  // Every host must boot it.
  return {};
}

// IDs are unique only on one host, so several domains can have assignments with the same one.
void assign_desktop(Catalog& catalog, const std::string& id, const ImageAssignment& assignment) {
  auto& displaced = catalog.displaced_assignments;
  const ImageAssignment previous = std::exchange(catalog.desktop_assignments[id], assignment);
  if (!previous.domain_uuid.empty()) displaced[{id, previous.domain_uuid}] = previous;
  displaced.erase({id, assignment.domain_uuid});
  if (!assignment.domain_uuid.empty()) return;
  auto entry = displaced.lower_bound({id, ""});
  while (entry != displaced.end() && entry->first.first == id) entry = displaced.erase(entry);
}

Status apply_change(Catalog& catalog, const AssignDesktopsRecord& record) {
  TRY(catalog.resolve_version(record.image));
  std::size_t entry_count = catalog.desktop_assignments.size();
  for (const auto& [id, domain_uuid] : record.domain_uuids) {
    TRY(validate_name("desktop ID", id));
    entry_count += 1 - catalog.desktop_assignments.count(id);
  }
  TRY(admit_order(catalog, record.unix_time, entry_count, AssignDesktopsRecord::kMaxDesktopCount));
  for (const auto& [id, domain_uuid] : record.domain_uuids) {
    assign_desktop(catalog, id, {catalog.order_serial, record.image, domain_uuid});
  }
  get_mutable_version(catalog, record.image).removal = {};
  return {};
}

Status apply_change(Catalog& catalog, const SetArrayCapacityRecord& record) {
  if (!std::isfinite(record.array_reads_per_second) || record.array_reads_per_second < 1) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid array capacity {}: expected at least 1 read per second",
                      record.array_reads_per_second);
  }
  catalog.array_reads_per_second = record.array_reads_per_second;
  return {};
}

Status apply_change(Catalog& catalog, const SetOutageBootsRecord& record) {
  catalog.has_outage_boots = record.is_enabled;
  catalog.has_had_outage_boots |= record.is_enabled;
  catalog.oldest_voting_sequence_number =
      std::max(catalog.oldest_voting_sequence_number, record.oldest_voting_sequence_number);
  return {};
}

Status apply_change(Catalog& catalog, const RestoreClusterRecord& record) {
  catalog.restore_time = std::max(catalog.restore_time + 1, record.restore_time);
  catalog.order_serial_floor =
      std::max(catalog.order_serial_floor, record.order_serial_floor.value_or(0));
  catalog.may_lack_hosts = record.may_lack_hosts.value_or(catalog.may_lack_hosts);
  catalog.incomplete_digests = record.incomplete_digests;
  // The backup may lack a cancellation or an assignment, after which hosts used the version again.
  for (const ImageVersion* version : catalog.list_versions())
    get_mutable_version(catalog, version->get_reference()).removal = {};
  for (auto& [name, removed] : catalog.removed_hosts) {
    if (std::exchange(removed.is_repeated, false)) removed.restore_time = catalog.restore_time;
  }
  return {};
}

Status apply_change(Catalog& catalog, const InitializeClusterRecord& record) {
  if (!catalog.cluster_id.empty()) {
    return make_error(ErrorCode::kAlreadyExists, "the repository already has cluster_id={}",
                      catalog.cluster_id);
  }
  TRY(apply_change(catalog, SetArrayCapacityRecord{record.array_reads_per_second}));
  catalog.cluster_id = record.cluster_id;
  return {};
}

Status apply_change(Catalog& catalog, const SetHostRecord& record) {
  TRY(validate_name("host name", record.host.name));
  if (catalog.hosts.insert_or_assign(record.host.name, record.host).second)
    ++catalog.added_host_count;
  if (record.agent_directory_id == 0U ||
      (record.host.agent_address && catalog.removed_hosts.contains(record.host.name)))
    catalog.directory_reset_checksums[record.host.name] = catalog.checksum;
  if (record.host.agent_address) {
    catalog.unconfirmed_hosts.erase(record.host.name);
    catalog.removed_hosts.erase(record.host.name);
  }
  if (record.agent_directory_id)
    catalog.agent_directory_ids[record.host.name] = *record.agent_directory_id;
  return {};
}

Status apply_change(Catalog& catalog, const SetSiteRecord& record) {
  TRY(validate_name("host name", record.host_name));
  TRY(validate_name("site name", record.site));
  catalog.remote_sites[record.host_name] = record.site;
  if (record.site == kMainSite) catalog.remote_sites.erase(record.host_name);
  return {};
}

Status apply_change(Catalog& catalog, const RemoveHostRecord& record) {
  if (record.is_confirmed) {
    // Only a restore forces the removal of a removed host. A listed host gets a new entry below.
    if (record.is_forced.value_or(false) && catalog.removed_hosts.contains(record.name))
      catalog.removed_hosts.at(record.name).is_repeated = true;
    for (const auto* hosts : {&catalog.hosts, &catalog.unconfirmed_hosts}) {
      if (!hosts->contains(record.name)) continue;
      catalog.removed_hosts[record.name] = {hosts->at(record.name), record.is_forced.value_or(true),
                                            catalog.restore_time, catalog.checksum};
    }
    catalog.unconfirmed_hosts.erase(record.name);
    catalog.agent_directory_ids[record.name] = 0;
  } else {
    Host host = TRY(catalog.get_host(record.name));
    if (host.agent_address) {
      catalog.unconfirmed_hosts[record.name] = std::move(host);
    } else {
      // An earlier entry may have an agent that was removed by force.
      catalog.removed_hosts.try_emplace(record.name, RemovedHost{std::move(host)});
      catalog.removed_hosts.at(record.name).restore_time = catalog.restore_time;
      catalog.removed_hosts.at(record.name).checksum = catalog.checksum;
    }
  }
  catalog.hosts.erase(record.name);
  return {};
}

Status apply_change(Catalog& catalog, const PublishVersionRecord& record) {
  ImageVersion version = record.version;
  TRY(validate_name("image name", version.image_name));
  const std::uint32_t expected_version = catalog.get_next_version_number(version.image_name);
  if (version.version != expected_version || version.size_bytes == 0 ||
      version.size_bytes > kMaxImageSize) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid version {}: size_bytes={} expected_version={}", version.to_string(),
                      version.size_bytes, expected_version);
  }
  version.publish_sequence_number = catalog.sequence_number;
  version.published_data_object = version.data_object;
  share_repository_copy(catalog, version);
  std::erase(catalog.incomplete_digests, version.digest);
  Image& image = catalog.images[version.image_name];
  image.versions[version.version] = version;
  image.last_published_version = version.version;
  if (!version.is_staged) make_version_current(image, version.version, catalog.sequence_number);
  return {};
}

Status apply_change(Catalog& catalog, const ChangeVersionRecord& record) {
  const ImageReference reference{record.image_name, record.version};
  TRY(catalog.get_version(reference));
  Image& image = catalog.images.at(record.image_name);
  ImageVersion& version = image.versions.at(record.version);
  std::vector<std::uint32_t>& history = image.previous_versions;
  // These commands check the version's files.
  if (record.change == VersionChange::kPromote || record.change == VersionChange::kRollBack)
    std::erase(catalog.incomplete_digests, version.digest);
  switch (record.change) {
    case VersionChange::kPromote:
      TRY(catalog.resolve_version(reference));
      make_version_current(image, record.version, catalog.sequence_number);
      return {};
    case VersionChange::kRollBack:
      TRY(catalog.resolve_version(reference));
      history.erase(std::ranges::find(history, record.version), history.end());
      image.current_version.reset();
      make_version_current(image, record.version, catalog.sequence_number);
      return {};
    case VersionChange::kRetire:
      TRY(catalog.check_unassigned(reference));
      version.is_retired = true;
      version.retire_sequence_number = catalog.sequence_number;
      version.is_removal_pending |= record.is_removal_pending.value_or(false);
      return {};
    case VersionChange::kRestore:
      version.is_retired = false;
      version.is_removal_pending = record.is_removal_pending.value_or(false);
      if (record.progress) add_removal_progress(version.removal, *record.progress);
      if (!version.is_removal_pending) cancel_removal(version, catalog.sequence_number);
      return {};
    case VersionChange::kRemove:
      catalog.released_objects.insert({version.data_object, version.published_data_object,
                                       version.map_object, version.profile_object});
      image.versions.erase(record.version);
      std::erase(history, record.version);
      if (image.current_version == record.version) image.current_version.reset();
      erase_dangling_assignments(catalog, record.image_name);
      return {};
  }
  return make_error(ErrorCode::kUnsupported, "unknown version change {}",
                    static_cast<int>(record.change));
}

Status apply_change(Catalog& catalog, const PinVersionRecord& record) {
  TRY(catalog.get_version(record.image));
  ImageVersion& version = get_mutable_version(catalog, record.image);
  if (record.is_pinned) {
    version.pin_holders.insert(record.holder);
  } else {
    version.pin_holders.erase(record.holder);
    version.unpin_restore_times[record.holder] = catalog.restore_time;
  }
  return {};
}

Status apply_change(Catalog& catalog, const SetProfileRecord& record) {
  TRY(catalog.get_version({record.image_name, record.version}));
  ImageVersion& version = catalog.images.at(record.image_name).versions.at(record.version);
  version.profile_fingerprint = record.fingerprint;
  catalog.released_objects.insert(std::exchange(version.profile_object, record.object));
  return {};
}

Status apply_change(Catalog& catalog, const DeleteObjectRecord& record) {
  catalog.deleted_objects.insert(record.object);
  return {};
}

}  // namespace

Status apply_record(Catalog& catalog, const CatalogRecord& record) {
  return std::visit([&](const auto& change) { return apply_change(catalog, change); }, record);
}

}  // namespace bootcache
