#pragma once

#include "bench/array/array_model.h"
#include "bench/io/byte_stream.h"

namespace bootcache::bench {

inline constexpr std::uint32_t kAllocationContextId = 1;

struct NegotiatedExport {
  ArrayModel::OpenExport source;
  bool has_structured_replies = false;
  bool has_allocation_context = false;
};

// Runs the server side of the NBD handshake. Returns an error if the client leaves, or violates the
// protocol, before it selects an export.
Task<Result<NegotiatedExport>> negotiate_export(ByteStream& stream, ArrayModel& model);

}  // namespace bootcache::bench
