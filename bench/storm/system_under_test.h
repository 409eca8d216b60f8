#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "bench/storm/daemon_network.h"
#include "bench/storm/daemon_process.h"
#include "bench/storm/storm_options.h"

namespace bootcache::bench {

// What a storm provides to the system under test. It outlives the system.
struct StormContext {
  const StormOptions& options;
  const Workload& workload;
  std::string data_directory;  // Exists, and is removed after the storm.
  std::string log_directory;
  std::string repository_directory;  // The array exports its files.
  NetworkAddress array_address;
  DaemonNetwork network;
  // The system adds and starts its processes here. The storm measures them and kills them.
  std::deque<DaemonProcess> daemons;
  std::function<Status()> discard_array_reads = {};
};

// The storage stack between the desktops and the array. Only the main thread calls it, except
// for the maintenance actions.
class SystemUnderTest {
 public:
  virtual ~SystemUnderTest() = default;

  // Creates an unwritten disk for each desktop, and returns their addresses for connect_to_disk in
  // the same order. An id may be used again after delete_disks.
  virtual Result<std::vector<std::string>> create_disks(std::span<const DesktopPlan> desktops) = 0;

  // Frees the space of the disks.
  virtual Status delete_disks(std::span<const DesktopPlan> /*desktops*/) { return {}; }

  // Returns an empty function if the disks cannot be reset during a storm.
  [[nodiscard]] virtual DiskResetFunction get_reset_function() const { return {}; }

  // If false, the replay skips writes and flushes.
  [[nodiscard]] virtual bool has_writable_disks() const { return true; }

  // Returns when the action has taken effect.
  virtual Status apply_action(Action action) {
    return make_error(ErrorCode::kInvalidArgument, "this --system does not support {}",
                      get_action_name(action));
  }

  // Returns the system's own attribution of the desktops' bytes and wait time.
  virtual Result<std::map<std::string, SourceUsage>> collect_source_usage(
      std::span<const DesktopPlan> /*desktops*/) {
    return {};
  }
};

// Starts a system and returns when it can create disks. The array is already running.
using SystemFactory = Result<std::unique_ptr<SystemUnderTest>> (*)(StormContext& context);

// Returns the systems that --system names.
const std::map<std::string, SystemFactory>& get_system_factories();

}  // namespace bootcache::bench
