#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>

#include "bench/storm/product_commands.h"
#include "bench/storm/system_under_test.h"

namespace bootcache::bench {

// Puts QEMU's block layer between the replay and an agent, for kQemuFrontendNames. Each desktop has
// a measured qemu-storage-daemon, whose vhost-user export takes the place of the guest's device.
class QemuDisks {
 public:
  explicit QemuDisks(StormContext& context) : context_(context) {}
  // Removes the agents' mounts, which outlive a killed agent.
  ~QemuDisks();

  [[nodiscard]] bool is_enabled() const;
  [[nodiscard]] bool uses_files() const { return context_.options.frontend.starts_with("file"); }

  // Returns the value of an agent's --mount.
  std::string add_mount_directory(const std::string& host_name);

  // Returns the address for connect_to_disk.
  Result<std::string> create_disk(const AgentCommands& agent, const DesktopPlan& desktop);
  Status delete_disk(const DesktopPlan& desktop);

 private:
  Result<nlohmann::json> create_block_node(const AgentCommands& agent, const DesktopPlan& desktop);
  [[nodiscard]] std::string get_path(const DesktopPlan& desktop, std::string_view suffix) const;

  StormContext& context_;
  std::vector<std::string> mount_directories_;
  std::map<std::string, DaemonProcess*> processes_;  // By desktop ID.
};

}  // namespace bootcache::bench
