#pragma once

#include <string>

#include "cluster/daemon.h"
#include "cluster/daemon_methods.h"
#include "common/async/async_mutex.h"

namespace bootcache {

// Its result is the JSON number of AgentIdentity::load_directory_id.
inline constexpr const char* kGetDirectoryIdMethod = "get_directory_id";

// Adds the method that tells an agent which process this daemon reaches under that agent's name.
void add_identify_method(MethodTable& methods, EventLoop& loop, Network& network,
                         const CatalogReader& catalog);

// A removal takes one agent's answer for all desktops of a host. That is wrong if the agent has
// another data directory than before, or if another machine runs an agent of the same name.
class AgentIdentity {
 public:
  AgentIdentity(const DaemonEnvironment& environment, const CatalogReader& catalog,
                std::string name);

  void add_methods(MethodTable& methods);

  // Asks other hosts, now and periodically, which process has this name.
  void start_checks();

  // Waits for the first check, and fails if other hosts reach another process under this name.
  Task<Status> check_owns_name();

  // Fails while any other process is known to have this name.
  [[nodiscard]] Status check_name_is_unique() const;

  // Returns the random, nonzero ID of the data directory, which the first call stores there.
  Task<Result<std::uint64_t>> load_directory_id();

 private:
  Task<> run_checks();
  // Returns whether any of `peer_count` daemons has reached a process of this name.
  Task<bool> ask_peers(std::size_t peer_count);

  DaemonEnvironment environment_;
  EventLoop& loop_;
  const CatalogReader& catalog_;
  std::string name_;
  Random random_;
  std::uint64_t instance_id_ = random_();
  bool is_duplicate_ = false;
  TimePoint duplicate_expiry_time_;  // Of the last call from a duplicate of this agent.
  Future<> first_check_{loop_};
  AsyncMutex directory_mutex_{loop_};
  std::uint64_t directory_id_ = 0;
  TaskScope tasks_;
};

}  // namespace bootcache
