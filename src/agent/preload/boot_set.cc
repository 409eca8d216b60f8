#include "agent/preload/boot_set.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "array/overdue_reads.h"

namespace bootcache {
namespace {

constexpr std::size_t kGroupedRequestCount = 2048;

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

void group_requests_by_owner(const Ownership& ownership, std::span<BlockRequest> requests) {
  for (std::size_t start = 0; start < requests.size(); start += kGroupedRequestCount) {
    const auto section =
        requests.subspan(start, std::min(kGroupedRequestCount, requests.size() - start));
    std::multimap<const ClusterNode*, BlockRequest> requests_by_owner;
    for (BlockRequest& request : section) {
      request.is_bulk = true;
      requests_by_owner.emplace(ownership.find_owner(request.fingerprint), request);
    }
    std::ranges::copy(std::views::values(requests_by_owner), section.begin());
  }
}

}  // namespace bootcache
