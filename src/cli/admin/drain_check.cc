#include "cli/admin/drain_check.h"

#include "common/async/async.h"
#include "node/cache_collector.h"
#include "node/warm_up.h"

namespace bootcache {
namespace {

// A count reads the map, which waits during an outage of the array unless the nodes have it.
constexpr Duration kCountProgressTimeout = 10s;
// Preloading, or the concurrent drain of another host, can still add the missing blocks.
constexpr Duration kRecountInterval = 5s;

Task<Result<std::uint64_t>> count_cached_blocks(CommandContext& context, const Catalog& catalog,
                                                ImageVersion version) {
  Network* network = CO_TRY(context.get_network());
  std::uint64_t page_count = 0;
  std::uint64_t checked_page_count = 0;
  WarmUpOptions options{.is_check_only = true,
                        .verifies_disk = false,
                        .on_progress = [&](std::uint64_t finished_count, std::uint64_t /*total*/) {
                          page_count = finished_count;
                        }};
  const auto check_progress = [&]() -> Status {
    if (std::exchange(checked_page_count, page_count) != page_count) return {};
    return make_error(ErrorCode::kTimeout, "a node has read no map page for {:g} s",
                      to_seconds(kCountProgressTimeout));
  };
  const WarmUpReport report = CO_TRY(co_await supervise_task(
      context.get_loop(),
      warm_version(context.get_runtime(), *network, catalog, version, std::move(options)),
      kCountProgressTimeout, kCountProgressTimeout, check_progress));
  co_return report.cached_block_count;
}

Task<std::vector<Result<std::uint64_t>>> count_version_blocks(
    CommandContext& context, const Catalog& catalog, std::span<const ImageVersion> versions) {
  return call_concurrently(
      context.get_loop(), versions,
      std::bind_front(count_cached_blocks, std::ref(context), std::cref(catalog)),
      /*max_concurrency=*/4);
}

struct DrainComparison {
  std::uint64_t missing_block_count = 0;
  std::vector<std::string> warnings;
};

Task<DrainComparison> compare_with_baseline(CommandContext& context, const Catalog& catalog,
                                            const DrainBaseline& baseline) {
  const auto counts = co_await count_version_blocks(context, catalog, baseline.versions);
  DrainComparison comparison;
  for (std::size_t index = 0; index < counts.size(); ++index) {
    const ImageVersion& version = baseline.versions[index];
    const Result<std::uint64_t>& old_count = baseline.block_counts[index];
    const Result<std::uint64_t>& new_count = counts[index];
    if (catalog.find_version(version.digest) == nullptr) continue;
    if (old_count && new_count) {
      comparison.missing_block_count += *old_count - std::min(*old_count, *new_count);
    } else {
      comparison.warnings.push_back(fmt::format(
          "{}: {}", version.to_string(), (old_count ? new_count : old_count).error().message));
    }
  }
  co_return comparison;
}

}  // namespace

Task<DrainBaseline> measure_drain_baseline(CommandContext& context, Catalog catalog,
                                           std::string host_name) {
  const auto host = catalog.hosts.find(host_name);
  if (host == catalog.hosts.end() || !host->second.node_address) co_return {};
  host->second.is_drained = false;
  DrainBaseline baseline{.versions = list_preloaded_versions(catalog)};
  baseline.block_counts = co_await count_version_blocks(context, catalog, baseline.versions);
  co_return baseline;
}

Task<Status> check_drain_result(CommandContext& context, RepositoryWriter& writer,
                                const DrainBaseline& baseline, std::string host_name) {
  if (baseline.versions.empty()) co_return {};
  if (list_owning_nodes(writer.get_catalog()).empty()) {
    fmt::print(stderr, "warning: no other node is active, so the blocks stay on {}\n", host_name);
    co_return {};
  }
  for (std::uint64_t previous_count = UINT64_MAX;;) {
    const auto [missing_count, warnings] =
        co_await compare_with_baseline(context, writer.get_catalog(), baseline);
    if (missing_count == 0) {
      for (const std::string& warning : warnings)
        fmt::print(stderr, "warning: cannot confirm that {} has moved {}\n", host_name, warning);
      co_return {};
    }
    if (missing_count >= std::exchange(previous_count, missing_count)) {
      co_return make_error(ErrorCode::kUnavailable,
                           "host '{}' is drained, but the other nodes lack {} blocks that were "
                           "cached, because a disk is damaged or they lack space; run 'bootcache "
                           "image warm', or expect additional array reads",
                           host_name, missing_count);
    }
    co_await sleep_for(context.get_loop(), kRecountInterval);
    CO_TRY(writer.refresh_catalog());
  }
}

}  // namespace bootcache
