#include "repository/removal.h"

#include <algorithm>

#include "repository/garbage_collection.h"

namespace bootcache {
namespace {

std::vector<Host> list_agent_hosts(const Catalog& catalog) {
  std::vector<Host> agent_hosts;
  for (const auto* hosts : {&catalog.hosts, &catalog.unconfirmed_hosts}) {
    for (const auto& [name, host] : *hosts) {
      if (host.agent_address) agent_hosts.push_back(host);
    }
  }
  return agent_hosts;
}

UsageQuery make_version_query(const Catalog& catalog, const ImageVersion& version) {
  return {list_agent_hosts(catalog), catalog.sequence_number, version};
}

Result<ImageVersion> get_removable_version(const Catalog& catalog,
                                           const ImageReference& reference) {
  ImageVersion version = TRY(catalog.get_version(reference));
  TRY(catalog.check_unassigned(version));
  const Image& image = catalog.images.at(reference.name);
  if (image.current_version != version.version || image.versions.size() == 1) return version;
  return make_error(
      ErrorCode::kFailedPrecondition,
      "{} is the current version; promote another version, or remove the others first",
      version.to_string());
}

Task<Status> retire_and_remove_version(RepositoryWriter& writer, const ImageVersion& version,
                                       ConfirmUnused& confirm_unused) {
  const ImageReference reference{version.image_name, version.version};
  // This answer proves nothing, but most refusals end here, without disturbing any boot.
  CO_TRY(co_await confirm_unused(make_version_query(writer.get_catalog(), version)));

  std::uint64_t retire_sequence_number = 0;
  CO_TRY(writer.update_catalog([&](const Catalog& catalog) -> CatalogUpdate {
    TRY(get_removable_version(catalog, reference));
    retire_sequence_number = catalog.sequence_number + 1;
    return ChangeVersionRecord{version.image_name, version.version, VersionChange::kRetire};
  }));
  const UsageQuery query = make_version_query(writer.get_catalog(), version);
  CO_TRY(co_await confirm_unused(query));

  co_return writer.update_catalog([&](const Catalog& catalog) -> CatalogUpdate {
    // The answers hold only for the same agents and an uninterrupted retirement.
    const ImageVersion latest = TRY(catalog.get_version(reference));
    if (!latest.is_retired || latest.retire_sequence_number != retire_sequence_number ||
        list_agent_hosts(catalog) != query.agent_hosts) {
      return make_error(ErrorCode::kUnavailable,
                        "another command changed the version or the hosts; repeat the command");
    }
    return ChangeVersionRecord{version.image_name, version.version, VersionChange::kRemove};
  });
}

}  // namespace

Task<Result<ImageVersion>> remove_version(RepositoryWriter& writer, ImageReference reference,
                                          ConfirmUnused confirm_unused) {
  CO_TRY(writer.refresh_catalog());
  const ImageVersion version = CO_TRY(get_removable_version(writer.get_catalog(), reference));
  if (const Status status = co_await retire_and_remove_version(writer, version, confirm_unused);
      !status) {
    const auto restored = restore_version(writer, {version.image_name, version.version});
    co_return make_error(
        status.error().code, "cannot remove {}: {}{}", version.to_string(), status.error().message,
        restored ? "" : "; undoing its retirement also failed: " + restored.error().message);
  }
  CO_TRY(collect_garbage(writer));
  co_return version;
}

Result<ImageVersion> restore_version(RepositoryWriter& writer, const ImageReference& reference) {
  TRY(writer.update_catalog([&](const Catalog& catalog) -> CatalogUpdate {
    const ImageVersion version = TRY(catalog.get_version(reference));
    if (!version.is_retired) return std::nullopt;
    return ChangeVersionRecord{version.image_name, version.version, VersionChange::kRestore};
  }));
  return writer.get_catalog().get_version(reference);
}

Task<Status> remove_host(RepositoryWriter& writer, std::string name, ConfirmUnused confirm_unused) {
  CO_TRY(writer.refresh_catalog());
  const Catalog& catalog = writer.get_catalog();
  if (catalog.hosts.contains(name) || !catalog.unconfirmed_hosts.contains(name)) {
    const Host host = CO_TRY(catalog.get_host(name));
    if (host.agent_address) {
      const Status status =
          co_await confirm_unused({{host}, catalog.sequence_number, std::nullopt});
      if (!status && status.error().code == ErrorCode::kFailedPrecondition) {
        co_return make_error(status.error().code, "cannot remove host '{}': {}", name,
                             status.error().message);
      }
    }
    CO_TRY(writer.append_record(RemoveHostRecord{.name = name, .is_confirmed = false}));
  }
  const auto unconfirmed = catalog.unconfirmed_hosts.find(name);
  if (unconfirmed == catalog.unconfirmed_hosts.end()) co_return {};

  // An agent that has seen its removal starts no boot, so this answer is final.
  if (!co_await confirm_unused({{unconfirmed->second}, catalog.sequence_number, std::nullopt})) {
    co_return {};
  }
  co_return writer.update_catalog([&](const Catalog& latest) -> CatalogUpdate {
    if (latest.hosts.contains(name)) return std::nullopt;
    return RemoveHostRecord{.name = name, .is_confirmed = true};
  });
}

}  // namespace bootcache
