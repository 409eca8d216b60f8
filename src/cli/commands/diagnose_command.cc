#include <fmt/format.h>
#include <sys/utsname.h>

#include "cli/admin/installation_checks.h"
#include "cli/commands/commands.h"
#include "cli/framework/output.h"
#include "common/json.h"

namespace bootcache {
namespace {

struct DiagnoseArguments {
  const Command* command = nullptr;
  InstallationOptions installation;
};

Json describe_host(const DiagnoseArguments& arguments, std::vector<DaemonReport> daemons) {
  utsname system{};
  ::uname(&system);
  Json config = Json::object();
  for (const auto& [key, setting] : arguments.command->sources.file_settings)
    config[key] = setting.values;
  std::erase_if(daemons, [&](const DaemonReport& report) {
    return report.daemon.name != arguments.installation.host_name;
  });
  return {{"release", BOOTCACHE_VERSION},
          {"kernel", system.release},
          {"core_count", get_core_count()},
          {"config", config},
          {"daemons", daemons}};
}

Task<Status> run_diagnose_command(CommandContext& context, const DiagnoseArguments& arguments) {
  const InstallationReport report = co_await check_installation(context, arguments.installation);
  Json output = describe_host(arguments, report.daemons);
  std::vector<TableRow> rows = {{"CHECK", "RESULT", "DETAIL"}};
  std::vector<std::string> failed_names;
  for (const auto& [name, finding] : report.checks) {
    const std::string& detail = finding ? *finding : finding.error().message;
    rows.push_back({name, finding ? "ok" : "FAILED", detail});
    output["checks"].push_back({{"name", name}, {"ok", finding.has_value()}, {"detail", detail}});
    if (!finding) failed_names.push_back(name);
  }
  context.print_result(output, format_table(rows));
  if (failed_names.empty()) co_return {};
  co_return make_error(ErrorCode::kFailedPrecondition, "failed checks: {}",
                       fmt::join(failed_names, ", "));
}

}  // namespace

void add_diagnose_command(CommandSet& commands) {
  auto [command, arguments] = commands.add_command(
      {.name = "diagnose",
       .summary = "Check this host's key, repository, peers, space and sockets",
       .example = "--qemu-user libvirt-qemu",
       .details = "It changes nothing. For a bug report, --json adds the system, the configuration "
                  "file and this host's metrics, but never a key."},
      run_diagnose_command);
  arguments.command = &command;
  InstallationOptions& options = arguments.installation;
  command.add_host_name_option(options.host_name);
  command.add_data_directory_option();
  command.add_run_directory_option();
  command
      .add_option("qemu-user", kTextValue, options.qemu_user,
                  "User that must reach the desktop sockets")
      .default_description = "libvirt-qemu, if it exists";
  command.add_option("min-free-space", kSizeValue, options.min_free_bytes,
                     "Free space that the data directory must have");
  command
      .add_flag("all-hosts", options.checks_all_hosts,
                "Check instead that every host could boot every current version at full speed")
      .restrict_to_command();
  command.add_json_flag();
}

}  // namespace bootcache
