#pragma once

#include <algorithm>
#include <vector>

#include "array/array.h"
#include "image/block_source.h"

namespace bootcache {

// Of one reader.
inline constexpr std::size_t kMaxOutstandingReadCount = 512;

struct ArrayCapacity {
  double reads_per_second = 0;   // Rated, for the whole array.
  std::size_t reader_count = 1;  // The number of daemons that normally share it.

  [[nodiscard]] double get_fair_rate() const {
    return std::max(reads_per_second, 1.0) / std::max<std::size_t>(reader_count, 1);
  }
};

// What a reader of the array needs from the catalog.
class ArrayLayout {
 public:
  virtual ~ArrayLayout() = default;

  // Returns kNotFound for an unknown version or an index out of range, and kUnavailable if the
  // catalog had to be read and could not be.
  virtual Task<Result<ArrayExtent>> locate_block(BlockRequest request) = 0;

  // Returns every object that should have the data of `digest`, first the one of locate_block. The
  // result may be empty if there is no other.
  [[nodiscard]] virtual std::vector<std::string> list_data_objects(
      const VersionDigest& /*digest*/) const {
    return {};
  }

  // Returns the map objects of all versions.
  [[nodiscard]] virtual std::vector<std::string> list_map_objects() const { return {}; }

  // Completes after this process's own read of the catalog that started after this call. Concurrent
  // callers share one read. Returns that read's error, without a retry.
  virtual Task<Status> refresh_from_repository() = 0;

  // Returns NAME@VERSION, for messages.
  [[nodiscard]] virtual std::string describe_version(const VersionDigest& digest) const = 0;

  [[nodiscard]] virtual ArrayCapacity get_array_capacity() const = 0;
};

}  // namespace bootcache
