#include "frontend/virtual_machine.h"

#include <algorithm>
#include <array>
#include <boost/algorithm/string/case_conv.hpp>
#include <filesystem>

namespace bootcache {
namespace {

// qemu-img, qemu-io, qemu-nbd and qemu-storage-daemon have none of these.
constexpr auto kEmulatorOptions =
    std::to_array<std::string_view>({"-enable-kvm", "-smp", "-hda", "-hdb", "-hdc", "-hdd",
                                     "-readconfig", "-nodefaults", "-nographic"});
// Other programs have these with two dashes, so only the form with one dash counts.
constexpr auto kSingleDashEmulatorOptions = std::to_array<std::string_view>(
    {"-accel", "-blockdev", "-boot", "-cdrom", "-cpu", "-device", "-display", "-drive", "-kernel",
     "-machine", "-monitor", "-netdev", "-nic", "-qmp", "-serial", "-spice", "-vga", "-vnc"});

// Whether `value` has the properties with which QEMU attaches a disk, unlike a tool's path or URI.
bool is_disk_option(std::string_view option, const std::string& value) {
  const auto has_property = [&](const std::string& prefix) {
    return value.starts_with(prefix) || value.find("," + prefix) != std::string::npos;
  };
  if (option == "-device")
    return has_property("drive=") || has_property("chardev=") || value.starts_with('{');
  return option == "-drive" &&
         (has_property("file=") || has_property("file.") || has_property("driver="));
}

bool is_emulator_path(const std::string& path) {
  const std::string name = std::filesystem::path(path).filename();
  return name.starts_with("qemu-system-") || name.starts_with("qemu-kvm") || name == "qemu" ||
         name == "kvm";
}

}  // namespace

std::optional<VirtualMachine> parse_qemu_command_line(std::span<const std::string> arguments,
                                                      const std::string& executable_path) {
  if (arguments.empty()) return std::nullopt;
  bool is_emulator = is_emulator_path(arguments.front()) || is_emulator_path(executable_path);
  VirtualMachine machine;
  for (std::size_t index = 1; index < arguments.size(); ++index) {
    std::string_view option = arguments[index];
    is_emulator |= std::ranges::count(kSingleDashEmulatorOptions, option) > 0;
    if (option.starts_with("--")) option.remove_prefix(1);
    is_emulator |= std::ranges::count(kEmulatorOptions, option) > 0;
    if (index + 1 == arguments.size()) break;
    const std::string& value = arguments[index + 1];
    is_emulator |= is_disk_option(option, value);
    if (option == "-uuid") machine.uuid = boost::to_lower_copy(value);
    if (option == "-name") {
      const std::size_t start = value.starts_with("guest=") ? value.find('=') + 1 : 0;
      machine.name = value.substr(start, value.find(',') - start);
    }
    // -loadstate is from Proxmox's QEMU.
    machine.loads_memory |= option == "-incoming" || option == "-loadvm" || option == "-loadstate";
    if (option == "-chardev" && value.starts_with("socket,id=charmonitor,")) {
      machine.is_libvirt_domain = true;
    }
  }
  if (is_emulator || machine.is_libvirt_domain || machine.loads_memory) return machine;
  return std::nullopt;
}

}  // namespace bootcache
