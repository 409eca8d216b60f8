#include <poll.h>
#include <sys/stat.h>

#include "agent/desktop/desktop_store.h"
#include "cli/admin/agent_queries.h"
#include "cli/admin/hook_probe.h"
#include "cli/commands/commands.h"
#include "common/async/thread_pool.h"
#include "hypervisor/guest_monitor.h"
#include "hypervisor/libvirt_domain.h"
#include "hypervisor/libvirt_hook.h"

namespace bootcache {
namespace {

struct HookArguments {
  HookCall call;
  std::vector<std::string> extra_arguments;  // The sub-operation, then the shutoff reason or "-".
  Duration agent_timeout = kDefaultAgentTimeout;
  Duration reboot_timeout = 5min;
};

// libvirt reads the hook's stderr through a pipe, which has no reader after libvirt has crashed.
bool has_caller_exited() {
  pollfd descriptor{.fd = STDERR_FILENO};
  return ::poll(&descriptor, 1, 0) > 0 && (descriptor.revents & POLLERR) != 0;
}

// Owns what a HookEnvironment refers to.
struct HookResources {
  HookResources(CommandContext& context, const HookArguments& arguments)
      : agent(make_local_client(context)),
        environment{
            .loop = context.get_loop(),
            .agent = agent,
            .desktop_storage = get_desktop_storage(
                {get_posix_file_system(), executor,
                 get_storage_directory(context.get_options().data_directory, DaemonRole::kAgent)}),
            .daemon = nullptr,
            .agent_timeout = arguments.agent_timeout} {}

  ControlClient agent;
  ThreadPool executor{"hook", 1};
  HookEnvironment environment;
};

Task<Status> handle_hook_call(CommandContext& context, const HookArguments& arguments) {
  HookCall call = arguments.call;
  if (arguments.extra_arguments.size() > 1) call.shutoff_reason = arguments.extra_arguments[1];
  call.domain_xml = CO_TRY(read_domain_xml("-"));
  HookResources resources(context, arguments);
  if (call.domain_name == kHookProbeDomain) co_return co_await answer_hook_probe(resources.agent);
  const std::unique_ptr<LibvirtDaemon> daemon = find_calling_daemon(arguments.reboot_timeout);
  resources.environment.daemon = daemon.get();
  // The start has failed, and a report without libvirt's files could mistake a resume for a
  // power-on.
  if (call.operation != "stopped" && call.operation != "release" && has_caller_exited()) {
    co_return make_error(ErrorCode::kUnavailable, "the caller of the hook has exited");
  }
  const std::string output =
      CO_TRY(co_await run_libvirt_hook(resources.environment, std::move(call)));
  fmt::print("{}", output);
  co_return {};
}

Task<Status> run_hook_command(CommandContext& context, const HookArguments& arguments) {
  const HookCall& call = arguments.call;
  // The agent's user must be able to read a queued stop. Its directory is private.
  ::umask(022);
  if (const auto& extra = arguments.extra_arguments;
      call.operation == kMonitorOperation && extra.size() == 5) {
    HookResources resources(context, arguments);
    const MonitoredGuest guest{.domain_id = call.domain_name,
                               .uri = extra[0],
                               .status_path = extra[1],
                               .log_path = extra[2],
                               .managed_save_path = extra[3],
                               .definition_path = extra[4],
                               .run_directory = context.get_options().run_directory,
                               .reboot_timeout = arguments.reboot_timeout};
    co_await monitor_guest(resources.environment, guest);
    co_return {};
  }
  if (!is_handled_operation(call.operation)) co_return {};
  const Status status = co_await handle_hook_call(context, arguments);
  // libvirt kills a running guest if "reconnect" fails.
  co_return call.operation == "reconnect" ? Status() : status;
}

}  // namespace

void add_libvirt_hook_command(CommandSet& commands) {
  commands.add_group("hook", "Entry points for hypervisor managers");
  auto [command, arguments] = commands.add_command(
      {.name = "hook libvirt",
       .summary = "Act as libvirt's qemu hook",
       .example = "b12-01 prepare begin - < b12-01.xml",
       .details = "It reads the domain XML from stdin. For a domain that 'desktop config' "
                  "prepared, it gives each power-on a clean disk, lets a saved guest resume only "
                  "on the disk that it left, and refuses clones, snapshot reverts and migration. "
                  "It ignores other domains."},
      run_hook_command);
  command.add_positional("DOMAIN", arguments.call.domain_name, "Name of the domain");
  command.add_positional("OPERATION", arguments.call.operation, "Such as prepare or restore");
  command.add_positional("EXTRA", arguments.extra_arguments, "The sub-operation and shutoff reason")
      .set_required(false);
  command.add_run_directory_option();
  command.add_data_directory_option();
  command.add_option("agent-timeout", kDurationValue, arguments.agent_timeout,
                     "How long a start waits for an agent that is not running");
  command.add_option("reboot-timeout", kDurationValue, arguments.reboot_timeout,
                     "How long a guest has to obey 'virsh reboot'; a later power-off is final");
}

}  // namespace bootcache
