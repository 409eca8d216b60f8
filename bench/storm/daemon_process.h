#pragma once

#include <functional>

#include "bench/replay/machine_sampler.h"
#include "bench/storm/daemon_monitor.h"
#include "common/os/subprocess.h"

namespace bootcache::bench {

struct DaemonOptions {
  std::string role;
  std::string name;
  std::vector<std::string> arguments;
  std::string log_directory;  // Output is appended to ROLE-NAME.log in it.
  std::uint64_t memory_limit_bytes = 0;
  std::optional<NetworkAddress> metrics_address;
};

// A measured child process that can be killed and started again. Destruction kills it.
class DaemonProcess {
 public:
  explicit DaemonProcess(DaemonOptions options);

  Status start_process();
  // Ends the measured interval, sends SIGKILL, and does not count the exit as a crash.
  void kill_process();
  // Waits for the exit that a SIGTERM has started. Fails after two minutes, or on a nonzero code.
  Status wait_for_exit();
  void send_signal(int signal_number) const;

  // Returns an error with the end of the log if the process has exited.
  Status check_running();
  // Polls `is_ready`. Fails if the process exits or two minutes pass.
  Status wait_until_ready(const std::function<bool()>& is_ready);

  // Adds the running process to the list of its role, if `pids` has one.
  void add_pid(DaemonPids& pids) const;
  [[nodiscard]] bool has_thread(std::string_view thread_name) const;

  // Does nothing between kill_process and the next start_process.
  void begin_measurement();
  // Returns the usage over all measured intervals.
  const DaemonUsage& end_measurement();

 private:
  [[nodiscard]] std::string get_log_path() const;

  DaemonOptions options_;
  DaemonMonitor monitor_;
  std::optional<Subprocess> process_;
  bool is_killed_ = false;
};

}  // namespace bootcache::bench
