#pragma once

#include <optional>

#include "array/array_layout.h"
#include "common/async/backoff.h"
#include "common/async/future.h"

namespace bootcache {

// Reads only the start of `extent`, without the page cache unless the extent is too short for that.
Task<Status> probe_extent(Array& array, ArrayExtent extent);

// Tells a fault of one block or file from a fault of this process's whole path to the repository,
// by probing the manifests of a few versions.
class RepositoryProbe {
 public:
  // Calls `on_answer` with the issue time of each read that the repository answers.
  RepositoryProbe(Runtime runtime, Array& array, ArrayLayout& layout,
                  Function<void(TimePoint)> on_answer);

  // Starts a probe, with the manifest of `digest`, unless one is in progress. Returns its result.
  Future<Status> request_probe(const VersionDigest& digest);
  // Calls request_probe, unless a probe has started recently.
  void request_periodic_probe(const VersionDigest& digest);

 private:
  Task<Status> run_probe(VersionDigest digest);
  Task<Status> probe_manifests(VersionDigest digest);
  Task<Status> probe_manifest(std::string map_object);

  Runtime runtime_;
  Array& array_;
  ArrayLayout& layout_;
  Function<void(TimePoint)> on_answer_;
  Backoff timeouts_;
  TimePoint next_probe_time_;
  std::optional<Future<Status>> result_;
  TaskScope task_;
};

}  // namespace bootcache
