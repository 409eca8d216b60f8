#include "cluster/membership/cache_preallocation.h"

#include <algorithm>

#include "cluster/membership/ownership.h"
#include "common/os/buffer.h"

namespace bootcache {
namespace {

// What the boots of one host read. An overestimate wastes memory, and CPU time if a storm has
// begun.
constexpr std::uint64_t kAgentBytesPerImage = 640 * kMiB;
// The nodes together also hold every desktop's private reads, and what they read around them.
constexpr std::uint64_t kClusterBytesPerImage = 2 * kGiB;
// A site with dozens of images boots only a few of them on each host.
constexpr std::uint64_t kMaxWorkingSetBytes = 4 * kGiB;

// The versions of an image share most blocks, so only the largest one counts.
std::uint64_t sum_image_sizes(const Catalog& catalog, std::uint64_t max_bytes_per_image) {
  std::uint64_t total_bytes = 0;
  for (const auto& [name, image] : catalog.images) {
    std::uint64_t image_bytes = 0;
    for (const auto& [number, version] : image.versions) {
      if (!version.is_retired) image_bytes = std::max(image_bytes, version.size_bytes);
    }
    total_bytes += std::min(image_bytes, max_bytes_per_image);
  }
  return total_bytes;
}

std::uint64_t estimate_node_share(const Catalog& catalog, const std::string& host_name) {
  const std::vector<ClusterNode> nodes = list_owning_nodes(catalog, catalog.get_site(host_name));
  if (std::ranges::find(nodes, host_name, &ClusterNode::name) == nodes.end()) return 0;
  return sum_image_sizes(catalog, kClusterBytesPerImage) / nodes.size();
}

}  // namespace

std::uint64_t estimate_working_set(const Catalog& catalog, const CacheDescription& cache) {
  const std::uint64_t working_set_bytes = cache.role == DaemonRole::kNode
                                              ? estimate_node_share(catalog, cache.host_name)
                                              : sum_image_sizes(catalog, kAgentBytesPerImage);
  return std::min({working_set_bytes, cache.memory_bytes, kMaxWorkingSetBytes});
}

Task<> preallocate_cache_memory(CatalogReader& catalog, CacheDescription cache) {
  while (true) {
    preallocate_spare_buffers(estimate_working_set(catalog.get_catalog(), cache));
    co_await catalog.wait_for_change(catalog.get_catalog().sequence_number);
  }
}

}  // namespace bootcache
