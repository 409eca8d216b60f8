#include "node/map_client.h"

#include "image/map_reader.h"

namespace bootcache {

std::vector<MapEntry> list_page_entries(const Block& page, std::uint64_t page_index) {
  std::vector<MapEntry> entries;
  for (std::size_t index = 0; index < kFingerprintsPerPage; ++index) {
    const Fingerprint fingerprint = get_page_entry(page, index);
    if (fingerprint.is_zero()) continue;
    entries.push_back({fingerprint, page_index * kFingerprintsPerPage + index});
  }
  return entries;
}

BlockRequest make_page_request(const ImageVersion& version, const MapEntry& page) {
  return {page.fingerprint,
          {version.digest, VersionFile::kMap,
           ImageGeometry{version.size_bytes}.get_page_file_index(page.index)}};
}

Status check_metadata_length(const BlockRequest& request, const Block& block) {
  if (block.get_bytes().size() == kBlockSize) return {};
  return make_error(ErrorCode::kCorruption, "short metadata block: {} size={}",
                    request.address.to_string(), block.get_bytes().size());
}

MapClient::MapClient(EventLoop& loop, PeerClient& peers, Ownership ownership,
                     MapClientOptions options)
    : loop_(loop), peers_(peers), ownership_(std::move(ownership)), options_(options) {}

Task<Result<std::vector<MapEntry>>> MapClient::list_pages(const ImageVersion& version) {
  const auto fetch_map_block = [&](Fingerprint fingerprint, std::uint64_t file_index) {
    return fetch_metadata_block({fingerprint, {version.digest, VersionFile::kMap, file_index}});
  };
  const std::vector<Fingerprint> fingerprints = CO_TRY(
      co_await fetch_page_fingerprints(version.digest, {version.size_bytes}, fetch_map_block));
  std::vector<MapEntry> pages;
  for (std::size_t index = 0; index < fingerprints.size(); ++index) {
    if (!fingerprints[index].is_zero()) pages.push_back({fingerprints[index], index});
  }
  co_return pages;
}

Task<Result<Block>> MapClient::fetch_metadata_block(BlockRequest request) {
  Demand demand({.urgency = options_.urgency});
  while (true) {
    const std::size_t node_index = CO_TRY(find_live_owner(request.fingerprint));
    Result<FetchedBlock> fetched =
        co_await request_with_retries<FetchedBlock>(node_index, [&](const NetworkAddress& address) {
          return peers_.fetch_block(address, request, demand);
        });
    if (!fetched && is_node_failure(fetched.error())) continue;
    if (!fetched) co_return Failure(std::move(fetched.error()));
    CO_TRY(check_metadata_length(request, fetched->block));
    co_return fetched->block;
  }
}

Result<std::size_t> MapClient::find_live_owner(const Fingerprint& fingerprint) const {
  const std::optional<std::size_t> node_index = ownership_.find_owner_index(
      fingerprint, [this](std::size_t index) { return !failed_node_indexes_.contains(index); });
  if (node_index) return *node_index;
  return make_error(ErrorCode::kUnavailable, "no node is available: {}; see 'bootcache status'",
                    last_failure_message_);
}

}  // namespace bootcache
