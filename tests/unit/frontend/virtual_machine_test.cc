#include "frontend/virtual_machine.h"

#include <gtest/gtest.h>

namespace bootcache {
namespace {

std::optional<VirtualMachine> parse_arguments(const std::vector<std::string>& arguments) {
  return parse_qemu_command_line(arguments);
}

TEST(VirtualMachineTest, ToolsAndHiddenProcessesAreNotVirtualMachines) {
  EXPECT_FALSE(parse_arguments({}));
  EXPECT_FALSE(parse_arguments({"/usr/bin/qemu-img", "info", "nbd+unix:///d1"}));
  EXPECT_FALSE(parse_arguments({"qemu-storage-daemon", "--chardev", "socket,id=qmp,path=q"}));
  for (const char* option : {"--device", "--drive", "--machine", "--qmp", "--cdrom"}) {
    EXPECT_FALSE(parse_arguments({"backup", option, "nbd+unix:///?socket=d1"})) << option;
  }
}

TEST(VirtualMachineTest, EmulatorIsRecognizedUnderAnyProgramName) {
  for (const char* option : {"-drive", "-device", "-hda", "-blockdev", "-readconfig"}) {
    EXPECT_TRUE(parse_arguments({"lab-vm", option, "value"})) << option;
  }
  for (const char* value : {"file=nbd:unix:d1", "if=virtio,file.driver=nbd", "driver=nbd"}) {
    EXPECT_TRUE(parse_arguments({"lab-vm", "--drive", value})) << value;
  }
  for (const char* value : {"ide-hd,drive=d1", "vhost-user-blk,chardev=d1", R"({"drive":"d1"})"}) {
    EXPECT_TRUE(parse_arguments({"lab-vm", "--device", value})) << value;
  }
  EXPECT_TRUE(parse_arguments({"lab-vm", "nbd+unix:///d1", "-nographic"}));
  const std::vector<std::string> arguments{"lab-vm", "nbd+unix:///d1"};
  EXPECT_TRUE(parse_qemu_command_line(arguments, "/usr/bin/qemu-system-x86_64 (deleted)"));
  EXPECT_FALSE(parse_qemu_command_line(arguments, "/usr/bin/qemu-io"));
  EXPECT_FALSE(parse_arguments({"qemu-storage-daemon", "--blockdev", "nbd", "--monitor", "qmp"}));
  EXPECT_FALSE(parse_arguments({"qemu-img", "convert", "-m", "8", "nbd+unix:///d1", "d1.raw"}));
}

TEST(VirtualMachineTest, OptionsWithOneOrTwoDashesDescribeTheGuest) {
  const VirtualMachine plain = parse_arguments({"/usr/bin/kvm", "-m", "1G"}).value();
  EXPECT_FALSE(plain.is_libvirt_domain || plain.loads_memory);
  EXPECT_TRUE(parse_arguments({"qemu-system-x86_64", "--loadvm", "name"}).value().loads_memory);
  EXPECT_TRUE(parse_arguments({"/usr/bin/kvm", "-loadstate", "file"}).value().loads_memory);
  EXPECT_TRUE(parse_arguments({"/opt/emulator", "-machine", "q35"}));

  const VirtualMachine domain =
      parse_arguments({"/opt/emulator", "-uuid", "AB-CD", "-chardev", "socket,id=charmonitor,fd=9",
                       "-incoming", "defer"})
          .value();
  EXPECT_EQ(domain.uuid, "ab-cd");
  EXPECT_TRUE(domain.is_libvirt_domain && domain.loads_memory);
}

}  // namespace
}  // namespace bootcache
