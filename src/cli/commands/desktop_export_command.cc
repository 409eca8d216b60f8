#include "agent/desktop/desktop_export.h"
#include "array/array_source.h"
#include "cli/admin/agent_queries.h"
#include "cli/commands/commands.h"
#include "cli/framework/output_file.h"
#include "common/async/thread_pool.h"
#include "common/names.h"

namespace bootcache {
namespace {

struct ExportArguments {
  std::string id;
  std::string output_path;
  const Option* data_directory_option = nullptr;
};

Task<AgentLocations> find_locations(CommandContext& context, const ExportArguments& arguments) {
  if (!is_on_command_line(*arguments.data_directory_option)) {
    ControlClient client = make_local_client(context);
    Result<AgentLocations> locations = co_await client.get_locations();
    if (locations) co_return locations.take_value();
  }
  co_return AgentLocations{.storage_directory = get_storage_directory(
                               context.get_options().data_directory, DaemonRole::kAgent),
                           .repository = context.get_options().repository};
}

Task<Status> export_to_file(CommandContext& context, const AgentLocations& locations,
                            const ExportArguments& arguments, File& output) {
  const std::string& id = arguments.id;
  const Runtime runtime = context.get_runtime();
  ThreadPool executor("export", 1);
  const std::string storage_directory = CO_TRY(make_absolute_path(locations.storage_directory));
  DesktopStore store(runtime.loop,
                     get_desktop_storage({get_posix_file_system(), executor, storage_directory}),
                     id, context.get_options().run_directory);
  if (const auto record = co_await store.load_record(); !record) {
    co_return make_error(
        record.error().code,
        "cannot read desktop '{}': {}; check the ID and, if the agent is stopped, --data-directory",
        id, record.error().message);
  }
  const auto array = CO_TRY(open_array(context.get_loop(), locations.repository));
  const auto catalog = CO_TRY(
      co_await context.apply_array_timeout(open_catalog_reader(runtime, *array, std::nullopt)));
  const auto array_source = make_array_source(runtime, *array, *catalog);
  co_return co_await export_desktop(runtime, store, *array_source, CommandContext::kArrayTimeout,
                                    output);
}

Task<Status> run_export_command(CommandContext& context, const ExportArguments& arguments) {
  CO_TRY(validate_name("desktop ID", arguments.id));
  OutputFile output(arguments.output_path);
  CO_TRY(output.create_file());
  const AgentLocations locations = co_await find_locations(context, arguments);
  CO_TRY(co_await export_to_file(context, locations, arguments, output.get_file()));
  co_return output.commit_file();
}

}  // namespace

void add_desktop_export_command(CommandSet& commands) {
  auto [command, arguments] = commands.add_command(
      {.name = "desktop export",
       .summary = "Write a desktop's disk, with its writes, to a new sparse raw file",
       .example = "b12-01 b12-01.raw",
       .details =
           "It asks the agent of --run-directory where the desktop's files are. If that "
           "agent is stopped, or --data-directory is on the command line, it uses "
           "--data-directory and --repository. A running desktop is exported as its disk was "
           "at one moment, like after a power loss."},
      run_export_command);
  command.add_positional("ID", arguments.id, "The desktop's ID");
  command.add_positional("FILE", arguments.output_path, "The output file, which must not exist");
  command.add_run_directory_option();
  arguments.data_directory_option = &command.add_data_directory_option();
}

}  // namespace bootcache
