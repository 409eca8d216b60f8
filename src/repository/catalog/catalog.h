#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/os/socket.h"
#include "common/result.h"
#include "image/fingerprint.h"
#include "image/version_key.h"

namespace bootcache {

// NAME or NAME@VERSION.
struct ImageReference {
  std::string name;
  std::optional<std::uint32_t> version;  // Absent: the image's current version.

  [[nodiscard]] std::string to_string() const;
  bool operator==(const ImageReference&) const = default;
};

Result<ImageReference> parse_image_reference(std::string_view text);

// By host name: the ID of a data directory.
using DirectoryIds = std::map<std::string, std::uint64_t>;

// What a pending removal has accumulated. A cancellation or an assignment of the version resets it.
struct RemovalProgress {
  // `image remove` has named the version, so the timer ignores its assignments to desktops.
  bool overrides_assignments = false;
  // These hosts have confirmed that nothing in that data directory uses the version. They have
  // refused new uses ever since, so the confirmation also holds while they are off.
  DirectoryIds confirmations;
  // The `catalog` file in which they were recorded; see RepositoryWriter::get_catalog_file_id.
  std::uint64_t catalog_file_id = 0;
};

struct ImageVersion {
  std::string image_name;
  std::uint32_t version = 0;
  VersionDigest digest;
  std::uint64_t size_bytes = 0;
  // The array object that holds the raw bytes; see ArrayExtent.
  std::string data_object;
  // The stored boot profile, or the zero fingerprint.
  Fingerprint profile_fingerprint;
  // `image remove` has started: no new boot may use the version, but its blocks stay readable.
  bool is_retired = false;
  // A removal awaits an agent's answer. Only the hosts in `removal` refuse the version.
  bool is_removal_pending = false;
  // Published with --staged, and never current since.
  bool is_staged = false;
  std::string map_object;
  std::string profile_object;  // Empty without a stored profile.
  std::int64_t publish_unix_time = 0;
  // The records that published the version and that last retired it.
  std::uint64_t publish_sequence_number = 0;
  std::uint64_t retire_sequence_number = 0;
  // The data_object of the publish record, which a repository copy of equal content replaces.
  std::string published_data_object;
  // The last record that withdrew any removal: a cancellation, or one that made it current.
  std::uint64_t cancel_sequence_number = 0;
  RemovalProgress removal;
  std::set<std::string> pin_holders;  // Of `image pin`. Agents store their own pins.
  // By holder: Catalog::restore_time when its pin was last released.
  std::map<std::string, std::int64_t> unpin_restore_times;

  // Returns NAME@VERSION.
  [[nodiscard]] std::string to_string() const;
  [[nodiscard]] ImageReference get_reference() const { return {image_name, version}; }
  // Among versions with one digest, the highest rank supplies the files.
  [[nodiscard]] auto get_rank() const { return std::pair(!is_retired, publish_sequence_number); }
  [[nodiscard]] VersionKey get_key() const { return {image_name, digest, size_bytes}; }
};

struct Image {
  std::map<std::uint32_t, ImageVersion> versions;
  std::optional<std::uint32_t> current_version;
  // The versions that were current before, oldest first. A rollback returns to the last one.
  std::vector<std::uint32_t> previous_versions;
  // Version numbers are never reused, so an image stays listed after its last version is removed.
  std::uint32_t last_published_version = 0;
};

// The site of the hosts beside the array. Every other site is remote: a slow link leads to it.
inline constexpr const char* kMainSite = "main";

struct Host {
  std::string name;
  std::optional<NetworkAddress> node_address;
  std::optional<NetworkAddress> agent_address;
  // A drained host's node owns no fingerprints. Its agent keeps serving.
  bool is_drained = false;

  bool operator==(const Host&) const = default;
};

// A host that is neither registered nor unconfirmed.
struct RemovedHost {
  Host host;
  // Its agent has not confirmed, so removals still ask it, but do not require an answer.
  bool is_forced = false;
  std::int64_t restore_time = 0;  // Catalog::restore_time at the removal.
  std::uint64_t checksum = 0;     // Catalog::checksum at the removal, which identifies its record.
  // A restore has repeated the removal, and its restore record will set restore_time.
  bool is_repeated = false;
};

// The image that an order assigns to the desktops with one label or ID.
struct ImageAssignment {
  std::uint32_t serial = 0;  // Catalog::order_serial after the order, or 0 if there is none.
  ImageReference image;
  std::string domain_uuid;  // The only domain to which it applies. Empty matches any domain.
};

// The combined effect of all orders for one label.
struct LabelOrder {
  std::uint32_t reset_serial = 0;
  ImageAssignment assignment;
};

// Identifies a record and all records before it. A number alone does not, because a repository that
// is restored from a backup assigns the same numbers again.
struct CatalogPosition {
  std::uint64_t sequence_number = 0;
  std::uint64_t checksum = 0;  // Of that record's frame. 0 from releases up to 0.3.0.

