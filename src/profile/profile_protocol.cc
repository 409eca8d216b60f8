#include "profile/profile_protocol.h"

#include "cluster/ownership.h"
#include "profile/profile_encoding.h"

namespace bootcache {
namespace {

constexpr std::size_t kMaxUnreachableOwnerCount = 3;

// A request is the digest followed by the first three fields of a reply.
std::string encode_fields(ByteSpan prefix, const ProfileCursor& cursor, bool leadership_flag,
                          const LiveBlocks& blocks) {
  Bytes bytes(prefix.begin(), prefix.end());
  ByteWriter writer(bytes);
  writer.write_value(cursor);
  writer.write_value(static_cast<std::uint8_t>(leadership_flag));
  writer.write_array<LiveBlock>(blocks);
  return std::string(to_text(bytes));
}

Status decode_fields(ByteReader& reader, ProfileCursor& cursor, bool& leadership_flag,
                     LiveBlocks& blocks) {
  cursor = reader.read_value<ProfileCursor>();
  leadership_flag = reader.read_value<std::uint8_t>() != 0;
  blocks = reader.read_array<LiveBlock>();
  if (reader.is_truncated())
    return make_error(ErrorCode::kInvalidArgument, "truncated {} message", kExchangeProfileMethod);
  return {};
}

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
  for (const NetworkAddress& address : ownership.rank_nodes(
           key, kMaxUnreachableOwnerCount, [](const ClusterNode&) { return true; })) {
    result = co_await call_method(loop, network, address, call);
    if (result) break;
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

std::string encode_profile_request(const ProfileRequest& request) {
  return encode_fields(view_object_bytes(request.digest), request.cursor,
                       request.requests_leadership, request.new_blocks);
}

Result<ProfileRequest> decode_profile_request(std::string_view encoded_request) {
  ByteReader reader(to_bytes(encoded_request));
  ProfileRequest request{.digest = reader.read_value<VersionDigest>()};
  TRY(decode_fields(reader, request.cursor, request.requests_leadership, request.new_blocks));
  return request;
}

std::string encode_profile_reply(const ProfileReply& reply) {
  return encode_fields({}, reply.cursor, reply.grants_leadership, reply.new_blocks);
}

Result<ProfileReply> decode_profile_reply(std::string_view encoded_reply) {
  ProfileReply reply;
  ByteReader reader(to_bytes(encoded_reply));
  TRY(decode_fields(reader, reply.cursor, reply.grants_leadership, reply.new_blocks));
  return reply;
}

Task<Result<BlockIndexes>> fetch_cluster_profile(EventLoop& loop, Network& network,
                                                 const Catalog& catalog, VersionDigest digest) {
  const auto call_owner = [&](const char* method, std::string argument) {
    return call_reachable_owner(loop, network, catalog, digest, {method, std::move(argument)});
  };
  const std::string sync_reply = CO_TRY(co_await call_owner(
      kSyncProfileMethod, encode_sync_request({.digest = digest, .requires_rebuild = true})));
  std::optional<LearnedProfile> learned = CO_TRY(decode_sync_reply(sync_reply)).profile;
  if (learned && !learned->boot_blocks.empty()) co_return std::move(learned->boot_blocks);

  const std::string exchange_reply = CO_TRY(
      co_await call_owner(kExchangeProfileMethod, encode_profile_request({.digest = digest})));
  const LiveBlocks blocks = CO_TRY(decode_profile_reply(exchange_reply)).new_blocks;
  BlockIndexes block_indexes(blocks.size());
  std::ranges::transform(blocks, block_indexes.begin(), &LiveBlock::block_index);
  if (!block_indexes.empty()) co_return block_indexes;
  co_return make_error(
      ErrorCode::kNotFound,
      "the cluster has seen no recent boot of this version; boot a desktop from it first");
}

}  // namespace bootcache
