#pragma once

#include <memory>
#include <optional>
#include <string>

#include "agent/desktop/desktop_clients.h"
#include "agent/desktop/desktop_disk.h"
#include "agent/desktop/desktop_state_machine.h"
#include "common/async/async.h"
#include "common/async/async_mutex.h"

namespace bootcache {

// The result of one catalog read for a boot.
struct BootPlan {
  DesktopSettings settings;
  ImageVersion version;
  std::uint32_t order_serial = 0;
  bool is_in_outage = false;  // No host has read the repository for it.
};

// The lifecycle of one desktop ID:
//
//   absent --create--> new --first open--> booted --reset--> new --delete--> absent
//
// It orders commands, hook events and opens, waits for what they depend on, and stores in
// DesktopDisk what DesktopStateMachine decides.
//
// It is constructed and destroyed on the main loop, and its tasks run on `loop`. Destroy it only
// while it is absent, or after all threads have stopped.
class Desktop final : public DeviceProvider {
 public:
  Desktop(const DesktopContext& context, EventLoop& loop, std::string id);
  ~Desktop() override;

  // Only the next four functions change the result. While none runs, any thread may call this.
  [[nodiscard]] bool is_absent() const { return is_absent_; }

  // Serves a desktop that an earlier process stored. Its overlay is recovered in the background.
  // After an error the desktop is damaged; an I/O error is retried until it ends.
  Task<Status> load_desktop();
  Task<Result<DesktopInfo>> create_desktop(DesktopSettings settings,
                                           std::optional<std::string> domain_uuid,
                                           DefinedDomains defined_domains);
  Task<Status> reset_desktop(std::optional<ImageReference> image, std::optional<std::string> label,
                             bool is_forced, std::uint32_t order_serial,
                             DefinedDomains defined_domains, CallerToken caller);
  Task<Status> delete_desktop(bool is_forced, CallerToken caller);

  Task<Result<DesktopInfo>> configure_domain(ConfigureDomainRequest request);
  Task<Result<DesktopInfo>> handle_guest_event(GuestEvent event);

  // Whether `process` runs this desktop's guest, and libvirt has finished starting it.
  Task<Result<bool>> has_started_guest(ClientIdentity process);

  // Applies a pending order for the desktop's label, unless a client or guest needs the disk. A
  // guest defers it to the next power-on.
  Task<Status> apply_order_if_unused();

  // Closes the connections, keeps their clients stored, and flushes the overlay.
  Task<Status> stop_serving();

  // Also publishes the desktop's statistics.
  Task<Result<DesktopInfo>> get_info();
  // Answers after any boot or command that is resolving a version has finished.
  Task<Result<bool>> uses_version(VersionUsersQuery query);

  Task<Result<std::uint64_t>> get_device_size() override;
  Task<Result<std::unique_ptr<BlockDevice>>> open_device(ClientIdentity client) override;

 private:
  template <typename T>
  Task<T> run_on_main_loop(Task<T> task) {
    return run_on_loop(loop_, context_.runtime.loop, context_.main_scope, std::move(task));
  }
  // Calls `query` on the main loop, with the agent's catalog and `arguments`.
  template <typename Query, typename... Arguments>
  auto query_catalog(Query query, Arguments... arguments) {
    return run_on_main_loop(invoke_on_catalog(context_.catalog, query, std::move(arguments)...));
  }
  template <typename Query, typename... Arguments>
  static Task<std::invoke_result_t<Query, const Catalog&, Arguments...>> invoke_on_catalog(
      const CatalogReader& reader, Query query, Arguments... arguments) {
    co_return std::invoke(query, reader.get_catalog(), arguments...);
  }

  [[nodiscard]] std::string get_socket_path() const;
  [[nodiscard]] Status check_presence() const;
  [[nodiscard]] Status check_record() const;
  // With `is_forced`, only a connection counts as a use.
  [[nodiscard]] Status check_unused(bool is_forced) const;

  Task<Result<DesktopRecord>> load_record();
  Task<Status> ensure_record();
  Task<Status> create_files(DesktopSettings settings, std::optional<std::string> domain_uuid);
  Task<Status> confirm_settings(DesktopSettings settings,
                                std::optional<DesktopSettings> defined_domain);
  Task<Result<AsyncMutex::Lock>> lock_unused_desktop(bool is_forced, bool is_power_on = false);
  Task<Status> discard_boot(DesktopSettings settings, bool removes_owner);

  Status start_export(FrontendProtocol protocol);
  Task<> remove_export();

  void start_recovery();
  Task<> recover_in_background();
  [[nodiscard]] bool expects_power_on() const;
  Task<Status> recover_files(bool needs_overlay = true);
  Task<Status> start_boot(ClientIdentity client, DesktopOwnership ownership);
  Task<Result<BootPlan>> plan_boot(DesktopSettings settings, bool must_refresh,
                                   std::optional<std::string> domain_uuid = {});
  Task<Result<BootPlan>> wait_for_boot_plan(const ClientIdentity& client,
                                            std::optional<std::string> domain_uuid);
  Task<> handle_disconnect();

