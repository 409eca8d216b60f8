#include "profile/plan_protocol.h"

#include "cluster/membership/ownership.h"

namespace bootcache {
namespace {

constexpr std::size_t kMaxUnreachableOwnerCount = 3;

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

std::string encode_sync_request(const PlanSyncRequest& request) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_value(request.digest);
  write_plan_delta(writer, request.plan);
  writer.write_value(request.append.writer_id);
  writer.write_value(request.append.branch_id);
  write_block_list(writer, request.append.blocks);
  writer.write_value(static_cast<std::uint8_t>(request.unlisted_reads.is_boot));
  write_block_list(writer, request.unlisted_reads.blocks);
  writer.write_value(request.follower);
  return std::string(to_text(bytes));
}

Result<PlanSyncRequest> decode_sync_request(std::string_view encoded_request) {
  ByteReader reader(to_bytes(encoded_request));
  PlanSyncRequest request{.digest = reader.read_value<VersionDigest>()};
  request.plan = TRY(read_plan_delta(reader));
  request.append.writer_id = reader.read_value<std::uint32_t>();
  request.append.branch_id = reader.read_value<std::uint32_t>();
  request.append.blocks = TRY(read_block_list(reader));
  request.unlisted_reads.is_boot = reader.read_value<std::uint8_t>() != 0;
  request.unlisted_reads.blocks = TRY(read_block_list(reader));
  request.follower = reader.read_value<FollowerReport>();
  return request;
}

std::string encode_sync_reply(const PlanSyncReply& reply) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_value(static_cast<std::uint8_t>(reply.is_writer));
  writer.write_value(reply.rank);
  write_plan_delta(writer, reply.plan);
  return std::string(to_text(bytes));
}

Result<PlanSyncReply> decode_sync_reply(std::string_view encoded_reply) {
  ByteReader reader(to_bytes(encoded_reply));
  PlanSyncReply reply{.is_writer = reader.read_value<std::uint8_t>() != 0,
                      .rank = reader.read_value<FollowerRank>()};
  reply.plan = TRY(read_plan_delta(reader));
  return reply;
}

Task<Result<LoadPlan>> fetch_cluster_plan(EventLoop& loop, Network& network, const Catalog& catalog,
                                          VersionDigest digest) {
  const MethodCall call{kSyncPlanMethod, encode_sync_request({.digest = digest})};
  const std::string reply =
      CO_TRY(co_await call_reachable_owner(loop, network, catalog, digest, call));
  LoadPlan plan;
  plan.merge_delta(CO_TRY(decode_sync_reply(reply)).plan);
  if (!plan.list_boot_blocks().empty() || plan.has_complete_boot()) co_return plan;
  co_return make_error(
      ErrorCode::kNotFound,
      "the cluster has seen no recent boot of this version; boot a desktop from it first");
}

}  // namespace bootcache
