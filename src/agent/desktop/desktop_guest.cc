// The members of Desktop that apply OwnershipRules to hook events and to opens.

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

}  // namespace

Task<Result<DesktopInfo>> Desktop::handle_guest_event(GuestEvent event) {
  CO_TRY(co_await ensure_record());
  // libvirt also reports a stop for a domain whose start was refused.
  if (event.is_stop() && get_rules().is_other_owner(event.domain_uuid))
    co_return co_await get_info();
  CO_TRY(get_rules().check_owner(event));
  Task<Status> task = event.is_stop()                          ? record_guest_stop(event)
                      : event.type == GuestEventType::kRestore ? announce_resume(event)
                      : event.type == GuestEventType::kPrepare ? prepare_start(event)
                                                               : confirm_start(event);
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
  return announced_start_ && announced_start_->step == step &&
         loop_.get_time() < announced_start_->deadline;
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

Task<Status> Desktop::announce_resume(GuestEvent event) {
  co_await wait_for_guest_exit();
  const AsyncMutex::Lock lock = co_await state_mutex_.acquire_lock();
  CO_TRY(check_record());
  CO_TRY(get_rules().check_owner(event));
  if (is_guest_running()) co_return make_guest_running_error();
  CO_TRY(get_rules().check_resume(event));
  CO_TRY(co_await recover_files());
  DesktopOwnership ownership = record_->ownership.enter_state(
      event.has_managed_save ? GuestState::kManagedSaved : GuestState::kSaved);
  ownership.set_owner(event);
  CO_TRY(co_await update_ownership(std::move(ownership)));
  announced_start_ = {AnnouncedStart::Step::kRestore, loop_.get_time() + kRestoreToPrepareTimeout};
  co_return {};
}

Task<Status> Desktop::prepare_start(GuestEvent event) {
  has_missed_hook_ = false;
  if (has_announced_start(AnnouncedStart::Step::kRestore)) {
    announced_start_ = {AnnouncedStart::Step::kResume, loop_.get_time() + kPrepareToOpenTimeout};
    co_return {};
  }
  const AsyncMutex::Lock lock = CO_TRY(co_await lock_unused_desktop(/*is_forced=*/false));
  CO_TRY(check_record());
  CO_TRY(get_rules().check_owner(event));
  CO_TRY(get_rules().check_power_on(event));
  CO_TRY(co_await revert_unused_boot());
  DesktopOwnership ownership = record_->ownership.enter_state(GuestState::kOff);
  ownership.set_owner(event);
  CO_TRY(co_await update_ownership(std::move(ownership)));
  announced_start_ = {AnnouncedStart::Step::kPowerOn, loop_.get_time() + kPrepareToOpenTimeout};
  co_return {};
}

Task<Status> Desktop::confirm_start(GuestEvent event) {
  const AsyncMutex::Lock lock = co_await state_mutex_.acquire_lock();
  CO_TRY(check_record());
  if (event.reverts_snapshot) co_return get_rules().make_unannounced_resume_error();
  if (record_->ownership.state == GuestState::kRunning) co_return {};
  // QEMU has normally opened the disk by now.
  if (!record_->ownership.is_active())
    CO_TRY(co_await begin_announced_start({}, /*is_guest=*/false));
  if (!record_->ownership.is_unconfirmed()) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "the agent has no record of this start of desktop '{}', such as after "
                         "its restart; start the guest again",
                         id_);
  }
  announced_start_.reset();
  co_return co_await update_ownership(record_->ownership.enter_state(GuestState::kRunning));
}

Task<Status> Desktop::record_guest_stop(GuestEvent event) {
  announced_start_.reset();
  if (!record_->ownership.awaits_stop(event)) co_return {};
  const bool needs_disconnect =
      record_->ownership.process.pid == 0 || record_->ownership.state == GuestState::kStarting;
  co_await wait_for_guest_exit();
  if (needs_disconnect) co_await clients_.wait_for_disconnect();
  const AsyncMutex::Lock lock = co_await state_mutex_.acquire_lock();
  CO_TRY(check_record());
  if (!record_->ownership.awaits_stop(event) || is_guest_running()) co_return {};
  if (!event.has_managed_save && event.stop_reason != StopReason::kSave) {
    // The next power-on decides about a boot that another client still has open.
    if (record_->ownership.state == GuestState::kStarting && clients_.has_connection()) {
      co_return {};
    }
    CO_TRY(co_await revert_unused_boot());
    if (!record_->ownership.is_active()) co_return {};
  }
  const GuestState state = get_rules().get_state_after_stop(event);
  if (state == record_->ownership.state) co_return {};
  DesktopOwnership ownership = record_->ownership.enter_state(state);
  if (ownership.is_saved()) ownership.set_owner(event);
  ownership.has_run_label |= get_rules().has_current_run(event);
  co_return co_await update_ownership(std::move(ownership));
}

