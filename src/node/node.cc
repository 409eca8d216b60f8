#include "node/node.h"

#include "array/array_source.h"
#include "cache/read_through_cache.h"
#include "cluster/daemon_methods.h"
#include "cluster/rpc.h"
#include "common/log.h"

namespace bootcache {
namespace {

Result<NetworkAddress> find_node_address(const Catalog& catalog, const std::string& name) {
  const auto host = catalog.hosts.find(name);
  if (host == catalog.hosts.end() || !host->second.node_address) {
    return make_error(ErrorCode::kNotFound,
                      "no node is registered under the name '{0}'; check --name, or run "
                      "'bootcache host add {0} --node ADDRESS:PORT'",
                      name);
  }
  return *host->second.node_address;
}

class Node final : public Daemon, public BlockService {
 public:
  Node(const DaemonEnvironment& environment, const NodeOptions& options,
       std::unique_ptr<CatalogReader> catalog)
      : environment_(environment),
        catalog_(std::move(catalog)),
        array_source_(make_array_source(environment.runtime, environment.array, *catalog_)),
        memory_(options.memory_bytes, environment.runtime.metrics,
                {.min_probation_block_count = 0}),
        memory_tier_(make_read_through_cache(environment.runtime, memory_, BlockOrigin::kNodeMemory,
                                             *array_source_)) {
    add_status_method(methods_, environment.runtime, environment.network, *catalog_, options.name,
                      DaemonRole::kNode);
  }

  Status start_serving(const NetworkAddress& address) {
    server_ =
        TRY(start_rpc_server(environment_.runtime, environment_.network, address, methods_, this));
    return {};
  }

  Task<> stop_serving() override {
    server_.reset();
    co_return;
  }

  Task<Result<FetchedBlock>> fetch_block(BlockRequest request, Demand& demand) override {
    return memory_tier_->fetch_block(request, demand);
  }

  std::optional<Block> find_block_in_memory(const Fingerprint& fingerprint,
                                            PriorityClass /*priority_class*/) override {
    return memory_.find_block(fingerprint);
  }

  Task<std::optional<FetchedBlock>> find_cached_block(Fingerprint fingerprint) override {
    std::optional<Block> block = memory_.peek_block(fingerprint);
    if (!block) co_return std::nullopt;
    co_return FetchedBlock{.block = std::move(*block), .origin = BlockOrigin::kNodeMemory};
  }

  [[nodiscard]] Duration get_stall_duration() const override {
    return array_source_->get_stall_duration();
  }

 private:
  DaemonEnvironment environment_;
  std::unique_ptr<CatalogReader> catalog_;
  std::unique_ptr<ArraySource> array_source_;
  MemoryCache memory_;
  std::unique_ptr<BlockSource> memory_tier_;
  MethodTable methods_;
  std::unique_ptr<RpcServer> server_;
};

}  // namespace

Task<Result<std::unique_ptr<Daemon>>> start_node(DaemonEnvironment environment,
                                                 NodeOptions options) {
  auto catalog = CO_TRY(
      co_await open_catalog_reader(environment.runtime, environment.array, environment.storage));
  const NetworkAddress address = CO_TRY(find_node_address(catalog->get_catalog(), options.name));
  auto node = std::make_unique<Node>(environment, options, std::move(catalog));
  CO_TRY(node->start_serving(address));
  log_info("node_started", "name={} address={} memory_bytes={} disk_bytes={}", options.name,
           address.to_string(), options.memory_bytes, options.disk_bytes);
  co_return node;
}

}  // namespace bootcache
