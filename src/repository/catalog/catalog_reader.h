#pragma once

#include <memory>
#include <optional>

#include "array/array.h"
#include "array/array_layout.h"
#include "common/os/local_storage.h"
#include "common/runtime.h"
#include "repository/catalog/catalog.h"

namespace bootcache {

// A process's view of the catalog, which only moves forward.
class CatalogReader : public ArrayLayout {
 public:
  // The reference stays valid, but its content changes whenever the calling task is suspended.
  [[nodiscard]] virtual const Catalog& get_catalog() const = 0;

  // Completes once get_catalog().sequence_number exceeds `sequence_number`.
  virtual Task<> wait_for_change(std::uint64_t sequence_number) = 0;
};

// Reads the catalog, and then polls it in the background. With `local_storage`, it keeps a copy
// there, and starts from that copy if the array does not answer. Returns kFailedPrecondition if
// the copy has a different cluster_id than the repository.
Task<Result<std::unique_ptr<CatalogReader>>> open_catalog_reader(
    Runtime runtime, Array& array, std::optional<LocalStorage> local_storage);

}  // namespace bootcache
