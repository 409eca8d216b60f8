#include "agent/profiles/profile_relocation.h"

#include <map>

namespace bootcache {
namespace {

using FingerprintsByIndex = std::map<std::uint32_t, Fingerprint>;
using IndexesByFingerprint = boost::unordered_flat_map<Fingerprint, std::optional<std::uint32_t>>;

// Bounds the search for moved blocks to 128 MiB of map, which covers 256 GiB of data.
constexpr std::uint64_t kMaxSearchedPageCount = 2048;

Task<Result<std::optional<Block>>> fetch_page_when_idle(VersionReader& version,
                                                        std::uint64_t page_index) {
  Priority priority{.read_class = ReadClass::kWarmUp};
  co_return co_await version.fetch_page(page_index, priority);
}

// Sets each value to the fingerprint at its key, or leaves it zero outside the image.
Task<Status> load_fingerprints(VersionReader& version, FingerprintsByIndex& fingerprints) {
  std::optional<std::uint64_t> page_index;
  std::optional<Block> page;
  for (auto& [index, fingerprint] : fingerprints) {
    if (index >= version.get_geometry().get_block_count()) break;
    if (page_index != index / kFingerprintsPerPage) {
      page_index = index / kFingerprintsPerPage;
      std::optional<Block> next_page = CO_TRY(co_await fetch_page_when_idle(version, *page_index));
      page = std::move(next_page);
    }
    if (page) fingerprint = get_page_entry(*page, index % kFingerprintsPerPage);
  }
  co_return {};
}

// Sets each value to the first index that has its key, if there is one.
Task<Status> find_indexes(VersionReader& version, IndexesByFingerprint& indexes) {
  std::size_t missing_count = indexes.size();
  std::uint64_t searched_page_count = 0;
  for (std::uint64_t page_index = 0;
       page_index < version.get_geometry().get_page_count() && missing_count > 0 &&
       searched_page_count < kMaxSearchedPageCount;
       ++page_index) {
    const std::optional<Block> page = CO_TRY(co_await fetch_page_when_idle(version, page_index));
    if (!page) continue;
    ++searched_page_count;
    for (std::size_t entry_index = 0; entry_index < kFingerprintsPerPage; ++entry_index) {
      const auto entry = indexes.find(get_page_entry(*page, entry_index));
      if (entry == indexes.end() || entry->second) continue;
      entry->second = page_index * kFingerprintsPerPage + entry_index;
      --missing_count;
    }
  }
  co_return {};
}

}  // namespace

Task<Result<LearnedProfile>> relocate_profile(LearnedProfile profile, VersionReader& old_version,
                                              VersionReader& new_version) {
  const std::array block_lists = {&profile.boot_blocks, &profile.application_blocks};
  FingerprintsByIndex old_fingerprints;
  for (const BlockIndexes* blocks : block_lists) {
    for (const std::uint32_t index : *blocks) old_fingerprints.try_emplace(index);
  }
  FingerprintsByIndex new_fingerprints = old_fingerprints;
  CO_TRY(co_await load_fingerprints(old_version, old_fingerprints));
  CO_TRY(co_await load_fingerprints(new_version, new_fingerprints));

  IndexesByFingerprint moved_indexes;
  for (const auto& [index, fingerprint] : old_fingerprints) {
    if (!fingerprint.is_zero() && fingerprint != new_fingerprints[index])
      moved_indexes.try_emplace(fingerprint);
  }
  CO_TRY(co_await find_indexes(new_version, moved_indexes));

  for (BlockIndexes* blocks : block_lists) {
    BootProfile relocated;
    for (const std::uint32_t index : *blocks) {
      const Fingerprint& old_fingerprint = old_fingerprints[index];
      const Fingerprint& new_fingerprint = new_fingerprints[index];
      const std::optional<std::uint32_t> moved_index =
          old_fingerprint == new_fingerprint ? std::nullopt : moved_indexes[old_fingerprint];
      if (moved_index || !new_fingerprint.is_zero())
        relocated.append_block(moved_index.value_or(index));
    }
    *blocks = relocated.get_blocks();
  }
  co_return profile;
}

}  // namespace bootcache
