#pragma once

#include <optional>
#include <span>
#include <string>

namespace bootcache {

// What the command line of a client says about the virtual machine that it runs.
struct VirtualMachine {
  std::string uuid;  // Lower case. Empty without -uuid.
  bool is_libvirt_domain = false;
  bool loads_memory = false;  // It continues a migrated, saved or snapshotted guest.
  std::string name;           // Empty without -name.
};

// Returns nullopt unless `arguments`, which include the program, are those of a QEMU emulator.
// `executable_path` is empty if it is unknown.
std::optional<VirtualMachine> parse_qemu_command_line(std::span<const std::string> arguments,
                                                      const std::string& executable_path = "");

}  // namespace bootcache
