#include "agent/desktop/desktop_orders.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "agent/desktop/desktop_registry.h"
#include "agent/desktop/domain_settings.h"
#include "common/async/async.h"
#include "common/log.h"

namespace bootcache {
namespace {

constexpr Duration kIdleConnectionTimeout = 2s;
constexpr Duration kClosedConnectionPollInterval = 20ms;

}  // namespace

std::optional<DesktopSettings> find_pending_order(const Catalog& catalog,
                                                  const DesktopSettings& settings,
                                                  std::optional<std::uint32_t> boot_order_serial) {
  if (!catalog.label_orders.contains(settings.label)) return std::nullopt;
  const LabelOrder& order = catalog.label_orders.at(settings.label);
  const std::uint32_t serial = boot_order_serial ? order.reset_serial : order.assignment.serial;
  if (serial <= boot_order_serial.value_or(settings.order_serial.value_or(0))) return std::nullopt;
  return apply_assignment(settings, order.assignment);
}

Task<Status> Desktop::apply_order_if_unused() {
  // A boot holds the mutex throughout an array outage.
  if (!record_ || (clients_.has_connection() && !is_guest_running())) co_return {};
  const AsyncMutex::Lock lock = co_await state_mutex_.acquire_lock();
  if (is_stopping_ || !record_) co_return {};
  if (get_state().is_powered_off()) co_return co_await apply_order(/*is_power_on=*/false);
  co_await update_deferral_limit();
  co_return co_await update_ownership(record_->ownership, deferral_catalog_serial_);
}

bool Desktop::may_apply_order() const {
  return record_ && !record_->settings.label.empty() && !clients_.may_reconnect() &&
         !is_guest_process_alive();
}

// Only a power-on gets a deferred order.
Task<std::optional<DesktopSettings>> Desktop::read_pending_order(bool is_power_on) {
  std::uint32_t deferred_serial = is_power_on ? 0 : record_->deferred_order_serial;
  // A serial in the future can be from a clock that was ahead, and must not defer later orders.
  if (deferred_serial > to_unix_seconds(loop_.get_wall_time())) {
    deferred_serial = std::min(deferred_serial, get_deferral_limit());
  }
  const std::uint32_t serial = std::max(record_->boot_order_serial, deferred_serial);
  return query_catalog(find_pending_order, record_->settings,
                       record_->boot ? std::optional(serial) : std::nullopt);
}

Task<> Desktop::update_deferral_limit() {
  deferral_catalog_serial_ = co_await query_catalog(&Catalog::get_last_order_serial);
  deferral_time_ = loop_.get_time();
}

// The result also covers the orders of earlier seconds that the agent had not read. It follows a
// later correction of the wall clock.
std::uint32_t Desktop::get_deferral_limit() const {
  const Duration age = loop_.get_time() - deferral_time_;
  return std::max(deferral_catalog_serial_, to_unix_seconds(loop_.get_wall_time() - age) - 1);
}

Task<std::uint32_t> Desktop::estimate_latest_order_serial() {
  co_await update_deferral_limit();
  co_return get_deferral_limit();
}

// A record of release 0.3.0 or earlier does not show whether a pending order found a guest running.
// One of release 0.2 or earlier has no serials, so its file's times stand in for them. The label
// may be as recent as the last modification, so only a power-on applies an earlier order.
Task<> Desktop::estimate_order_serials(DesktopRecord& record) {
  record.lacks_deferred_order_serial = false;
  if (record.ownership.epoch > 0) record.deferred_order_serial = get_deferral_limit();
  if (record.settings.order_serial) co_return;
  const std::string path = context_.storage.get_path(id_ + ".desktop");
  const auto times = co_await run_blocking(loop_, context_.storage.executor, [path] {
    struct statx status{};
    if (::statx(AT_FDCWD, path.c_str(), 0, STATX_BTIME | STATX_MTIME, &status) != 0) status = {};
    return std::pair(static_cast<std::uint32_t>(
                         (status.stx_mask & STATX_BTIME) != 0 ? status.stx_btime.tv_sec : 0),
                     static_cast<std::uint32_t>(status.stx_mtime.tv_sec));
  });
  // A copy of the file has a later birth time.
  record.settings.order_serial = record.boot_order_serial = record.replaced_boot_order_serial =
      std::min(times.first, times.second);
  record.deferred_order_serial = std::max(record.deferred_order_serial, times.second);
}

// Succeeds if the agent knows the orders; see DesktopRegistry::wait_for_order_read.
Task<Status> Desktop::wait_for_orders(bool must_read, std::function<bool()> should_give_up) {
  return supervise_task(loop_, run_on_main_loop(context_.registry->wait_for_order_read(must_read)),
                        kOrderRefreshTimeout, kOrderRefreshTimeout,
                        [this, should_give_up = std::move(should_give_up)]() -> Status {
                          if (should_give_up())
                            return make_error(ErrorCode::kTimeout, "the orders are unknown");
                          log_warning("boot_waits_for_catalog", "desktop={}", id_);
                          return {};
                        });
}

// Gives apply_order a fresh catalog, and time for the previous client's connection to end. A start
// that the hook has announced either resumes or reads the catalog itself.
Task<Status> Desktop::prepare_order_for_open(ClientIdentity client, bool is_power_on) {
  const auto may_get_order = [&] {
    return may_apply_order() && record_->boot &&
           !get_state().has_announced_start(AnnouncedStart::Step::kPowerOn) &&
           (is_power_on ? !record_->ownership.is_saved() : get_state().is_powered_off());
  };
  const auto needs_orders = [&] { return may_get_order() && (is_power_on || !disk_.has_device()); };
  const auto is_abandoned = [&] {
    return is_stopping_ || !context_.frontend.is_client_alive(client);
  };
  const Failure failure =
      make_error(ErrorCode::kIoError,
                 "cannot read or apply the orders for desktop '{}'; check the repository", id_);
  if (!may_get_order()) co_return {};
  // A tool can do without the catalog, unless the agent may have missed an order that could apply.
  const Status status = co_await wait_for_orders(
      /*must_read=*/is_power_on, [&] { return is_abandoned() || !needs_orders(); });
  if (!status && needs_orders()) co_return failure;
  if (!may_get_order()) co_return {};
  const auto settings = co_await read_pending_order(is_power_on);
  if (!settings) co_return {};
  // A closed connection keeps its device until its requests end.
  while (export_->has_closed_connection()) {
    if (is_stopping_) co_return failure;
    co_await sleep_for(loop_, kClosedConnectionPollInterval);
  }
  co_await clients_.wait_for_disconnect(/*ignored_connection_count=*/1, kIdleConnectionTimeout);
  co_return {};
}

// Precondition: `state_mutex_` is locked. A power-on that DesktopStateMachine has accepted proves
// that no guest needs the disk.
Task<Status> Desktop::apply_order(bool is_power_on) {
  const bool has_device = disk_.has_device();
  if (has_device || !may_apply_order() || !(is_power_on || get_state().is_powered_off()))
    co_return {};
  const auto settings = co_await read_pending_order(is_power_on);
  if (!settings) co_return {};
  CO_TRY(co_await discard_boot(*settings, /*removes_owner=*/false));
  log_info("desktop_order_applied", "desktop={} image={}", id_, settings->image.to_string());
  co_return {};
}

}  // namespace bootcache
