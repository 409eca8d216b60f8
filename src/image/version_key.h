#pragma once

#include <cstdint>
#include <string>

#include "image/fingerprint.h"

namespace bootcache {

// Names an image version without referring to the catalog, which may no longer list it.
struct VersionKey {
  std::string image_name;
  VersionDigest digest;
  std::uint64_t size_bytes = 0;

  auto operator<=>(const VersionKey&) const = default;
};

}  // namespace bootcache
