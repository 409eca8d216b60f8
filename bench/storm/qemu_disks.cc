#include "bench/storm/qemu_disks.h"

#include <algorithm>
#include <csignal>
#include <filesystem>

#include "common/json.h"
#include "common/os/file_system.h"
#include "frontend/fuse/fuse_mount.h"

namespace bootcache::bench {

QemuDisks::~QemuDisks() {
  for (const std::string& directory : mount_directories_) detach_mount(directory);
}

bool QemuDisks::is_enabled() const {
  return std::ranges::count(kQemuFrontendNames, context_.options.frontend) > 0;
}

// It is outside the data directory, whose files are evicted from the page cache.
std::string QemuDisks::add_mount_directory(const std::string& host_name) {
  return mount_directories_.emplace_back(
      fmt::format("{}/mount-{}", get_parent_directory(context_.data_directory), host_name));
}

Result<std::string> QemuDisks::create_disk(const AgentCommands& agent, const DesktopPlan& desktop) {
  Json node = TRY(create_block_node(agent, desktop));
  node["node-name"] = "disk";
  std::string socket_path = get_path(desktop, "sock");
  const std::string pid_path = get_path(desktop, "pid");
  const Json disk_export = {{"type", "vhost-user-blk"},
                            {"id", "export"},
                            {"node-name", "disk"},
                            {"writable", true},
                            {"addr", {{"type", "unix"}, {"path", socket_path}}}};
  DaemonProcess& process = context_.daemons.emplace_back(
      DaemonOptions{.role = "qemu",
                    .name = desktop.id,
                    .arguments = {"qemu-storage-daemon", "--blockdev", node.dump(), "--export",
                                  disk_export.dump(), "--pidfile", pid_path},
                    .log_directory = context_.log_directory});
  processes_[desktop.id] = &process;
  TRY(process.start_process());
  TRY(process.wait_until_ready([&] { return std::filesystem::exists(pid_path); }));
  return socket_path;
}

Status QemuDisks::delete_disk(const DesktopPlan& desktop) {
  DaemonProcess& process = *processes_.at(desktop.id);
  process.send_signal(SIGTERM);
  TRY(process.wait_for_exit());
  process.kill_process();  // Excludes it from later measurements.
  return get_posix_file_system().remove_file(get_path(desktop, "qcow2"));
}

Result<Json> QemuDisks::create_block_node(const AgentCommands& agent, const DesktopPlan& desktop) {
  if (!uses_files()) {
    TRY(agent.create_desktops(context_.workload, {&desktop, 1}));
    const std::string socket_path = fmt::format("{}/{}.sock", agent.run_directory, desktop.id);
    return Json{{"driver", "nbd"}, {"server", {{"type", "unix"}, {"path", socket_path}}}};
  }
  const std::string overlay_path = get_path(desktop, "qcow2");
  const std::string base_path =
      TRY(agent.clone_image(context_.workload.images[desktop.image_index], overlay_path));
  const auto make_file_node = [&](const std::string& path) {
    return Json{{"driver", "file"},
                {"filename", path},
                {"aio", context_.options.peers.aio},
                {"cache", {{"direct", context_.options.frontend == "file-direct"}}}};
  };
  return Json{{"driver", "qcow2"},
              {"file", make_file_node(overlay_path)},
              {"backing", {{"driver", "raw"}, {"file", make_file_node(base_path)}}}};
}

std::string QemuDisks::get_path(const DesktopPlan& desktop, std::string_view suffix) const {
  return fmt::format("{}/{}.{}", context_.data_directory, desktop.id, suffix);
}

}  // namespace bootcache::bench
