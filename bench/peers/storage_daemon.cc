#include "bench/peers/storage_daemon.h"

#include <absl/cleanup/cleanup.h>

#include <boost/algorithm/string/replace.hpp>
#include <filesystem>

#include "common/json.h"
#include "common/nbd_uri.h"
#include "common/os/file_system.h"

namespace bootcache::bench {

Result<StorageDaemon> StorageDaemon::start_daemon(StormContext& context, const std::string& role,
                                                  const std::string& name) {
  const std::string directory = fmt::format("{}/{}", context.data_directory, name);
  const std::string monitor_path = directory + "/qmp.sock";
  TRY(get_posix_file_system().create_directories(directory));
  const std::string character_device =
      "socket,id=qmp,server=on,wait=off,path=" + boost::replace_all_copy(monitor_path, ",", ",,");
  DaemonProcess& process = context.daemons.emplace_back(
      DaemonOptions{.role = role,
                    .name = name,
                    .arguments = {"qemu-storage-daemon", "--chardev", character_device, "--monitor",
                                  "chardev=qmp"},
                    .log_directory = context.log_directory});
  if (const Status status = process.start_process(); !status) {
    return make_error(status.error().code, "{}; --system {} needs Debian's qemu-system-common",
                      status.error().message, context.options.system);
  }
  Result<QmpClient> monitor = QmpClient::connect_to_monitor(monitor_path);
  TRY(process.wait_until_ready([&] {
    if (!monitor) monitor = QmpClient::connect_to_monitor(monitor_path);
    return monitor.has_value();
  }));

  StorageDaemon daemon(context, directory, monitor.take_value());
  const Json server_address = {{"type", "unix"},
                               {"data", {{"path", daemon.get_socket_path("nbd")}}}};
  // 0 removes the limit on connections.
  TRY(daemon.monitor_.execute_command("nbd-server-start",
                                      {{"addr", server_address}, {"max-connections", 0}}));
  return daemon;
}

Result<std::string> StorageDaemon::add_nbd_client(const StorageDaemon* server,
                                                  const WorkloadImage& image) {
  const NetworkAddress& array = context_.array_address;
  // Daemons connect over Unix sockets, because QEMU 7.2's NBD server is much slower over TCP.
  const Json address =
      server != nullptr
          ? Json{{"type", "unix"}, {"path", server->get_socket_path("nbd")}}
          : Json{{"type", "inet"}, {"host", array.host}, {"port", std::to_string(array.port)}};
  return add_node({{"driver", "nbd"},
                   {"read-only", true},
                   {"server", address},
                   {"export", get_export_name(image)}});
}

Result<std::string> StorageDaemon::add_cache(const std::string& source_node,
                                             const WorkloadImage& image) {
  const PeerOptions& options = context_.options.peers;
  const std::string cache_node = TRY(add_qcow2_node(
      source_node, image,
      {.directory = options.cache_directory,
       .creation_options = fmt::format("cluster_size={}", options.cache_cluster_bytes),
       .ignores_flushes = true}));
  // With `bottom`, the filter copies only the ranges that the cache lacks. Without it, every read
  // is a serializing request, so overlapping hits wait for each other.
  return add_node({{"driver", "copy-on-read"}, {"file", cache_node}, {"bottom", source_node}});
}

Status StorageDaemon::export_image(const std::string& node, const WorkloadImage& image) {
  return monitor_.execute_command(
      "block-export-add",
      {{"type", "nbd"}, {"id", node}, {"node-name", node}, {"name", get_export_name(image)}});
}

Result<std::string> StorageDaemon::export_overlay(const std::string& backing_node,
                                                  const WorkloadImage& image) {
  // With 4 KiB subclusters, an aligned write reads nothing from the backing node.
  const std::string node = TRY(add_qcow2_node(
      backing_node, image,
      {.directory = directory_, .creation_options = "cluster_size=128k,extended_l2=on"}));
  // The export has no iothread, because QEMU 7.2 aborts when a client of such an export leaves.
  Json export_options = {{"type", "nbd"}, {"id", node}, {"node-name", node}, {"writable", true}};
  std::string address = format_nbd_unix_uri(get_socket_path("nbd"), node);
  if (context_.options.frontend == "vhost-user") {
    address = get_socket_path(node);
    export_options.update(
        {{"type", "vhost-user-blk"}, {"addr", {{"type", "unix"}, {"path", address}}}});
  }
  TRY(monitor_.execute_command("block-export-add", export_options));
  return address;
}

std::string StorageDaemon::get_socket_path(std::string_view name) const {
  return fmt::format("{}/{}.sock", directory_, name);
}

Result<std::string> StorageDaemon::add_node(Json node_options) {
  std::string name = fmt::format("node-{}", node_count_++);
  node_options["node-name"] = name;
  TRY(monitor_.execute_command("blockdev-add", node_options));
  return name;
}

Result<std::string> StorageDaemon::add_qcow2_node(const std::string& backing_node,
                                                  const WorkloadImage& image,
                                                  const Qcow2Options& options) {
  std::string path = std::filesystem::absolute(options.directory + "/qcow2-XXXXXX");
  if (!FileDescriptor(::mkstemp(path.data())))
    return make_errno_error("cannot create a file in '{}'", options.directory);
  const absl::Cleanup unlink_file = [&] { ::unlink(path.c_str()); };
  TRY(run_checked_command({"qemu-img", "create", "-f", "qcow2", "-o",
                           options.creation_options + ",lazy_refcounts=on", path,
                           std::to_string(image.versions.front().size() * kBlockSize)}));
  return add_node(
      {{"driver", "qcow2"},
       {"backing", backing_node},
       {"overlap-check", "none"},
       {"cache", {{"no-flush", options.ignores_flushes}}},
       {"file", {{"driver", "file"}, {"filename", path}, {"aio", context_.options.peers.aio}}}});
}

}  // namespace bootcache::bench
