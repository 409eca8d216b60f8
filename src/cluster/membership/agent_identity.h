#pragma once

#include <string>

#include "cluster/daemon.h"
#include "cluster/daemon_methods.h"
#include "cluster/membership/known_directories.h"
#include "common/async/async_mutex.h"

namespace bootcache {

// The message includes the remedy.
Failure make_replaced_directory_error(ErrorCode code, const std::string& host_name,
                                      const NetworkAddress& agent_address);

// Returns the ID of the data directory of `agent`. Returns kFailedPrecondition if `catalog` has
// another or, if it has none, other daemons have seen another that no operator has accepted.
Task<Result<std::uint64_t>> fetch_directory_id(EventLoop& loop, Network& network,
                                               const Catalog& catalog, DaemonAddress agent);

// Adds the method that tells an agent which process this daemon reaches under that agent's name.
void add_identify_method(MethodTable& methods, EventLoop& loop, Network& network,
                         const CatalogReader& catalog);

// A removal takes one agent's answer for all desktops of a host. That is wrong if the agent has
// another data directory than before, or if another machine runs an agent of the same name.
class AgentIdentity {
 public:
  AgentIdentity(const DaemonEnvironment& environment, CatalogReader& catalog, std::string name);

  void add_methods(MethodTable& methods);

  // Asks other hosts, now and periodically, which process has this name.
  void start_checks(const std::string& run_directory, Function<bool()> has_desktops);

  // Waits for the first check, and fails if other hosts reach another process under this name.
  Task<Status> check_owns_name();

  // Fails while any other process is known to have this name.
  [[nodiscard]] Status check_name_is_unique() const;

  // Returns the random, nonzero ID of the data directory, which the first call stores there.
  Task<Result<std::uint64_t>> load_directory_id();

 private:
  Task<Result<std::string>> report_directory();
  Task<> exchange_directories(std::size_t peer_count);
  // Returns false if there are other hosts, and none has answered.
  Task<bool> exchange_with_peers(std::size_t peer_count);
  std::vector<DaemonAddress> select_peers(std::size_t peer_count, std::optional<DaemonRole> role);
  Task<> run_checks();
  // Returns whether any of `peer_count` daemons has reached a process of this name.
  Task<bool> ask_peers(std::size_t peer_count);

  DaemonEnvironment environment_;
  EventLoop& loop_;
  CatalogReader& catalog_;
  std::string name_;
  Random random_;
  std::uint64_t instance_id_ = random_();
  bool is_duplicate_ = false;
  TimePoint duplicate_expiry_time_;  // Of the last call from a duplicate of this agent.
  Future<> first_check_{loop_};
  AsyncMutex directory_mutex_{loop_};
  std::uint64_t directory_id_ = 0;
  KnownDirectories known_directories_{environment_};
  Function<bool()> has_desktops_ = [] { return false; };
  TaskScope tasks_;
};

}  // namespace bootcache
