#include <filesystem>

#include "cli/admin/agent_queries.h"
#include "cli/commands/commands.h"
#include "cli/hypervisor/libvirt_domain.h"

// libvirt reports a suspend exactly like a power-off, and a resume as "restore" followed by the
// "prepare" of a power-on. So "restore" leaves a marker file, and "prepare" resets the desktop only
// if it finds none. journal/libvirt.md has the alternatives.

namespace bootcache {
namespace {

constexpr Duration kMaxMarkerAge = 60s;
// The agent can still be closing the connection of the previous QEMU.
constexpr Duration kDisconnectTimeout = 5s;
constexpr Duration kRetryDelay = 50ms;

struct HookArguments {
  std::string domain_name;
  std::string operation;
  std::vector<std::string> ignored_arguments;
  std::string run_directory;
};

class DesktopHook {
 public:
  DesktopHook(EventLoop& loop, ControlClient agent, DomainDesktop desktop,
              const std::string& run_directory)
      : loop_(loop),
        agent_(std::move(agent)),
        desktop_(std::move(desktop)),
        marker_path_(fmt::format("{}/{}.restoring", run_directory, desktop_.id)) {}

  Task<Status> handle_restore() {
    const std::vector<DesktopInfo> desktops = CO_TRY(co_await agent_.list_desktops({desktop_.id}));
    const DesktopState state = desktops.at(0).state;
    if (state == DesktopState::kNew || state == DesktopState::kDamaged) {
      co_return make_error(ErrorCode::kFailedPrecondition,
                           "desktop {} no longer has the disk that the guest was saved with; "
                           "discard the saved state with 'virsh managedsave-remove'",
                           desktop_.id);
    }
    CO_TRY(get_posix_file_system().open_file(marker_path_, OpenMode::kCreateExclusive));
    co_return {};
  }

  // `marker_age` is the result of take_marker.
  Task<Status> handle_prepare(std::optional<Duration> marker_age) {
    if (marker_age > kMaxMarkerAge) {
      co_return make_error(
          ErrorCode::kFailedPrecondition,
          "an earlier restore of desktop {} did not finish; start or restore the guest again",
          desktop_.id);
    }
    if (marker_age) co_return {};
    const auto desktops = co_await agent_.list_desktops({desktop_.id});
    if (desktops) co_return co_await reset_desktop();
    if (desktops.error().code != ErrorCode::kNotFound) co_return Failure(desktops.error());
    CO_TRY(co_await agent_.create_desktops(
        {.ids = {desktop_.id}, .settings = desktop_.initial_settings}));
    co_return {};
  }

  // Removes the marker and returns its age, or nullopt if there is none.
  Result<std::optional<Duration>> take_marker() {
    std::error_code error;
    const auto write_time = std::filesystem::last_write_time(marker_path_, error);
    if (error == std::errc::no_such_file_or_directory) return std::nullopt;
    if (error)
      return make_system_error(error.value(), fmt::format("cannot read '{}'", marker_path_));
    TRY(get_posix_file_system().remove_file(marker_path_));
    return std::chrono::file_clock::now() - write_time;
  }

 private:
  Task<Status> reset_desktop() {
    const TimePoint deadline = loop_.get_time() + kDisconnectTimeout;
    while (true) {
      Status status = co_await agent_.reset_desktops({.ids = {desktop_.id}});
      const bool is_in_use = !status && status.error().code == ErrorCode::kFailedPrecondition;
      if (!is_in_use || loop_.get_time() > deadline) co_return status;
      co_await sleep_for(loop_, kRetryDelay);
    }
  }

  EventLoop& loop_;
  ControlClient agent_;
  DomainDesktop desktop_;
  std::string marker_path_;
};

Task<Status> run_hook_command(CommandContext& context, const HookArguments& arguments) {
  const std::string& operation = arguments.operation;
  // Any other operation must succeed: libvirt kills a running guest if "reconnect" fails.
  if (operation != "prepare" && operation != "restore" && operation != "release" &&
      operation != "migrate")
    co_return {};
  const std::string xml = CO_TRY(read_domain_xml("-"));
  const std::optional<DomainDesktop> desktop = CO_TRY(find_domain_desktop(xml));
  if (!desktop) co_return {};
  if (operation == "migrate") {
    co_return make_error(ErrorCode::kUnsupported,
                         "domain {} cannot migrate, because the writes of desktop {} are on the "
                         "source host's disk; shut it down and start it on this host",
                         arguments.domain_name, desktop->id);
  }
  ControlClient agent = make_local_client(context, arguments.run_directory);
  DesktopHook hook(context.get_loop(), std::move(agent), *desktop, arguments.run_directory);
  const std::optional<Duration> marker_age = CO_TRY(hook.take_marker());
  if (operation == "restore") co_return co_await hook.handle_restore();
  if (operation == "prepare") co_return co_await hook.handle_prepare(marker_age);
  co_return {};
}

}  // namespace

void add_libvirt_hook_command(CommandSet& commands) {
  commands.add_group("hook", "Entry points for hypervisor managers");
  auto [command, arguments] = commands.add_command(
      {.name = "hook libvirt",
       .summary = "Act as libvirt's qemu hook",
       .example = "b12-01 prepare begin - < b12-01.xml",
       .details = "It reads the domain XML from stdin. For a domain that 'desktop config' "
                  "prepared, it creates or resets the desktop at power-on, keeps it across suspend "
                  "and resume, and refuses migration. It ignores other domains."},
      run_hook_command);
  command.add_positional("DOMAIN", arguments.domain_name, "Name of the domain");
  command.add_positional("OPERATION", arguments.operation, "Such as prepare or restore");
  command.add_positional("EXTRA", arguments.ignored_arguments, "Ignored").set_required(false);
  command.add_run_directory_option(arguments.run_directory);
}

}  // namespace bootcache
