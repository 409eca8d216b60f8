#pragma once

// Include this file only from .cc files, because json.hpp compiles slowly.

#include <cstdint>
#include <string>

#include "common/json.h"

namespace bootcache {

// Served on the control socket.
inline constexpr const char* kFindImageFileMethod = "find_image_file";

struct ImageFileRequest {
  std::string image;         // NAME or NAME@VERSION.
  std::string overlay_path;  // Unless it is empty, the version is pinned for this overlay.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ImageFileRequest, image, overlay_path)

struct ImageFileInfo {
  std::string name;
  std::uint32_t version = 0;
  std::string digest;
  std::uint64_t size_bytes = 0;
  std::string path;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ImageFileInfo, name, version, digest, size_bytes,
                                                path)

}  // namespace bootcache
