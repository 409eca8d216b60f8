#include "hypervisor/guest_monitor.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/file.h>
#include <sys/syscall.h>
#include <syslog.h>
#include <unistd.h>

#include <pugixml.hpp>
#include <sstream>

#include "common/async/async.h"
#include "common/os/file_descriptor.h"
#include "common/os/file_system.h"
#include "common/os/subprocess.h"
#include "hypervisor/placeholder_disk.h"
#include "hypervisor/snapshot_blocker.h"

namespace bootcache {
namespace {

constexpr Duration kStatusPollInterval = 200ms;
constexpr Duration kStopPollInterval = 20ms;
// After this time without an agent, a report is queued. The hook has queued its own by then.
constexpr Duration kReportTimeout = 5s;
// QEMU retries a connection at most 16 s apart, but only after a request has found none.
constexpr Duration kReconnectTimeout = 17s;
constexpr Duration kVirshRetryInterval = 1s;
constexpr int kResumeAttemptCount = 3;

class GuestMonitor {
 public:
  GuestMonitor(const HookEnvironment& environment, MonitoredGuest guest)
      : environment_(environment),
        guest_(std::move(guest)),
        log_(::open(guest_.log_path.c_str(), O_RDONLY | O_CLOEXEC)),
        agent_start_time_ms_(read_agent_start_time_ms()) {}

