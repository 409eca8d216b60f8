// The members of Desktop that apply DesktopStateMachine to hook events and to opens.

#include <absl/cleanup/cleanup.h>

#include "agent/desktop/desktop.h"
#include "agent/desktop/desktop_registry.h"
#include "common/async/async.h"
#include "common/log.h"
#include "common/os/host_boot_id.h"

namespace bootcache {
namespace {

// Shorter than the hook's timeout for one call.
constexpr Duration kPowerOnCatalogTimeout = 90s;
// QEMU closes its disk before it exits.
constexpr Duration kGuestExitTimeout = 2s;
constexpr Duration kGuestExitPollInterval = 20ms;
// libvirt calls the hook after QEMU has exited.
constexpr Duration kStopReportTimeout = 3s;
// A tool that opened the previous disk during a power-on would make that power-on fail.
constexpr Duration kToolOpenDelay = 5s;
// The kernel takes a file's times from a clock that lags by up to one tick.
constexpr Duration kFileTimeResolution = 10ms;

// A restore from backup can lose a saved guest's version, or its files.
Task<Status> check_version_exists(CatalogReader& catalog, std::string id, VersionDigest digest) {
  const auto has_version = [&] {
    const Catalog& known = catalog.get_catalog();
    return known.find_version(digest) != nullptr &&
           std::ranges::count(known.incomplete_digests, digest) == 0;
  };
  if (!has_version()) CO_TRY(co_await catalog.refresh_catalog());
  if (has_version()) co_return {};
  co_return make_error(
      ErrorCode::kFailedPrecondition,
      "the repository lacks the version of desktop '{}' with digest={}; publish the "
      "same disk again before resuming its guest",
      id, digest.to_hex());
}

}  // namespace

Task<Result<DesktopInfo>> Desktop::handle_guest_event(GuestEvent event) {
  CO_TRY(co_await ensure_record());
  {
    const AsyncMutex::Lock lock = co_await state_mutex_.acquire_lock();
    CO_TRY(co_await apply_queued_stops());
  }
  Task<Status> task = event.is_stop()                          ? record_guest_stop(event)
                      : event.is_prepare()                     ? prepare_start(event)
                      : event.type == GuestEventType::kRestore ? announce_resume(event)
                                                               : record_guest_start(event);
  CO_TRY(co_await task);
  co_return co_await get_info();
}

DesktopStateMachine Desktop::get_state(const DesktopRecord& record) const {
  const ClientIdentity& process = record.ownership.process;
  return {id_,
          record,
          {.time = loop_.get_wall_time(),
           .host_boot_id = get_host_boot_id(),
           .is_process_alive = process.pid != 0 && context_.frontend.is_client_alive(process),
           .has_unreported_guest = clients_.has_unreported_guest()}};
}

bool Desktop::is_guest_process_alive() const {
  return record_ && record_->ownership.process.pid != 0 &&
         context_.frontend.is_client_alive(record_->ownership.process);
}

bool Desktop::is_guest_running() const {
  if (!record_->ownership.is_active()) return false;
  return record_->ownership.process.pid != 0 ? is_guest_process_alive()
                                             : !clients_.list_clients().empty();
}

Task<> Desktop::wait_for_guest_exit() {
  const TimePoint deadline = loop_.get_time() + kGuestExitTimeout;
  while (is_guest_process_alive() && loop_.get_time() < deadline) {
    co_await sleep_for(loop_, kGuestExitPollInterval);
  }
}

// The stop of a guest that has just closed its disk may be a save.
Task<> Desktop::wait_for_stop_report() {
  const auto expects_report = [this] {
    return record_ && record_->ownership.is_active() &&
           record_->ownership.save_reporting != SaveReporting::kCannotBeSaved;
  };
  while (expects_report() && !clients_.has_connection() && last_disconnect_time_ &&
         loop_.get_time() < *last_disconnect_time_ + kStopReportTimeout) {
    co_await sleep_for(loop_, kGuestExitPollInterval);
  }
}

Task<Result<bool>> Desktop::has_started_guest(ClientIdentity process) {
  co_return record_ && record_->ownership.process == process &&
      (record_->ownership.has_started || record_->ownership.state == GuestState::kRunning);
}

Task<bool> Desktop::runs_guest_of_other_desktop(ClientIdentity process) {
  return run_on_main_loop(context_.registry->is_started_guest(std::move(process)));
}

// libvirt starts only QEMU, so a visible process of another program is then a tool.
bool Desktop::may_be_announced_guest(const ClientIdentity& client) const {
  return client.is_hidden() || is_announced_without_libvirt_;
}

// Neither a power-on nor its reversal can change the boot while another client has a device.
Task<> Desktop::wait_for_pending_start(ClientIdentity client, bool is_virtual_machine) {
  const auto awaits_power_on = [this] { return record_ && get_state().awaits_power_on(); };
  const bool may_be_guest = is_virtual_machine || may_be_announced_guest(client);
  while (!may_be_guest && !is_stopping_ && awaits_power_on() && announcement_time_ &&
         loop_.get_time() < *announcement_time_ + kToolOpenDelay) {
    co_await sleep_for(loop_, kGuestExitPollInterval);
  }
  if (disk_.has_device() &&
      ((may_be_guest && awaits_power_on()) || (record_ && get_state().has_failed_power_on()))) {
    co_await clients_.wait_for_disconnect(/*ignored_connection_count=*/1);
  }
}

bool Desktop::has_guest_connection() const {
  return record_ && record_->ownership.process.pid != 0 &&
         std::ranges::count(clients_.list_clients(), record_->ownership.process) > 0;
}

// Stores whether the guest's process has closed the disk. Precondition: `state_mutex_` is locked.
Task<Status> Desktop::record_guest_connection() {
  DesktopOwnership ownership = record_->ownership;
  const bool is_connected = has_guest_connection();
  const absl::Cleanup finish_disconnect = [this] {
    is_guest_disconnect_pending_ = is_guest_connected_ && !has_guest_connection();
  };
  is_guest_connected_ = ownership.process.pid != 0 && (is_guest_connected_ || is_connected);
  if (!is_guest_connected_) co_return {};
  ownership.has_disconnected = !is_connected;
  if (is_connected) co_return co_await update_ownership(std::move(ownership));
  if (last_write_time_ && ownership.state == GuestState::kRunning) {
    const Duration age = loop_.get_time() - *last_write_time_ + kFileTimeResolution;
    ownership.min_image_time_ms = to_unix_milliseconds(loop_.get_wall_time() - age);
  }
  const std::uint32_t order_serial = co_await estimate_latest_order_serial();
  CO_TRY(co_await update_ownership(std::move(ownership), order_serial));
  is_guest_connected_ = false;
  co_return {};
}

// Records a save that only libvirt's log shows. Precondition: `state_mutex_` is locked.
Task<Status> Desktop::apply_logged_save(GuestEvent event) {
  if (!get_state().has_logged_save(event)) co_return {};
  event.type = GuestEventType::kReleased;
  event.stop_reason = StopReason::kSave;
  co_return co_await apply_guest_stop(std::move(event));
}

Failure Desktop::make_guest_running_error() const {
  return make_error(ErrorCode::kFailedPrecondition,
                    "desktop '{}' is in use by the virtual machine in process {}; stop that "
                    "process first, or give each virtual machine its own desktop",
                    id_, record_->ownership.process.pid);
}

Task<Status> Desktop::update_ownership(DesktopOwnership ownership,
                                       std::uint32_t deferred_order_serial) {
  DesktopRecord record = *record_;
  const GuestState previous_state = record.ownership.state;
  record.ownership = std::move(ownership);
  if (record.ownership == record_->ownership && disk_.is_record_durable() &&
      deferred_order_serial <= record.deferred_order_serial) {
    co_return {};
  }
  record.deferred_order_serial = std::max(record.deferred_order_serial, deferred_order_serial);
  if (record.ownership.state != GuestState::kStarting) record.replaced_boot.reset();
  CO_TRY(co_await disk_.commit_record(std::move(record)));
  if (record_->ownership.state != previous_state) {
    log_debug("desktop_guest_state_changed", "desktop={} state={} owner={} epoch={}", id_,
              kGuestStateNames[static_cast<std::size_t>(record_->ownership.state)],
              record_->ownership.owner_uuid, record_->ownership.epoch);
  }
  co_return {};
}

Task<Status> Desktop::announce_start(const GuestEvent& event, AnnouncedStart::Step step) {
  announcement_time_ = loop_.get_time();
  is_announced_without_libvirt_ = !event.logged_stop_reason;
  return update_ownership(get_state().announce_start(event, step));
}

Task<Status> Desktop::announce_resume(GuestEvent event) {
  CO_TRY(get_state().check_owner(event));
  co_await wait_for_guest_exit();
  const AsyncMutex::Lock lock = co_await state_mutex_.acquire_lock();
  CO_TRY(check_record());
  CO_TRY(get_state().check_owner(event));
  if (is_guest_running()) co_return make_guest_running_error();
  // libvirt calls the hook before it refuses to restore a running domain. Until that guest writes,
  // its image stays valid, and a hidden one that has yet to reconnect is not a listed client.
  if (record_->ownership.state == GuestState::kResuming && record_->ownership.has_started &&
      clients_.may_reconnect()) {
    co_return make_hidden_client_error();
  }
  CO_TRY(get_state().check_resume(event));
  CO_TRY(co_await run_on_main_loop(
      check_version_exists(context_.catalog, id_, record_->boot->digest)));
  CO_TRY(co_await recover_files());
  co_return co_await announce_start(event, AnnouncedStart::Step::kRestore);
}

Task<Status> Desktop::prepare_start(GuestEvent event) {
  using enum AnnouncedStart::Step;
  has_missed_hook_ = false;
  AsyncMutex::Lock lock = co_await state_mutex_.acquire_lock();
  CO_TRY(check_record());
  CO_TRY(get_state().check_owner(event));
  // A tool may have opened the disk since kPrepare.
  if (event.type == GuestEventType::kStart && record_->ownership.owner_uuid == event.domain_uuid &&
      get_state().expects_guest()) {
    co_return {};
  }
  if (get_state().continues_restore(event)) co_return co_await announce_start(event, kResume);
  lock.reset();
  // QEMU's open has a short timeout, so libvirt waits for the array here.
  if (event.type == GuestEventType::kPrepare && event.logged_stop_reason) {
    const TimePoint deadline = loop_.get_time() + kPowerOnCatalogTimeout;
    const bool names_version = co_await powers_on_named_version(event);
    std::ignore = co_await wait_for_orders(/*must_read=*/true, [&] {
      return names_version || is_stopping_ || loop_.get_time() >= deadline;
    });
    if (is_stopping_) co_return make_error(ErrorCode::kUnavailable, "the agent is stopping");
  }
  lock = CO_TRY(co_await lock_unused_desktop(/*is_forced=*/false, /*is_power_on=*/true));
  CO_TRY(check_record());
  CO_TRY(get_state().check_owner(event));
  CO_TRY(co_await apply_logged_save(event));
  CO_TRY(get_state().check_power_on(event));
  CO_TRY(co_await revert_unused_boot());
  CO_TRY(co_await adopt_configured_settings(event));
  co_return co_await announce_start(event, kPowerOn);
}

Task<Status> Desktop::record_guest_start(GuestEvent event) {
  if (event.is_from_monitor) {
    const AsyncMutex::Lock lock = co_await state_mutex_.acquire_lock();
    CO_TRY(check_record());
    co_return co_await update_ownership(get_state().apply_new_label(event));
  }
  if (!record_->ownership.is_active()) co_await clients_.wait_for_disconnect();
  const AsyncMutex::Lock lock = co_await state_mutex_.acquire_lock();
  CO_TRY(check_record());
  CO_TRY(get_state().check_owner(event));
  if (event.loads_foreign_memory) co_return get_state().make_unannounced_resume_error();
  // QEMU has normally opened the disk by now.
  if (!record_->ownership.is_active()) CO_TRY(co_await begin_announced_start({}, std::nullopt));
  DesktopOwnership ownership = CO_TRY(get_state().finish_start());
  co_return co_await update_ownership(std::move(ownership));
}

// Returns whether a write needs no change of the record, and then notes its time.
bool Desktop::begin_write() {
  if (is_guest_disconnect_pending_ || !record_->ownership.is_writable()) return false;
  // get_state reads /proc, which a connected guest's write must not wait for.
  if (!is_guest_connected_ && record_->ownership.process.pid != 0 &&
      get_state().has_unreported_exit())
    return false;
  last_write_time_ = loop_.get_time();
  return true;
}

// The record changes before the write, so that no earlier save image outlives its disk.
Task<Status> Desktop::confirm_start_by_write(ClientIdentity client) {
  const std::uint64_t write_index = finished_confirming_write_count_ + confirming_write_count_++;
  const absl::Cleanup finish_write = [this] {
    --confirming_write_count_;
    ++finished_confirming_write_count_;
    confirming_writes_finished_.notify_all();
  };
  // Writes must reach the overlay in the order of their starts, which the mutex does not keep.
  while (finished_confirming_write_count_ < write_index) {
    co_await confirming_writes_finished_.wait_for_notification();
  }
  const AsyncMutex::Lock lock = co_await state_mutex_.acquire_lock();
  // libvirt keeps a restored guest paused until the hook has reported kStarted.
  if (record_->ownership.state == GuestState::kResuming && record_->ownership.process.pid == 0 &&
      !record_->ownership.has_started && !is_announced_without_libvirt_) {
    co_return make_saved_guest_error(id_);
  }
  CO_TRY(co_await clients_.record_first_write(client));
  if (is_guest_disconnect_pending_) CO_TRY(co_await record_guest_connection());
  if (begin_write()) co_return {};
  DesktopOwnership ownership = CO_TRY(get_state().confirm_start(client));
  last_write_time_ = loop_.get_time();
  co_return co_await update_ownership(std::move(ownership));
}

Task<Status> Desktop::record_guest_stop(GuestEvent event) {
  CO_TRY(check_record());
  if (record_->ownership.is_active() && !get_state().is_other_owner(event.domain_uuid) &&
      !get_state().ends_hidden_guest(event)) {
    const bool needs_disconnect =
        record_->ownership.process.pid == 0 || record_->ownership.state == GuestState::kStarting;
    co_await wait_for_guest_exit();
    if (needs_disconnect) co_await clients_.wait_for_disconnect();
  }
  const AsyncMutex::Lock lock = co_await state_mutex_.acquire_lock();
  CO_TRY(check_record());
  co_return co_await apply_guest_stop(std::move(event));
}

// Applies the stops that the hook could not report. Precondition: `state_mutex_` is locked.
Task<Status> Desktop::apply_queued_stops() {
  CO_TRY(check_record());
  const std::vector<GuestEvent> events = CO_TRY(co_await store_.load_queued_stops());
  if (events.empty()) co_return {};
  for (const GuestEvent& event : events) {
    // After a disk error, a removed file can still be readable.
    if (event.queued_epoch && *event.queued_epoch < record_->ownership.epoch) continue;
    CO_TRY(co_await apply_guest_stop(event));
  }
  co_return co_await store_.remove_queued_stops();
}

Task<Status> Desktop::apply_guest_stop(GuestEvent event) {
  // libvirt also reports a stop for a domain whose start was refused.
  if (get_state().is_other_owner(event.domain_uuid) || get_state().is_outdated_report(event) ||
      (is_guest_running() && !get_state().ends_hidden_guest(event))) {
    co_return {};
  }
  if (get_state().reverts_power_on(event)) {
    monitor_.fail_boot();
    // The last client's disconnect reverts the boot.
    if (disk_.has_device()) co_return co_await update_ownership(get_state().fail_start());
    CO_TRY(co_await revert_unused_boot());
  }
  std::uint32_t order_serial = 0;
  if (record_->ownership.is_active() && event.queued_epoch) {
    order_serial = static_cast<std::uint32_t>(event.call_time_ms / 1000);
  } else if (record_->ownership.is_active()) {
    order_serial = co_await estimate_latest_order_serial();
  }
  co_return co_await update_ownership(get_state().apply_stop(event), order_serial);
}

// Restores the replaced boot if a power-on was never confirmed.
// Precondition: no client has a device.
Task<Status> Desktop::revert_unused_boot() {
  if (record_->ownership.state != GuestState::kStarting) co_return {};
  std::ignore = co_await recover_files();
  // In record format 2, a write did not confirm a start.
  if (disk_.has_writes()) co_return {};
  CO_TRY(co_await disk_.commit_record(get_state().revert_start()));
  log_info("desktop_start_reverted", "desktop={}", id_);
  std::ignore = co_await recover_files(/*needs_overlay=*/false);
  co_return {};
}

// Enters kStarting or kResuming if the hook has announced a start that no open has begun.
// `machine` is present if `client` is known to be the guest's QEMU.
Task<Status> Desktop::begin_announced_start(ClientIdentity client,
                                            std::optional<VirtualMachine> machine) {
  if (!get_state().expects_guest()) co_return {};
  DesktopOwnership ownership = CO_TRY(get_state().begin_start(client, machine));
  if (ownership.state == GuestState::kResuming || record_->ownership.is_active())
    co_return co_await update_ownership(std::move(ownership));
  if (disk_.has_device()) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "desktop '{}' cannot get a clean disk while another process has it open; "
                         "see 'bootcache desktop list --json', and stop that process",
                         id_);
  }
  co_return co_await start_boot(client, std::move(ownership));
}

