#pragma once

#include <map>
#include <set>
#include <string>

#include "cluster/daemon.h"
#include "cluster/daemon_methods.h"

namespace bootcache {

// A daemon's persistent copy of the IDs of all agents' data directories. No daemon writes the
// catalog, so until a command records an ID there, only these copies remember it.
class KnownDirectories {
 public:
  // By agent, the IDs that it has reported. Two suffice to show a change.
  using IdSets = std::map<std::string, std::set<std::uint64_t>>;

  explicit KnownDirectories(const DaemonEnvironment& environment) : environment_(environment) {}

  // Loads and maintains the file in the data directory and, unless `copy_path_prefix` is empty, a
  // second one whose name follows that prefix.
  void start_storage(const std::string& copy_path_prefix = "");

  void add_exchange_method(MethodTable& methods);

  // Sends this copy to `peers`, and merges theirs into it. Returns the host names of those that
  // have answered.
  Task<std::set<std::string>> exchange_ids(std::vector<DaemonAddress> peers);

  [[nodiscard]] std::set<std::uint64_t> get_ids(const std::string& key) const;
  void merge_ids(const IdSets& id_sets);

 private:
  Task<Result<IdSets>> serve_exchange(IdSets id_sets);
  Task<> maintain_files(std::vector<std::string> paths);

  DaemonEnvironment environment_;
  EventLoop& loop_ = environment_.runtime.loop;
  IdSets id_sets_;
  WaitQueue changes_{loop_};
  Future<> load_completion_{loop_};
  TaskScope tasks_;
};

// Returns the key of the agent's IDs. IDs from before an operator accepted a new data directory do
// not count, but later ones do.
std::string make_directory_key(const Catalog& catalog, const std::string& host_name);

// A restore that loses a host's last reset changes its key. If `lost` has no ID for such a host,
// this gives it the one that its daemons have seen.
Task<> add_seen_directory_ids(EventLoop& loop, Network& network, const Catalog& backup,
                              Catalog& lost);

}  // namespace bootcache