// Restores the replaced boot if a power-on was never confirmed and has written nothing.
// Precondition: no client has a device.
Task<Status> Desktop::revert_unused_boot() {
  if (record_->ownership.state != GuestState::kStarting) co_return {};
  std::ignore = co_await recover_files();
  if (overlay_ && overlay_->get_index().intersects_range(0, overlay_->get_size_bytes())) {
    co_return {};
  }
  CO_TRY(co_await commit_record({.settings = record_->settings,
                                 .boot = record_->replaced_boot,
                                 .ownership = record_->ownership.enter_state(GuestState::kOff)}));
  log_info("desktop_start_reverted", "desktop={}", id_);
  std::ignore = co_await recover_files();
  co_return {};
}

// Enters kStarting or kResuming if the hook has announced a start that no open has begun.
// `is_guest` is whether `client` is known to be the guest's QEMU.
Task<Status> Desktop::begin_announced_start(ClientIdentity client, bool is_guest) {
  const bool is_resume = has_announced_start(AnnouncedStart::Step::kResume);
  if (!is_resume && !has_announced_start(AnnouncedStart::Step::kPowerOn)) co_return {};
  DesktopOwnership ownership =
      record_->ownership.enter_state(is_resume ? GuestState::kResuming : GuestState::kStarting);
  if (is_guest) ownership.process = client;
  if (is_resume || record_->ownership.state == GuestState::kStarting) {
    co_return co_await update_ownership(std::move(ownership));
  }
  co_return co_await start_boot(client, std::move(ownership));
}

Task<Status> Desktop::admit_client(ClientIdentity client, std::optional<VirtualMachine> machine) {
  CO_TRY(check_record());
  CO_TRY(clients_.check_access(client));
  if (machine && client != record_->ownership.process) {
    CO_TRY(co_await admit_virtual_machine(client, std::move(*machine)));
  } else if (!record_->ownership.is_active()) {
    // The client may be a QEMU that the agent cannot see.
    CO_TRY(co_await begin_announced_start(client, /*is_guest=*/false));
  }
  CO_TRY(co_await recover_files());
  if (record_->boot) co_return {};
  co_return co_await start_boot(client, record_->ownership);
}

Task<Status> Desktop::admit_virtual_machine(ClientIdentity client, VirtualMachine machine) {
  if (is_guest_process_alive()) co_return make_guest_running_error();
  const OwnershipRules rules = get_rules();
  const bool is_resume = has_announced_start(AnnouncedStart::Step::kResume);
  if (is_resume || has_announced_start(AnnouncedStart::Step::kPowerOn)) {
    if (machine.uuid != record_->ownership.owner_uuid) {
      co_return rules.make_other_owner_error("DOMAIN");
    }
    if (machine.loads_memory && !is_resume) co_return rules.make_unannounced_resume_error();
    if (!machine.loads_memory && is_resume) {
      co_return make_error(ErrorCode::kFailedPrecondition,
                           "an earlier restore of desktop '{}' did not finish; start or restore "
                           "the guest again",
                           id_);
    }
    CO_TRY(co_await begin_announced_start(client, /*is_guest=*/true));
    announced_start_.reset();
    co_return {};
  }
  // Record format 1 does not name the guest that was running when the agent was upgraded.
  const bool was_running = record_->ownership.state == GuestState::kUnknown &&
                           record_->ownership.epoch == 0 && clients_.is_reconnecting(client);
  if (!was_running) {
    if (machine.is_libvirt_domain && !machine.loads_memory) has_missed_hook_ = true;
    CO_TRY(rules.check_unannounced_start(machine));
  }
  DesktopOwnership ownership = record_->ownership.enter_state(GuestState::kRunning);
  ownership.owner_uuid = machine.uuid.substr(0, kMaxUuidLength);
  ownership.owner_name_checksum = 0;
  ownership.process = client;
  if (record_->boot) co_return co_await update_ownership(std::move(ownership));
  co_return co_await start_boot(client, std::move(ownership));
}

}  // namespace bootcache
