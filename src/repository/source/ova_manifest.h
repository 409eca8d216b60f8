#pragma once

#include <openssl/evp.h>

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "common/bytes.h"
#include "common/result.h"

// The manifest (.mf) of an OVA, which is specified in DMTF DSP0243.

namespace bootcache {

struct ManifestDigest {
  std::string algorithm;  // SHA1, SHA256 or SHA512.
  std::string hex_text;
};

// Returns the digests by file name. It skips lines of any other form.
std::map<std::string, ManifestDigest> parse_ova_manifest(std::string_view text);

// Hashes one member of an archive.
class MemberHasher {
 public:
  // Without `digest`, it uses every algorithm, for a manifest that may follow the member.
  explicit MemberHasher(const std::optional<ManifestDigest>& digest);

  void add_bytes(ByteSpan bytes);

  // Returns the digest of the added bytes in lowercase hexadecimal digits. Call it once.
  std::string finish_digest(const std::string& algorithm);

  // Returns kCorruption unless the added bytes have the digest `expected`. Call it once.
  Status verify_digest(const ManifestDigest& expected, const std::string& member_name);

 private:
  using Context = std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)>;

  std::map<std::string, Context> contexts_;  // By algorithm.
};

}  // namespace bootcache
