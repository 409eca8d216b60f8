#include "repository/removal.h"

#include <algorithm>

#include "common/log.h"
#include "repository/garbage_collection.h"

namespace bootcache {

std::vector<Host> list_agent_hosts(const Catalog& catalog) {
  std::vector<Host> agent_hosts;
  for (const auto* hosts : {&catalog.hosts, &catalog.unconfirmed_hosts}) {
    for (const auto& [name, host] : *hosts) {
      if (host.agent_address) agent_hosts.push_back(host);
    }
  }
  return agent_hosts;
}

Status check_hosts_are_known(const Catalog& catalog) {
  if (!catalog.may_lack_hosts) return {};
  return make_error(ErrorCode::kUnavailable,
                    "removals stay pending, because the restored backup may lack a newer host; add "
                    "any host that `bootcache host list` lacks, and then run `bootcache cluster "
                    "restore --confirm-hosts`");
}

namespace {

UsageQuery make_version_query(const Catalog& catalog, const ImageVersion& version) {
  UsageQuery query{.agent_hosts = list_agent_hosts(catalog),
                   .position = catalog.get_position(),
                   .version = version};
  query.matches_digest =
      std::ranges::none_of(catalog.list_versions(), [&](const ImageVersion* other) {
        return other->digest == version.digest && !other->is_retired &&
               other->publish_sequence_number != version.publish_sequence_number;
      });
  for (const auto& [name, removed] : catalog.removed_hosts) {
    if (removed.is_forced && removed.host.agent_address)
      query.optional_agent_hosts.push_back(removed.host);
  }
  return query;
}

Result<ImageVersion> get_removable_version(const Catalog& catalog,
                                           const ImageReference& reference) {
  ImageVersion version = TRY(catalog.get_version(reference));
  TRY(catalog.check_unassigned(reference));
  if (!catalog.is_current(version)) return version;
  if (catalog.images.at(reference.name).versions.size() == 1) {
    TRY(catalog.check_unassigned({.name = reference.name}));
    return version;
  }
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
    if (latest.cancel_sequence_number != version.cancel_sequence_number)
      return make_error(ErrorCode::kFailedPrecondition, "another command cancelled its removal");
    TRY(check_hosts_are_known(catalog));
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

Status update_with_reserve(RepositoryWriter& writer, const auto& make_update) {
  return run_with_reserve(writer, [&] { return writer.update_catalog(make_update); });
}

Status free_released_space(RepositoryWriter& writer) {
  Status status = run_with_reserve(writer, [&] { return collect_garbage(writer); });
  if (status) reserve_catalog_space(writer);
  return status;
}

Task<Result<RemovalAttempt>> attempt_removal(RepositoryWriter& writer, ImageVersion version,
                                             ConfirmUnused& confirm_unused) {
  RemovalAttempt attempt{version,
                         co_await retire_and_remove_version(writer, version, confirm_unused)};
  if (release_reserve_if_full(writer, attempt.status))
    attempt.status = co_await retire_and_remove_version(writer, version, confirm_unused);
  if (attempt.status) {
    CO_TRY(free_released_space(writer));
    co_return attempt;
  }
  const Error& error = attempt.status.error();
  const Status restored = update_with_reserve(writer, [&](const Catalog& catalog) -> CatalogUpdate {
    const auto latest = catalog.get_version({version.image_name, version.version});
    const bool should_defer = error.code == ErrorCode::kUnavailable && latest &&
                              latest->cancel_sequence_number == version.cancel_sequence_number;
    attempt.is_pending =
        latest && !catalog.is_current(*latest) && (latest->is_removal_pending || should_defer);
    if (!latest || (!latest->is_retired && latest->is_removal_pending == attempt.is_pending))
      return std::nullopt;
    return ChangeVersionRecord{version.image_name, version.version, VersionChange::kRestore,
                               attempt.is_pending};
  });
  if (restored) {
    // The removal's record was claimed before the error, or another command has removed it.
    if (!writer.get_catalog().get_version({version.image_name, version.version})) {
      attempt.status = {};
      CO_TRY(free_released_space(writer));
    }
    reserve_catalog_space(writer);
    co_return attempt;
  }
  co_return make_error(error.code, "cannot remove {}: {}; restoring it also failed: {}",
                       version.to_string(), error.message, restored.error().message);
}

}  // namespace

Task<Result<ImageVersion>> remove_version(RepositoryWriter& writer, ImageReference reference,
                                          ConfirmUnused confirm_unused) {
  CO_TRY(writer.refresh_catalog());
  CO_TRY(free_released_space(writer));
  const ImageVersion version = CO_TRY(writer.get_catalog().get_version(reference));
  const RemovalAttempt attempt = CO_TRY(co_await attempt_removal(writer, version, confirm_unused));
  if (attempt.status) co_return version;
  co_return make_error(attempt.status.error().code, "cannot remove {}{}: {}", version.to_string(),
                       attempt.is_pending ? " yet" : "", attempt.status.error().message);
}

Task<Result<std::vector<RemovalAttempt>>> remove_versions(RepositoryWriter& writer,
                                                          std::vector<ImageVersion> versions,
                                                          ConfirmUnused confirm_unused) {
  CO_TRY(free_released_space(writer));
  std::vector<RemovalAttempt> attempts;
  for (const ImageVersion& version : versions) {
    // A domain that has moved has no desktop until its next power-on.
    if (const auto ids =
            writer.get_catalog().list_assigned_desktops({version.image_name, version.version});
        !ids.empty()) {
      attempts.push_back(
          {version,
           make_error(ErrorCode::kFailedPrecondition,
                      "it is assigned to the domains of {} desktops, such as '{}'; if they no "
                      "longer need it, run `bootcache image remove {}`",
                      ids.size(), ids.front(), version.to_string()),
           version.is_removal_pending});
      continue;
    }
    const RemovalAttempt attempt =
        CO_TRY(co_await attempt_removal(writer, version, confirm_unused));
    if (!attempt.status && attempt.status.error().code != ErrorCode::kFailedPrecondition &&
        attempt.status.error().code != ErrorCode::kUnavailable) {
      co_return Failure(attempt.status.error());
    }
    attempts.push_back(attempt);
  }
  co_return attempts;
}

Task<Status> remove_abandoned_files(RepositoryWriter& writer, ConfirmUnused confirm_unused) {
  // On a full array, this frees space for the records below.
  CO_TRY(remove_stale_temporary_files(writer));
  const std::set<std::string> objects = CO_TRY(list_abandoned_objects(writer));
  for (const std::string& object : objects) {
    // Only the digest can match a desktop.
    const ImageVersion version{
        .image_name = "unpublished",
        .version = UINT32_MAX,
        .digest = CO_TRY(parse_fingerprint(object.substr(0, object.find('.'))))};
    Status status = check_hosts_are_known(writer.get_catalog());
    if (status) status = co_await confirm_unused(make_version_query(writer.get_catalog(), version));
    if (status) {
      status = run_with_reserve(writer, [&] { return delete_unreferenced_object(writer, object); });
      if (!status && status.error().code != ErrorCode::kNoSpace) co_return status;
    }
    if (!status) {
      log_warning("abandoned_file_kept", "path={} reason=\"{}\"", writer.get_path(object),
                  status.error().message);
    }
  }
  co_return {};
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
  TRY(update_with_reserve(writer, [&](const Catalog& catalog) -> CatalogUpdate {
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
      const Status status = co_await confirm_unused({.agent_hosts = {host}});
      if (!status && status.error().code != ErrorCode::kUnavailable) {
        co_return make_error(status.error().code, "cannot remove host '{}': {}", name,
                             status.error().message);
      }
    }
    CO_TRY(writer.append_record(RemoveHostRecord{.name = name, .is_confirmed = false}));
  }
  const auto unconfirmed = catalog.unconfirmed_hosts.find(name);
  if (unconfirmed == catalog.unconfirmed_hosts.end()) co_return {};

  // An agent that has seen its removal starts no boot, so this answer is final.
  if (!co_await confirm_unused(
          {.agent_hosts = {unconfirmed->second}, .position = catalog.get_position()}))
    co_return {};
  co_return writer.update_catalog([&](const Catalog& latest) -> CatalogUpdate {
    if (latest.hosts.contains(name)) return std::nullopt;
    return RemoveHostRecord{.name = name, .is_confirmed = true, .is_forced = false};
  });
}

Status force_host_removal(RepositoryWriter& writer, const std::string& name) {
  bool is_repetition = false;
  return update_with_reserve(writer, [&](const Catalog& catalog) -> CatalogUpdate {
    if (!catalog.unconfirmed_hosts.contains(name) && !catalog.hosts.contains(name)) {
      if (is_repetition) return std::nullopt;
      TRY(catalog.get_host(name));
    }
    is_repetition = true;
    return RemoveHostRecord{.name = name, .is_confirmed = true, .is_forced = true};
  });
}

}  // namespace bootcache
