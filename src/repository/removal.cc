#include "repository/removal.h"

#include <algorithm>

#include "common/log.h"
#include "repository/garbage_collection.h"
#include "repository/pins.h"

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

// A restore can have discarded a cancellation, and a confirmation covers only one data directory.
std::set<std::string> list_confirmed_hosts(const RepositoryWriter& writer,
                                           const ImageVersion& version) {
  std::set<std::string> names;
  if (version.removal.catalog_file_id != writer.get_catalog_file_id()) return names;
  for (const auto& [name, id] : version.removal.confirmations) {
    if (id == writer.get_catalog().get_directory_id(name)) names.insert(name);
  }
  return names;
}

UsageQuery make_version_query(const RepositoryWriter& writer, const ImageVersion& version) {
  const Catalog& catalog = writer.get_catalog();
  UsageQuery query{.agent_hosts = list_agent_hosts(catalog),
                   .position = catalog.get_position(),
                   .version = version,
                   .confirmed_host_names = list_confirmed_hosts(writer, version)};
  query.matches_digest =
      std::ranges::none_of(catalog.list_versions(), [&](const ImageVersion* other) {
        return other->digest == version.digest && !other->is_retired &&
               !other->is_removal_pending &&
               other->publish_sequence_number != version.publish_sequence_number;
      });
  for (const auto& [name, removed] : catalog.removed_hosts) {
    if (removed.is_forced && removed.host.agent_address)
      query.optional_agent_hosts.push_back(removed.host);
  }
  return query;
}

Status update_with_reserve(RepositoryWriter& writer, const auto& make_update) {
  return run_with_reserve(writer, [&] { return writer.update_catalog(make_update); });
}

Status free_released_space(RepositoryWriter& writer) {
  Status status = run_with_reserve(writer, [&] { return collect_garbage(writer); });
  if (status) reserve_catalog_space(writer);
  return status;
}

bool is_unanswered(const Status& status) {
  return !status && status.error().code == ErrorCode::kUnavailable;
}

// One attempt to remove a version.
//
// An answer counts only if it follows the retirement, which makes every agent refuse new uses. If
// some hosts are silent, the record that ends the retirement lists those that have confirmed. They
// thus refuse the version without interruption, while the others may still boot it.
class VersionRemoval {
 public:
  VersionRemoval(RepositoryWriter& writer, ConfirmUnused& confirm_unused, ImageVersion version,
                 bool overrides_assignments)
      : writer_(writer),
        confirm_unused_(confirm_unused),
        version_(std::move(version)),
        reference_(version_.get_reference()),
        overrides_assignments_(overrides_assignments) {}

  // Deletes files only if the array is full.
  Task<Result<RemovalAttempt>> run_attempt() {
    RemovalAttempt attempt{version_, co_await retire_and_remove_version()};
    const bool is_array_full = release_reserve_if_full(writer_, attempt.status);
    if (is_array_full) attempt.status = co_await retire_and_remove_version();
    if (!attempt.status) {
      const Error error = attempt.status.error();
      const Status restored = update_with_reserve(
          writer_, [&](const Catalog& catalog) { return make_restore_record(catalog, attempt); });
      if (!restored) {
        co_return make_error(error.code, "cannot remove {}: {}; restoring it also failed: {}",
                             version_.to_string(), error.message, restored.error().message);
      }
      // The removal's record was claimed before the error, or another command has removed it.
      if (!writer_.get_catalog().get_version(reference_)) attempt.status = {};
    }
    if (is_array_full && attempt.status) CO_TRY(free_released_space(writer_));
    if (is_array_full) reserve_catalog_space(writer_);
    co_return attempt;
  }

