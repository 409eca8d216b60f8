#pragma once

// Validation of requests and encoding of replies in the transmission phase.

#include <boost/container/small_vector.hpp>
#include <span>

#include "frontend/block_device.h"
#include "frontend/nbd/protocol.h"

namespace bootcache::nbd {

inline constexpr std::uint32_t kAllocationContextId = 1;

// What a client negotiated.
struct Extensions {
  bool has_structured_replies = false;
  bool has_allocation_context = false;
};

// The outcome of a request.
struct ReplyStatus {
  std::uint32_t error = kErrorNone;
  std::string message;
};

// Encoded reply fields. A read's header fits without an allocation.
class ReplyBytes {
 public:
  template <Encodable... Fields>
  explicit ReplyBytes(const Fields&... fields) {
    (append_bytes(view_object_bytes(fields)), ...);
  }

  void append_bytes(ByteSpan bytes) {
    bytes_.insert(bytes_.end(), bytes.data(), bytes.data() + bytes.size());
  }
  [[nodiscard]] ByteSpan get_bytes() const { return {bytes_.data(), bytes_.size()}; }

 private:
  boost::container::small_vector<std::byte, 32> bytes_;
};

inline ByteRange get_range(const RequestHeader& request) {
  return {.offset = request.offset, .length = request.length};
}

// Returns the error that the specification prescribes for `request`, if any.
ReplyStatus validate_request(const RequestHeader& request, Extensions extensions,
                             std::uint64_t device_size_bytes);

ReplyStatus to_reply_status(const Status& status);

// Returns a prefix of `message` as ASCII. The protocol requires UTF-8, which a path need not be.
std::string encode_error_text(std::string_view message);

// Encodes a final reply without data.
ReplyBytes encode_status_reply(const RequestHeader& request, Extensions extensions,
                               const ReplyStatus& status);

// Encodes what precedes the data of `slice`, a part of the read `request`. That is nothing for the
// later slices of a simple reply.
ReplyBytes encode_read_header(const RequestHeader& request, Extensions extensions, ByteRange slice);

// Encodes as many of `extents` as the request allows and as fit one block.
ReplyBytes encode_block_status_reply(const RequestHeader& request,
                                     std::span<const AllocationExtent> extents);

}  // namespace bootcache::nbd
