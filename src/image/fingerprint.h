#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <string>

#include "common/bytes.h"
#include "common/result.h"

namespace bootcache {

// The SHA-256 of a block. The default value, all zero bits, is reserved for a block of zeroes of
// any size, which is never stored, cached or fetched.
struct Fingerprint {
  std::array<std::uint64_t, 4> words{};

  [[nodiscard]] bool is_zero() const { return *this == Fingerprint{}; }
  // Returns 64 lowercase hexadecimal digits, as sha256sum prints them.
  [[nodiscard]] std::string to_hex() const;
  auto operator<=>(const Fingerprint&) const = default;
};

// For Boost's hash tables. Each word is uniformly distributed, so independent uses take different
// words: 0 for hash tables, 1 for ownership, 2 for lock sharding and 3 for short keys.
inline std::size_t hash_value(const Fingerprint& fingerprint) { return fingerprint.words[0]; }

Fingerprint compute_fingerprint(ByteSpan bytes);
Result<Fingerprint> parse_fingerprint(std::string_view hex_text);

// The fingerprint of a version's manifest. It identifies every byte of the version.
using VersionDigest = Fingerprint;

}  // namespace bootcache
