#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace bootcache {

// The process that opens an image file.
struct FileOpener {
  std::int32_t pid = 0;
  std::optional<std::string> desktop_name;  // Absent if its reads are not those of a boot.
  bool is_emulator = false;
  bool is_qemu = false;  // The emulator, or another program with QEMU's block layer.
};

// It can block. Without /proc, the thread counts as a process that boots a guest.
FileOpener inspect_opener(std::int32_t thread_id);

}  // namespace bootcache