 private:
  [[nodiscard]] Result<ImageVersion> get_removable_version() const {
    const Catalog& catalog = writer_.get_catalog();
    ImageVersion version = TRY(catalog.get_version(reference_));
    TRY(check_unpinned(version));
    TRY(catalog.check_unassigned(reference_));
    // A domain that has moved has no desktop until its next power-on.
    if (const auto ids = catalog.list_assigned_desktops(reference_);
        !ids.empty() && !overrides_assignments_ && !version.removal.overrides_assignments) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "it is assigned to the domains of {} desktops, such as '{}'; if they no "
                        "longer need it, run `bootcache image remove {}`",
                        ids.size(), ids.front(), version.to_string());
    }
    if (!catalog.is_current(version)) return version;
    if (catalog.images.at(reference_.name).versions.size() == 1) {
      TRY(catalog.check_unassigned({.name = reference_.name}));
      return version;
    }
    return make_error(
        ErrorCode::kFailedPrecondition,
        "{} is the current version; promote another version, or remove the others first",
        version.to_string());
  }

  Task<Status> retire_and_remove_version() {
    // This answer proves nothing, but most refusals end here, without disturbing any boot.
    const ImageVersion initial = CO_TRY(get_removable_version());
    UsageReport report = co_await confirm_unused_(make_version_query(writer_, initial));
    answers_ = std::move(report.confirmations);
    retire_sequence_number_ = 0;
    const bool is_deferred = is_unanswered(report.status) && has_new_confirmation();
    if (!is_deferred) CO_TRY(report.status);

    CO_TRY(writer_.update_catalog([&](const Catalog& catalog) -> CatalogUpdate {
      const ImageVersion latest = TRY(get_removable_version());
      if (latest.cancel_sequence_number != version_.cancel_sequence_number)
        return make_error(ErrorCode::kFailedPrecondition, "another command cancelled its removal");
      TRY(check_hosts_are_known(catalog));
      // If this command is killed, the timer ends the retirement for the silent hosts.
      return ChangeVersionRecord{version_.image_name, version_.version, VersionChange::kRetire,
                                 is_deferred};
    }));
    const ImageVersion retired = CO_TRY(writer_.get_catalog().get_version(reference_));
    const UsageQuery query = make_version_query(writer_, retired);
    report = co_await confirm_unused_(query);
    answers_ = std::move(report.confirmations);
    if (retired.is_retired) retire_sequence_number_ = retired.retire_sequence_number;
    CO_TRY(report.status);

    co_return writer_.update_catalog([&](const Catalog& catalog) -> CatalogUpdate {
      // The answers hold only for the same agents and an uninterrupted retirement.
      const ImageVersion latest = TRY(get_removable_version());
      if (!is_retirement_intact(latest) ||
          latest.cancel_sequence_number != version_.cancel_sequence_number) {
        return make_error(ErrorCode::kFailedPrecondition,
                          "another command changed the version; repeat the command");
      }
      if (list_agent_hosts(catalog) != query.agent_hosts ||
          !std::ranges::includes(list_confirmed_hosts(writer_, latest), query.confirmed_host_names))
        return make_error(ErrorCode::kUnavailable, "another command changed the hosts");
      return ChangeVersionRecord{version_.image_name, version_.version, VersionChange::kRemove};
    });
  }

  [[nodiscard]] bool is_retirement_intact(const ImageVersion& latest) const {
    return latest.is_retired && latest.retire_sequence_number == retire_sequence_number_;
  }

  // Returns the `answers_` that would change the recorded confirmations of `latest`.
  [[nodiscard]] DirectoryIds list_changed_confirmations(const ImageVersion& latest,
                                                        bool may_add_hosts) const {
    const std::set<std::string> confirmed_names = list_confirmed_hosts(writer_, latest);
    DirectoryIds changes = answers_;
    std::erase_if(changes, [&](const auto& answer) {
      const auto& [name, id] = answer;
      if (id == 0) return !latest.removal.confirmations.contains(name);
      return !may_add_hosts || confirmed_names.contains(name) ||
             id != writer_.get_catalog().get_directory_id(name);
    });
    return changes;
  }

  [[nodiscard]] bool has_new_confirmation() const {
    const Result<ImageVersion> latest = writer_.get_catalog().get_version(reference_);
    return latest && !writer_.get_catalog().is_current(*latest) &&
           std::ranges::any_of(list_changed_confirmations(*latest, /*may_add_hosts=*/true),
                               [](const auto& answer) { return answer.second != 0; });
  }

  // Ends the retirement after a failure, and sets `attempt.is_pending`.
  CatalogUpdate make_restore_record(const Catalog& catalog, RemovalAttempt& attempt) const {
    attempt.is_pending = false;
    const Result<ImageVersion> latest = catalog.get_version(reference_);
    if (!latest) return std::nullopt;
    const bool should_defer = is_unanswered(attempt.status) &&
                              latest->cancel_sequence_number == version_.cancel_sequence_number;
    attempt.is_pending =
        !catalog.is_current(*latest) && (latest->is_removal_pending || should_defer);
    // The override covers only the assignments that this command has seen.
    const RemovalProgress progress{
        .overrides_assignments = overrides_assignments_ && should_defer &&
                                 !latest->removal.overrides_assignments &&
                                 catalog.order_serial == order_serial_,
        .confirmations =
            list_changed_confirmations(*latest, should_defer && is_retirement_intact(*latest)),
        .catalog_file_id = writer_.get_catalog_file_id()};
    const bool has_progress =
        attempt.is_pending && (progress.overrides_assignments || !progress.confirmations.empty());
    if (!latest->is_retired && latest->is_removal_pending == attempt.is_pending && !has_progress)
      return std::nullopt;
    return ChangeVersionRecord{version_.image_name, version_.version, VersionChange::kRestore,
                               attempt.is_pending,
                               has_progress ? std::optional(progress) : std::nullopt};
  }

  RepositoryWriter& writer_;
  ConfirmUnused& confirm_unused_;
  const ImageVersion version_;  // The state when the command selected it.
  const ImageReference reference_;
  const bool overrides_assignments_;
  const std::uint32_t order_serial_ = writer_.get_catalog().order_serial;
  DirectoryIds answers_;                      // UsageReport::confirmations of the last query.
  std::uint64_t retire_sequence_number_ = 0;  // Of the retirement that `answers_` follow, or 0.
};

}  // namespace

