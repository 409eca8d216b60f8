#include "node/page_share.h"

#include "cluster/fetch/node_router.h"
#include "cluster/fetch/request_monitor.h"
#include "cluster/transport/message_codec.h"
#include "common/async/async.h"
#include "node/warm_up.h"

namespace bootcache {
namespace {

// See docs/formats/rpc.md.
constexpr const char* kPageShareMethod = "get_page_share_v1";
// The owner waits for idle array time. Heartbeats detect a failure sooner.
constexpr Duration kPageShareTimeout = 1h;
// A failover reads map pages from the array again. `image warm` excludes a failed node sooner.
constexpr int kMapReadAttemptCount = 30;
// Exceeds a node's retry delay, so its read completes between two queries after an outage.
constexpr Duration kStateQueryInterval = kMinGracePeriod;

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

Task<Result<Block>> read_local_page(NodeCache& cache, bool is_urgent, BlockRequest request) {
  Demand demand(is_urgent ? Priority{.is_scan = true} : kIdlePreload);
  co_return CO_TRY(co_await cache.fetch_block(request, demand)).block;
}

Task<Result<std::string>> serve_page_share(Membership& membership, NodeCache& cache,
                                           std::string argument) {
  ByteReader reader(to_bytes(argument));
  const auto request = reader.read_value<PageShareRequest>();
  const std::string node_name = reader.read_string();
  // Release 0.2.0 ends the argument here.
  const bool is_urgent =
      !reader.get_remaining_bytes().empty() && reader.read_value<std::uint8_t>() != 0;
  std::set<std::string> excluded_names;
  while (!reader.get_remaining_bytes().empty()) excluded_names.insert(reader.read_string());
  if (reader.is_truncated()) {
    co_return make_error(ErrorCode::kInvalidArgument, "truncated argument: method={} length={}",
                         kPageShareMethod, argument.size());
  }
  const BlockRequest page_request{request.page.fingerprint,
                                  {request.digest, VersionFile::kMap, request.file_index}};
  MapBlockReader read_block = std::bind_front(read_local_page, std::ref(cache), is_urgent);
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

// Completes once the node's read of the block is overdue before and after another node's probe.
Task<> wait_for_late_read(PageShareReader& reader, NetworkAddress address, BlockRequest request) {
  const std::string argument = encode_block_argument(request);
  bool has_probe_succeeded = false;
  for (std::size_t probe_count = 0;;) {
    co_await sleep_for(reader.loop, kStateQueryInterval);
    const Result<std::string> state =
        co_await reader.peers.call_method(address, {.method = kReadStateMethod,
                                                    .argument = argument,
                                                    .read_class = reader.priority.read_class});
    if (!state || ByteReader(to_bytes(*state)).read_value<ReadState>() != ReadState::kOverdue) {
      has_probe_succeeded = false;
      continue;
    }
    if (has_probe_succeeded) co_return;
    const std::vector<NetworkAddress> others = reader.ownership.rank_nodes(
        request.fingerprint, kCandidateNodeCount,
        [&](const ClusterNode& node) { return node.address != address; });
    if (others.empty()) continue;
    has_probe_succeeded =
        (co_await reader.peers.call_method(others[probe_count++ % others.size()],
                                           {.method = kProbeArrayMethod,
                                            .argument = argument,
                                            .read_class = reader.priority.read_class}))
            .has_value();
  }
}

// Cancels `call` and excludes the node if its read of `request` hangs. Its heartbeats report no
// stall while it can read other files.
template <typename T>
Task<Result<T>> monitor_read(PageShareReader& reader, std::size_t node_index, BlockRequest request,
                             Task<Result<T>> call) {
  TaskScope monitor;
  monitor.spawn_task(
      wait_for_late_read(reader, reader.ownership.get_nodes()[node_index].address, request),
      [&] { reader.late_node_indexes.insert(node_index); });
  co_return co_await supervise_task(
      reader.loop, std::move(call), kLoadPollInterval, kLoadPollInterval, [&]() -> Status {
        if (!reader.late_node_indexes.contains(node_index)) return {};
        return make_error(ErrorCode::kUnavailable, "the node does not read the map");
      });
}

}  // namespace

Task<Result<Block>> PageShareReader::fetch_block(BlockRequest request) {
  Demand demand(priority);
  std::set<std::size_t> error_node_indexes;
  std::optional<Error> array_error;
  const auto is_live = [&](std::size_t index) {
    return !failed_node_indexes.contains(index) && !late_node_indexes.contains(index) &&
           !error_node_indexes.contains(index) && error_node_indexes.size() < kMaxErrorNodeCount;
  };
  const std::vector<ClusterNode>& nodes = ownership.get_nodes();
  int attempt_count = 0;
  while (const auto index = ownership.find_owner_index(request.fingerprint, is_live)) {
    const Result<FetchedBlock> fetched = co_await monitor_read(
        *this, *index, request, peers.fetch_block(nodes[*index].address, request, demand));
    if (fetched) co_return fetched->block;
    if (!is_outage(fetched.error())) {
      array_error = fetched.error();
      error_node_indexes.insert(*index);
      continue;
    }
    if (outages.record_failure(nodes[*index], nodes, request) >=
            kMapReadAttemptCount * kLoadPollInterval ||
        ++attempt_count == kMapReadAttemptCount) {
      failed_node_indexes.insert(*index);
      attempt_count = 0;
    } else {
      co_await sleep_for(loop, kLoadPollInterval);
    }
  }
  if (array_error) co_return Failure(*array_error);
  co_return make_error(ErrorCode::kUnavailable, "no node can read {}; see 'bootcache status'",
                       request.address.to_string());
}

Task<Result<std::vector<MapEntry>>> PageShareReader::fetch_share(BlockRequest page,
                                                                 std::uint64_t page_index) {
  const std::string& node_name = membership.get_local_node().name;
  Bytes argument;
  ByteWriter writer(argument);
  writer.write_value(PageShareRequest{page.address.digest,
                                      {page.fingerprint, page_index},
                                      page.address.index,
                                      compute_node_list_checksum(ownership, {})});
  writer.write_string(node_name);
  writer.write_value<std::uint8_t>(priority.is_preload() ? 0 : 1);
  for (const ClusterNode& node : membership.get_ownership().get_nodes()) {
    if (!std::ranges::binary_search(ownership.get_nodes(), node.name, {}, &ClusterNode::name))
      writer.write_string(node.name);
  }
  const ClusterNode* owner = ownership.find_owner(page.fingerprint);
  const std::size_t owner_index = owner - ownership.get_nodes().data();
  Result<std::string> reply = make_error(ErrorCode::kUnavailable, "the page's owner is late");
  if (!late_node_indexes.contains(owner_index)) {
    MethodCall call{.method = kPageShareMethod,
                    .argument = std::string(to_text(argument)),
                    .timeout = kPageShareTimeout,
                    .read_class = priority.read_class};
    reply = co_await monitor_read(*this, owner_index, page,
                                  peers.call_method(owner->address, std::move(call)));
  }
  if (!reply) {
    MapBlockReader read_block = make_block_reader();
    const Block block = CO_TRY(co_await read_full_block(read_block, page));
    co_return list_owned_entries(block, page_index, ownership, node_name, {});
  }
  ByteReader reader(to_bytes(*reply));
  co_return read_argument_list<MapEntry>(reader, kPageShareMethod);
}

void add_page_share_method(MethodTable& methods, Membership& membership, NodeCache& cache) {
  methods[kPageShareMethod] = Method::make_cancellable(
      std::bind_front(serve_page_share, std::ref(membership), std::ref(cache)));
}

}  // namespace bootcache
