#include "cli/commands/commands.h"

namespace bootcache {

CommandSet make_command_set() {
  CommandSet commands;
  commands.add_group("cluster", "Create a cluster, or run one on this machine");
  commands.add_group("host", "Register, drain and remove hosts");
  commands.add_group("image", "Publish golden images and manage their versions");
  add_cluster_init_command(commands);
  add_cluster_restore_command(commands);
  add_host_commands(commands);
  add_image_publish_command(commands);
  add_image_version_commands(commands);
  add_image_removal_commands(commands);
  add_image_pin_commands(commands);
  add_image_file_commands(commands);
  add_image_warm_command(commands);
  add_image_profile_command(commands);

  commands.add_group("desktop", "Manage the desktops of this host");
  commands.add_group("boot", "Show the records of past and running boots");
  add_desktop_commands(commands);
  add_desktop_export_command(commands);
  add_boot_commands(commands);

  add_desktop_config_command(commands);
  add_libvirt_hook_command(commands);
  add_cluster_up_command(commands);
  add_daemon_commands(commands);
  add_status_command(commands);
  add_stats_command(commands);
  add_diagnose_command(commands);
  add_config_check_command(commands);
  add_key_commands(commands);
  add_generate_commands(commands);
  return commands;
}

}  // namespace bootcache
