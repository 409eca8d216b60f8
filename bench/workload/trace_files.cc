#include "bench/workload/trace_files.h"

#include <filesystem>

#include "common/os/compressed_file.h"
#include "common/os/subprocess.h"

namespace bootcache::bench {

Result<ImageLayout> load_layout(const std::string& path) {
  const Bytes content = TRY(read_decompressed_file(path));
  if (content.empty() || content.size() % sizeof(ContentId) != 0) {
    return make_error(ErrorCode::kCorruption,
                      "layout '{}' has {} bytes; expected a positive multiple of 8", path,
                      content.size());
  }
  ImageLayout layout(content.size() / sizeof(ContentId));
  std::memcpy(layout.data(), content.data(), content.size());
  return layout;
}

Result<std::string> find_traces_directory() {
  std::filesystem::path ancestor = get_executable_path();
  while (ancestor.has_relative_path()) {
    ancestor = ancestor.parent_path();
    for (const char* relative_path : {"share/bootcache/traces", "traces"}) {
      std::error_code ignored_error;
      if (std::filesystem::exists(ancestor / relative_path / "xfce.layout.zst", ignored_error)) {
        return (ancestor / relative_path).string();
      }
    }
  }
  return make_error(ErrorCode::kNotFound,
                    "found no recorded traces above '{}'; pass --traces-directory",
                    get_executable_path());
}

}  // namespace bootcache::bench
