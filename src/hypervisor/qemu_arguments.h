#pragma once

#include <string>
#include <vector>

#include "agent/control/control_messages.h"

namespace bootcache {

// The name of a desktop's block node or character device in QEMU.
inline constexpr const char* kQemuBackendId = "bootcache";

// How long a guest's requests wait for a stopped agent before QEMU pauses the guest.
inline constexpr int kReconnectDelaySeconds = 3600;

// Returns `value` as it is written in a list of QEMU options.
std::string escape_option_value(const std::string& value);

// Returns the value of -blockdev for an NBD desktop.
std::string format_nbd_blockdev(const DesktopInfo& desktop, bool passes_discards = true);
// Returns the socket of such a value, or nullopt for any other argument.
std::optional<std::string> find_nbd_socket_path(std::string_view blockdev);

// Returns the properties, with a leading comma, that give a -device that sector size.
std::string format_sector_properties(std::uint64_t sector_size);

struct QemuOptions {
  std::uint64_t sector_size = kSectorSize;  // vhost-user supports only the default.
  std::uint64_t guest_memory_bytes = 0;     // vhost-user needs all of it in one shared object.
  bool has_reconnect_ms = false;            // True from QEMU 9.2.
};

// Returns the arguments that attach `desktop` as a virtio disk that survives agent restarts.
std::vector<std::string> make_qemu_arguments(const DesktopInfo& desktop,
                                             const QemuOptions& options);

}  // namespace bootcache