  bool operator==(const CatalogPosition&) const = default;
};

// The state that results from applying the catalog's records in order.
struct Catalog {
  // The number of records applied.
  std::uint64_t sequence_number = 0;
  std::uint64_t checksum = 0;  // Of the last frame.
  // Random, set by `cluster init`.
  std::string cluster_id;
  double array_reads_per_second = 0;
  // Of the last `cluster restore`, in Unix microseconds. Of two diverging catalogs, the one with
  // the later time is valid.
  std::int64_t restore_time = 0;
  // Set by `cluster init --outage-boots`; see cluster/catalog/agent_majority.h.
  bool has_outage_boots = false;
  bool has_had_outage_boots = false;
  // No catalog with fewer records can get the votes of a majority of its agents. 0 without a
  // SetOutageBootsRecord, which every new repository gets.
  std::uint64_t oldest_voting_sequence_number = 0;
  std::map<std::string, Host> hosts;
  // Removed hosts whose agents have not confirmed that they have no desktops.
  std::map<std::string, Host> unconfirmed_hosts;
  std::map<std::string, RemovedHost> removed_hosts;
  std::uint64_t added_host_count = 0;  // A removal does not decrease it.
  // By host name, also of removed hosts. It has no entry for kMainSite.
  std::map<std::string, std::string> remote_sites;
  // By host name: the ID of the data directory that has the desktops of its agent. 0 accepts the
  // next one.
  DirectoryIds agent_directory_ids;
  // By host name: the checksum of the last record that accepted a new data directory or added a
  // removed host again. A restore would reuse its sequence number.
  std::map<std::string, std::uint64_t> directory_reset_checksums;
  std::map<std::string, Image> images;
  // Of the last order. It is at least that order's Unix time, so it keeps increasing after the
  // repository is restored from a backup, unlike `sequence_number`.
  std::uint32_t order_serial = 0;
  // Exceeds the serials of the orders that a restore has lost. Later orders exceed it.
  std::uint32_t order_serial_floor = 0;
  // A restore may have lost a host that no daemon could name, so no version may be removed.
  bool may_lack_hosts = false;
  // The content that lacked a file at the last restore, and has not been published or current
  // since.
  std::vector<VersionDigest> incomplete_digests;
  std::map<std::string, LabelOrder> label_orders;
  std::map<std::string, ImageAssignment> desktop_assignments;  // By desktop ID.
  // By desktop ID and domain UUID: those that a later one for another domain has displaced above.
  std::map<std::pair<std::string, std::string>, ImageAssignment> displaced_assignments;
  // The files of removed versions and replaced profiles. Other versions may still share them.
  std::set<std::string> released_objects;
  // Repository file names that no version may use again, which makes deleting the files safe.
  std::set<std::string> deleted_objects;
  // Records of a later release that this one could not apply. Readers continue; writers refuse.
  std::uint64_t skipped_record_count = 0;

  [[nodiscard]] CatalogPosition get_position() const { return {sequence_number, checksum}; }

  // Commands up to 0.4.0 would not wait for the end of a lease, but refuse to write such a catalog.
  [[nodiscard]] bool has_leases() const { return oldest_voting_sequence_number != 0; }

  // Returns a serial that is at least that of every order so far, including lost ones, and less
  // than that of every later order.
  [[nodiscard]] std::uint32_t get_last_order_serial() const {
    return std::max(order_serial, order_serial_floor);
  }

  // Like resolve_version, but also returns a retired version.
  [[nodiscard]] Result<ImageVersion> get_version(const ImageReference& reference) const;

  // Returns the version that a new boot of `reference` gets, or kNotFound with the reason.
  [[nodiscard]] Result<ImageVersion> resolve_version(const ImageReference& reference) const;

  // Like resolve_version, but also refuses a version whose removal `host_name` has confirmed.
  [[nodiscard]] Result<ImageVersion> resolve_version_for_host(const ImageReference& reference,
                                                              const std::string& host_name) const;

  // Returns a version, possibly retired, that has `digest`, or nullptr. Among several, it prefers
  // one that is not retired, then the most recently published.
  [[nodiscard]] const ImageVersion* find_version(const VersionDigest& digest) const;

  // Returns every version, ordered by image name and version number.
  [[nodiscard]] std::vector<const ImageVersion*> list_versions() const;
  [[nodiscard]] bool is_current(const ImageVersion& version) const {
    return images.at(version.image_name).current_version == version.version;
  }
  // Returns whether new boots get `version`, or will once it is promoted.
  [[nodiscard]] bool is_current_or_staged(const ImageVersion& version) const {
    return !version.is_retired && (version.is_staged || is_current(version));
  }
  // Includes the removed ones.
  [[nodiscard]] std::uint64_t count_published_versions() const;

  [[nodiscard]] std::uint32_t get_next_version_number(const std::string& image_name) const;

  // Returns the newest assignment for `label` or, if a domain is given, for its desktop `id`.
  [[nodiscard]] ImageAssignment get_assignment(const std::string& label, const std::string& id,
                                               const std::optional<std::string>& domain_uuid) const;

  // Returns kFailedPrecondition if an order assigns exactly `reference` to a label.
  [[nodiscard]] Status check_unassigned(const ImageReference& reference) const;

  // Returns the IDs of the desktops to whose domains an order assigns exactly `reference`.
  [[nodiscard]] std::vector<std::string> list_assigned_desktops(
      const ImageReference& reference) const;

  // Returns 0 if none is recorded.
  [[nodiscard]] std::uint64_t get_directory_id(const std::string& host_name) const {
    return agent_directory_ids.contains(host_name) ? agent_directory_ids.at(host_name) : 0;
  }

  // Returns 0 if there was no reset.
  [[nodiscard]] std::uint64_t get_directory_reset_checksum(const std::string& host_name) const {
    const auto entry = directory_reset_checksums.find(host_name);
    return entry == directory_reset_checksums.end() ? 0 : entry->second;
  }

  [[nodiscard]] bool is_remote_host(const std::string& host_name) const {
    return remote_sites.contains(host_name);
  }
  [[nodiscard]] std::string get_site(const std::string& host_name) const {
    return is_remote_host(host_name) ? remote_sites.at(host_name) : kMainSite;
  }

  [[nodiscard]] Result<Host> get_host(const std::string& name) const;
};

}  // namespace bootcache
