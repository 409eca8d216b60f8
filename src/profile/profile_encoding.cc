#include "profile/profile_encoding.h"

#include <zstd.h>

#include <numeric>

#include "common/assert.h"

namespace bootcache {

// Most differences between consecutive indexes are 1, so they compress well.
void write_block_list(ByteWriter& writer, std::span<const std::uint32_t> block_indexes) {
  BlockIndexes differences(block_indexes.size());
  std::adjacent_difference(block_indexes.begin(), block_indexes.end(), differences.begin());
  Bytes frame;
  if (!differences.empty()) {
    frame.resize(ZSTD_compressBound(block_indexes.size_bytes()));
    const std::size_t length = ZSTD_compress(frame.data(), frame.size(), differences.data(),
                                             block_indexes.size_bytes(), /*compressionLevel=*/1);
    BOOTCACHE_ASSERT(ZSTD_isError(length) == 0);
    frame.resize(length);
  }
  writer.write_value(static_cast<std::uint32_t>(block_indexes.size()));
  writer.write_string(to_text(frame));
}

Result<BlockIndexes> read_block_list(ByteReader& reader) {
  const auto block_count = reader.read_value<std::uint32_t>();
  const ByteSpan frame = reader.read_bytes(reader.read_value<std::uint32_t>());
  if (reader.is_truncated() || block_count > BootProfile::kMaxBlockCount) {
    return make_error(ErrorCode::kCorruption,
                      "a block list is truncated or too long: block_count={}", block_count);
  }
  BlockIndexes indexes(block_count);
  const std::size_t length = std::span(indexes).size_bytes();
  if (length > 0 && ZSTD_decompress(indexes.data(), length, frame.data(), frame.size()) != length) {
    return make_error(ErrorCode::kCorruption, "a block list does not decompress to {} bytes",
                      length);
  }
  std::partial_sum(indexes.begin(), indexes.end(), indexes.begin());
  return indexes;
}

void write_learned_profile(ByteWriter& writer, const LearnedProfile& profile) {
  writer.write_value(profile.boot_count);
  write_block_list(writer, profile.boot_blocks);
  write_block_list(writer, profile.application_blocks);
}

Result<LearnedProfile> read_learned_profile(ByteReader& reader) {
  LearnedProfile profile{.boot_count = reader.read_value<std::uint32_t>()};
  profile.boot_blocks = TRY(read_block_list(reader));
  profile.application_blocks = TRY(read_block_list(reader));
  return profile;
}

void write_recordings(ByteWriter& writer, std::span<const BlockRecording> recordings) {
  writer.write_value(static_cast<std::uint8_t>(recordings.size()));
  for (const BlockRecording& recording : recordings) {
    writer.write_value(recording.phase);
    write_block_list(writer, recording.blocks);
  }
}

Result<std::vector<BlockRecording>> read_recordings(ByteReader& reader) {
  std::vector<BlockRecording> recordings(reader.read_value<std::uint8_t>());
  for (BlockRecording& recording : recordings) {
    recording.phase = reader.read_value<std::uint8_t>() == 0 ? BlockRecording::Phase::kBoot
                                                             : BlockRecording::Phase::kSession;
    recording.blocks = TRY(read_block_list(reader));
  }
  if (reader.is_truncated())
    return make_error(ErrorCode::kCorruption, "the number of recordings is missing");
  return recordings;
}

}  // namespace bootcache
