#pragma once

#include "profile/profile_learner.h"

// The fields that messages and files share; see docs/formats/profiles.md. A reader returns
// kCorruption for invalid input, which includes a list longer than BootProfile::kMaxBlockCount.

namespace bootcache {

void write_block_list(ByteWriter& writer, std::span<const std::uint32_t> block_indexes);
Result<BlockIndexes> read_block_list(ByteReader& reader);

void write_learned_profile(ByteWriter& writer, const LearnedProfile& profile);
Result<LearnedProfile> read_learned_profile(ByteReader& reader);

void write_recordings(ByteWriter& writer, std::span<const BlockRecording> recordings);
Result<std::vector<BlockRecording>> read_recordings(ByteReader& reader);

}  // namespace bootcache