  // These are in desktop_settings.cc.
  std::uint32_t draw_creation_id();
  Task<Result<DesktopRecord>> switch_to_domain(DesktopSettings configured);
  Task<Result<DesktopRecord>> choose_settings(std::optional<DesktopSettings> defined_domain,
                                              std::optional<ImageReference> image,
                                              std::optional<std::string> label,
                                              std::uint32_t order_serial);
  Task<Status> adopt_configured_settings(GuestEvent event);
  Task<bool> powers_on_named_version(GuestEvent event);

  // These are in desktop_orders.cc.
  [[nodiscard]] bool may_apply_order() const;
  Task<std::optional<DesktopSettings>> read_pending_order(bool is_power_on);
  Task<> update_deferral_limit();
  [[nodiscard]] std::uint32_t get_deferral_limit() const;
  Task<std::uint32_t> estimate_latest_order_serial();
  Task<Status> wait_for_orders(bool must_read, std::function<bool()> should_give_up);
  Task<Status> prepare_order_for_open(ClientIdentity client, bool is_power_on);
  Task<> estimate_order_serials(DesktopRecord& record);
  Task<Status> apply_order(bool is_power_on);

  // These are in desktop_guest.cc.
  [[nodiscard]] DesktopStateMachine get_state() const { return get_state(*record_); }
  [[nodiscard]] DesktopStateMachine get_state(const DesktopRecord& record) const;
  [[nodiscard]] bool is_guest_process_alive() const;
  // If the guest's process is unknown, any client counts as that process.
  [[nodiscard]] bool is_guest_running() const;
  Task<> wait_for_guest_exit();
  Task<> wait_for_stop_report();
  Task<bool> runs_guest_of_other_desktop(ClientIdentity process);
  Task<> wait_for_pending_start(ClientIdentity client, bool is_virtual_machine);
  [[nodiscard]] bool may_be_announced_guest(const ClientIdentity& client) const;
  [[nodiscard]] bool has_guest_connection() const;
  Task<Status> record_guest_connection();
  Task<Status> apply_logged_save(GuestEvent event);
  [[nodiscard]] Failure make_guest_running_error() const;
  Task<Status> update_ownership(DesktopOwnership ownership,
                                std::uint32_t deferred_order_serial = 0);
  Task<Status> announce_start(const GuestEvent& event, AnnouncedStart::Step step);
  Task<Status> announce_resume(GuestEvent event);
  Task<Status> prepare_start(GuestEvent event);
  Task<Status> record_guest_start(GuestEvent event);
  bool begin_write();
  Task<Status> confirm_start_by_write(ClientIdentity client);
  Task<Status> record_guest_stop(GuestEvent event);
  Task<Status> apply_queued_stops();
  Task<Status> apply_guest_stop(GuestEvent event);
  Task<Status> revert_unused_boot();
  Task<Status> begin_announced_start(ClientIdentity client, std::optional<VirtualMachine> machine);
  Task<Status> adopt_untracked_guest(DesktopRecord& record);
  Task<Status> admit_client(ClientIdentity client, std::optional<VirtualMachine> machine);
  Task<Status> admit_virtual_machine(ClientIdentity client, VirtualMachine machine);

  const DesktopContext& context_;
  EventLoop& loop_;
  std::string id_;
  Random random_;
  DesktopStore store_;
  DesktopMonitor monitor_;
  DesktopDisk disk_;
  const std::optional<DesktopRecord>& record_ = disk_.get_record();
  DesktopClients clients_;

  // Serializes the commands that start or stop the export. It is taken before `state_mutex_`.
  // Stopping an export waits for its opens, which need `state_mutex_`.
  AsyncMutex export_mutex_;
  // Guards `store_`, `disk_` and `is_absent_`.
  AsyncMutex state_mutex_;
  bool is_absent_ = true;

  std::size_t confirming_write_count_ = 0;  // Writes that wait in confirm_start_by_write.
  std::uint64_t finished_confirming_write_count_ = 0;
  WaitQueue confirming_writes_finished_;
  bool has_missed_hook_ = false;
  bool is_guest_connected_ = false;           // As of the last call of record_guest_connection.
  bool is_guest_disconnect_pending_ = false;  // That function has yet to store it.
  std::optional<TimePoint> last_write_time_;
  std::optional<TimePoint> last_disconnect_time_;
  // When the record was loaded or orders were last deferred, and the catalog's serial at that time.
  TimePoint deferral_time_;
  std::uint32_t deferral_catalog_serial_ = 0;
  // If this process has received the announced start: when, and whether libvirt was not the caller.
  std::optional<TimePoint> announcement_time_;
  bool is_announced_without_libvirt_ = false;
  bool is_stopping_ = false;
  bool is_recovering_ = false;
  std::unique_ptr<DeviceExport> export_;
  TaskScope background_scope_;  // Its tasks only wait while they lack `state_mutex_`.
};

Failure make_unknown_desktop_error(const std::string& id);

}  // namespace bootcache
