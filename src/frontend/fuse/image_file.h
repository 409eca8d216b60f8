#pragma once

#include <memory>
#include <string>
#include <vector>

#include "frontend/block_device.h"
#include "image/version_key.h"

namespace bootcache {

// A version as a file. Its name has the digest, so no path ever changes its content.
struct ImageFile {
  VersionKey key;
  std::uint32_t version = 0;
  std::int64_t publish_unix_time = 0;

  // In the directory that is named key.image_name.
  [[nodiscard]] std::string get_file_name() const {
    return fmt::format("{}-{}.raw", version, key.digest.to_hex());
  }
};

struct OpenedImageFile {
  std::int32_t pid = 0;  // Of the opener; 0 if unknown.
  std::shared_ptr<BlockDevice> device;
  bool uses_page_cache = false;  // The device then sees only the kernel's misses.
};

// The versions as the file system sees them. Called on its loop.
class ImageFileProvider {
 public:
  virtual ~ImageFileProvider() = default;

  // With `should_refresh`, the result has every published version, unless the array is down.
  virtual Task<std::vector<ImageFile>> list_files(bool should_refresh) = 0;

  // Returns once the version cannot be removed. `thread_id` is 0 if it is unknown.
  virtual Task<Result<OpenedImageFile>> open_file(ImageFile file, std::int32_t thread_id,
                                                  bool is_direct) = 0;

  // Continues an open of an earlier agent.
  virtual std::shared_ptr<BlockDevice> reopen_file(const ImageFile& file, std::int32_t pid) = 0;
};

}  // namespace bootcache
