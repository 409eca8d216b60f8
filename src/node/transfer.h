#pragma once

#include <set>
#include <string>
#include <vector>

#include "cluster/peer/peer_client.h"
#include "common/async/async_mutex.h"
#include "common/async/future.h"
#include "node/membership.h"
#include "node/node_cache.h"
#include "node/transfer_status.h"

// Moves cached blocks to their owners in the background. A node that holds blocks of another's
// share offers their fingerprints, and the owner fetches those that it lacks before it replies. The
// holder starts the exchange, so the nodes of a cold or stable cluster transfer nothing.

namespace bootcache {

// Its result tells whether the node has any block.
inline constexpr const char* kCacheStateMethod = "get_cache_state";

// The parts of a node that both sides use. All outlive them.
struct TransferContext {
  Runtime runtime;
  Membership& membership;
  NodeCache& cache;
  PeerClient& peers;
  MethodTable& methods;
};

// Returns once the node at `owner_address` has stored those of `fingerprints` that it needs. The
// result lists those that `sender` did not deliver.
Task<Result<std::vector<Fingerprint>>> offer_blocks(PeerClient& peers, NetworkAddress owner_address,
                                                    ClusterNode sender,
                                                    std::vector<Fingerprint> fingerprints);

// Serves offer_blocks. When the node starts, it also finds out whether offers can be expected.
class TransferReceiver {
 public:
  // Has the contract of CacheCollector::admit_block.
  using AdmissionCheck = Function<Task<bool>(Fingerprint)>;

  TransferReceiver(const TransferContext& context, AdmissionCheck admit_block);

 private:
  Task<> detect_cold_cluster();
  Task<Result<std::string>> report_cache_state();
  Task<Result<std::string>> accept_offer(std::string argument);
  Task<Status> receive_block(const NetworkAddress& sender_address, Fingerprint fingerprint,
                             std::vector<Fingerprint>& undelivered_blocks);

  TransferContext context_;
  AdmissionCheck admit_block_;
  AsyncSemaphore offer_slots_;
  Counter& received_blocks_;
  TaskScope tasks_;
};

// Offers blocks when the node starts and after each change of membership, until every owner has
// accepted them. It serves fetch_transfer_status.
class TransferSender {
 public:
  TransferSender(const TransferContext& context, CatalogReader& catalog);

  // Call it for each block that the node reads from the array. If another node owns the block, it
  // gets an offer as soon as it answers.
  void record_array_read(const Fingerprint& fingerprint);

  [[nodiscard]] TransferStatus get_status() const;

 private:
  // The fingerprints that are yet to be offered, by the index of their owner.
  struct Scan {
    Ownership ownership;
    std::vector<std::vector<Fingerprint>> batches;
  };

  Task<> watch_membership();
  Task<> run_transfers();
  Task<> probe_unreachable_owners();
  Task<> offer_to_pending_owners();
  Task<> add_to_batches(Scan& scan, std::vector<Fingerprint> fingerprints);
  Task<> send_batch(Scan& scan, std::size_t owner_index);

  TransferContext context_;
  CatalogReader& catalog_;
  std::uint64_t sequence_number_ = 0;
  // Owners' names move from unreachable to pending to active, and back after a failure.
  std::set<std::string> unreachable_names_;
  std::set<std::string> pending_names_;
  std::set<std::string> active_names_;
  WaitQueue owner_added_;
  Counter& offered_blocks_;
  std::unique_ptr<Metrics::Collector> collector_;
  TaskScope tasks_;
};

}  // namespace bootcache