Task<Result<ImageVersion>> remove_version(RepositoryWriter& writer, ImageReference reference,
                                          ConfirmUnused confirm_unused) {
  CO_TRY(writer.refresh_catalog());
  CO_TRY(free_released_space(writer));
  const ImageVersion version = CO_TRY(writer.get_catalog().get_version(reference));
  VersionRemoval removal(writer, confirm_unused, version, /*overrides_assignments=*/true);
  const RemovalAttempt attempt = CO_TRY(co_await removal.run_attempt());
  if (attempt.status) {
    CO_TRY(free_released_space(writer));
    co_return version;
  }
  co_return make_error(attempt.status.error().code, "cannot remove {}{}: {}", version.to_string(),
                       attempt.is_pending ? " yet" : "", attempt.status.error().message);
}

Task<Result<std::vector<RemovalAttempt>>> remove_versions(RepositoryWriter& writer,
                                                          std::vector<ImageVersion> versions,
                                                          ConfirmUnused confirm_unused) {
  CO_TRY(free_released_space(writer));
  std::vector<RemovalAttempt> attempts;
  Status status;
  for (const ImageVersion& version : versions) {
    VersionRemoval removal(writer, confirm_unused, version, /*overrides_assignments=*/false);
    const Result<RemovalAttempt> attempt = co_await removal.run_attempt();
    status = attempt ? attempt->status : Failure(attempt.error());
    if (attempt && !status &&
        (status.error().code == ErrorCode::kFailedPrecondition || is_unanswered(status)))
      status = {};
    if (!status) break;
    attempts.push_back(*attempt);
  }
  // A collection reads the whole directory, so there is only one for all versions.
  Status collected;
  if (std::ranges::any_of(attempts, [](const auto& attempt) { return attempt.status.has_value(); }))
    collected = free_released_space(writer);
  CO_TRY(status);
  CO_TRY(collected);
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
    if (status) status = (co_await confirm_unused(make_version_query(writer, version))).status;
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
      const Status status = (co_await confirm_unused({.agent_hosts = {host}})).status;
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
  const UsageReport report = co_await confirm_unused(
      {.agent_hosts = {unconfirmed->second}, .position = catalog.get_position()});
  if (!report.status) co_return {};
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
