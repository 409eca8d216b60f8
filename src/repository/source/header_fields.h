#pragma once

#include <boost/endian/conversion.hpp>
#include <concepts>

#include "common/bytes.h"

// Integer fields of untrusted headers. A field past the end of `bytes` is zero.

namespace bootcache {

template <std::unsigned_integral T>
std::uint64_t load_little_endian(std::string_view bytes, std::uint64_t offset) {
  ByteReader reader(to_bytes(bytes));
  reader.read_bytes(offset);
  return reader.read_value<T>();
}

template <std::unsigned_integral T>
std::uint64_t load_big_endian(std::string_view bytes, std::uint64_t offset) {
  return boost::endian::endian_reverse(static_cast<T>(load_little_endian<T>(bytes, offset)));
}

inline bool has_signature(std::string_view bytes, std::uint64_t offset,
                          std::string_view signature) {
  return offset <= bytes.size() && bytes.substr(offset).starts_with(signature);
}

}  // namespace bootcache
