#include "frontend/virtual_machine.h"

#include <boost/algorithm/string/case_conv.hpp>
#include <filesystem>

namespace bootcache {

std::optional<VirtualMachine> parse_qemu_command_line(std::span<const std::string> arguments) {
  if (arguments.empty()) return std::nullopt;
  const std::string program = std::filesystem::path(arguments.front()).filename();
  bool is_emulator =
      program.starts_with("qemu-system-") || program == "qemu-kvm" || program == "kvm";
  VirtualMachine machine;
  for (std::size_t index = 1; index + 1 < arguments.size(); ++index) {
    std::string_view option = arguments[index];
    if (option.starts_with("--")) option.remove_prefix(1);
    const std::string& value = arguments[index + 1];
    if (option == "-uuid") machine.uuid = boost::to_lower_copy(value);
    // -loadstate is from Proxmox's QEMU.
    machine.loads_memory |= option == "-incoming" || option == "-loadvm" || option == "-loadstate";
    is_emulator |= option == "-machine" || option == "-accel" || option == "-smp";
    if (option == "-chardev" && value.starts_with("socket,id=charmonitor,")) {
      machine.is_libvirt_domain = true;
    }
  }
  if (is_emulator || machine.is_libvirt_domain || machine.loads_memory) return machine;
  return std::nullopt;
}

}  // namespace bootcache
