#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "image/fingerprint_map.h"
#include "image/trace.h"

namespace bootcache {

// Block indexes fit 32 bits, because an image has at most kMaxImageSize bytes.
using BlockIndexes = std::vector<std::uint32_t>;

// Distinct block indexes, in the order in which boots first read them. A profile is only a hint.
class BootProfile {
 public:
  // More than any boot reads.
  static constexpr std::uint64_t kMaxByteCount = 16 * kGiB;
  static constexpr std::size_t kMaxBlockCount = kMaxByteCount / kBlockSize;

  // Returns false, and does nothing, if the block is already listed or the profile is full.
  bool append_block(std::uint32_t block_index);
  void append_blocks(std::span<const std::uint32_t> block_indexes);

  [[nodiscard]] std::optional<std::size_t> find_position(std::uint32_t block_index) const;
  [[nodiscard]] const BlockIndexes& get_blocks() const { return blocks_; }
  [[nodiscard]] bool is_full() const { return blocks_.size() == kMaxBlockCount; }

 private:
  BlockIndexes blocks_;
  boost::unordered_flat_map<std::uint32_t, std::uint32_t> positions_;
};

// Returns the blocks that at least two of `boots` read, or all blocks of a single boot. They keep
// the order of the first boot that has them, so each application's blocks stay together.
BlockIndexes merge_boots(std::span<const BlockIndexes> boots);

// Returns merge_boots of the traces' reads, or kInvalidArgument if one is outside the image.
Result<BlockIndexes> make_profile_from_traces(std::span<const Trace> traces,
                                              ImageGeometry geometry);

// The compressed form of files and messages; see docs/formats/profiles.md. The reader returns
// kCorruption for invalid input, which includes a list longer than BootProfile::kMaxBlockCount.
void write_block_list(ByteWriter& writer, std::span<const std::uint32_t> block_indexes);
Result<BlockIndexes> read_block_list(ByteReader& reader);

// Marks a stored profile that `image publish` has mapped from another version's plan. It predicts
// boots only until the version has a plan of its own.
struct ProfileInheritance {
  std::uint32_t source_version = 0;    // 0 for a profile of the version itself.
  std::uint32_t boot_block_count = 0;  // The other blocks are those of the shared branch.

  bool operator==(const ProfileInheritance&) const = default;
};

// Returns the block for VersionFile::kProfile. If the exact order of `block_indexes` does not fit,
// it sorts ever longer sections of them. Only if that does not suffice does it drop the last ones.
Block encode_stored_profile(std::span<const std::uint32_t> block_indexes,
                            ProfileInheritance inheritance = {});
Result<BlockIndexes> decode_stored_profile(ByteSpan bytes);
ProfileInheritance decode_profile_inheritance(ByteSpan bytes);

}  // namespace bootcache
