#include "bench/workload/content.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "bench/workload/random.h"

// A 4 KiB page of content is one fixed random table, which stays in the L1 cache, XORed with a
// 64-bit key derived from the content id and the page index. The loops need only SSE2.

namespace bootcache::bench {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr std::size_t kPageBytes = 4096;
constexpr std::size_t kWordBytes = sizeof(std::uint64_t);
// One word of padding lets the last partial word of a page be loaded whole.
using Table = std::array<std::uint64_t, (kPageBytes / kWordBytes) + 1>;

constexpr Table kZeroTable{};
constexpr Table kRandomTable = [] {
  Table table{};
  std::ranges::generate(table, [index = std::uint64_t{0}]() mutable { return mix_bits(index++); });
  return table;
}();

std::uint64_t load_word(const std::byte* source) {
  std::uint64_t word = 0;
  std::memcpy(&word, source, kWordBytes);
  return word;
}

// The content from some offset to the end of that offset's page.
class PageFragment {
 public:
  PageFragment(ContentId content, std::uint64_t offset)
      : table_(std::as_bytes(std::span(content == kZeroContent ? kZeroTable : kRandomTable))
                   .subspan(offset % kPageBytes)
                   .data()),
        key_(content == kZeroContent ? 0
                                     : std::rotr(derive_seed({content, offset / kPageBytes}),
                                                 static_cast<int>(offset % kWordBytes) * 8)) {}

  [[nodiscard]] std::uint64_t get_word(std::size_t byte_index) const {
    return load_word(table_ + byte_index) ^ key_;
  }

 private:
  const std::byte* table_;
  std::uint64_t key_;
};

void generate_fragment(PageFragment fragment, MutableByteSpan destination) {
  const std::size_t word_count = destination.size() / kWordBytes;
  for (std::size_t index = 0; index < word_count; ++index) {
    const std::uint64_t word = fragment.get_word(index * kWordBytes);
    std::memcpy(destination.data() + (index * kWordBytes), &word, kWordBytes);
  }
  const auto remainder = destination.subspan(word_count * kWordBytes);
  const std::uint64_t last_word = fragment.get_word(word_count * kWordBytes);
  std::memcpy(remainder.data(), &last_word, remainder.size());
}

bool matches_fragment(PageFragment fragment, ByteSpan data) {
  const std::size_t word_count = data.size() / kWordBytes;
  std::uint64_t difference = 0;
  for (std::size_t index = 0; index < word_count; ++index) {
    difference |=
        load_word(data.data() + (index * kWordBytes)) ^ fragment.get_word(index * kWordBytes);
  }
  const auto remainder = data.subspan(word_count * kWordBytes);
  const std::uint64_t last_word = fragment.get_word(word_count * kWordBytes);
  return difference == 0 && std::memcmp(remainder.data(), &last_word, remainder.size()) == 0;
}

std::size_t get_fragment_length(std::uint64_t offset, std::size_t remaining_bytes) {
  return std::min<std::size_t>(remaining_bytes, kPageBytes - (offset % kPageBytes));
}

}  // namespace

void generate_content(ContentId content, std::uint64_t offset, MutableByteSpan destination) {
  while (!destination.empty()) {
    const std::size_t length = get_fragment_length(offset, destination.size());
    generate_fragment({content, offset}, destination.first(length));
    destination = destination.subspan(length);
    offset += length;
  }
}

bool matches_content(ContentId content, std::uint64_t offset, ByteSpan data) {
  while (!data.empty()) {
    const std::size_t length = get_fragment_length(offset, data.size());
    if (!matches_fragment({content, offset}, data.first(length))) {
      return false;
    }
    data = data.subspan(length);
    offset += length;
  }
  return true;
}

}  // namespace bootcache::bench
