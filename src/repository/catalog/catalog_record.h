#pragma once

#include <cstdint>
#include <string>
#include <tuple>
#include <variant>

#include "common/bytes.h"
#include "repository/catalog/catalog.h"

// The changes that the catalog log can hold. tie_fields lists a record's fields in stored order.

namespace bootcache {

struct InitializeClusterRecord {
  std::string cluster_id;
  double array_reads_per_second = 0;

  auto tie_fields() { return std::tie(cluster_id, array_reads_per_second); }
};

struct SetArrayCapacityRecord {
  double array_reads_per_second = 0;

  auto tie_fields() { return std::tie(array_reads_per_second); }
};

// Adds or replaces a host.
struct SetHostRecord {
  Host host;
  // Sets the entry of Catalog::agent_directory_ids, or erases it if 0. Releases up to 0.3.0 omit
  // and ignore it.
  std::optional<std::uint64_t> agent_directory_id = std::nullopt;

  auto tie_fields() {
    return std::tie(host.name, host.node_address, host.agent_address, host.is_drained,
                    agent_directory_id);
  }
};

// Precedes the SetHostRecord of a new remote host, which therefore never owns the main site's
// blocks.
struct SetSiteRecord {
  std::string host_name;
  std::string site;

  auto tie_fields() { return std::tie(host_name, site); }
};

struct RemoveHostRecord {
  std::string name;
  // False moves the host to Catalog::unconfirmed_hosts, until a confirmed record follows.
  bool is_confirmed = true;
  // With `is_confirmed`; see RemovedHost. Releases up to 0.3.0 omit and ignore it.
  std::optional<bool> is_forced = std::nullopt;

  auto tie_fields() { return std::tie(name, is_confirmed, is_forced); }
};

struct PublishVersionRecord {
  ImageVersion version;

  auto tie_fields() {
    return std::tie(version.image_name, version.version, version.digest, version.size_bytes,
                    version.data_object, version.map_object, version.publish_unix_time,
                    version.is_staged);
  }
};

enum class VersionChange : std::uint8_t { kPromote, kRollBack, kRetire, kRestore, kRemove };

struct ChangeVersionRecord {
  std::string image_name;
  std::uint32_t version = 0;
  VersionChange change = VersionChange::kPromote;
  // For kRestore, and for a kRetire that makes the removal pending. Releases before 0.3 omit and
  // ignore it.
  std::optional<bool> is_removal_pending = std::nullopt;
  // Is added to ImageVersion::removal, where the ID 0 erases a host's confirmation. Releases up to
  // 0.4.0 omit and ignore it.
  std::optional<RemovalProgress> progress = std::nullopt;

  auto tie_fields() { return std::tie(image_name, version, change, is_removal_pending, progress); }
};

// Adds or releases a pin. Commands up to 0.4.0 would ignore a trailing field and remove the
// version, whereas an unknown type stops them.
struct PinVersionRecord {
  ImageReference image;
  std::string holder;
  bool is_pinned = true;

  auto tie_fields() { return std::tie(image, holder, is_pinned); }
};

// The zero fingerprint clears the profile.
struct SetProfileRecord {
  std::string image_name;
  std::uint32_t version = 0;
  Fingerprint fingerprint;
  std::string object;

  auto tie_fields() { return std::tie(image_name, version, fingerprint, object); }
};

struct DeleteObjectRecord {
  std::string object;

  auto tie_fields() { return std::tie(object); }
};

// Declares that the repository was restored from a backup.
struct RestoreClusterRecord {
  std::int64_t restore_time = 0;
  // Releases up to 0.3.0 omit and ignore it.
  std::optional<std::uint32_t> order_serial_floor = std::nullopt;
  // Those releases also ignore the next two.
  std::optional<bool> may_lack_hosts = std::nullopt;
  std::vector<VersionDigest> incomplete_digests = {};  // The content whose files the backup lacks.

  auto tie_fields() {
    return std::tie(restore_time, order_serial_floor, may_lack_hosts, incomplete_digests);
  }
};

// An order to reset every desktop that has `label`.
struct ResetLabelRecord {
  static constexpr std::size_t kMaxLabelCount = 10'000;

  std::uint32_t unix_time = 0;
  ImageReference image;  // With an empty name, the label's assignment stays.
  std::string label;

  auto tie_fields() { return std::tie(unix_time, image, label); }
};

// An order to boot `image` at these desktops' next power-ons through the libvirt hook.
struct AssignDesktopsRecord {
  static constexpr std::size_t kMaxDesktopCount = 100'000;

  std::uint32_t unix_time = 0;
  ImageReference image;
  std::map<std::string, std::string> domain_uuids;  // By desktop ID.

  auto tie_fields() { return std::tie(unix_time, image, domain_uuids); }
};

// As an unknown type, it stops commands up to 0.4.0, which would not inform a majority.
struct SetOutageBootsRecord {
  bool is_enabled = false;
  std::uint64_t oldest_voting_sequence_number = 1;  // It never lowers that of the Catalog.

  auto tie_fields() { return std::tie(is_enabled, oldest_voting_sequence_number); }
};

// The index of an alternative is its stored type. Append new ones; never reorder.
using CatalogRecord =
    std::variant<InitializeClusterRecord, SetArrayCapacityRecord, SetHostRecord, RemoveHostRecord,
                 PublishVersionRecord, ChangeVersionRecord, SetProfileRecord, DeleteObjectRecord,
                 RestoreClusterRecord, ResetLabelRecord, AssignDesktopsRecord, PinVersionRecord,
                 SetSiteRecord, SetOutageBootsRecord>;

Bytes encode_record(CatalogRecord record);

// Ignores bytes after the known fields. Returns kUnsupported for an unknown type.
Result<CatalogRecord> decode_record(ByteSpan bytes);

// Applies the record whose number is catalog.sequence_number. If the record does not fit the state
// of `catalog`, it returns the reason and changes nothing.
Status apply_record(Catalog& catalog, const CatalogRecord& record);

}  // namespace bootcache
