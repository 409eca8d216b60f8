#include "profile/profile_sync.h"

#include <set>

#include "cluster/ownership.h"
#include "profile/profile_encoding.h"

namespace bootcache {
namespace {

constexpr std::size_t kMaxUnreachableOwnerCount = 3;

void write_optional_profile(ByteWriter& writer, const std::optional<LearnedProfile>& profile) {
  writer.write_value(static_cast<std::uint8_t>(profile.has_value()));
  if (profile) write_learned_profile(writer, *profile);
}

Result<std::optional<LearnedProfile>> read_optional_profile(ByteReader& reader) {
  const bool has_profile = reader.read_value<std::uint8_t>() != 0;
  if (reader.is_truncated())
    return make_error(ErrorCode::kCorruption, "truncated {} message", kSyncProfileMethod);
  if (!has_profile) return std::nullopt;
  return TRY(read_learned_profile(reader));
}

Task<Result<std::string>> call_reachable_owner(EventLoop& loop, Network& network,
                                               const Catalog& catalog, Fingerprint key,
                                               MethodCall call) {
  const Ownership ownership(list_owning_nodes(catalog));
  Result<std::string> result = make_error(
      ErrorCode::kFailedPrecondition, "the cluster has no active node; see `bootcache host list`");
  for (std::set<std::size_t> failed_indexes; failed_indexes.size() < kMaxUnreachableOwnerCount;) {
    const std::optional<std::size_t> index = ownership.find_owner_index(
        key, [&](std::size_t node_index) { return !failed_indexes.contains(node_index); });
    if (!index) break;
    result = co_await call_method(loop, network, ownership.get_nodes()[*index].address, call);
    if (result) break;
    failed_indexes.insert(*index);
  }
  co_return result;
}

}  // namespace

std::string encode_sync_request(const ProfileSyncRequest& request) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_value(request.digest);
  writer.write_value(request.revision);
  writer.write_value(static_cast<std::uint8_t>(request.requires_rebuild));
  writer.write_value(request.offered_recording_count);
  write_optional_profile(writer, request.profile);
  write_recordings(writer, request.recordings);
  return std::string(to_text(bytes));
}

Result<ProfileSyncRequest> decode_sync_request(std::string_view encoded_request) {
  ByteReader reader(to_bytes(encoded_request));
  ProfileSyncRequest request{.digest = reader.read_value<VersionDigest>(),
                             .revision = reader.read_value<std::uint64_t>(),
                             .requires_rebuild = reader.read_value<std::uint8_t>() != 0,
                             .offered_recording_count = reader.read_value<std::uint8_t>()};
  request.profile = TRY(read_optional_profile(reader));
  request.recordings = TRY(read_recordings(reader));
  return request;
}

std::string encode_sync_reply(const ProfileSyncReply& reply) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_value(reply.revision);
  writer.write_value(reply.requested_recording_count);
  write_optional_profile(writer, reply.profile);
  return std::string(to_text(bytes));
}

Result<ProfileSyncReply> decode_sync_reply(std::string_view encoded_reply) {
  ByteReader reader(to_bytes(encoded_reply));
  ProfileSyncReply reply{.revision = reader.read_value<std::uint64_t>(),
                         .requested_recording_count = reader.read_value<std::uint8_t>()};
  reply.profile = TRY(read_optional_profile(reader));
  return reply;
}

Task<Result<LearnedProfile>> fetch_learned_profile(EventLoop& loop, Network& network,
                                                   const Catalog& catalog, VersionDigest digest) {
  const MethodCall call{
      .method = kSyncProfileMethod,
      .argument = encode_sync_request({.digest = digest, .requires_rebuild = true})};
  const std::string encoded_reply =
      CO_TRY(co_await call_reachable_owner(loop, network, catalog, digest, call));
  ProfileSyncReply reply = CO_TRY(decode_sync_reply(encoded_reply));
  co_return std::move(reply.profile).value_or(LearnedProfile());
}

}  // namespace bootcache
