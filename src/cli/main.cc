#include "array/file_server.h"
#include "cli/commands/commands.h"
#include "cli/framework/command_line.h"
#include "common/os/host_boot_id.h"
#include "common/os/socket.h"

int main(int argument_count, char** arguments) {
  bootcache::raise_file_descriptor_limit();
  bootcache::get_host_boot_id();
  bootcache::run_file_server_if_requested({arguments, arguments + argument_count});
  bootcache::CommandSet commands = bootcache::make_command_set();
  return bootcache::run_command_line(commands, {arguments, arguments + argument_count});
}
