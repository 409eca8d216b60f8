#pragma once

#include <string>

#include "common/async/event_loop.h"
#include "common/os/file_system.h"

namespace bootcache {

// A directory on a daemon's local disk, with the executor for that disk's blocking calls.
struct LocalStorage {
  FileSystem& file_system;
  BlockingExecutor& executor;
  std::string directory;

  [[nodiscard]] std::string get_path(const std::string& name) const {
    return directory + "/" + name;
  }
  // Does not create the subdirectory.
  [[nodiscard]] LocalStorage get_subdirectory(const std::string& name) const {
    return {file_system, executor, get_path(name)};
  }
};

}  // namespace bootcache
