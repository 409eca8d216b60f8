#include "image/fingerprint.h"

#include <fmt/format.h>
#include <openssl/crypto.h>
#include <openssl/err.h>
#include <openssl/evp.h>

#include "common/assert.h"

namespace bootcache {

std::string Fingerprint::to_hex() const {
  return fmt::format("{:02x}", fmt::join(view_object_bytes(*this), ""));
}

Fingerprint compute_fingerprint(ByteSpan bytes) {
  Fingerprint fingerprint;
  if (is_all_zero(bytes)) return fingerprint;
  static const EVP_MD* const algorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  BOOTCACHE_ASSERT(EVP_Digest(bytes.data(), bytes.size(),
                              reinterpret_cast<unsigned char*>(fingerprint.words.data()), nullptr,
                              algorithm, nullptr) == 1);
  return fingerprint;
}

Result<Fingerprint> parse_fingerprint(std::string_view hex_text) {
  Fingerprint fingerprint;
  std::size_t length = 0;
  if (OPENSSL_hexstr2buf_ex(reinterpret_cast<unsigned char*>(fingerprint.words.data()),
                            sizeof(fingerprint), &length, std::string(hex_text).c_str(),
                            /*sep=*/'\0') == 1 &&
      length == sizeof(fingerprint) && hex_text.size() == 2 * length) {
    return fingerprint;
  }
  ERR_clear_error();
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid fingerprint '{}': expected 64 hexadecimal digits", hex_text);
}

}  // namespace bootcache
