#include "hypervisor/qemu_arguments.h"

#include <boost/algorithm/string/replace.hpp>

namespace bootcache {

std::string escape_option_value(const std::string& value) {
  return boost::replace_all_copy(value, ",", ",,");
}

std::string format_nbd_blockdev(const DesktopInfo& desktop, bool passes_discards) {
  return fmt::format(
      "driver=nbd,node-name={},server.type=unix,server.path={},export={},reconnect-delay={},"
      "discard={}",
      kQemuBackendId, escape_option_value(desktop.socket_path), desktop.id, kReconnectDelaySeconds,
      passes_discards ? "unmap" : "ignore");
}

std::string format_sector_properties(std::uint64_t sector_size) {
  if (sector_size == kSectorSize) return "";
  return fmt::format(",logical_block_size={0},physical_block_size={0}", sector_size);
}

std::optional<std::string> find_nbd_socket_path(std::string_view blockdev) {
  constexpr std::string_view kKey = ",server.path=";
  const std::size_t offset = blockdev.find(kKey);
  if (offset == std::string_view::npos) return std::nullopt;
  std::string path;
  for (std::size_t index = offset + kKey.size(); index < blockdev.size(); ++index) {
    if (blockdev[index] == ',') {
      ++index;
      if (!blockdev.substr(index).starts_with(',')) break;
    }
    path += blockdev[index];
  }
  return path;
}

std::vector<std::string> make_qemu_arguments(const DesktopInfo& desktop,
                                             const QemuOptions& options) {
  if (desktop.settings.protocol == FrontendProtocol::kNbd) {
    // QMP's snapshot-load can omit the desktop from its device list, but fails if any device is
    // unmigratable, as virtio-crypto is. A guest does not see a PCI slot that lacks function 0.
    return {"-blockdev",
            format_nbd_blockdev(desktop),
            "-device",
            fmt::format("virtio-blk-pci,drive={},werror=stop,rerror=stop{}", kQemuBackendId,
                        format_sector_properties(options.sector_size)),
            "-object",
            "cryptodev-backend-builtin,id=bootcache-snapshot-blocker",
            "-device",
            "virtio-crypto-pci,cryptodev=bootcache-snapshot-blocker,addr=17.7"};
  }
  return {"-object",
          fmt::format("memory-backend-memfd,id=guest-memory,size={}M,share=on",
                      divide_rounding_up(options.guest_memory_bytes, kMiB)),
          "-machine",
          "memory-backend=guest-memory",
          "-chardev",
          fmt::format("socket,id={},path={},{}", kQemuBackendId,
                      escape_option_value(desktop.socket_path),
                      options.has_reconnect_ms ? "reconnect-ms=100" : "reconnect=1"),
          "-device",
          fmt::format("vhost-user-blk-pci,chardev={}", kQemuBackendId)};
}

}  // namespace bootcache
