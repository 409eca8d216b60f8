#include "profile/profile_exchange.h"

#include "cluster/ownership.h"

namespace bootcache {
namespace {

// A request is the digest followed by the first three fields of a reply.
std::string encode_fields(ByteSpan prefix, const ProfileCursor& cursor, bool leadership_flag,
                          const SharedBlocks& blocks) {
  Bytes bytes(prefix.begin(), prefix.end());
  ByteWriter writer(bytes);
  writer.write_value(cursor);
  writer.write_value(static_cast<std::uint8_t>(leadership_flag));
  writer.write_array<SharedBlock>(blocks);
  return std::string(to_text(bytes));
}

Status decode_fields(ByteReader& reader, ProfileCursor& cursor, bool& leadership_flag,
                     SharedBlocks& blocks) {
  cursor = reader.read_value<ProfileCursor>();
  leadership_flag = reader.read_value<std::uint8_t>() != 0;
  blocks = reader.read_array<SharedBlock>();
  if (reader.is_truncated())
    return make_error(ErrorCode::kInvalidArgument, "truncated {} message", kExchangeProfileMethod);
  return {};
}

}  // namespace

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

Task<Result<BlockIndexes>> fetch_shared_profile(EventLoop& loop, Network& network,
                                                const Catalog& catalog, VersionDigest digest) {
  const Ownership ownership(list_owning_nodes(catalog));
  const ClusterNode* owner = ownership.find_owner(digest);
  if (owner == nullptr)
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "the cluster has no active node; see `bootcache host list`");
  const MethodCall call{.method = kExchangeProfileMethod,
                        .argument = encode_profile_request({.digest = digest})};
  const std::string encoded_reply =
      CO_TRY(co_await call_method(loop, network, owner->address, call));
  ProfileReply reply = CO_TRY(decode_profile_reply(encoded_reply));
  if (reply.new_blocks.empty()) {
    co_return make_error(
        ErrorCode::kNotFound,
        "node '{}' has seen no recent boot of this version; boot a desktop from it first",
        owner->name);
  }
  BlockIndexes block_indexes(reply.new_blocks.size());
  std::ranges::transform(reply.new_blocks, block_indexes.begin(), &SharedBlock::block_index);
  co_return block_indexes;
}

}  // namespace bootcache
