#pragma once

#include <cstddef>
#include <cstdint>

#include "common/bytes.h"

namespace bootcache::bench {

// Names an unbounded byte sequence that compresses like the blocks of a boot. An image block holds
// the first 64 KiB of its content, and a desktop's write holds its content's bytes at the write's
// disk offset.
using ContentId = std::uint64_t;

// The content whose bytes are all zero.
inline constexpr ContentId kZeroContent = 0;

// Returns a content that does not compress, or kZeroContent for kZeroContent.
ContentId make_incompressible(ContentId content);

// Fills `destination` with the bytes of `content` from `offset` on.
void generate_content(ContentId content, std::uint64_t offset, MutableByteSpan destination);

// Returns whether `data` equals the bytes of `content` from `offset` on. It reads `data` once and
// stores nothing.
[[nodiscard]] bool matches_content(ContentId content, std::uint64_t offset, ByteSpan data);

}  // namespace bootcache::bench