Task<Status> Desktop::admit_client(ClientIdentity client, std::optional<VirtualMachine> machine) {
  CO_TRY(check_record());
  CO_TRY(clients_.check_access(client, machine.has_value()));
  if (get_state().has_failed_power_on()) {
    if (disk_.has_device()) {
      co_return make_error(ErrorCode::kFailedPrecondition,
                           "another process still has the disk of a failed start of desktop '{}' "
                           "open; see 'bootcache desktop list --json', and stop that process",
                           id_);
    }
    CO_TRY(co_await revert_unused_boot());
  }
  if (machine && client != record_->ownership.process) {
    CO_TRY(co_await admit_virtual_machine(client, std::move(*machine)));
  } else {
    CO_TRY(co_await apply_order(/*is_power_on=*/false));
    if (!record_->ownership.is_active() && (may_be_announced_guest(client) || !record_->boot)) {
      CO_TRY(co_await begin_announced_start(client, std::nullopt));
    }
  }
  CO_TRY(co_await recover_files());
  if (record_->boot) co_return {};
  co_return co_await start_boot(client, record_->ownership);
}

Task<Status> Desktop::admit_virtual_machine(ClientIdentity client, VirtualMachine machine) {
  if (is_guest_process_alive()) co_return make_guest_running_error();
  if (get_state().expects_guest())
    co_return co_await begin_announced_start(client, std::move(machine));
  if (machine.is_libvirt_domain && !machine.loads_memory) {
    // libvirt calls no hook when it attaches a disk to a running guest.
    const bool is_hot_attach = co_await runs_guest_of_other_desktop(client);
    has_missed_hook_ |= !is_hot_attach;
  }
  CO_TRY(get_state().check_unannounced_start(machine));
  CO_TRY(co_await apply_order(/*is_power_on=*/true));
  DesktopOwnership ownership = get_state().adopt_guest(client, machine);
  if (record_->boot) co_return co_await update_ownership(std::move(ownership));
  co_return co_await start_boot(client, std::move(ownership));
}

// Record format 1 does not name the guest that was running when the agent was upgraded, and an idle
// QEMU does not reconnect. The list of clients has that process.
Task<Status> Desktop::adopt_untracked_guest(DesktopRecord& record) {
  if (!record.ownership.is_untracked()) co_return {};
  for (const ClientIdentity& client : clients_.list_clients()) {
    const auto machine = CO_TRY(co_await context_.frontend.inspect_client(loop_, client));
    if (machine) {
      record.ownership = get_state(record).adopt_guest(client, *machine);
      break;
    }
  }
  co_return {};
}

}  // namespace bootcache
