#pragma once

#include <memory>
#include <optional>

#include "array/array.h"
#include "array/array_layout.h"
#include "common/async/future.h"
#include "common/async/runtime.h"
#include "common/os/local_storage.h"
#include "repository/catalog/catalog_log.h"

namespace bootcache {

// A catalog read that has been pending for this long makes the repository count as hung.
inline constexpr Duration kRepositoryTimeout = 5s;
// A caller does not wait for the end of an older read through the peers, because it could then meet
// a second hung mount in its own.
inline constexpr Duration kMaxSharedReadAge = 250ms;
// With Catalog::has_leases, a boot may use a check that started this long before it.
inline constexpr Duration kCatalogLeaseDuration = 250ms;
// A peer may answer that check with a read that started this long before the call.
inline constexpr Duration kMaxPeerReadAge = 300ms;
// After this time, no boot uses a read from before it, so every changing command waits this long.
// The margin covers the drift of the clocks.
inline constexpr Duration kLeaseExpiryDelay = (kCatalogLeaseDuration + kMaxPeerReadAge) * 11 / 10;

// The daemons of other hosts, which read the catalog through their own mounts. They pass what they
// receive to CatalogReader::merge_peer_frames.
class CatalogPeers {
 public:
  virtual ~CatalogPeers() = default;

  // Succeeds if a peer has made a read that CatalogReader::get_max_peer_read_age allows, and that
  // has every record that this process knew. It has its own timeout.
  virtual Future<Status> request_read() = 0;

  // Succeeds if this process has every record that a majority of the agents had after this call. It
  // has its own timeout.
  virtual Future<Status> request_votes() = 0;

  // Returns whether the last read had so many successful replies that it did not wait for others.
  [[nodiscard]] virtual bool has_quorum() const = 0;

  // Asks one peer in the background for the records that it knows. Unless `is_random`, that is the
  // same one for as long as it answers, which needs only one connection.
  virtual void poll_peer(bool is_random) = 0;

  // Asks all peers for the records that they know. Later reads wait for their answers or timeouts.
  virtual void poll_all_peers() = 0;

  // Asks the daemon at `address` over a new channel.
  virtual Task<Status> fetch_known_records(NetworkAddress address) = 0;
};

// What shows that a catalog has the change of every command that has succeeded.
enum class CatalogProof { kRepository, kAgentMajority };

// A process's view of the catalog, which only moves forward.
class CatalogReader : public ArrayLayout {
 public:
  // The references stay valid, but their content changes whenever the calling task is suspended.
  [[nodiscard]] virtual const CatalogLog& get_log() const = 0;
  [[nodiscard]] const Catalog& get_catalog() const { return get_log().get_catalog(); }

  [[nodiscard]] std::vector<std::string> list_data_objects(
      const VersionDigest& digest) const override;
  [[nodiscard]] std::vector<std::string> list_map_objects() const override;

  // Returns get_log(), or the log that has replaced it through `cluster restore`. In that case
  // every refresh fails, and the next start of the daemon uses that log.
  [[nodiscard]] virtual const CatalogLog& get_newest_log() const = 0;

  // Returns the earlier logs of this daemon whose last records a restore has discarded.
  [[nodiscard]] virtual const std::vector<CatalogLog>& get_superseded_logs() const = 0;

  // Returns the position of this process's last successful read of its own repository, or zeroes
  // unless a record has been appended there since its first one.
  [[nodiscard]] virtual CatalogPosition get_repository_position() const = 0;

  // Waits at most `timeout` until the local copy has get_log(), and returns whether it
  // durably does.
  virtual Task<bool> wait_for_local_copy(Duration timeout) = 0;

  // Completes after this process and its peers have answered, failed or hung in reads that started
  // after this call. Concurrent callers share reads. A copy that lacks a known record counts as a
  // failure. It waits while the repository hangs and no peer can read it, and returns the error of
  // this process's read if all fail.
  virtual Task<Status> refresh_catalog() = 0;

  // Like refresh_catalog, but it may use a lease. With Catalog::has_outage_boots, a majority of the
  // agents replaces a refresh that fails or is slow.
  virtual Task<Result<CatalogProof>> refresh_for_boot() = 0;
  // Makes the next refresh_for_boot also find the records of commands that wait for no lease.
  virtual void discard_lease() = 0;

  // Returns how long before a call that starts now the peer's read may have started.
  [[nodiscard]] virtual Duration get_max_peer_read_age() const = 0;

  // Like refresh_from_repository, but it may return a read that started within `max_age`.
  virtual Future<Status> request_recent_read(Duration max_age) = 0;

  // Returns whether get_log() has every record that a previous process of this daemon has confirmed
  // to a command. That needs a read of the repository, because the local copy can be outdated.
  [[nodiscard]] virtual bool can_vote() const = 0;

  // Refreshes the catalog if it lacks `position`, and fails if it then still does.
  Task<Status> reach_position(CatalogPosition position);

  // Returns an Error while this process's own repository is missing, hung or stale.
  [[nodiscard]] virtual Status get_repository_status() const = 0;

  // Returns whether a read has been pending for kRepositoryTimeout.
  [[nodiscard]] virtual bool is_repository_hung() const = 0;

  // Returns how long a read of this process's own repository currently takes.
  [[nodiscard]] virtual Duration get_read_duration() const = 0;

  // Completes once get_catalog().sequence_number exceeds `sequence_number`.
  virtual Task<> wait_for_change(std::uint64_t sequence_number) = 0;

  // `peers` may be null.
  virtual void set_peers(CatalogPeers* peers) = 0;
  [[nodiscard]] virtual CatalogPeers* get_peers() const = 0;

  // Appends `frames`, which start at `offset` of a peer's log, or are a whole restored log.
  // `is_fresh` is false if the peer did not read them for this request.
  // Precondition: offset <= get_log().get_bytes().size().
  virtual Status merge_peer_frames(std::size_t offset, ByteSpan frames, bool is_fresh) = 0;
};

// The daemons among which get_array_capacity divides the array's rating.
enum class ArrayReaders { kNodes, kAgents };

// Reads the catalog, and then polls it in the background. With `local_storage`, it keeps a copy
// there and starts from it, unless `cluster restore` has run since. Returns kFailedPrecondition if
// the copy has a different cluster_id than the repository.
Task<Result<std::unique_ptr<CatalogReader>>> open_catalog_reader(
    Runtime runtime, Array& array, std::optional<LocalStorage> local_storage,
    ArrayReaders array_readers = ArrayReaders::kNodes);

}  // namespace bootcache
