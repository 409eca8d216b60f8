#include "agent/desktop/desktop.h"

#include "cluster/daemon_methods.h"
#include "common/async/async.h"
#include "common/async/backoff.h"
#include "common/log.h"
#include "common/nbd_uri.h"

namespace bootcache {
namespace {

// JSON readers that use doubles keep only this many bits of an integer.
constexpr int kBootIdBitCount = 53;

// Without `must_refresh`, reads the catalog only if the local copy lacks the version.
Task<Result<ImageVersion>> resolve_in_catalog(CatalogReader& catalog, std::string host,
                                              ImageReference image, bool must_refresh) {
  const auto resolve_locally = [&]() -> Result<ImageVersion> {
    // `image remove` consults only registered agents, so no other may start to use a version.
    TRY(find_daemon_address(catalog.get_catalog(), host, DaemonRole::kAgent));
    return catalog.get_catalog().resolve_version(image);
  };
  if (must_refresh || !resolve_locally()) {
    const Status status = co_await catalog.refresh_catalog();
    if (!status) {
      co_return make_error(ErrorCode::kIoError, "cannot read the catalog to resolve image '{}': {}",
                           image.to_string(), status.error().message);
    }
  }
  co_return resolve_locally();
}

}  // namespace

Desktop::Desktop(const DesktopContext& context, EventLoop& loop, std::string id)
    : context_(context),
      loop_(loop),
      id_(std::move(id)),
      random_(context.runtime.random()),
      store_(loop, context.storage, id_),
      clients_(loop, context.frontend, store_,
               [this] { background_scope_.spawn_task(handle_disconnect()); }),
      monitor_({loop, context.runtime.loop, context.metrics, context.history}),
      export_mutex_(loop),
      state_mutex_(loop) {}

Desktop::~Desktop() { clients_.ignore_disconnects(); }

Task<Status> Desktop::load_desktop() {
  is_absent_ = false;
  Status status = co_await load_files();
  if (status) status = start_export(record_->settings.protocol);
  if (status) {
    background_scope_.spawn_task(recover_in_background());
  } else {
    damage_ = status.error();
    log_error("desktop_damaged", "desktop={} error=\"{}\"", id_, damage_->message);
  }
  co_return status;
}

Task<Result<DesktopInfo>> Desktop::create_desktop(DesktopSettings settings) {
  const AsyncMutex::Lock export_lock = co_await export_mutex_.acquire_lock();
  AsyncMutex::Lock state_lock = co_await state_mutex_.acquire_lock();
  Task<Status> task = is_absent_ ? create_files(settings) : confirm_settings(settings);
  const Status status = co_await task;
  state_lock.reset();
  if (is_absent_) co_await remove_export();
  CO_TRY(status);
  co_return co_await get_info();
}

Task<Status> Desktop::reset_desktop(std::optional<ImageReference> image,
                                    std::optional<std::string> label, bool is_forced) {
  const AsyncMutex::Lock lock = CO_TRY(co_await lock_unused_desktop(is_forced));
  CO_TRY(check_record());
  if (image) CO_TRY(co_await resolve_version(*image, /*must_refresh=*/false));
  if (is_forced) CO_TRY(co_await clients_.revoke_reconnecting_clients());
  const DesktopSettings& settings = record_->settings;
  co_return co_await discard_boot({.image = image.value_or(settings.image),
                                   .protocol = settings.protocol,
                                   .label = label.value_or(settings.label)});
}

Task<Status> Desktop::delete_desktop() {
  const AsyncMutex::Lock export_lock = co_await export_mutex_.acquire_lock();
  AsyncMutex::Lock state_lock = CO_TRY(co_await lock_unused_desktop(/*is_forced=*/false));
  // A crash between these steps leaves a new desktop, or a damaged one if the first has failed.
  if (record_ && record_->boot) std::ignore = co_await discard_boot(record_->settings);
  co_await close_overlay();
  is_record_durable_ = false;
  CO_TRY(co_await store_.remove_files());
  std::ignore = co_await run_blocking(loop_, context_.storage.executor, [this] {
    return context_.storage.file_system.remove_file(
        get_acknowledged_end_path(context_.options.run_directory, id_));
  });
  is_absent_ = true;
  record_.reset();
  damage_.reset();
  state_lock.reset();
  co_await remove_export();
  log_info("desktop_deleted", "desktop={}", id_);
  co_return {};
}

Task<Status> Desktop::stop_serving() {
  is_stopping_ = true;
  clients_.ignore_disconnects();
  const AsyncMutex::Lock export_lock = co_await export_mutex_.acquire_lock();
  if (export_) co_await export_->stop_serving();
  export_.reset();
  const AsyncMutex::Lock state_lock = co_await state_mutex_.acquire_lock();
  monitor_.set_connected(false);
  if (!overlay_) co_return {};
  co_return co_await overlay_->run_final_flush();
}

Task<Result<DesktopInfo>> Desktop::get_info() {
  CO_TRY(check_presence());
  monitor_.publish_statistics();
  DesktopInfo info{.id = id_, .host = context_.options.name, .socket_path = get_socket_path()};
  if (record_) info.settings = record_->settings;
  info.uri = info.settings.protocol == FrontendProtocol::kNbd
                 ? format_nbd_unix_uri(info.socket_path, id_)
                 : info.socket_path;
  if (record_ && record_->boot) {
    info.state = DesktopState::kDisconnected;
    info.version = record_->boot->version;
    info.digest = record_->boot->digest.to_hex();
    info.size_bytes = record_->boot->overlay.size_bytes;
  }
  if (overlay_) info.overlay_bytes = overlay_->get_allocated_bytes();
  for (const ClientIdentity& client : clients_.list_clients()) {
    info.state = clients_.has_connection() ? DesktopState::kConnected : DesktopState::kReconnecting;
    info.client_pids.push_back(client.pid);
  }
  if (damage_) {
    info.state = DesktopState::kDamaged;
    info.error = damage_->message;
  }
  co_return info;
}

Task<Result<bool>> Desktop::uses_version(VersionUsersQuery query) {
  const AsyncMutex::Lock lock = co_await state_mutex_.acquire_lock();
  // A record that could not be loaded may name any version.
  if (!record_ || query.image.empty()) co_return !is_absent_;
  // So may the record that a restart would load after a failed update.
  if (!is_record_durable_) std::ignore = co_await recover_files();
  if (!is_record_durable_) co_return true;
  const ImageReference& image = record_->settings.image;
  co_return image.name == query.image &&
      (image.version == query.version ||
       (record_->boot && record_->boot->version == query.version));
}

Task<Result<std::uint64_t>> Desktop::get_device_size() {
  CO_TRY(check_record());
  if (record_->boot) co_return record_->boot->overlay.get_disk_size();
  const ImageVersion version =
      CO_TRY(co_await resolve_version(record_->settings.image, /*must_refresh=*/true));
  co_return OverlayIdentity{.size_bytes = version.size_bytes}.get_disk_size();
}

Task<Result<std::unique_ptr<BlockDevice>>> Desktop::open_device(ClientIdentity client) {
  std::shared_ptr<void> connection = clients_.add_connection(client);
  const AsyncMutex::Lock lock = co_await state_mutex_.acquire_lock();
  Status status = clients_.check_access(client);
  if (status) status = co_await recover_files();
  if (status && !record_->boot) status = co_await start_boot(client);
  if (!status) {
    context_.metrics.refused_open_count.Increment();
    log_error("desktop_open_refused", "desktop={} pid={} error=\"{}\"", id_, client.pid,
              status.error().message);
    co_return Failure(status.error());
  }
  clients_.complete_reconnect(client);
  co_await clients_.save_clients();
  monitor_.set_connected(true);
  log_debug("desktop_connected", "desktop={} pid={} version={}", id_, client.pid,
            record_->boot->version);
  co_return make_desktop_device({.desktop_id = id_,
                                 .loop = loop_,
                                 .overlay = *overlay_,
                                 .base_image = share_base_image(),
                                 .statistics = monitor_.get_statistics(),
                                 .connection = std::move(connection)});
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
  return make_error(ErrorCode::kCorruption,
                    "desktop '{0}' is damaged: {1}; restore the file and restart the agent, or "
                    "discard the writes with 'bootcache desktop delete {0}' and create it again",
                    id_, damage_->message);
}

Status Desktop::check_unused(bool is_forced) const {
  TRY(check_presence());
  const std::vector<ClientIdentity> clients = clients_.list_clients();
  if (clients.empty() || (is_forced && !clients_.has_connection())) return {};
  return make_error(
      ErrorCode::kFailedPrecondition, "desktop '{}' is in use by process {}, which is {}", id_,
      clients.back().pid,
      clients_.has_connection()
          ? "connected; stop that process first"
          : "expected to reconnect; stop that process first, or run 'desktop reset --force'");
}

Task<Status> Desktop::load_files() {
  CO_TRY(co_await clients_.load_clients());
  DesktopRecord record = CO_TRY(co_await store_.load_record());
  record_ = std::move(record);
  co_return {};
}

Task<Status> Desktop::create_files(DesktopSettings settings) {
  CO_TRY(co_await resolve_version(settings.image, /*must_refresh=*/false));
  CO_TRY(start_export(settings.protocol));
  const DesktopRecord record{.settings = std::move(settings)};
  CO_TRY(co_await store_.create_record(record));
  record_ = record;
  is_record_durable_ = true;
  is_absent_ = false;
  log_info("desktop_created", "desktop={} image={}", id_, record.settings.image.to_string());
  co_return {};
}

Task<Status> Desktop::confirm_settings(DesktopSettings settings) {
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
  if (settings.label.empty()) settings.label = current.label;
  if (settings.label != current.label || !is_record_durable_) {
    CO_TRY(co_await update_record({.settings = settings, .boot = record_->boot}));
  }
  co_return start_export(settings.protocol);
}

Task<Status> Desktop::update_record(DesktopRecord record) {
  if (!std::exchange(is_record_durable_, false)) CO_TRY(co_await store_.sync_directory());
  CO_TRY(co_await store_.update_record(record));
  record_ = std::move(record);
  is_record_durable_ = true;
  co_return {};
}

Task<Result<AsyncMutex::Lock>> Desktop::lock_unused_desktop(bool is_forced) {
  co_await clients_.wait_for_disconnect();
  // A boot holds the mutex throughout an array outage, so refuse before waiting for it.
  CO_TRY(check_unused(is_forced));
  AsyncMutex::Lock lock = co_await state_mutex_.acquire_lock();
  CO_TRY(check_unused(is_forced));
  co_await clients_.save_clients();
  co_return lock;
}

Task<Status> Desktop::discard_boot(DesktopSettings settings) {
  CO_TRY(co_await update_record({.settings = std::move(settings)}));
  co_await close_overlay();
  damage_.reset();
  log_debug("desktop_writes_discarded", "desktop={}", id_);
  co_return co_await store_.remove_overlay();
}

Task<Result<std::unique_ptr<Overlay>>> Desktop::open_overlay(const BootedVersion& boot,
                                                             OverlayOpenMode mode) {
  return store_.open_overlay(
      boot, mode,
      {.acknowledged_end_path = get_acknowledged_end_path(context_.options.run_directory, id_),
       .short_call_executor = &context_.inline_executors.get_executor(loop_),
       .space_policy = &context_.space_policy,
       .limit_bytes = context_.options.overlay_limit_bytes});
}

Task<> Desktop::close_overlay() {
  monitor_.finish_boot();
  if (overlay_) co_await overlay_->stop_compaction();
  overlay_.reset();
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

Task<> Desktop::recover_in_background() {
  const AsyncMutex::Lock lock = co_await state_mutex_.acquire_lock();
  const Status status = co_await recover_files();
  if (!status) log_error("desktop_damaged", "desktop={} error=\"{}\"", id_, status.error().message);
}

// Makes the disk agree with `record_`, and opens the overlay of a desktop that has booted.
Task<Status> Desktop::recover_files() {
  CO_TRY(check_record());
  if (!record_->boot) {
    if (is_record_durable_) co_return {};
    co_return co_await discard_boot(record_->settings);
  }
  if (!is_record_durable_) CO_TRY(co_await update_record(*record_));
  if (overlay_) co_return {};
  auto overlay = co_await open_overlay(*record_->boot, OverlayOpenMode::kRecover);
  if (!overlay) {
    damage_ = Error{
        ErrorCode::kCorruption,
        fmt::format("{}; restore the file, or discard the writes with 'bootcache desktop reset {}'",
                    overlay.error().message, id_)};
    co_return Failure(*damage_);
  }
  overlay_ = overlay.take_value();
  damage_.reset();
  co_return {};
}

Task<Status> Desktop::start_boot(const ClientIdentity& client) {
  const TimePoint start_time = loop_.get_time();
  const WallTime start_wall_time = loop_.get_wall_time();
  const ImageVersion version = CO_TRY(co_await wait_for_boot_version(client));
  const BootedVersion boot{
      .overlay = {.boot_id = random_() >> (64 - kBootIdBitCount), .size_bytes = version.size_bytes},
      .version = version.version,
      .digest = version.digest};
  // The overlay is durable before the record names it, so a missing overlay is always damage.
  auto overlay = CO_TRY(co_await open_overlay(boot, OverlayOpenMode::kCreate));
  CO_TRY(co_await update_record({.settings = record_->settings, .boot = boot}));
  overlay_ = std::move(overlay);
  monitor_.start_boot({.boot_id = boot.overlay.boot_id,
                       .desktop = id_,
                       .host = context_.options.name,
                       .label = record_->settings.label,
                       .image = version.image_name,
                       .version = version.version,
                       .start_time = start_wall_time,
                       .open_time = loop_.get_time() - start_time});
  log_info("desktop_booted", "desktop={} image={} version={} pid={}", id_, version.image_name,
           version.version, client.pid);
  co_return {};
}

// Call it with `state_mutex_` if the result will be stored; uses_version relies on that.
Task<Result<ImageVersion>> Desktop::resolve_version(ImageReference image, bool must_refresh) {
  return run_on_loop(
      loop_, context_.runtime.loop, context_.main_scope,
      resolve_in_catalog(context_.catalog, context_.options.name, std::move(image), must_refresh));
}

Task<Result<ImageVersion>> Desktop::wait_for_boot_version(const ClientIdentity& client) {
  Backoff backoff(50ms, 1s);
  while (true) {
    auto version = co_await resolve_version(record_->settings.image, /*must_refresh=*/true);
    const bool is_catalog_unreadable = !version && version.error().code == ErrorCode::kIoError;
    if (!is_catalog_unreadable || is_stopping_ || !context_.frontend.is_client_alive(client)) {
      co_return version;
    }
    log_warning("boot_waits_for_catalog", "desktop={} error=\"{}\"", id_, version.error().message);
    co_await sleep_for(loop_, backoff.take_next_delay(random_));
  }
}

std::shared_ptr<BaseImage> Desktop::share_base_image() {
  std::shared_ptr<BaseImage> base_image = base_image_.lock();
  if (base_image) return base_image;
  base_image =
      context_.base_images.open_base_image(loop_,
                                           {.image_name = record_->settings.image.name,
                                            .digest = record_->boot->digest,
                                            .size_bytes = record_->boot->overlay.size_bytes,
                                            .is_new_boot = monitor_.is_new_boot()},
                                           monitor_.get_statistics().sources);
  base_image_ = base_image;
  return base_image;
}

Task<> Desktop::handle_disconnect() {
  log_debug("desktop_disconnected", "desktop={} has_other_connection={}", id_,
            clients_.has_connection());
  if (!clients_.has_connection()) monitor_.set_connected(false);
  const AsyncMutex::Lock lock = co_await state_mutex_.acquire_lock();
  co_await clients_.save_clients();
}

Failure make_unknown_desktop_error(const std::string& id) {
  return make_error(ErrorCode::kNotFound,
                    "desktop '{}' does not exist on this host; see 'bootcache desktop list'", id);
}

}  // namespace bootcache
