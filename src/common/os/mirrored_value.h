#pragma once

#include "common/os/file_system.h"

namespace bootcache {

// A fixed-size value at the start of a file that is overwritten in place. It has two consecutive
// copies, because a failed write can store any prefix, which tears at most one of them.
struct MirroredValue {
  std::size_t size_bytes;  // Of one copy.
  bool (*is_intact)(ByteSpan copy);

  // Returns the first copy if it is intact, and otherwise the second, which the caller verifies.
  // Bytes past the end of the file are zeroes.
  Result<Bytes> read_value(File& file) const;

  // Returns the content of a new file.
  [[nodiscard]] Bytes encode_copies(ByteSpan value) const;

  // Precondition, unless the file is new: no copy is torn, in the page cache or on the disk.
  Status write_value(File& file, ByteSpan value) const;

  // Overwrites both copies with the result of read_value. That leaves the bytes of the intact copy
  // unchanged, so any number of calls may fail. A success and a sync permit write_value again.
  Status repair_copies(File& file) const;
};

}  // namespace bootcache
