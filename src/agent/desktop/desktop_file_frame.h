#pragma once

#include "common/bytes.h"
#include "frontend/frontend.h"

// The encoding that a desktop's record and its client list share; see docs/formats/desktop.md.

namespace bootcache {

// Adds the magic and version before `body`, and padding and a checksum up to a sector boundary.
Bytes encode_file(std::string_view magic, std::uint32_t version, ByteSpan body);

struct DecodedFile {
  std::uint32_t version;
  ByteReader body;
};

Result<DecodedFile> decode_file(std::string_view magic, std::uint32_t max_version, ByteSpan bytes,
                                const std::string& path);

void write_client(ByteWriter& writer, const ClientIdentity& client);
ClientIdentity read_client(ByteReader& reader);

}  // namespace bootcache
