#include "repository/pins.h"

#include <fmt/format.h>

#include "common/names.h"
#include "repository/garbage_collection.h"
#include "repository/removal.h"

namespace bootcache {

Result<ImageVersion> pin_version(RepositoryWriter& writer, const ImageReference& reference,
                                 const std::string& holder) {
  if (holder.empty() || !validate_label(holder)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid holder: use 1 to {} bytes and no control characters",
                      kMaxLabelLength);
  }
  const ImageReference exact = TRY(writer.get_catalog().get_version(reference)).get_reference();
  // The pin comes first, because it stops a concurrent removal.
  TRY(writer.update_catalog([&](const Catalog& catalog) -> CatalogUpdate {
    if (TRY(catalog.get_version(exact)).pin_holders.contains(holder)) return std::nullopt;
    return PinVersionRecord{exact, holder};
  }));
  return restore_version(writer, exact);
}

Result<std::vector<std::string>> unpin_version(RepositoryWriter& writer,
                                               const ImageReference& reference,
                                               const std::optional<std::string>& holder) {
  const ImageVersion version = TRY(writer.get_catalog().get_version(reference));
  std::vector<std::string> holders;
  for (const std::string& name : version.pin_holders) {
    if (holder && name != holder) continue;
    // A full array may need this record before it can be pruned.
    TRY(run_with_reserve(writer, [&] {
      return writer.append_record(PinVersionRecord{reference, name, /*is_pinned=*/false});
    }));
    holders.push_back(name);
  }
  return holders;
}

Status check_unpinned(const ImageVersion& version) {
  if (version.pin_holders.empty()) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "it is pinned by '{}'; to release it, run `bootcache image unpin {}`",
                    fmt::join(version.pin_holders, "', '"), version.to_string());
}

}  // namespace bootcache
