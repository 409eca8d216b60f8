#pragma once

#include <functional>

#include "common/os/file_system.h"

namespace bootcache {

enum class IoDirection { kRead, kWrite };

// Decides when a command's blocking requests to the array start. This base class starts them at
// once. Thread-safe.
class IoGate {
 public:
  virtual ~IoGate() = default;

  // Waits for the turn of a request of `length` bytes, and returns the result of `perform_io`.
  virtual Status run_io(IoDirection /*direction*/, std::uint64_t /*length*/,
                        const std::function<Status()>& perform_io) {
    return perform_io();
  }

  // The page cache would hide the array's latency, and later send all writes in one burst.
  Status write_through(File& file, std::uint64_t offset, ByteSpan bytes) {
    return run_io(IoDirection::kWrite, bytes.size(), [&]() -> Status {
      TRY(file.write_at(offset, bytes));
      return file.write_back_range(offset, bytes.size());
    });
  }
};

inline IoGate& get_open_gate() {
  static IoGate gate;
  return gate;
}

}  // namespace bootcache
