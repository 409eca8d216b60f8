#pragma once

#include <boost/container/small_vector.hpp>
#include <vector>

#include "frontend/vhost_user/protocol.h"
#include "frontend/vhost_user/shared_mapping.h"

namespace bootcache::vhost_user {

// A scatter-gather list of guest memory, consumed from the front.
class GuestBuffers {
 public:
  void append_span(MutableByteSpan span);

  // Returns the number of bytes that remain.
  [[nodiscard]] std::uint64_t get_size() const { return size_; }

  // Precondition (asserted) of all three: enough bytes remain.
  void read_bytes(MutableByteSpan destination);
  void write_bytes(ByteSpan source);
  std::byte& take_last_byte();

 private:
  MutableByteSpan take_front_span(std::size_t max_length);

  boost::container::small_vector<MutableByteSpan, 34> spans_;  // 128 KiB in pages, and a status.
  std::size_t front_index_ = 0;
  std::uint64_t size_ = 0;
};

// The guest's memory regions, mapped into this process.
class GuestMemory {
 public:
  Status add_region(const MemoryRegion& description, const FileDescriptor& file);

  // Returns the longest prefix of a guest-physical range that one region holds. It may be empty.
  [[nodiscard]] MutableByteSpan translate_guest_range(std::uint64_t address,
                                                      std::uint64_t length) const;

  // Appends a guest-physical range, which may span regions. Returns false if a byte is unmapped.
  bool append_guest_range(std::uint64_t address, std::uint64_t length, GuestBuffers& buffers) const;

  // Translates an address of the client process. Returns null unless one region holds the range
  // and the result is aligned.
  [[nodiscard]] void* translate_client_range(std::uint64_t address, std::size_t length,
                                             std::size_t alignment) const;

  // Fails if bytes that were read from guest memory may be zeroes in place of a truncated file's.
  [[nodiscard]] Status check_integrity() const;

 private:
  struct MappedRegion {
    MemoryRegion description;
    std::unique_ptr<SharedMapping> mapping;
  };

  std::vector<MappedRegion> regions_;
};

}  // namespace bootcache::vhost_user
