#pragma once

#include "repository/source/byte_stream.h"

// The decompressors for which libarchive does not suffice; see open_decompressor.

namespace bootcache {

// A null `reason` means that the input has ended early.
Failure make_decoding_error(const std::string& source_name, const char* reason);

std::unique_ptr<ByteStream> open_gzip_stream(std::unique_ptr<ByteStream> input,
                                             const std::string& source_name);
std::unique_ptr<ByteStream> open_zstandard_stream(std::unique_ptr<ByteStream> input,
                                                  const std::string& source_name);

}  // namespace bootcache
