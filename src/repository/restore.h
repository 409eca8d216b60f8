#pragma once

#include <span>
#include <string>
#include <vector>

#include "repository/repository_writer.h"

// Reconciles a repository that was restored from a backup with its files and with `lost_catalogs`,
// the daemons' catalogs whose records it lacks.

namespace bootcache {

// Adds the lost hosts and pins again, reserves the lost version numbers, and returns the names of
// those hosts. Idempotent.
Result<std::vector<std::string>> preserve_lost_names(RepositoryWriter& writer,
                                                     std::span<const Catalog> lost_catalogs);

// What shows that the lost catalogs have every host that was added after the backup.
enum class HostEvidence {
  kNone,
  kRunningDaemon,  // One has been polling the repository since before the backup replaced it.
  kOperator,
};

struct RestoreReport {
  std::vector<std::string> registered_hosts;
  std::vector<std::string> warnings;
  Status status;  // Names the images that have no complete version to boot.
};

// Also takes the latest addresses of the hosts, rolls back each current version that lacks a file,
// and then marks the repository as restored.
Result<RestoreReport> restore_repository(RepositoryWriter& writer,
                                         std::span<const Catalog> lost_catalogs, WallTime time,
                                         HostEvidence evidence = HostEvidence::kNone);

}  // namespace bootcache
