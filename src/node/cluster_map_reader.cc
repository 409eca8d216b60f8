#include "node/cluster_map_reader.h"

#include <set>

#include "cluster/transport/message_codec.h"
#include "common/async/hedge.h"

namespace bootcache {
namespace {

// See docs/formats/rpc.md.
constexpr const char* kPageShareMethod = "get_page_share_v1";
// The owner waits for idle array time. Heartbeats detect a failure sooner.
constexpr Duration kPageShareTimeout = 1h;
// Neither the method nor a preload leaves an owner whose read hangs, so a hedge follows each.
constexpr Duration kHedgeDelay = 2s;

struct PageShareRequest {
  VersionDigest digest;
  MapEntry page;
  std::uint64_t file_index = 0;
  std::uint64_t node_list_checksum = 0;
};

std::uint64_t compute_node_list_checksum(const Ownership& ownership,
                                         const std::set<std::string>& excluded_names) {
  std::uint64_t checksum = 0;
  for (const ClusterNode& node : ownership.get_nodes()) {
    if (!excluded_names.contains(node.name))
      checksum = compute_checksum(to_bytes(node.name), checksum);
  }
  return checksum;
}

std::vector<MapEntry> list_owned_entries(const Block& page, std::uint64_t page_index,
                                         const Ownership& ownership, const std::string& node_name,
                                         const std::set<std::string>& excluded_names) {
  const std::vector<ClusterNode>& nodes = ownership.get_nodes();
  std::vector<MapEntry> entries = list_page_entries(page, page_index);
  std::erase_if(entries, [&](const MapEntry& entry) {
    const auto owner_index = ownership.find_owner_index(entry.fingerprint, [&](std::size_t index) {
      return !excluded_names.contains(nodes[index].name);
    });
    return !owner_index || nodes[*owner_index].name != node_name;
  });
  return entries;
}

Task<Result<Block>> fetch_with_priority(BlockSource& source, BlockRequest request,
                                        Priority priority) {
  Demand demand(priority);
  co_return CO_TRY(co_await source.fetch_block(request, demand)).block;
}

Task<Result<std::string>> serve_page_share(Membership& membership, NodeCache& cache,
                                           std::string argument) {
  ByteReader reader(to_bytes(argument));
  const auto request = reader.read_value<PageShareRequest>();
  const std::string node_name = reader.read_string();
  const bool is_urgent = reader.read_value<std::uint8_t>() != 0;
  std::set<std::string> excluded_names;
  while (!reader.get_remaining_bytes().empty()) excluded_names.insert(reader.read_string());
  if (reader.is_truncated()) {
    co_return make_error(ErrorCode::kInvalidArgument, "truncated argument: method={} length={}",
                         kPageShareMethod, argument.size());
  }
  const BlockRequest page_request{request.page.fingerprint,
                                  {request.digest, VersionFile::kMap, request.file_index}};
  MapBlockReader read_block = [&](BlockRequest block) {
    return fetch_with_priority(cache, block, is_urgent ? Priority{.is_scan = true} : kIdlePreload);
  };
  const Block page = CO_TRY(co_await read_full_block(read_block, page_request));
  const Ownership& ownership = membership.get_ownership();
  if (request.node_list_checksum != compute_node_list_checksum(ownership, excluded_names)) {
    co_return make_error(ErrorCode::kFailedPrecondition, "node '{}' has another list of nodes",
                         node_name);
  }
  const std::vector<MapEntry> entries =
      list_owned_entries(page, request.page.index, ownership, node_name, excluded_names);
  co_return std::string(to_text(std::as_bytes(std::span(entries))));
}

}  // namespace

ClusterMapReader::ClusterMapReader(const DaemonEnvironment& environment, CatalogReader& catalog,
                                   Membership& membership, NodeCache& cache, MethodTable& methods)
    : runtime_{environment.runtime.loop, environment.runtime.random, metrics_},
      network_(environment.network),
      array_(environment.array),
      catalog_(catalog),
      membership_(membership),
      cache_(cache) {
  methods[kPageShareMethod] = Method::make_cancellable(
      std::bind_front(serve_page_share, std::ref(membership), std::ref(cache)));
}

Task<Result<Block>> ClusterMapReader::fetch_block(bool is_urgent, BlockRequest request) {
  // Only a fetch that has a waiter tries every path, which also tells damage from an outage.
  return run_hedged(runtime_.loop, {.attempt_count = is_urgent ? 1U : 2U, .delay = kHedgeDelay},
                    [=, this](std::size_t attempt_index) {
                      return fetch_with_priority(get_cluster(), request,
                                                 is_urgent || attempt_index > 0
                                                     ? Priority{.is_scan = true, .waiter_count = 1}
                                                     : Priority{ReadClass::kPreload});
                    });
}

LoadPass ClusterMapReader::make_pass(const VersionDigest& digest, ImageGeometry geometry,
                                     Ownership nodes, bool is_urgent) {
  return {.loop = runtime_.loop,
          .digest = digest,
          .geometry = geometry,
          .read_map_block = std::bind_front(&ClusterMapReader::fetch_block, this, is_urgent),
          .read_page = std::bind_front(&ClusterMapReader::fetch_share, this,
                                       Share{std::move(nodes), is_urgent})};
}

ClusterSource& ClusterMapReader::get_cluster() {
  if (!cluster_) {
    peers_ = make_peer_client(runtime_, network_);
    cluster_ =
        make_cluster_source(runtime_, *peers_, catalog_, array_, cache_, /*retry_timeout=*/0s,
                            /*neighbors=*/nullptr, {membership_.get_local_node().name});
  }
  return *cluster_;
}

Task<Result<std::vector<MapEntry>>> ClusterMapReader::fetch_share(Share& share, BlockRequest page,
                                                                  std::uint64_t page_index) {
  if (share.is_method_slow) co_return co_await filter_page(share, page, page_index);
  const TimePoint start_time = runtime_.loop.get_time();
  auto entries =
      co_await run_hedged(runtime_.loop, {.delay = kHedgeDelay}, [&](std::size_t attempt_index) {
        return attempt_index == 0 ? call_share_method(share, page, page_index)
                                  : filter_page(share, page, page_index);
      });
  share.is_method_slow |= runtime_.loop.get_time() - start_time >= kHedgeDelay;
  co_return entries;
}

// It fails if the page's owner has another list of nodes.
Task<Result<std::vector<MapEntry>>> ClusterMapReader::call_share_method(const Share& share,
                                                                        BlockRequest page,
                                                                        std::uint64_t page_index) {
  Bytes argument;
  ByteWriter writer(argument);
  writer.write_value(PageShareRequest{page.address.digest,
                                      {page.fingerprint, page_index},
                                      page.address.index,
                                      compute_node_list_checksum(share.ownership, {})});
  writer.write_string(membership_.get_local_node().name);
  writer.write_value<std::uint8_t>(share.is_urgent ? 1 : 0);
  for (const ClusterNode& node : membership_.get_ownership().get_nodes()) {
    if (!std::ranges::binary_search(share.ownership.get_nodes(), node.name, {}, &ClusterNode::name))
      writer.write_string(node.name);
  }
  MethodCall call{.method = kPageShareMethod,
                  .argument = std::string(to_text(argument)),
                  .timeout = kPageShareTimeout,
                  .read_class = share.is_urgent ? ReadClass::kDemand : ReadClass::kPreload};
  const std::string reply =
      CO_TRY(co_await get_cluster().call_owner(page.fingerprint, std::move(call)));
  ByteReader reader(to_bytes(reply));
  co_return read_argument_list<MapEntry>(reader, kPageShareMethod);
}

Task<Result<std::vector<MapEntry>>> ClusterMapReader::filter_page(const Share& share,
                                                                  BlockRequest page,
                                                                  std::uint64_t page_index) {
  MapBlockReader read_block =
      std::bind_front(&ClusterMapReader::fetch_block, this, share.is_urgent);
  const Block block = CO_TRY(co_await read_full_block(read_block, page));
  co_return list_owned_entries(block, page_index, share.ownership,
                               membership_.get_local_node().name, {});
}

}  // namespace bootcache
