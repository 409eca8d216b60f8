#pragma once

#include <set>
#include <vector>

#include "cluster/ownership.h"
#include "cluster/peer_client.h"
#include "common/async/async.h"
#include "image/fingerprint_map.h"

namespace bootcache {

// A non-zero block of a version's data, or a page of its map.
struct MapEntry {
  Fingerprint fingerprint;
  std::uint64_t index = 0;
};

// Returns the non-zero blocks of map page `page_index`. Precondition: it has kBlockSize bytes.
std::vector<MapEntry> list_page_entries(const Block& page, std::uint64_t page_index);

// Returns the request for the map page `page` of `version`.
BlockRequest make_page_request(const ImageVersion& version, const MapEntry& page);

// Returns kCorruption unless `block`, the result of `request`, has kBlockSize bytes.
Status check_metadata_length(const BlockRequest& request, const Block& block);

inline bool is_node_failure(const Error& error) {
  return error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kTimeout;
}

struct MapClientOptions {
  Urgency urgency = Urgency::kWarmUp;
  // One per second. A node that restarts within these attempts keeps its share.
  int max_attempt_count = 1;
};

// Reads fingerprint maps through the caches of a fixed list of nodes, so that each page is read
// from the array once. A node that keeps failing is replaced by its successors.
class MapClient {
 public:
  MapClient(EventLoop& loop, PeerClient& peers, Ownership ownership, MapClientOptions options);

  // Returns the non-zero map pages.
  Task<Result<std::vector<MapEntry>>> list_pages(const ImageVersion& version);
  // Returns a map or profile block of kBlockSize bytes.
  Task<Result<Block>> fetch_metadata_block(BlockRequest request);

  // Returns an index into get_ownership().get_nodes(), or kUnavailable.
  [[nodiscard]] Result<std::size_t> find_live_owner(const Fingerprint& fingerprint) const;

  // If the result is a node failure, the node is excluded from later requests.
  template <typename T>
  Task<Result<T>> request_with_retries(
      std::size_t node_index, Function<Task<Result<T>>(const NetworkAddress&)> send_request) {
    const ClusterNode& node = ownership_.get_nodes()[node_index];
    for (int attempt_count = 1;; ++attempt_count) {
      Result<T> result = co_await send_request(node.address);
      if (result || !is_node_failure(result.error())) co_return result;
      ++failure_count_;
      last_failure_message_ = result.error().message;
      if (attempt_count == options_.max_attempt_count) {
        failed_node_indexes_.insert(node_index);
        co_return result;
      }
      co_await sleep_for(loop_, 1s);
    }
  }

  PeerClient& get_peers() { return peers_; }
  [[nodiscard]] const Ownership& get_ownership() const { return ownership_; }
  [[nodiscard]] const std::set<std::size_t>& get_failed_node_indexes() const {
    return failed_node_indexes_;
  }
  // Of single attempts.
  [[nodiscard]] std::uint64_t get_failure_count() const { return failure_count_; }
  [[nodiscard]] const std::string& get_last_failure_message() const {
    return last_failure_message_;
  }

 private:
  EventLoop& loop_;
  PeerClient& peers_;
  Ownership ownership_;
  MapClientOptions options_;
  std::set<std::size_t> failed_node_indexes_;
  std::uint64_t failure_count_ = 0;
  std::string last_failure_message_ = "all are drained, or none is registered";
};

}  // namespace bootcache
