#pragma once

#include <pugixml.hpp>
#include <string>
#include <vector>

#include "common/result.h"

// Decides which settings of a libvirt <disk> still apply when a desktop replaces its source.

namespace bootcache {

enum class DiskBackend : std::uint8_t {
  kNbd,
  kCommandLineNbd,  // The <disk> has a placeholder as its source.
  kVhostUser,
};

// Removes the source of `disk` and the settings that apply only to that source, and returns the
// names of those settings. Returns an error that names each setting that `backend` cannot keep.
Result<std::vector<std::string>> remove_disk_source(pugi::xml_node disk, DiskBackend backend);

// Returns an error unless `disk` presents sectors of `sector_size` bytes. Adds <blockio> if needed.
Status set_sector_size(pugi::xml_node disk, DiskBackend backend, std::uint64_t sector_size);

}  // namespace bootcache