  Task<> follow_run() {
    if (!refresh_status()) co_return;
    const int pid = status_.child("domstatus").attribute("pid").as_int();
    const FileDescriptor lock(::open(fmt::format("/proc/{}", pid).c_str(), O_RDONLY | O_CLOEXEC));
    if (::flock(lock.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) co_return;
    // The agent holds this lock too, but only while it runs.
    const Result<FileDescriptor> placeholder_lock = lock_placeholder_disk(guest_.run_directory);
    const FileDescriptor process(static_cast<int>(::syscall(SYS_pidfd_open, pid, 0)));
    // A migration or a host reboot can leave that element in the definition.
    if (read_domain_xml(guest_.definition_path).value_or("").find(kSaveNamespace) !=
        std::string::npos) {
      remove_saved_host();
    }
    block_qmp_snapshots();
    // The agent may be down by the end of a save.
    host_ = (co_await query_desktop()).value_or(DesktopInfo{}).host;
    TaskScope report_scope;
    while (refresh_status()) {
      revert_restart_action();
      expire_pending_reboot();
      block_qmp_snapshots();
      co_await add_missing_label();
      relabel_after_snapshot();
      // The loop must not wait for the agent's disk, because it would miss a snapshot meanwhile.
      if (has_unreported_label_ && report_scope.is_empty() && refresh_status()) {
        has_unreported_label_ = false;
        report_scope.spawn_task(report_new_label());
      }
      co_await resume_after_agent_restart();
      // QEMU's exit ends the wait, because the host may shut down right after a save.
      pollfd descriptor{.fd = process.get(), .events = POLLIN};
      if (!report_scope.is_empty() || ::poll(&descriptor, 1, kStatusPollInterval / 1ms) != 0)
        co_await sleep_for(environment_.loop, kStopPollInterval);
    }
    button_listener_.reset();
    blocker_update_.reset();
    if (was_saved()) co_await follow_save();
  }

 private:
  [[nodiscard]] pugi::xml_node get_domain() const {
    return status_.child("domstatus").child("domain");
  }

  // The agent creates its control socket at each start.
  [[nodiscard]] std::uint64_t read_agent_start_time_ms() const {
    return read_modification_time_ms(get_control_address(guest_.run_directory).path);
  }

  // Returns false, and keeps the last status, once the run has ended.
  bool refresh_status() {
    Result<Bytes> bytes = get_posix_file_system().read_file(guest_.status_path);
    if (!bytes) return bytes.error().code != ErrorCode::kNotFound;
    pugi::xml_document status;
    if (*bytes == status_bytes_ || !status.load_buffer(bytes->data(), bytes->size())) return true;
    const pugi::xml_node domain = status.child("domstatus").child("domain");
    // libvirt 11.3 writes the file again, without the ID, before it calls the hook for a stop.
    if (domain.attribute("id").as_int(-1) < 0) return true;
    if (domain.attribute("id").value() != guest_.domain_id) return false;
    status_ = std::move(status);
    status_bytes_ = bytes.take_value();
    return true;
  }

  [[nodiscard]] std::string format_domain_xml() const {
    std::ostringstream text;
    get_domain().print(text);
    return text.str();
  }

  [[nodiscard]] std::vector<std::string> make_virsh_command(
      const char* command, std::vector<std::string> arguments) const {
    arguments.insert(arguments.begin(),
                     {"virsh", "--connect", guest_.uri, command, get_domain().child_value("uuid")});
    return arguments;
  }

  [[nodiscard]] bool run_virsh(const char* command, std::vector<std::string> arguments = {}) const {
    return run_checked_command(make_virsh_command(command, std::move(arguments))).has_value();
  }

  void remove_saved_host() const {
    std::ignore = run_virsh("metadata", {"--config", "--uri", kSaveNamespace, "--remove"});
  }

  Task<Result<DesktopInfo>> query_desktop() {
    const std::optional<DomainDesktop> domain = CO_TRY(find_domain_desktop(format_domain_xml()));
    const std::vector ids = {domain.value_or(DomainDesktop{}).id};
    const std::vector<DesktopInfo> desktops =
        CO_TRY(co_await environment_.agent.list_desktops(ids));
    co_return desktops.at(0);
  }

  void revert_restart_action() const {
    if (!std::string_view(get_domain().child_value("on_poweroff")).ends_with("restart") ||
        !run_virsh("set-lifecycle-action", {"poweroff", "destroy", "--live"})) {
      return;
    }
    ::syslog(LOG_DAEMON | LOG_WARNING,
             "set on_poweroff of domain %s to destroy, because a restart would keep the previous "
             "user's disk",
             get_domain().child_value("name"));
  }

  // `virsh reboot` presses the power button, and libvirt then turns the next power-off into a
  // reset, however late. Only another press could cancel that, so QEMU is told to exit at a
  // power-off.
  void expire_pending_reboot() {
    const std::optional<int> exit_code =
        button_listener_ ? button_listener_->poll_exit_code() : std::nullopt;
    const bool is_pending = status_.select_node("/domstatus/fakereboot");
    if (exit_code || !is_pending) button_listener_.reset();
    const TimePoint now = environment_.loop.get_time();
    if (exit_code == 0 || !is_pending) reboot_deadline_ = now + guest_.reboot_timeout;
    // A repeated `virsh reboot` does not change the status file.
    if (is_pending && !button_listener_) {
      auto listener = Subprocess::start_process(
          {.arguments = make_virsh_command("qemu-monitor-event", {"--event", "POWERDOWN"})});
      if (listener) button_listener_ = listener.take_value();
    }
    const bool is_expired = is_pending && now >= reboot_deadline_;
    if (is_expired == exits_at_power_off_) return;
    const std::string command =
        fmt::format(R"({{"execute": "set-action", "arguments": {{"shutdown": "{}"}}}})",
                    is_expired ? "poweroff" : "pause");
    if (!run_virsh("qemu-monitor-command", {command})) return;
    exits_at_power_off_ = is_expired;
    if (!is_expired) return;
    ::syslog(LOG_DAEMON | LOG_WARNING,
             "domain %s has not rebooted within --reboot-timeout, so its next power-off is final",
             get_domain().child_value("name"));
  }

  // Each of libvirt's asynchronous jobs, except a start, may disable the blocker.
  void block_qmp_snapshots() {
    const bool has_job = status_.select_node("/domstatus/job[@async!='none' and @async!='start']");
    needs_blocker_ |= has_job;
    if (blocker_update_) {
      const std::optional<int> exit_code = blocker_update_->poll_exit_code();
      if (!exit_code) return;
      needs_blocker_ |= exit_code != 0;
      blocker_update_.reset();
    }
    const TimePoint now = environment_.loop.get_time();
    if (has_job || now < next_blocker_time_) return;
    // A job that ends between two polls changes only this time, and so does the update itself.
    const std::uint64_t time_ms = read_modification_time_ms(guest_.status_path);
    if (std::exchange(checked_status_time_ms_, time_ms) == time_ms && !needs_blocker_) return;
    if (needs_blocker_) next_blocker_time_ = now + kVirshRetryInterval;
    const auto make_command = needs_blocker_ ? make_blocker_update : make_blocker_check;
    auto update = Subprocess::start_process(
        {.arguments = make_command(guest_.uri, get_domain().child_value("uuid"))});
    needs_blocker_ = !update;
    if (update) blocker_update_ = update.take_value();
  }

  // The hook's own update fails if the daemon restarts meanwhile.
  Task<> add_missing_label() {
    if (has_label_ || environment_.loop.get_time() < next_label_time_) co_return;
    next_label_time_ = environment_.loop.get_time() + kVirshRetryInterval;
    const auto domain = find_domain_desktop(format_domain_xml()).value_or(std::nullopt);
    const auto desktops = co_await environment_.agent.list_desktops();
    if (!domain || !desktops) co_return;
    DesktopRuns runs;
    for (const DesktopInfo& desktop : *desktops) {
      if ((desktop.id == domain->id || domain->other_disk_ids.contains(desktop.id)) &&
          desktop.owner_uuid == domain->domain_uuid &&
          desktop.guest_state == GuestState::kRunning) {
        runs.emplace(desktop.id, desktop.run);
      }
    }
    if (!runs.contains(domain->id)) co_return;
    const GuestRun run = runs.extract(domain->id).mapped();
    has_label_ =
        (domain->run && domain->run->boot_id == run.boot_id && domain->run->epoch >= run.epoch) ||
        run_checked_command(make_run_label_command(guest_.uri, domain->domain_id, run, runs));
  }

  // A snapshot's memory has the run's label, so a later save must get the next epoch.
  void relabel_after_snapshot() {
    const bool has_snapshot_job = status_.select_node("/domstatus/job[@async='snapshot']");
    needs_new_label_ |= has_snapshot_job;
    if (!needs_new_label_ || has_snapshot_job) return;
    auto domain = find_domain_desktop(format_domain_xml()).value_or(std::nullopt);
    if (!domain || !domain->run) return;
    ++domain->run->epoch;
    for (auto& [id, run] : domain->other_runs) ++run.epoch;
    needs_new_label_ = !run_checked_command(make_run_label_command(guest_.uri, domain->domain_id,
                                                                   *domain->run, domain->other_runs,
                                                                   domain->snapshot_count + 1));
    has_unreported_label_ |= !needs_new_label_;
  }

  // The agent otherwise learns that label only from the stop's report, which a host crash can lose.
  Task<> report_new_label() {
    HookEnvironment environment = environment_;
    environment.daemon = nullptr;
    environment.agent_timeout = 0s;
    const HookCall call{.domain_name = get_domain().child_value("name"),
                        .operation = "started",
                        .domain_xml = format_domain_xml(),
                        .is_from_monitor = true};
    const Result<std::string> result = co_await run_libvirt_hook(environment, call);
    has_unreported_label_ |= !result && result.error().code == ErrorCode::kUnavailable;
  }

  // libvirt before 9.2 drops <reconnect>, so a request fails while the agent is down.
  Task<> resume_after_agent_restart() {
    if (!status_.select_node("/domstatus[@state='paused' and @reason='ioerror']/domain/devices/"
                             "disk/source[@protocol='nbd' and not(reconnect)]")) {
      co_return;
    }
    if (const std::uint64_t time_ms = read_agent_start_time_ms(); time_ms != agent_start_time_ms_) {
      agent_start_time_ms_ = time_ms;
      remaining_resume_count_ = kResumeAttemptCount;
      reconnect_deadline_ = environment_.loop.get_time() + kReconnectTimeout;
    }
    if (remaining_resume_count_ == 0) co_return;
    const Result<DesktopInfo> desktop = co_await query_desktop();
    const TimePoint now = environment_.loop.get_time();
    if (!desktop || (desktop->state != DesktopState::kConnected && now < reconnect_deadline_))
      co_return;
    if (run_virsh("resume")) --remaining_resume_count_;
    reconnect_deadline_ = now + kReconnectTimeout;
  }

  [[nodiscard]] bool has_managed_save() const {
    return read_save_image_header(guest_.managed_save_path).value_or(SaveImageHeader{}).is_complete;
  }

  [[nodiscard]] bool was_saved() const {
    std::optional<LoggedStop> stop =
        read_stop_from_log(fmt::format("/proc/self/fd/{}", log_.get()));
    if (!stop) stop = read_stop_from_log(guest_.log_path);
    // A full log can end with the stop of an earlier run.
    return stop && stop->reason == "saved" && stop->time_ms >= start_time_ms_;
  }

  Task<> report_save() {
    const HookCall call{.domain_name = get_domain().child_value("name"),
                        .operation = "release",
                        .shutoff_reason = "saved",
                        .domain_xml = format_domain_xml(),
                        .is_from_monitor = true,
                        .has_managed_save = has_managed_save()};
    std::ignore = co_await run_libvirt_hook(environment_, call);
  }

  Task<Result<DesktopInfo>> wait_for_agent() {
    const TimePoint deadline = environment_.loop.get_time() + kReportTimeout;
    while (true) {
      Result<DesktopInfo> desktop = co_await query_desktop();
      if (desktop || environment_.loop.get_time() >= deadline) co_return desktop;
      co_await sleep_for(environment_.loop, kStopPollInterval);
    }
  }

  Task<> follow_save() {
    const std::uint64_t image_time_ms = read_modification_time_ms(guest_.managed_save_path);
    const Result<DesktopInfo> desktop = co_await wait_for_agent();
    // Unless the hook has reported the save, the state is unknown.
    if (!desktop || desktop->guest_state == GuestState::kUnknown) co_await report_save();
    if (image_time_ms == 0 && (!desktop || desktop->guest_state != GuestState::kManagedSaved))
      co_return;
    if (desktop) host_ = desktop->host;
    // virsh waits for a migration, whose hook waits for the report below.
    auto metadata_update = Subprocess::start_process(
        {.arguments = make_virsh_command(
             "metadata", {"--config", "--uri", kSaveNamespace, "--key", "bootcache-save", "--set",
                          fmt::format("<save host='{}'/>", host_)})});
    // `virsh managedsave-define` changes that time. If the image is a later run's instead, the
    // agent ignores the report.
    while (image_time_ms != 0 && read_modification_time_ms(guest_.managed_save_path) != 0)
      co_await sleep_for(environment_.loop, kStatusPollInterval);
    if (has_managed_save()) co_return;  // It is a later run's.
    const Result<DesktopInfo> current = co_await wait_for_agent();
    if (!current || current->guest_state == GuestState::kManagedSaved) co_await report_save();
    if (metadata_update) metadata_update->wait_for_exit();
    if (!has_managed_save()) remove_saved_host();
  }

  const HookEnvironment& environment_;
  MonitoredGuest guest_;
  std::string host_;    // Empty until the agent has answered.
  FileDescriptor log_;  // It outlasts a rotation or deletion of the log.
  std::uint64_t start_time_ms_ = to_unix_milliseconds(environment_.loop.get_wall_time());
  std::uint64_t agent_start_time_ms_;
  TimePoint next_label_time_ = environment_.loop.get_time() + kVirshRetryInterval;
  bool has_label_ = false;
  bool needs_new_label_ = false;
  bool has_unreported_label_ = false;
  int remaining_resume_count_ = 0;
  TimePoint reconnect_deadline_;
  TimePoint reboot_deadline_ = environment_.loop.get_time() + guest_.reboot_timeout;
  std::optional<Subprocess>
      button_listener_;  // It exits with code 0 at a press of the power button.
  bool exits_at_power_off_ = false;
  bool needs_blocker_ = true;
  std::uint64_t checked_status_time_ms_ = 0;
  TimePoint next_blocker_time_ = environment_.loop.get_time();
  std::optional<Subprocess> blocker_update_;
  Bytes status_bytes_;
  pugi::xml_document status_;
};

}  // namespace

Task<> monitor_guest(const HookEnvironment& environment, MonitoredGuest guest) {
  GuestMonitor monitor(environment, std::move(guest));
  co_await monitor.follow_run();
}

}  // namespace bootcache
