#include "agent/version/version_reader.h"

#include "image/map_reader.h"

namespace bootcache {

VersionReader::VersionReader(const Dependencies& dependencies, const VersionDigest& digest,
                             ImageGeometry geometry)
    : dependencies_(dependencies), digest_(digest), geometry_(geometry) {}

std::optional<Fingerprint> VersionReader::find_fingerprint(std::uint64_t block_index) const {
  if (!is_loaded_.load(std::memory_order_acquire)) return std::nullopt;
  const Fingerprint& page_fingerprint = page_fingerprints_[block_index / kFingerprintsPerPage];
  if (page_fingerprint.is_zero()) return Fingerprint{};
  const std::optional<Block> page = dependencies_.host_cache.find_block(page_fingerprint);
  if (!page || page->get_bytes().size() != kBlockSize) return std::nullopt;
  return get_page_entry(*page, block_index % kFingerprintsPerPage);
}

std::optional<Buffer> VersionReader::find_data_block(std::uint64_t offset, bool is_scan) const {
  const std::uint64_t block_index = offset / kBlockSize;
  const std::optional<Fingerprint> fingerprint = find_fingerprint(block_index);
  if (!fingerprint) return std::nullopt;
  if (fingerprint->is_zero()) return Buffer();
  MemoryCache& cache = dependencies_.host_cache;
  std::optional<Block> block = is_scan ? cache.peek_block(*fingerprint)
                                       : cache.find_block(*fingerprint, offset % kBlockSize);
  if (!block || block->get_bytes().size() != geometry_.get_block_length(block_index))
    return std::nullopt;
  return std::move(*block).take_buffer();
}

bool VersionReader::is_block_cached(std::uint64_t block_index) const {
  const std::optional<Fingerprint> fingerprint = find_fingerprint(block_index);
  return fingerprint &&
         (fingerprint->is_zero() || dependencies_.host_cache.contains_block(*fingerprint));
}

Task<Result<std::optional<FetchedBlock>>> VersionReader::fetch_data_block(std::uint64_t block_index,
                                                                          Priority priority,
                                                                          bool is_bulk) {
  std::optional<Fingerprint> fingerprint = find_fingerprint(block_index);
  if (!fingerprint) {
    const std::optional<Block> page =
        CO_TRY(co_await fetch_page(block_index / kFingerprintsPerPage, priority));
    fingerprint = page ? get_page_entry(*page, block_index % kFingerprintsPerPage) : Fingerprint{};
  }
  if (fingerprint->is_zero()) co_return std::nullopt;
  const BlockRequest request{.fingerprint = *fingerprint,
                             .address = {digest_, VersionFile::kData, block_index},
                             .is_bulk = is_bulk};
  FetchedBlock fetched = CO_TRY(
      co_await fetch_sized_block(request, geometry_.get_block_length(block_index), priority));
  co_return std::move(fetched);
}

Task<Result<Block>> VersionReader::fetch_map_block(BlockRequest request, Priority& priority) {
  co_return CO_TRY(co_await fetch_sized_block(request, kBlockSize, priority)).block;
}

Task<Result<std::vector<AllocationExtent>>> VersionReader::get_allocation(ByteRange range,
                                                                          Priority priority) {
  std::vector<AllocationExtent> extents;
  std::uint64_t offset = range.offset;
  const auto append_until_boundary = [&](std::uint64_t alignment, bool is_zero) {
    const std::uint64_t end = std::min(range.get_end(), (offset / alignment + 1) * alignment);
    append_extent(extents, {.length = end - std::exchange(offset, end), .is_zero = is_zero});
  };

  std::optional<Block> page;
  while (offset < range.get_end() && !page) {
    std::optional<Block> next_page =
        CO_TRY(co_await fetch_page(offset / kImageBytesPerPage, priority));
    page = std::move(next_page);
    if (!page) append_until_boundary(kImageBytesPerPage, /*is_zero=*/true);
  }
  const std::uint64_t page_index = offset / kImageBytesPerPage;
  while (offset < range.get_end() && offset / kImageBytesPerPage == page_index) {
    append_until_boundary(
        kBlockSize, get_page_entry(*page, offset / kBlockSize % kFingerprintsPerPage).is_zero());
  }
  co_return extents;
}

Task<Result<FetchedBlock>> VersionReader::fetch_sized_block(BlockRequest request,
                                                            std::uint64_t expected_size,
                                                            Priority& priority) {
  Demand demand(priority);
  FetchedBlock fetched = CO_TRY(co_await dependencies_.block_source.fetch_block(request, demand));
  priority.failover_duration += fetched.failover_duration;
  if (fetched.block.get_bytes().size() != expected_size) {
    co_return make_error(
        ErrorCode::kCorruption,
        "the fingerprint map names a block of the wrong size: {} expected={} actual={}",
        request.address.to_string(), expected_size, fetched.block.get_bytes().size());
  }
  co_return std::move(fetched);
}

// Concurrent callers repeat this work, but the cache coalesces their fetches.
Task<Status> VersionReader::load_page_fingerprints(Priority& priority) {
  MapBlockReader read_block = [&](BlockRequest request) {
    return fetch_map_block(request, priority);
  };
  const auto pages = CO_TRY(co_await list_map_pages(digest_, geometry_, read_block));
  if (is_loaded_) co_return {};
  page_fingerprints_.resize(geometry_.get_page_count());
  for (const MapEntry& page : pages) page_fingerprints_[page.index] = page.fingerprint;
  is_loaded_.store(true, std::memory_order_release);
  co_return Status{};
}

Task<Result<std::optional<Block>>> VersionReader::fetch_page(std::uint64_t page_index,
                                                             Priority& priority, bool is_bulk) {
  if (!is_loaded_) CO_TRY(co_await load_page_fingerprints(priority));
  const Fingerprint& fingerprint = page_fingerprints_[page_index];
  if (fingerprint.is_zero()) co_return std::nullopt;
  BlockRequest request = make_page_request(digest_, geometry_, {fingerprint, page_index});
  request.is_bulk = is_bulk;
  Block page = CO_TRY(co_await fetch_map_block(request, priority));
  co_return std::move(page);
}

}  // namespace bootcache
