#include "agent/desktop/desktop.h"

#include "agent/desktop/desktop_orders.h"
#include "agent/desktop/domain_settings.h"
#include "cluster/daemon_methods.h"
#include "common/async/async.h"
#include "common/async/backoff.h"
#include "common/log.h"
#include "common/nbd_uri.h"
#include "repository/catalog/lost_history.h"

namespace bootcache {
namespace {

std::optional<DesktopSettings> find_defined_domain(const DefinedDomains& domains,
                                                   const std::string& id) {
  return domains.contains(id) ? std::optional(domains.at(id)) : std::nullopt;
}

// Without `must_refresh`, reads the catalog only if the local copy lacks the version. With it, a
// named version waits only kOrderRefreshTimeout, because just an assignment could change it.
Task<Result<BootPlan>> resolve_in_catalog(EventLoop& loop, CatalogReader& catalog,
                                          AgentIdentity& identity, std::string host, std::string id,
                                          DesktopSettings settings, bool must_refresh,
                                          std::optional<std::string> domain_uuid) {
  const auto resolve_locally = [&]() -> Result<BootPlan> {
    const Catalog& state = catalog.get_catalog();
    // `image remove` consults only registered agents, so no other may start to use a version.
    TRY(find_daemon_address(state, host, DaemonRole::kAgent));
    BootPlan plan{
        .settings = apply_assignment(settings, find_assignment(state, settings, id, domain_uuid)),
        .order_serial = state.get_last_order_serial()};
    plan.version = TRY(state.resolve_version_for_host(plan.settings.image, host));
    for (const CatalogLog& lost : catalog.get_superseded_logs()) {
      TRY(check_pinned_content(state, lost.get_catalog(), plan.settings.image,
                               plan.settings.order_serial.value_or(UINT32_MAX)));
    }
    return plan;
  };
  const auto has_named_version = [&] {
    const Result<BootPlan> plan = resolve_locally();
    const bool is_restored = &catalog.get_newest_log() != &catalog.get_log();
    // A missed order would later discard the boot's writes, which only a domain's power-on may do.
    return plan && plan->settings.image.version && !is_restored &&
           (domain_uuid || plan->settings.label.empty());
  };
  bool is_in_outage = false;
  const bool is_resolved = resolve_locally().has_value();
  if (!is_resolved) catalog.discard_lease();  // `host add` may just have registered this host.
  if (must_refresh || !is_resolved) {
    const Result<CatalogProof> status = co_await supervise_task(
        loop, catalog.refresh_for_boot(), kOrderRefreshTimeout, kOrderRefreshTimeout,
        [&]() -> Status {
          if (!has_named_version()) return {};
          return make_error(ErrorCode::kTimeout, "no host has read the catalog in time");
        });
    // A stale repository may await `cluster restore`, which can lose or renumber a version.
    if (!status && status.error().code != ErrorCode::kFailedPrecondition && has_named_version()) {
      log_warning("boot_without_catalog", "desktop={} error=\"{}\"", id, status.error().message);
    } else if (!status) {
      co_return make_error(ErrorCode::kIoError, "cannot read the catalog to resolve image '{}': {}",
                           settings.image.to_string(), status.error().message);
    }
    is_in_outage = !status || *status == CatalogProof::kAgentMajority;
  }
  CO_TRY(co_await identity.check_owns_name());
  BootPlan plan = CO_TRY(resolve_locally());
  plan.is_in_outage = is_in_outage;
  co_return plan;
}

}  // namespace

Desktop::Desktop(const DesktopContext& context, EventLoop& loop, std::string id)
    : context_(context),
      loop_(loop),
      id_(std::move(id)),
      random_(context.runtime.random()),
      store_(loop, context.storage, id_, context.options.run_directory),
      monitor_({loop, context.runtime.loop, context.metrics, context.history}),
      disk_(context, loop, id_, store_, monitor_,
            {.on_failed_change = [this] { start_recovery(); },
             .on_update =
                 [this](DesktopOwnership previous) {
                   return clients_.handle_ownership_change(std::move(previous));
                 }}),
      clients_(loop, context.frontend, store_, record_,
               [this] { background_scope_.spawn_task(handle_disconnect()); }),
      export_mutex_(loop),
      state_mutex_(loop),
      confirming_writes_finished_(loop) {}

Desktop::~Desktop() { clients_.ignore_disconnects(); }

Task<Status> Desktop::load_desktop() {
  is_absent_ = false;
  const AsyncMutex::Lock lock = co_await state_mutex_.acquire_lock();
  Result<DesktopRecord> record = co_await load_record();
  const Status status = record ? Status() : Failure(record.error());
  disk_.adopt_record(std::move(record));
  if (status) std::ignore = co_await apply_queued_stops();
  start_recovery();
  co_return status;
}

Task<Result<DesktopInfo>> Desktop::create_desktop(DesktopSettings settings,
                                                  std::optional<std::string> domain_uuid,
                                                  DefinedDomains defined_domains) {
  const AsyncMutex::Lock export_lock = co_await export_mutex_.acquire_lock();
  AsyncMutex::Lock state_lock = co_await state_mutex_.acquire_lock();
  const auto defined_domain = find_defined_domain(defined_domains, id_);
  settings.domain_uuid = defined_domain ? defined_domain->domain_uuid : domain_uuid.value_or("");
  Task<Status> task =
      is_absent_ ? create_files(settings, domain_uuid) : confirm_settings(settings, defined_domain);
  const Status status = co_await task;
  state_lock.reset();
  if (is_absent_) co_await remove_export();
  CO_TRY(status);
  co_return co_await get_info();
}

Task<Status> Desktop::reset_desktop(std::optional<ImageReference> image,
                                    std::optional<std::string> label, bool is_forced,
                                    std::uint32_t order_serial, DefinedDomains defined_domains,
                                    CallerToken caller) {
  CO_TRY(co_await ensure_record());
  const AsyncMutex::Lock lock = CO_TRY(co_await lock_unused_desktop(is_forced));
  CO_TRY(check_record());
  if (!is_forced && clients_.may_reconnect()) co_return make_hidden_client_error();
  if (!is_forced) CO_TRY(get_state().check_known_not_saved());
  if (image) CO_TRY(co_await plan_boot({.image = *image}, /*must_refresh=*/false));
  if (is_forced) CO_TRY(co_await clients_.prepare_revocation());
  auto defined_domain = find_defined_domain(defined_domains, id_);
  // XML that was made for the next domain must still match once the owner is removed.
  if (is_forced && defined_domain && defined_domain->domain_uuid == record_->settings.domain_uuid)
    defined_domain->creation_id = record_->settings.creation_id;
  const DesktopRecord record =
      CO_TRY(co_await choose_settings(defined_domain, image, label, order_serial));
  const auto caller_binding = store_.bind_to_caller(std::move(caller));
  co_return co_await discard_boot(record.settings, /*removes_owner=*/is_forced);
}

Task<Status> Desktop::delete_desktop(bool is_forced, CallerToken caller) {
  const AsyncMutex::Lock export_lock = co_await export_mutex_.acquire_lock();
  AsyncMutex::Lock state_lock = CO_TRY(co_await lock_unused_desktop(/*is_forced=*/false));
  if (record_ && !is_forced) CO_TRY(get_state().check_known_not_saved());
  if (!is_forced && clients_.may_reconnect()) co_return make_hidden_client_error();
  CO_TRY(co_await disk_.remove_files(std::move(caller)));
  is_absent_ = true;
  state_lock.reset();
  co_await remove_export();
  log_info("desktop_deleted", "desktop={}", id_);
  co_return {};
}

Task<Status> Desktop::stop_serving() {
  is_stopping_ = true;
  // A delete holds the mutex while it waits for a disconnect.
  const AsyncMutex::Lock export_lock = co_await export_mutex_.acquire_lock();
  clients_.ignore_disconnects();
  if (export_) co_await export_->stop_serving();
  export_.reset();
  const AsyncMutex::Lock state_lock = co_await state_mutex_.acquire_lock();
  monitor_.set_connected(false, BootRecordState::kIncomplete);
  co_return co_await disk_.run_final_flush();
}

Task<Result<DesktopInfo>> Desktop::get_info() {
  CO_TRY(check_presence());
  monitor_.publish_statistics();
  DesktopInfo info{.id = id_, .host = context_.options.name, .socket_path = get_socket_path()};
  if (record_) {
    const DesktopOwnership& ownership = record_->ownership;
    info.settings = record_->settings;
    info.boot_order_serial = record_->boot_order_serial;
    info.owner_uuid = ownership.owner_uuid;
    info.guest_state = ownership.has_started ? GuestState::kRunning : ownership.state;
    if (ownership.is_active() && !is_guest_running()) info.guest_state = GuestState::kUnknown;
    info.run.epoch = ownership.epoch;
    info.is_save_removed = ownership.is_save_removed;
  }
  info.has_missed_hook = has_missed_hook_;
  info.uri = info.settings.protocol == FrontendProtocol::kNbd
                 ? format_nbd_unix_uri(info.socket_path, id_)
                 : info.socket_path;
  if (record_ && record_->boot) {
    info.state = DesktopState::kDisconnected;
    info.version = record_->boot->version;
    info.run.boot_id = record_->boot->overlay.boot_id;
    info.digest = record_->boot->digest.to_hex();
    info.size_bytes = record_->boot->overlay.size_bytes;
  }
  info.overlay_bytes = disk_.get_overlay_bytes();
  for (const ClientIdentity& client : clients_.list_clients()) {
    info.state = clients_.has_connection() ? DesktopState::kConnected : DesktopState::kReconnecting;
    info.client_pids.push_back(client.pid);
  }
  if (const std::optional<Error>& damage = disk_.get_damage()) {
    info.state = DesktopState::kDamaged;
    info.error = damage->message;
  }
  co_return info;
}

Task<Result<bool>> Desktop::uses_version(VersionUsersQuery query) {
  const AsyncMutex::Lock lock = co_await state_mutex_.acquire_lock();
  // A record that could not be loaded may name any version.
  if (!record_ || query.image.empty()) co_return !is_absent_;
  // So may the record that a restart would load after a failed update.
  if (!disk_.is_record_durable()) std::ignore = co_await recover_files(/*needs_overlay=*/false);
  if (!disk_.is_record_durable()) co_return true;
  const ImageReference& image = record_->settings.image;
  const auto has_version = [&](const std::optional<BootedVersion>& boot) {
    if (boot && boot->digest.to_hex() == query.digest) return true;
    return boot && boot->version == query.version &&
           (image.name == query.image || boot->has_former_image);
  };
  co_return image == ImageReference{query.image, query.version} || has_version(record_->boot) ||
      has_version(record_->replaced_boot);
}

Task<Result<std::uint64_t>> Desktop::get_device_size() {
  CO_TRY(check_record());
  const bool awaits_power_on = get_state().awaits_power_on();
  if (record_->boot && !awaits_power_on) co_return record_->boot->overlay.get_disk_size();
  const auto domain_uuid =
      awaits_power_on ? std::optional(record_->ownership.owner_uuid) : std::nullopt;
  const BootPlan plan =
      CO_TRY(co_await plan_boot(record_->settings, /*must_refresh=*/true, domain_uuid));
  co_return OverlayIdentity{.size_bytes = plan.version.size_bytes}.get_disk_size();
}

Task<Result<std::unique_ptr<BlockDevice>>> Desktop::open_device(ClientIdentity client) {
  // The guest's process can have been stored by an agent that saw more or less of /proc.
  if (record_ && client.pid != 0 && client.matches_process(record_->ownership.process)) {
    client = record_->ownership.process;
  }
  std::shared_ptr<DesktopClients::Connection> connection = clients_.add_connection(client);
  std::optional<VirtualMachine> machine;
  if (!record_ || client != record_->ownership.process) {
    machine = CO_TRY(co_await context_.frontend.inspect_client(loop_, client));
    if (machine) co_await wait_for_guest_exit();
    // The option -incoming of a resumed guest does not concern a disk that is attached later.
    if (machine && machine->loads_memory && record_ &&
        !get_state().has_announced_start(AnnouncedStart::Step::kResume)) {
      machine->loads_memory = !co_await runs_guest_of_other_desktop(client);
    }
    co_await wait_for_pending_start(client, machine.has_value());
  }
  if (machine || client.is_hidden()) co_await clients_.wait_for_hidden_disconnect(client);
  Status status = co_await prepare_order_for_open(client, /*is_power_on=*/machine.has_value());
  // A closed connection's writes must reach the overlay before this connection's.
  while (confirming_write_count_ > 0) co_await confirming_writes_finished_.wait_for_notification();
  const AsyncMutex::Lock lock = co_await state_mutex_.acquire_lock();
  if (status) status = co_await admit_client(client, std::move(machine));
  if (status) status = co_await clients_.admit_connection(*connection);
  if (!status) {
    monitor_.fail_waiting_boot();
    context_.metrics.refused_open_count.Increment();
    log_error("desktop_open_refused", "desktop={} pid={} error=\"{}\"", id_, client.pid,
              status.error().message);
    co_return Failure(status.error());
  }
  std::ignore = co_await record_guest_connection();
  monitor_.set_connected(true);
  log_debug("desktop_connected", "desktop={} pid={} version={}", id_, client.pid,
            record_->boot->version);
  co_return disk_.open_device(
      std::move(connection),
      [this, client] {
        return confirming_write_count_ == 0 && clients_.can_write(client) && begin_write();
      },
      [this, client] { return confirm_start_by_write(client); });
}

std::string Desktop::get_socket_path() const {
  return fmt::format("{}/{}.sock", context_.options.run_directory, id_);
}

Status Desktop::check_presence() const {
  if (is_absent_) return make_unknown_desktop_error(id_);
  return {};
}

Status Desktop::check_record() const {
  TRY(check_presence());
  if (record_) return {};
  const std::optional<Error>& damage = disk_.get_damage();
  if (is_transient_error(*damage)) {
    return make_error(damage->code, "cannot load desktop '{}': {}; check the local disk", id_,
                      damage->message);
  }
  return make_error(ErrorCode::kCorruption,
                    "desktop '{0}' is damaged: {1}; restore the file and restart the agent, or "
                    "discard the writes with 'bootcache desktop delete {0}' and create it again",
                    id_, damage->message);
}

Status Desktop::check_unused(bool is_forced) const {
  TRY(check_presence());
  const std::vector<ClientIdentity> clients = clients_.list_clients();
  if (clients.empty() && !is_forced && is_guest_process_alive()) return make_guest_running_error();
  if (clients.empty() || (is_forced && !clients_.has_connection())) return {};
  return make_error(
      ErrorCode::kFailedPrecondition, "desktop '{}' is in use by process {}, which is {}", id_,
      clients.back().pid,
      clients_.has_connection()
          ? "connected; stop that process first"
          : "expected to reconnect; stop that process first, or run 'desktop reset --force'");
}

// Loads the clients and the record, and starts the export.
Task<Result<DesktopRecord>> Desktop::load_record() {
  CO_TRY(co_await clients_.load_clients());
  DesktopRecord record = CO_TRY(co_await store_.load_record());
  CO_TRY(co_await adopt_untracked_guest(record));
  record.ownership = get_state(record).classify_exited_guest();
  co_await update_deferral_limit();
  if (record.lacks_deferred_order_serial) co_await estimate_order_serials(record);
  CO_TRY(start_export(record.settings.protocol));
  co_return record;
}

// Loads the record if an earlier attempt has failed.
Task<Status> Desktop::ensure_record() {
  if (!record_) {
    const AsyncMutex::Lock export_lock = co_await export_mutex_.acquire_lock();
    const AsyncMutex::Lock state_lock = co_await state_mutex_.acquire_lock();
    if (!record_ && !is_absent_ && !is_stopping_) disk_.adopt_record(co_await load_record());
  }
  co_return check_record();
}

Task<Status> Desktop::create_files(DesktopSettings settings,
                                   std::optional<std::string> domain_uuid) {
  CO_TRY(co_await plan_boot(settings, /*must_refresh=*/false, domain_uuid));
  // A deleted desktop of this ID can have left revoked clients.
  CO_TRY(co_await clients_.load_clients());
  CO_TRY(start_export(settings.protocol));
  // The hook passes the ID in the domain's XML.
  if (!domain_uuid) settings.creation_id = draw_creation_id();
  const DesktopRecord record{.settings = std::move(settings)};
  CO_TRY(co_await disk_.create_record(record));
  is_absent_ = false;
  log_info("desktop_created", "desktop={} image={}", id_, record.settings.image.to_string());
  co_return {};
}

Task<Status> Desktop::confirm_settings(DesktopSettings settings,
                                       std::optional<DesktopSettings> defined_domain) {
  if (!record_) disk_.adopt_record(co_await load_record());
  CO_TRY(check_record());
  const DesktopSettings& current = record_->settings;
  if (settings.image != current.image) {
    co_return make_error(
        ErrorCode::kAlreadyExists,
        "desktop '{0}' exists with image {1}; to discard its writes and change the "
        "image, run 'bootcache desktop reset {0} --image {2}'",
        id_, current.image.to_string(), settings.image.to_string());
  }
  if (settings.protocol != current.protocol) {
    co_return make_error(
        ErrorCode::kAlreadyExists,
        "desktop '{}' exists with --frontend {}; delete it to change the front end", id_,
        kProtocolNames[static_cast<std::size_t>(current.protocol)]);
  }
  if (settings.has_volatile_writes != current.has_volatile_writes) {
    co_return make_error(ErrorCode::kAlreadyExists,
                         "desktop '{}' exists {} --volatile-writes; delete it to change that", id_,
                         current.has_volatile_writes ? "with" : "without");
  }
  DesktopRecord record = *record_;
  if (!settings.label.empty()) {
    if (defined_domain) record = CO_TRY(co_await switch_to_domain(*defined_domain));
    // On a desktop that another domain has left, the command chooses the image too.
    std::optional<ImageReference> image;
    if (defined_domain && !has_settings_of_domain(*record_, *defined_domain))
      image = settings.image;
    if (image || record.settings.label != settings.label) {
      record = CO_TRY(co_await choose_settings(defined_domain, image, settings.label,
                                               settings.order_serial.value_or(0)));
    }
  }
  if (record.settings != current || !disk_.is_record_durable())
    CO_TRY(co_await disk_.update_record(std::move(record)));
  co_return start_export(settings.protocol);
}

Task<Result<AsyncMutex::Lock>> Desktop::lock_unused_desktop(bool is_forced, bool is_power_on) {
  co_await clients_.wait_for_disconnect();
  if (!is_forced && clients_.list_clients().empty()) co_await wait_for_guest_exit();
  if (!is_forced && !is_power_on) co_await wait_for_stop_report();
  // A boot holds the mutex throughout an array outage, so refuse before waiting for it.
  CO_TRY(check_unused(is_forced));
  AsyncMutex::Lock lock = co_await state_mutex_.acquire_lock();
  if (record_ && !is_forced) {
    CO_TRY(co_await record_guest_connection());
    CO_TRY(co_await apply_queued_stops());
  }
  CO_TRY(check_unused(is_forced));
  co_await clients_.save_clients();
  co_return lock;
}

Task<Status> Desktop::discard_boot(DesktopSettings settings, bool removes_owner) {
  CO_TRY(
      co_await disk_.commit_record(get_state().discard_boot(std::move(settings), removes_owner)));
  log_debug("desktop_writes_discarded", "desktop={}", id_);
  co_return {};
}

Status Desktop::start_export(FrontendProtocol protocol) {
  if (export_) return {};
  export_ = TRY(context_.frontend.start_export(
      loop_, {.protocol = protocol, .socket_path = get_socket_path(), .export_name = id_}, *this));
  return {};
}

Task<> Desktop::remove_export() {
  if (export_) co_await export_->stop_serving();
  export_.reset();
  context_.frontend.remove_socket(get_socket_path());
  const AsyncMutex::Lock lock = co_await state_mutex_.acquire_lock();
  background_scope_.cancel_tasks();
}

void Desktop::start_recovery() {
  if (!is_recovering_) background_scope_.spawn_task(recover_in_background());
}

Task<> Desktop::recover_in_background() {
  is_recovering_ = true;
  const absl::Cleanup finish_recovery = [this] { is_recovering_ = false; };
  Backoff backoff(50ms, 1s);
  while (!is_stopping_) {
    Status status = co_await ensure_record();
    if (status) {
      const AsyncMutex::Lock lock = co_await state_mutex_.acquire_lock();
      status = co_await recover_files(/*needs_overlay=*/false);
    }
    if (status || is_absent_) co_return;
    log_error("desktop_damaged", "desktop={} error=\"{}\"", id_, status.error().message);
    if (!is_transient_error(status.error())) co_return;
    co_await sleep_for(loop_, backoff.take_next_delay(random_));
  }
}

// Whether the next client is probably a domain's power-on, which discards the overlay.
bool Desktop::expects_power_on() const {
  const DesktopOwnership& ownership = record_->ownership;
  return !ownership.owner_uuid.empty() && get_state().check_known_not_saved() &&
         !is_guest_process_alive() && clients_.list_clients().empty() && !clients_.may_reconnect();
}

// Without `needs_overlay`, an expected power-on need not wait for the overlay's recovery.
Task<Status> Desktop::recover_files(bool needs_overlay) {
  CO_TRY(check_record());
  co_return co_await disk_.recover_files(needs_overlay || !expects_power_on());
}

// A current boot becomes the replaced one. `client` has pid 0 if it is unknown.
Task<Status> Desktop::start_boot(ClientIdentity client, DesktopOwnership ownership) {
  // After a failed update, the stored record may name the file that this boot replaces.
  if (!disk_.is_record_durable()) CO_TRY(co_await disk_.commit_record(*record_));
  const TimePoint start_time = loop_.get_time();
  BootRecord boot_record{.boot_id = random_() >> (64 - kBootIdBitCount),
                         .desktop = id_,
                         .host = context_.options.name,
                         .label = record_->settings.label,
                         .image = record_->settings.image.name,
                         .start_time = loop_.get_wall_time(),
                         .state = BootRecordState::kBooting};
  TaskScope waiting_scope;
  waiting_scope.spawn_task(monitor_.publish_waiting_boot(boot_record));
  // Only the hook's power-on enters kStarting.
  const auto domain_uuid =
      ownership.state == GuestState::kStarting ? std::optional(ownership.owner_uuid) : std::nullopt;
  const BootPlan plan = CO_TRY(co_await wait_for_boot_plan(client, domain_uuid));
  const ImageVersion& version = plan.version;
  std::optional<BootedVersion> replaced_boot = record_->boot;
  if (replaced_boot) replaced_boot->has_former_image |= version.image_name != boot_record.image;
  const BootedVersion boot{
      .overlay = {.boot_id = boot_record.boot_id, .size_bytes = version.size_bytes},
      .version = version.version,
      .digest = version.digest,
      .file_index = static_cast<std::uint8_t>(record_->boot ? 1 - record_->boot->file_index : 0)};
  CO_TRY(
      co_await disk_.commit_new_boot({.settings = plan.settings,
                                      .boot = boot,
                                      .replaced_boot = replaced_boot,
                                      .ownership = std::move(ownership),
                                      .boot_order_serial = plan.order_serial,
                                      .replaced_boot_order_serial = record_->boot_order_serial}));
  waiting_scope.cancel_tasks();
  boot_record.image = version.image_name;
  boot_record.version = version.version;
  boot_record.open_time = loop_.get_time() - start_time;
  boot_record.client_pid = client.pid;
  boot_record.began_in_outage = plan.is_in_outage;
  monitor_.start_boot(std::move(boot_record));
  log_info("desktop_booted", "desktop={} image={} version={} pid={}", id_, version.image_name,
           version.version, client.pid);
  co_return {};
}

// Call it with `state_mutex_` if the result will be stored; uses_version relies on that.
Task<Result<BootPlan>> Desktop::plan_boot(DesktopSettings settings, bool must_refresh,
                                          std::optional<std::string> domain_uuid) {
  return run_on_main_loop(resolve_in_catalog(
      context_.runtime.loop, context_.catalog, context_.identity, context_.options.name, id_,
      std::move(settings), must_refresh, std::move(domain_uuid)));
}

Task<Result<BootPlan>> Desktop::wait_for_boot_plan(const ClientIdentity& client,
                                                   std::optional<std::string> domain_uuid) {
  // The caller holds `state_mutex_`, which libvirt's report of the failed start needs.
  const auto check_client = [&]() -> Status {
    if (!is_stopping_ && (client.pid == 0 || context_.frontend.is_client_alive(client))) return {};
    return make_error(ErrorCode::kIoError,
                      "the boot of desktop '{}' was abandoned while it waited for the catalog",
                      id_);
  };
  Backoff backoff(50ms, 1s);
  while (true) {
    auto plan = co_await supervise_task(
        loop_, plan_boot(record_->settings, /*must_refresh=*/true, domain_uuid),
        kOrderRefreshTimeout, kOrderRefreshTimeout, check_client);
    const bool is_catalog_unreadable = !plan && plan.error().code == ErrorCode::kIoError;
    if (!is_catalog_unreadable || is_stopping_ || !context_.frontend.is_client_alive(client)) {
      co_return plan;
    }
    log_warning("boot_waits_for_catalog", "desktop={} error=\"{}\"", id_, plan.error().message);
    co_await sleep_for(loop_, backoff.take_next_delay(random_));
  }
}

Task<> Desktop::handle_disconnect() {
  last_disconnect_time_ = loop_.get_time();
  is_guest_disconnect_pending_ = is_guest_connected_ && !has_guest_connection();
  log_debug("desktop_disconnected", "desktop={} has_other_connection={}", id_,
            clients_.has_connection());
  if (!clients_.has_connection()) monitor_.set_connected(false);
  const AsyncMutex::Lock lock = co_await state_mutex_.acquire_lock();
  Status status;
  if (record_ && !is_stopping_) status = co_await record_guest_connection();
  // Without a report of its failure, the start may yet be confirmed by a stop.
  if (status && record_ && !is_stopping_ && !disk_.has_device() &&
      get_state().has_failed_power_on() &&
      record_->ownership.save_reporting == SaveReporting::kCannotBeSaved) {
    status = co_await revert_unused_boot();
  }
  if (!status) {
    log_warning("desktop_disconnect_not_recorded", "desktop={} error=\"{}\"", id_,
                status.error().message);
  }
  co_await clients_.save_clients();
}

Failure make_unknown_desktop_error(const std::string& id) {
  return make_error(ErrorCode::kNotFound,
                    "desktop '{}' does not exist on this host; see 'bootcache desktop list'", id);
}

}  // namespace bootcache
