#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "common/result.h"
#include "common/socket.h"
#include "image/fingerprint.h"

namespace bootcache {

// NAME or NAME@VERSION.
struct ImageReference {
  std::string name;
  std::optional<std::uint32_t> version;  // Absent: the image's current version.

  [[nodiscard]] std::string to_string() const;
  bool operator==(const ImageReference&) const = default;
};

Result<ImageReference> parse_image_reference(std::string_view text);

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
};

struct Image {
  std::map<std::uint32_t, ImageVersion> versions;
  std::optional<std::uint32_t> current_version;
};

struct Host {
  std::string name;
  std::optional<NetworkAddress> node_address;
  std::optional<NetworkAddress> agent_address;
  // A drained host's node owns no fingerprints. Its agent keeps serving.
  bool is_drained = false;

  bool operator==(const Host&) const = default;
};

// The state that results from applying the catalog's records in order.
struct Catalog {
  // The number of records applied.
  std::uint64_t sequence_number = 0;
  // Random, set by `cluster init`.
  std::string cluster_id;
  double array_reads_per_second = 0;
  std::map<std::string, Host> hosts;
  std::map<std::string, Image> images;

  // Returns the version that a new boot of `reference` gets, or kNotFound with the reason.
  [[nodiscard]] Result<ImageVersion> resolve_version(const ImageReference& reference) const;

  // Returns a version, possibly retired, that has `digest`, or nullptr.
  [[nodiscard]] const ImageVersion* find_version(const VersionDigest& digest) const;
};

}  // namespace bootcache
