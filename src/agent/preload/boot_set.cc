#include "agent/preload/boot_set.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "array/overdue_reads.h"
#include "common/async/async.h"

namespace bootcache {
namespace {

constexpr std::size_t kMapPageReadConcurrency = 8;
constexpr std::size_t kGroupedRequestCount = 2048;

// Sets the fingerprint of the `requests` at `indexes`.
Task<Status> resolve_page(Task<Result<Block>> page_read, std::span<const std::uint32_t> indexes,
                          std::span<BlockRequest> requests) {
  const Block page = CO_TRY(co_await page_read);
  for (const std::uint32_t index : indexes) {
    BlockRequest& request = requests[index];
    request.fingerprint = get_page_entry(page, request.address.index % kFingerprintsPerPage);
  }
  co_return {};
}

}  // namespace

bool BootSet::is_no_copy() const { return is_no_copy_source(version.data_object); }

std::vector<BootSet> select_boot_sets(const Catalog& catalog,
                                      std::span<const ImageReference> desktop_images) {
  std::vector<BootSet> boot_sets;
  for (const ImageVersion* version : catalog.list_versions()) {
    if (version->is_retired) continue;
    const bool is_default = catalog.is_current_or_staged(*version);
    const bool is_used = std::ranges::any_of(desktop_images, [&](const ImageReference& image) {
      return image.name == version->image_name &&
             (image.version ? image.version == version->version : is_default);
    });
    if (is_default || is_used) boot_sets.push_back({.version = *version, .is_used = is_used});
  }
  std::ranges::sort(boot_sets, {}, [](const BootSet& boot_set) {
    const ImageVersion& version = boot_set.version;
    return std::tuple(!boot_set.is_used, version.is_staged, version.image_name, version.version);
  });
  std::set<VersionKey> keys;
  std::erase_if(boot_sets,
                [&](const BootSet& boot_set) { return !keys.insert(boot_set.get_key()).second; });
  return boot_sets;
}

Task<Result<std::vector<BlockRequest>>> resolve_blocks(EventLoop& loop, const ImageVersion& version,
                                                       std::span<const std::uint32_t> block_indexes,
                                                       bool prefers_whole_map,
                                                       MapBlockReader read_map_block) {
  const ImageGeometry geometry{version.size_bytes};
  std::vector<MapEntry> pages =
      CO_TRY(co_await list_map_pages(version.digest, geometry, read_map_block));

  std::vector<BlockRequest> requests;
  // For each page, the indexes in `requests` that it resolves.
  std::map<std::uint64_t, std::vector<std::uint32_t>> request_indexes;
  for (const std::uint32_t index : block_indexes) {
    if (index >= geometry.get_block_count()) continue;
    request_indexes[index / kFingerprintsPerPage].push_back(requests.size());
    requests.push_back({.address = {version.digest, VersionFile::kData, index}, .is_bulk = true});
  }

  if (!prefers_whole_map || geometry.get_page_count() > kMaxPrefetchedPageCount)
    std::erase_if(pages, [&](const auto& page) { return !request_indexes.contains(page.index); });
  CO_TRY(co_await run_until_first_error(
      loop, pages.size(), kMapPageReadConcurrency, [&](std::size_t index) {
        const BlockRequest request = make_page_request(version.digest, geometry, pages[index]);
        return resolve_page(read_full_block(read_map_block, request),
                            request_indexes[pages[index].index], requests);
      }));
  std::erase_if(requests, [](const BlockRequest& entry) { return entry.fingerprint.is_zero(); });
  co_return requests;
}

void group_requests_by_owner(const Ownership& ownership, std::span<BlockRequest> requests) {
  for (std::size_t start = 0; start < requests.size(); start += kGroupedRequestCount) {
    const auto section =
        requests.subspan(start, std::min(kGroupedRequestCount, requests.size() - start));
    std::multimap<const ClusterNode*, BlockRequest> requests_by_owner;
    for (const BlockRequest& request : section)
      requests_by_owner.emplace(ownership.find_owner(request.fingerprint), request);
    std::ranges::copy(std::views::values(requests_by_owner), section.begin());
  }
}

}  // namespace bootcache
