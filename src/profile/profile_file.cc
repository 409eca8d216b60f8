#include "profile/profile_file.h"

#include <map>

#include "profile/profile_encoding.h"

namespace bootcache {
namespace {

struct ProfileFileHeader {
  std::array<char, 8> magic = {'B', 'C', 'L', 'E', 'A', 'R', 'N', '\n'};
  std::uint64_t format_version = 2;
  std::uint64_t body_checksum = 0;

  bool operator==(const ProfileFileHeader&) const = default;
};

Result<std::vector<ReplicaState>> read_recorded_boots(ByteReader& reader) {
  std::map<std::string, std::vector<BlockIndexes>> boots_by_image;
  while (!reader.get_remaining_bytes().empty()) {
    const std::string image_name = reader.read_string();
    boots_by_image[image_name].push_back(reader.read_array<std::uint32_t>());
  }
  if (reader.is_truncated())
    return make_error(ErrorCode::kCorruption, "the last boot is truncated");
  std::vector<ReplicaState> profiles;
  for (const auto& [image_name, boots] : boots_by_image) {
    BootProfile merged;
    merged.append_blocks(merge_boots(boots));
    profiles.push_back({.version = {.image_name = image_name},
                        .learned = {.boot_count = 1, .boot_blocks = merged.get_blocks()}});
  }
  return profiles;
}

Result<std::vector<ReplicaState>> read_replica_states(ByteReader& reader) {
  std::vector<ReplicaState> profiles;
  while (!reader.get_remaining_bytes().empty()) {
    ReplicaState& profile = profiles.emplace_back();
    profile.version = {reader.read_string(), reader.read_value<VersionDigest>(),
                       reader.read_value<std::uint64_t>()};
    profile.version_number = reader.read_value<std::uint32_t>();
    profile.revision = reader.read_value<std::uint64_t>();
    profile.learned = TRY(read_learned_profile(reader));
    profile.unsent_recordings = TRY(read_recordings(reader));
    profile.stored_fingerprint = reader.read_value<Fingerprint>();
    profile.stored_blocks = TRY(read_block_list(reader));
    // Reserved fields, which only release 0.2.0 uses.
    reader.read_value<std::uint64_t>();
    TRY(read_learned_profile(reader));
  }
  return profiles;
}

}  // namespace

Bytes encode_profile_file(std::span<const ReplicaState> profiles) {
  Bytes bytes(sizeof(ProfileFileHeader));
  ByteWriter writer(bytes);
  for (const ReplicaState& profile : profiles) {
    writer.write_string(profile.version.image_name);
    writer.write_value(profile.version.digest);
    writer.write_value(profile.version.size_bytes);
    writer.write_value(profile.version_number);
    writer.write_value(profile.revision);
    write_learned_profile(writer, profile.learned);
    write_recordings(writer, profile.unsent_recordings);
    writer.write_value(profile.stored_fingerprint);
    write_block_list(writer, profile.stored_blocks);
    writer.write_value(std::uint64_t{0});
    write_learned_profile(writer, {});
  }
  const ProfileFileHeader header{
      .body_checksum = compute_checksum(ByteSpan(bytes).subspan(sizeof(ProfileFileHeader)))};
  std::ranges::copy(view_object_bytes(header), bytes.begin());
  return bytes;
}

Result<std::vector<ReplicaState>> decode_profile_file(ByteSpan bytes) {
  ByteReader reader(bytes);
  const auto header = reader.read_value<ProfileFileHeader>();
  const std::uint64_t checksum = compute_checksum(reader.get_remaining_bytes());
  if (header == ProfileFileHeader{.body_checksum = checksum}) return read_replica_states(reader);
  if (header == ProfileFileHeader{.format_version = 1, .body_checksum = checksum})
    return read_recorded_boots(reader);
  return make_error(ErrorCode::kCorruption, "the file is damaged or has an unknown format");
}

}  // namespace bootcache
