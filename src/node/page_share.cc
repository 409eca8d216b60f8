#include "node/page_share.h"

namespace bootcache {
namespace {

// The argument is a PageShareRequest and the node's name. The result is a sequence of MapEntry.
constexpr const char* kPageShareMethod = "get_page_share_v1";
// The owner waits for idle array time. Heartbeats detect a failure sooner.
constexpr Duration kPageShareTimeout = 1h;

struct PageShareRequest {
  VersionDigest digest;
  MapEntry page;
  std::uint64_t file_index = 0;
  std::uint64_t node_list_checksum = 0;
};

std::uint64_t compute_node_list_checksum(const Ownership& ownership) {
  std::uint64_t checksum = 0;
  for (const ClusterNode& node : ownership.get_nodes())
    checksum = compute_checksum(to_bytes(node.name), checksum);
  return checksum;
}

std::vector<MapEntry> list_owned_entries(const Block& page, std::uint64_t page_index,
                                         const Ownership& ownership, const std::string& node_name) {
  std::vector<MapEntry> entries = list_page_entries(page, page_index);
  std::erase_if(entries, [&](const MapEntry& entry) {
    const ClusterNode* owner = ownership.find_owner(entry.fingerprint);
    return owner == nullptr || owner->name != node_name;
  });
  return entries;
}

Task<Result<std::string>> serve_page_share(Membership& membership, NodeCache& cache,
                                           std::string argument) {
  ByteReader reader(to_bytes(argument));
  const auto request = reader.read_value<PageShareRequest>();
  const std::string node_name = reader.read_string();
  if (reader.is_truncated()) {
    co_return make_error(ErrorCode::kInvalidArgument, "truncated argument: method={} length={}",
                         kPageShareMethod, argument.size());
  }
  const BlockRequest page_request{request.page.fingerprint,
                                  {request.digest, VersionFile::kMap, request.file_index}};
  Demand demand(kIdlePriority);
  const Block page = CO_TRY(co_await cache.fetch_block(page_request, demand)).block;
  CO_TRY(check_metadata_length(page_request, page));
  const Ownership& ownership = membership.get_ownership();
  if (request.node_list_checksum != compute_node_list_checksum(ownership)) {
    co_return make_error(ErrorCode::kFailedPrecondition, "node '{}' has another list of nodes",
                         node_name);
  }
  const std::vector<MapEntry> entries =
      list_owned_entries(page, request.page.index, ownership, node_name);
  co_return std::string(to_text(std::as_bytes(std::span(entries))));
}

}  // namespace

Task<Result<std::vector<MapEntry>>> fetch_page_share(MapClient& client, const ImageVersion& version,
                                                     MapEntry page, std::string node_name) {
  const Ownership& ownership = client.get_ownership();
  const BlockRequest page_request = make_page_request(version, page);
  Bytes argument;
  ByteWriter writer(argument);
  writer.write_value(PageShareRequest{version.digest, page, page_request.address.index,
                                      compute_node_list_checksum(ownership)});
  writer.write_string(node_name);
  const std::size_t owner_index = CO_TRY(client.find_live_owner(page.fingerprint));
  const Result<std::string> reply = co_await client.get_peers().call_method(
      ownership.get_nodes()[owner_index].address, {.method = kPageShareMethod,
                                                   .argument = std::string(to_text(argument)),
                                                   .timeout = kPageShareTimeout,
                                                   .urgency = Urgency::kWarmUp});
  if (!reply) {
    const Block block = CO_TRY(co_await client.fetch_metadata_block(page_request));
    co_return list_owned_entries(block, page.index, ownership, node_name);
  }
  std::vector<MapEntry> entries(reply->size() / sizeof(MapEntry));
  ByteReader reader(to_bytes(*reply));
  for (MapEntry& entry : entries) entry = reader.read_value<MapEntry>();
  co_return entries;
}

void add_page_share_method(MethodTable& methods, Membership& membership, NodeCache& cache) {
  methods[kPageShareMethod] = Method::make_cancellable(
      std::bind_front(serve_page_share, std::ref(membership), std::ref(cache)));
}

}  // namespace bootcache
