#pragma once

#include <memory>
#include <optional>

#include "array/array.h"
#include "array/array_layout.h"
#include "common/os/local_storage.h"
#include "common/runtime.h"
#include "repository/catalog/catalog_log.h"

namespace bootcache {

// A catalog read that has been pending for this long makes the repository count as hung.
inline constexpr Duration kRepositoryTimeout = 5s;

// The daemons of other hosts, which read the catalog through their own mounts.
class CatalogPeers {
 public:
  virtual ~CatalogPeers() = default;

  // Returns the frames that follow `log` in a read of the repository that started after this call.
  // It uses `log` only until it first suspends, and has its own timeout.
  virtual Task<Result<Bytes>> fetch_new_frames(const CatalogLog& log) = 0;
};

// A process's view of the catalog, which only moves forward.
class CatalogReader : public ArrayLayout {
 public:
  // The references stay valid, but their content changes whenever the calling task is suspended.
  [[nodiscard]] virtual const CatalogLog& get_log() const = 0;
  [[nodiscard]] const Catalog& get_catalog() const { return get_log().get_catalog(); }

  // Completes after this process or a peer has made a read of the catalog that started after this
  // call. Concurrent callers share reads. It waits while the repository hangs and no peer can read
  // it, and returns the error of this process's read if all fail.
  virtual Task<Status> refresh_catalog() = 0;

  // Returns an Error while this process's own repository is missing, hung or stale.
  [[nodiscard]] virtual Status get_repository_status() const = 0;

  // Completes once get_catalog().sequence_number exceeds `sequence_number`.
  virtual Task<> wait_for_change(std::uint64_t sequence_number) = 0;
};

// Reads the catalog, and then polls it in the background. With `local_storage`, it keeps a copy
// there, and starts from that copy if the array does not answer. Returns kFailedPrecondition if
// the copy has a different cluster_id than the repository.
Task<Result<std::unique_ptr<CatalogReader>>> open_catalog_reader(
    Runtime runtime, Array& array, std::optional<LocalStorage> local_storage,
    std::unique_ptr<CatalogPeers> peers = nullptr);

}  // namespace bootcache
