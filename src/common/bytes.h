#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

namespace bootcache {

static_assert(std::endian::native == std::endian::little, "stored formats are little-endian");

using Bytes = std::vector<std::byte>;
using ByteSpan = std::span<const std::byte>;
using MutableByteSpan = std::span<std::byte>;

// A type without padding, whose object representation is its encoding.
template <typename T>
concept Encodable = std::has_unique_object_representations_v<T> && !std::is_same_v<T, bool>;

inline ByteSpan to_bytes(std::string_view text) { return std::as_bytes(std::span(text)); }

inline std::string_view to_text(ByteSpan bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

template <Encodable T>
ByteSpan view_object_bytes(const T& object) {
  return std::as_bytes(std::span(&object, 1));
}

template <Encodable T>
MutableByteSpan view_mutable_object_bytes(T& object) {
  return std::as_writable_bytes(std::span(&object, 1));
}

bool is_all_zero(ByteSpan bytes);

// XXH3-64: detects torn and damaged records. It is not a cryptographic hash.
std::uint64_t compute_checksum(ByteSpan bytes, std::uint64_t seed = 0);

// Appends fields to a byte vector.
class ByteWriter {
 public:
  explicit ByteWriter(Bytes& output) : output_(output) {}

  template <Encodable T>
  void write_value(const T& value) {
    write_bytes(view_object_bytes(value));
  }

  void write_bytes(ByteSpan bytes) { output_.insert(output_.end(), bytes.begin(), bytes.end()); }

  // Writes a u32 count, then the elements.
  template <Encodable T>
  void write_array(std::span<const T> elements) {
    write_value(static_cast<std::uint32_t>(elements.size()));
    write_bytes(std::as_bytes(elements));
  }

  void write_string(std::string_view text) { write_array<char>(text); }

 private:
  Bytes& output_;
};

// Reads fields from untrusted bytes. A read past the end returns zero or an empty value and sets a
// permanent flag, so a decoder checks is_truncated() once, after its last field.
class ByteReader {
 public:
  explicit ByteReader(ByteSpan input) : input_(input) {}

  template <Encodable T>
  T read_value() {
    T value{};
    const ByteSpan bytes = read_bytes(sizeof(T));
    if (!bytes.empty()) std::memcpy(&value, bytes.data(), sizeof(T));
    return value;
  }

  ByteSpan read_bytes(std::size_t length) {
    if (length > input_.size()) {
      is_truncated_ = true;
      input_ = {};
      return {};
    }
    const ByteSpan bytes = input_.first(length);
    input_ = input_.subspan(length);
    return bytes;
  }

  template <Encodable T>
  std::vector<T> read_array() {
    const ByteSpan bytes = read_bytes(read_value<std::uint32_t>() * sizeof(T));
    std::vector<T> elements(bytes.size() / sizeof(T));
    if (!bytes.empty()) std::memcpy(elements.data(), bytes.data(), bytes.size());
    return elements;
  }

  std::string read_string() {
    return std::string(to_text(read_bytes(read_value<std::uint32_t>())));
  }

  [[nodiscard]] ByteSpan get_remaining_bytes() const { return input_; }
  [[nodiscard]] bool is_truncated() const { return is_truncated_; }

 private:
  ByteSpan input_;
  bool is_truncated_ = false;
};

}  // namespace bootcache
