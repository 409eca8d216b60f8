#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/async/task.h"
#include "repository/repository_writer.h"

// Removals that need the agents' confirmation. The tasks block their loop on `writer`.

namespace bootcache {

// Returns the registered and unconfirmed hosts that have an agent. A removal requires their
// answers.
std::vector<Host> list_agent_hosts(const Catalog& catalog);

// Returns kUnavailable, with the remedy, if Catalog::may_lack_hosts is set.
Status check_hosts_are_known(const Catalog& catalog);

struct UsageQuery {
  std::vector<Host> agent_hosts;
  // Each agent answers only after it has applied this record and finished its pending boots.
  CatalogPosition position;
  std::optional<ImageVersion> version;  // Absent: any desktop counts.
  // No other version keeps the content, so every desktop that has booted this digest counts. A
  // restore can have given the content another name or number.
  bool matches_digest = false;
  // Hosts that were removed by force. Their desktops count, but their silence does not.
  std::vector<Host> optional_agent_hosts;
  // The same holds for these `agent_hosts`, whose earlier confirmations are still valid.
  std::set<std::string> confirmed_host_names;
};

struct UsageReport {
  // Succeeds only if every agent confirms that no desktop or pin matches. It is kFailedPrecondition
  // if one does, kUnavailable with the names of the agents that did not answer, or another error if
  // they could not be asked.
  Status status;
  // The agents that have confirmed, and that refuse the version for as long as the catalog says
  // so. An agent that uses the version, or that cannot promise that, has the ID 0.
  DirectoryIds confirmations = {};
};

using ConfirmUnused = Function<Task<UsageReport>(UsageQuery)>;

// First deletes the files that interrupted commands have left.
// Retires the version, has all agents confirm, removes it and deletes its unshared files. After a
// refusal the version is not retired. If only unanswered queries prevented the removal, it is
// pending, and the confirmations so far count for later attempts. The current version is removable
// only as the image's last, and is never pending.
Task<Result<ImageVersion>> remove_version(RepositoryWriter& writer, ImageReference reference,
                                          ConfirmUnused confirm_unused);

struct RemovalAttempt {
  ImageVersion version;  // The state before the attempt.
  Status status;
  bool is_pending = false;
};

// Like remove_version for each of `versions`, but a refusal is not an error. It leaves a version
// whose pending removal has been cancelled meanwhile, or that is assigned to a desktop, unless
// remove_version has overridden that.
Task<Result<std::vector<RemovalAttempt>>> remove_versions(RepositoryWriter& writer,
                                                          std::vector<ImageVersion> versions,
                                                          ConfirmUnused confirm_unused);

// Deletes the files of publishes that ended without a record, once all agents confirm that they
// know no such record and that no desktop has that content. Otherwise it logs a warning.
Task<Status> remove_abandoned_files(RepositoryWriter& writer, ConfirmUnused confirm_unused);

// Returns all but the newest `keep_count` versions of the image, except current and staged ones.
Result<std::vector<ImageVersion>> list_prunable_versions(const Catalog& catalog,
                                                         const std::string& image_name,
                                                         std::size_t keep_count);

// Cancels a pending removal, and the retirement that an interrupted one left. Idempotent.
Result<ImageVersion> restore_version(RepositoryWriter& writer, const ImageReference& reference);

// Removes the host unless its agent reports desktops. If the agent does not confirm afterwards, the
// host stays in Catalog::unconfirmed_hosts, so remove_version still requires its answer.
Task<Status> remove_host(RepositoryWriter& writer, std::string name, ConfirmUnused confirm_unused);

// Removes a registered or unconfirmed host without its agent's confirmation.
Status force_host_removal(RepositoryWriter& writer, const std::string& name);

}  // namespace bootcache
