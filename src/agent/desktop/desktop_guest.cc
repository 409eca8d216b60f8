// The members of Desktop that apply OwnershipRules to hook events and to opens.

#include <absl/cleanup/cleanup.h>

#include "agent/desktop/desktop.h"
#include "common/async/async.h"
#include "common/log.h"

namespace bootcache {
namespace {

// libvirt reports nothing if it abandons a restore before "prepare", or if it crashes.
constexpr Duration kRestoreToPrepareTimeout = 60s;
constexpr Duration kPrepareToOpenTimeout = 5min;
// QEMU closes its disk before it exits.
constexpr Duration kGuestExitTimeout = 2s;
constexpr Duration kGuestExitPollInterval = 20ms;

std::uint32_t to_unix_seconds(WallTime time) {
  return static_cast<std::uint32_t>(time.time_since_epoch() / 1s);
}

// For a virtual machine whose start no hook has announced.
DesktopOwnership make_running_ownership(const DesktopOwnership& previous,
                                        const ClientIdentity& client,
                                        const VirtualMachine& machine) {
  DesktopOwnership ownership =
      previous.enter_state(GuestState::kOff).enter_state(GuestState::kRunning);
  ownership.owner_uuid = machine.uuid.substr(0, kMaxUuidLength);
  ownership.process = client;
  return ownership;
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

OwnershipRules Desktop::get_rules() const {
  return {id_, record_->ownership,
          record_->boot ? std::optional(record_->boot->overlay.boot_id) : std::nullopt};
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

Failure Desktop::make_guest_running_error() const {
  return make_error(ErrorCode::kFailedPrecondition,
                    "desktop '{}' is in use by the virtual machine in process {}; stop that "
                    "process first, or give each virtual machine its own desktop",
                    id_, record_->ownership.process.pid);
}

bool Desktop::has_announced_start(AnnouncedStart::Step step) const {
  const AnnouncedStart& start = record_->ownership.announced_start;
  return start.step == step && to_unix_seconds(loop_.get_wall_time()) < start.deadline_seconds;
}

Task<Status> Desktop::update_ownership(DesktopOwnership ownership) {
  DesktopRecord record = *record_;
  const GuestState previous_state = record.ownership.state;
  record.ownership = std::move(ownership);
  if (record.ownership == record_->ownership && is_record_durable_) co_return {};
  if (record.ownership.state != GuestState::kStarting) record.replaced_boot.reset();
  CO_TRY(co_await commit_record(std::move(record)));
  if (record_->ownership.state != previous_state) {
    log_debug("desktop_guest_state_changed", "desktop={} state={} owner={} epoch={}", id_,
              kGuestStateNames[static_cast<std::size_t>(record_->ownership.state)],
              record_->ownership.owner_uuid, record_->ownership.epoch);
  }
  co_return {};
}

Task<Status> Desktop::announce_start(const GuestEvent& event, GuestState state,
                                     AnnouncedStart::Step step) {
  const Duration timeout =
      step == AnnouncedStart::Step::kRestore ? kRestoreToPrepareTimeout : kPrepareToOpenTimeout;
  DesktopOwnership ownership = record_->ownership.enter_state(state);
  ownership.owner_uuid = event.domain_uuid;
  ownership.needs_run_label |= record_->ownership.is_active() && state == GuestState::kUnknown;
  ownership.announced_start = {
      step, to_unix_seconds(loop_.get_wall_time() + timeout),
      compute_machine_checksum(event.hardware_uuid.empty() ? event.domain_uuid
                                                           : event.hardware_uuid)};
  return update_ownership(std::move(ownership));
}

Task<Status> Desktop::announce_resume(GuestEvent event) {
  CO_TRY(get_rules().check_owner(event));
  co_await wait_for_guest_exit();
  const AsyncMutex::Lock lock = co_await state_mutex_.acquire_lock();
  CO_TRY(check_record());
  CO_TRY(get_rules().check_owner(event));
  if (is_guest_running()) co_return make_guest_running_error();
  CO_TRY(get_rules().check_resume(event));
  CO_TRY(co_await recover_files());
  co_return co_await announce_start(
      event, event.has_managed_save ? GuestState::kManagedSaved : GuestState::kSaved,
      AnnouncedStart::Step::kRestore);
}

Task<Status> Desktop::prepare_start(GuestEvent event) {
  using enum AnnouncedStart::Step;
  has_missed_hook_ = false;
  AsyncMutex::Lock lock = co_await state_mutex_.acquire_lock();
  CO_TRY(check_record());
  CO_TRY(get_rules().check_owner(event));
  const DesktopOwnership ownership = record_->ownership;
  // A tool may have opened the disk since kPrepare.
  if (event.type == GuestEventType::kStart && ownership.owner_uuid == event.domain_uuid &&
      (has_announced_start(kResume) || has_announced_start(kPowerOn))) {
    co_return {};
  }
  const bool follows_restore = has_announced_start(kRestore) || has_announced_start(kResume) ||
                               get_rules().has_restore_label(event);
  // No call reports that another hook has failed a restore, whose image may be gone by now.
  if (follows_restore && event.has_managed_save == ownership.is_managed_save()) {
    co_return co_await announce_start(event, ownership.state, kResume);
  }
  lock.reset();
  lock = CO_TRY(co_await lock_unused_desktop(/*is_forced=*/false));
  CO_TRY(check_record());
  CO_TRY(get_rules().check_owner(event));
  CO_TRY(get_rules().check_power_on(event));
  CO_TRY(co_await revert_unused_boot());
  // If this start fails, a save that was not reported must still be able to resume.
  const GuestState state = record_->ownership.state;
  const bool may_be_saved = state == GuestState::kUnknown || state == GuestState::kRunning;
  co_return co_await announce_start(event, may_be_saved ? GuestState::kUnknown : GuestState::kOff,
                                    kPowerOn);
}

Task<Status> Desktop::record_guest_start(GuestEvent event) {
  const AsyncMutex::Lock lock = co_await state_mutex_.acquire_lock();
  CO_TRY(check_record());
  CO_TRY(get_rules().check_owner(event));
  if (event.loads_foreign_memory) co_return get_rules().make_unannounced_resume_error();
  // QEMU has normally opened the disk by now.
  if (!record_->ownership.is_active()) CO_TRY(co_await begin_announced_start({}, std::nullopt));
  if (!record_->ownership.is_active()) {
    co_return make_error(
        ErrorCode::kFailedPrecondition,
        "the hook has not announced this start of desktop '{}'; start the guest again", id_);
  }
  DesktopOwnership ownership = record_->ownership;
  ownership.has_started = ownership.is_unconfirmed();
  ownership.announced_start = {};
  co_return co_await update_ownership(std::move(ownership));
}

bool Desktop::is_writable() const {
  return !record_->ownership.is_saved() && !record_->ownership.is_unconfirmed();
}

// The record changes before the write, so that no earlier save image outlives its disk.
Task<Status> Desktop::confirm_start_by_write(ClientIdentity client) {
  ++confirming_write_count_;
  const absl::Cleanup finish_write = [this] {
    if (--confirming_write_count_ == 0) confirming_writes_finished_.notify_all();
  };
  const AsyncMutex::Lock lock = co_await state_mutex_.acquire_lock();
  if (is_writable()) co_return {};
  const DesktopOwnership& ownership = record_->ownership;
  const bool is_guest_write = ownership.process.pid == 0 || client == ownership.process ||
                              (ownership.has_started && is_guest_process_alive());
  if (ownership.is_saved() || !is_guest_write) CO_TRY(get_rules().check_not_saved());
  co_return co_await update_ownership(ownership.enter_state(GuestState::kRunning));
}

Task<Status> Desktop::record_guest_stop(GuestEvent event) {
  CO_TRY(check_record());
  if (record_->ownership.is_active() && !get_rules().is_other_owner(event.domain_uuid)) {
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
  if (get_rules().is_other_owner(event.domain_uuid) || is_guest_running()) co_return {};
  if (get_rules().reverts_power_on(event)) {
    // The next power-on decides about a boot that another client still has open.
    if (!base_image_.expired()) co_return {};
    monitor_.fail_boot();
    CO_TRY(co_await revert_unused_boot());
  }
  co_return co_await update_ownership(get_rules().apply_stop(event));
}

// Restores the replaced boot if a power-on was never confirmed.
// Precondition: no client has a device.
Task<Status> Desktop::revert_unused_boot() {
  if (record_->ownership.state != GuestState::kStarting) co_return {};
  std::ignore = co_await recover_files();
  // In record format 2, a write did not confirm a start.
  if (overlay_ && overlay_->get_index().intersects_range(0, overlay_->get_size_bytes())) {
    co_return {};
  }
  CO_TRY(co_await commit_record(
      {.settings = record_->settings,
       .boot = record_->replaced_boot,
       .ownership = record_->ownership.enter_state(record_->ownership.previous_state),
       .boot_order_serial = record_->boot_order_serial}));
  log_info("desktop_start_reverted", "desktop={}", id_);
  std::ignore = co_await recover_files();
  co_return {};
}

// Enters kStarting or kResuming if the hook has announced a start that no open has begun.
// `machine` is present if `client` is known to be the guest's QEMU.
Task<Status> Desktop::begin_announced_start(ClientIdentity client,
                                            std::optional<VirtualMachine> machine) {
  const bool is_resume = has_announced_start(AnnouncedStart::Step::kResume);
  if (!is_resume && !has_announced_start(AnnouncedStart::Step::kPowerOn)) co_return {};
  DesktopOwnership ownership = record_->ownership;
  const bool has_begun = ownership.is_active();
  if (!has_begun) {
    ownership = ownership.enter_state(is_resume ? GuestState::kResuming : GuestState::kStarting);
  }
  if (machine) {
    if (compute_machine_checksum(machine->uuid) != ownership.announced_start.machine_checksum) {
      co_return get_rules().make_other_owner_error("DOMAIN");
    }
    if (machine->loads_memory && !is_resume) co_return get_rules().make_unannounced_resume_error();
    if (!machine->loads_memory && is_resume) {
      co_return make_error(ErrorCode::kFailedPrecondition,
                           "an earlier restore of desktop '{}' did not finish; start or restore "
                           "the guest again",
                           id_);
    }
    ownership.process = client;
    ownership.announced_start = {};
  }
  if (is_resume || has_begun) co_return co_await update_ownership(std::move(ownership));
  co_return co_await start_boot(client, std::move(ownership));
}

Task<Status> Desktop::admit_client(ClientIdentity client, std::optional<VirtualMachine> machine) {
  CO_TRY(check_record());
  CO_TRY(clients_.check_access(client, machine.has_value()));
  if (machine && client != record_->ownership.process) {
    CO_TRY(co_await admit_virtual_machine(client, std::move(*machine)));
  } else if (!record_->ownership.is_active()) {
    CO_TRY(co_await apply_order(/*is_power_on=*/false));
    // The client may be a QEMU that the agent cannot see.
    CO_TRY(co_await begin_announced_start(client, std::nullopt));
  }
  CO_TRY(co_await recover_files());
  if (record_->boot) co_return {};
  co_return co_await start_boot(client, record_->ownership);
}

Task<Status> Desktop::admit_virtual_machine(ClientIdentity client, VirtualMachine machine) {
  if (is_guest_process_alive()) co_return make_guest_running_error();
  if (has_announced_start(AnnouncedStart::Step::kResume) ||
      has_announced_start(AnnouncedStart::Step::kPowerOn)) {
    co_return co_await begin_announced_start(client, std::move(machine));
  }
  if (machine.is_libvirt_domain && !machine.loads_memory) has_missed_hook_ = true;
  CO_TRY(get_rules().check_unannounced_start(machine));
  CO_TRY(co_await apply_order(/*is_power_on=*/true));
  DesktopOwnership ownership = make_running_ownership(record_->ownership, client, machine);
  if (record_->boot) co_return co_await update_ownership(std::move(ownership));
  co_return co_await start_boot(client, std::move(ownership));
}

// Record format 1 does not name the guest that was running when the agent was upgraded, and an idle
// QEMU does not reconnect. The list of clients has that process.
Task<Status> Desktop::adopt_untracked_guest(DesktopOwnership& ownership) {
  if (!ownership.is_untracked()) co_return {};
  for (const ClientIdentity& client : clients_.list_clients()) {
    const auto machine = CO_TRY(co_await context_.frontend.inspect_client(loop_, client));
    if (machine) {
      ownership = make_running_ownership(ownership, client, *machine);
      break;
    }
  }
  co_return {};
}

}  // namespace bootcache
