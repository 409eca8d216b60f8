#pragma once

#include <cstdint>
#include <vector>

#include "common/bytes.h"
#include "common/result.h"

namespace bootcache::vhost_user {

// Each accesses a field of shared memory exactly once, in program order.
template <typename T>
T load_shared(const T& field) {
  return __atomic_load_n(&field, __ATOMIC_ACQUIRE);
}
template <typename T>
void store_shared(T& field, std::type_identity_t<T> value) {
  __atomic_store_n(&field, value, __ATOMIC_RELEASE);
}

// Records one queue's uncompleted requests in memory that the client keeps while the agent
// restarts. The layout is version 1 of the specification's split virtqueue region. The process may
// crash between any two stores.
class InflightLog {
 public:
  // Returns the bytes that one queue needs, a multiple of the cache line size.
  static std::size_t get_region_size(std::size_t queue_size);

  // `region` is zeroes or an earlier log. `used_index` is the used ring's current index.
  static Result<InflightLog> open_log(MutableByteSpan region, std::uint16_t queue_size,
                                      std::uint16_t used_index);

  // Returns the head indexes of the uncompleted requests, oldest first.
  [[nodiscard]] std::vector<std::uint16_t> list_requests() const;

  // Precondition of all three: head_index < queue_size.
  void add_request(std::uint16_t head_index);
  // These two bracket the store that advances the used ring's index to `used_index`.
  void prepare_completion(std::uint16_t head_index);
  void commit_completion(std::uint16_t head_index, std::uint16_t used_index);

 private:
  struct Header {
    std::uint64_t features;
    std::uint16_t version;
    std::uint16_t entry_count;
    std::uint16_t last_head_index;
    std::uint16_t used_index;
  };
  struct Entry {
    std::uint8_t is_in_flight;
    std::uint64_t sequence_number;
  };
  static_assert(sizeof(Header) == 16 && sizeof(Entry) == 16);

  InflightLog(MutableByteSpan region, std::uint16_t queue_size);

  Header* header_;
  std::span<Entry> entries_;
  std::uint64_t last_sequence_number_ = 0;
};

}  // namespace bootcache::vhost_user
