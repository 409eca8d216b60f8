#pragma once

#include <cstdint>

// The messages between `image publish` and bootcache-file-mapper, which parses the file systems of
// two versions, and finds where the files at given blocks of the old one are in the new one. Its
// stdout is a stream socket, and both programs belong to one release.
//
// The parent sends a MappingJob and its u32 block indexes. The child then sends MapperMessages.

namespace bootcache {

inline constexpr const char* kFileMapperProgram = "bootcache-file-mapper";

struct MappingJob {
  std::uint64_t old_size_bytes = 0;
  std::uint64_t new_size_bytes = 0;
  std::uint64_t block_count = 0;
};

struct MapperMessage {
  enum class Type : std::uint32_t {
    // The parent answers these two with the kBlockSize bytes of block `value`.
    kReadOldBlock,
    kReadNewBlock,
    kResultBlock,  // Block `value` of the new version is next in the result.
    kEnd,          // The job's blocks had data of `value` files that the new version has.
  };

  Type type = Type::kEnd;
  std::uint32_t value = 0;
};

}  // namespace bootcache
