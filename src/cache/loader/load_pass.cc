#include "cache/loader/load_pass.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <set>

#include "common/async/async.h"

namespace bootcache {
namespace {

constexpr std::size_t kResolvedPageConcurrency = 8;
// One page's first blocks overlap the other's last ones.
constexpr std::size_t kLoadedPageConcurrency = 2;

using FingerprintTable = boost::unordered_flat_map<std::uint64_t, Fingerprint>;  // By block index.

// Unless `needs_entries`, the page is only read.
Task<Result<std::vector<MapEntry>>> read_entries(LoadPass& pass, MapEntry page,
                                                 bool needs_entries) {
  const BlockRequest request = make_page_request(pass.digest, pass.geometry, page);
  std::vector<MapEntry> entries;
  if (pass.read_page) {
    entries = CO_TRY(co_await pass.read_page(request, page.index));
  } else {
    const Block block = CO_TRY(co_await read_full_block(pass.read_map_block, request));
    if (needs_entries) entries = list_page_entries(block, page.index);
  }
  pass.progress_time = pass.loop.get_time();
  co_return entries;
}

Task<Status> resolve_page(LoadPass& pass, MapEntry page, bool needs_entries,
                          FingerprintTable& fingerprints) {
  const auto entries = CO_TRY(co_await read_entries(pass, page, needs_entries));
  for (const MapEntry& entry : entries) {
    if (const auto slot = fingerprints.find(entry.index); slot != fingerprints.end())
      slot->second = entry.fingerprint;
  }
  co_return {};
}

Task<Status> load_page(LoadPass& pass, MapEntry page) {
  const auto entries = CO_TRY(co_await read_entries(pass, page, /*needs_entries=*/true));
  std::vector<BlockRequest> requests;
  requests.reserve(entries.size());
  for (const MapEntry& entry : entries)
    requests.push_back({entry.fingerprint, {pass.digest, VersionFile::kData, entry.index}});
  CO_TRY(co_await pass.load_blocks(requests));
  pass.block_count += requests.size();
  ++pass.finished_page_count;
  co_return {};
}

Task<Status> load_and_count_errors(LoadPass& pass, const BlockRequest& request) {
  const Status status = co_await pass.load_block(request);
  pass.progress_time = pass.loop.get_time();
  pass.error_count = status ? 0 : pass.error_count + 1;
  if (pass.first_error) pass.first_error = status;
  const bool is_final = !status && (status.error().code == ErrorCode::kNoSpace ||
                                    pass.error_count > pass.max_error_count);
  co_return is_final ? status : Status();
}

}  // namespace

Task<Result<std::vector<BlockRequest>>> LoadPass::resolve_blocks(
    std::span<const std::uint32_t> block_indexes, bool prefers_whole_map) {
  std::vector<MapEntry> pages = CO_TRY(co_await list_map_pages(digest, geometry, read_map_block));
  FingerprintTable fingerprints(block_indexes.size());
  std::set<std::uint64_t> page_indexes;
  for (const std::uint32_t index : block_indexes) {
    if (index >= geometry.get_block_count()) continue;
    fingerprints.try_emplace(index);
    page_indexes.insert(index / kFingerprintsPerPage);
  }
  if (!prefers_whole_map || geometry.get_page_count() > kMaxPrefetchedPageCount)
    std::erase_if(pages, [&](const MapEntry& page) { return !page_indexes.contains(page.index); });
  CO_TRY(co_await run_until_first_error(
      loop, pages.size(), kResolvedPageConcurrency, [&](std::size_t position) {
        const MapEntry& page = pages[position];
        return resolve_page(*this, page, page_indexes.contains(page.index), fingerprints);
      }));
  std::vector<BlockRequest> requests;
  for (const std::uint32_t index : block_indexes) {
    if (const Fingerprint& fingerprint = fingerprints[index]; !fingerprint.is_zero())
      requests.push_back({fingerprint, {digest, VersionFile::kData, index}});
  }
  co_return requests;
}

Task<Status> LoadPass::load_blocks(std::span<const BlockRequest> requests) {
  return run_until_first_error(loop, requests.size(), concurrency,
                               [this, requests](std::size_t position) {
                                 return load_and_count_errors(*this, requests[position]);
                               });
}

Task<Status> LoadPass::load_version(std::uint32_t first_position) {
  const auto pages = CO_TRY(co_await list_map_pages(digest, geometry, read_map_block));
  page_count = pages.size();
  CO_TRY(co_await run_until_first_error(
      loop, pages.size(), kLoadedPageConcurrency, [&](std::size_t position) {
        return load_page(*this, pages[(first_position + position) % pages.size()]);
      }));
  co_return first_error;
}

}  // namespace bootcache
