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
  const bool is_last_version = catalog.images.at(reference.name).versions.size() == 1;
  if (!catalog.is_current(version) || is_last_version) return version;
  return make_error(
      ErrorCode::kFailedPrecondition,
      "{} is the current version; promote another version, or remove the others first",
      version.to_string());
}

Task<Status> retire_and_remove_version(RepositoryWriter& writer, const ImageVersion& version,
                                       ConfirmUnused& confirm_unused) {
  const ImageReference reference{version.image_name, version.version};
  CO_TRY(get_removable_version(writer.get_catalog(), reference));
  // This answer proves nothing, but most refusals end here, without disturbing any boot.
  CO_TRY(co_await confirm_unused(make_version_query(writer.get_catalog(), version)));

  std::uint64_t retire_sequence_number = 0;
  CO_TRY(writer.update_catalog([&](const Catalog& catalog) -> CatalogUpdate {
    const ImageVersion latest = TRY(get_removable_version(catalog, reference));
    if (version.is_removal_pending && !latest.is_removal_pending)
      return make_error(ErrorCode::kFailedPrecondition, "its pending removal was cancelled");
    retire_sequence_number = catalog.sequence_number + 1;
    return ChangeVersionRecord{version.image_name, version.version, VersionChange::kRetire};
  }));
  const UsageQuery query = make_version_query(writer.get_catalog(), version);
  CO_TRY(co_await confirm_unused(query));

  co_return writer.update_catalog([&](const Catalog& catalog) -> CatalogUpdate {
    // The answers hold only for the same agents and an uninterrupted retirement.
    const ImageVersion latest = TRY(catalog.get_version(reference));
    if (!latest.is_retired || latest.retire_sequence_number != retire_sequence_number) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "another command changed the version; repeat the command");
    }
    if (list_agent_hosts(catalog) != query.agent_hosts)
      return make_error(ErrorCode::kUnavailable, "another command changed the hosts");
    return ChangeVersionRecord{version.image_name, version.version, VersionChange::kRemove};
  });
}

Task<Result<RemovalAttempt>> attempt_removal(RepositoryWriter& writer, ImageVersion version,
                                             ConfirmUnused& confirm_unused) {
  RemovalAttempt attempt{version,
                         co_await retire_and_remove_version(writer, version, confirm_unused)};
  if (attempt.status) {
    CO_TRY(collect_garbage(writer));
    co_return attempt;
  }
  const Error& error = attempt.status.error();
  // A removal that was pending before must not override a concurrent cancellation.
  const bool should_defer = error.code == ErrorCode::kUnavailable && !version.is_removal_pending;
  const Status restored = writer.update_catalog([&](const Catalog& catalog) -> CatalogUpdate {
    const auto latest = catalog.get_version({version.image_name, version.version});
    attempt.is_pending =
        latest && !catalog.is_current(*latest) && (latest->is_removal_pending || should_defer);
    if (!latest || (!latest->is_retired && latest->is_removal_pending == attempt.is_pending))
      return std::nullopt;
    return ChangeVersionRecord{version.image_name, version.version, VersionChange::kRestore,
                               attempt.is_pending};
  });
  if (restored) co_return attempt;
  co_return make_error(error.code, "cannot remove {}: {}; restoring it also failed: {}",
                       version.to_string(), error.message, restored.error().message);
}

}  // namespace

Task<Result<ImageVersion>> remove_version(RepositoryWriter& writer, ImageReference reference,
                                          ConfirmUnused confirm_unused) {
  CO_TRY(writer.refresh_catalog());
  const ImageVersion version = CO_TRY(writer.get_catalog().get_version(reference));
  const RemovalAttempt attempt = CO_TRY(co_await attempt_removal(writer, version, confirm_unused));
  if (attempt.status) co_return version;
  co_return make_error(attempt.status.error().code, "cannot remove {}{}: {}", version.to_string(),
                       attempt.is_pending ? " yet" : "", attempt.status.error().message);
}

Task<Result<std::vector<RemovalAttempt>>> remove_versions(RepositoryWriter& writer,
                                                          std::vector<ImageVersion> versions,
                                                          ConfirmUnused confirm_unused) {
  std::vector<RemovalAttempt> attempts;
  for (const ImageVersion& version : versions) {
    const RemovalAttempt attempt =
        CO_TRY(co_await attempt_removal(writer, version, confirm_unused));
    // Another command has removed it.
    if (!attempt.status && !writer.get_catalog().get_version({version.image_name, version.version}))
      continue;
    if (!attempt.status && attempt.status.error().code != ErrorCode::kFailedPrecondition &&
        attempt.status.error().code != ErrorCode::kUnavailable) {
      co_return Failure(attempt.status.error());
    }
    attempts.push_back(attempt);
  }
  co_return attempts;
}

Result<std::vector<ImageVersion>> list_prunable_versions(const Catalog& catalog,
                                                         const std::string& image_name,
                                                         std::size_t keep_count) {
  std::vector<ImageVersion> versions;
  for (const ImageVersion* version : catalog.list_versions()) {
    if (version->image_name == image_name) versions.push_back(*version);
  }
  if (versions.empty()) TRY(catalog.get_version({.name = image_name}));
  versions.resize(versions.size() - std::min(versions.size(), keep_count));
  std::erase_if(versions, [&](const ImageVersion& version) {
    return version.is_staged || catalog.is_current(version);
  });
  return versions;
}

Result<ImageVersion> restore_version(RepositoryWriter& writer, const ImageReference& reference) {
  TRY(writer.update_catalog([&](const Catalog& catalog) -> CatalogUpdate {
    const ImageVersion version = TRY(catalog.get_version(reference));
    if (!version.is_retired && !version.is_removal_pending) return std::nullopt;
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
