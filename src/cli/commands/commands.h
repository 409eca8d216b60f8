#pragma once

#include "cli/framework/command.h"

namespace bootcache {

// Returns every command of the program.
CommandSet make_command_set();

// Repository administration.
void add_cluster_init_command(CommandSet& commands);
void add_cluster_restore_command(CommandSet& commands);
void add_host_commands(CommandSet& commands);
void add_image_publish_command(CommandSet& commands);
void add_image_version_commands(CommandSet& commands);
void add_image_removal_commands(CommandSet& commands);
void add_image_pin_commands(CommandSet& commands);
void add_image_file_commands(CommandSet& commands);
void add_image_warm_command(CommandSet& commands);
void add_image_profile_command(CommandSet& commands);

// Desktops and their boots.
void add_desktop_commands(CommandSet& commands);
void add_desktop_export_command(CommandSet& commands);
void add_boot_commands(CommandSet& commands);

// Daemons and operations.
void add_desktop_config_command(CommandSet& commands);
void add_libvirt_hook_command(CommandSet& commands);
void add_cluster_up_command(CommandSet& commands);
void add_daemon_commands(CommandSet& commands);
void add_status_command(CommandSet& commands);
void add_stats_command(CommandSet& commands);
void add_diagnose_command(CommandSet& commands);
void add_config_check_command(CommandSet& commands);
void add_key_commands(CommandSet& commands);
void add_generate_commands(CommandSet& commands);

}  // namespace bootcache
