#include "cache/loader/load_pass.h"

#include <map>

#include "common/async/async.h"

namespace bootcache {
namespace {

constexpr std::size_t kResolvedPageConcurrency = 8;
// One page's first blocks overlap the other's last ones.
constexpr std::size_t kLoadedPageConcurrency = 2;

Task<Result<std::vector<MapEntry>>> read_entries(LoadPass& pass, MapEntry page) {
  const BlockRequest request = make_page_request(pass.digest, pass.geometry, page);
  if (pass.read_page) co_return co_await pass.read_page(request, page.index);
  const Block block = CO_TRY(co_await read_full_block(pass.read_map_block, request));
  co_return list_page_entries(block, page.index);
}

// Sets the fingerprints of `requests`, which are in `page`. A boot reads few of a page's entries.
Task<Status> resolve_page(LoadPass& pass, MapEntry page, std::span<BlockRequest* const> requests) {
  if (pass.read_page) {
    const auto entries = CO_TRY(co_await read_entries(pass, page));
    for (BlockRequest* request : requests) {
      const std::uint64_t index = request->address.index;
      const auto entry = std::ranges::lower_bound(entries, index, {}, &MapEntry::index);
      if (entry != entries.end() && entry->index == index)
        request->fingerprint = entry->fingerprint;
    }
  } else {
    const Block block = CO_TRY(co_await read_full_block(
        pass.read_map_block, make_page_request(pass.digest, pass.geometry, page)));
    for (BlockRequest* request : requests)
      request->fingerprint = get_page_entry(block, request->address.index % kFingerprintsPerPage);
  }
  pass.progress_time = pass.loop.get_time();
  co_return {};
}

Task<Status> load_page(LoadPass& pass, MapEntry page) {
  const auto entries = CO_TRY(co_await read_entries(pass, page));
  pass.progress_time = pass.loop.get_time();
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
  std::vector<BlockRequest> requests;
  for (const std::uint32_t index : block_indexes) {
    if (index < geometry.get_block_count())
      requests.push_back({.address = {digest, VersionFile::kData, index}});
  }
  std::map<std::uint64_t, std::vector<BlockRequest*>> page_requests;
  for (BlockRequest& request : requests)
    page_requests[request.address.index / kFingerprintsPerPage].push_back(&request);
  if (!prefers_whole_map || geometry.get_page_count() > kMaxPrefetchedPageCount)
    std::erase_if(pages, [&](const MapEntry& page) { return !page_requests.contains(page.index); });
  CO_TRY(co_await run_until_first_error(
      loop, pages.size(), kResolvedPageConcurrency, [&](std::size_t position) {
        return resolve_page(*this, pages[position], page_requests[pages[position].index]);
      }));
  std::erase_if(requests,
                [](const BlockRequest& request) { return request.fingerprint.is_zero(); });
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
