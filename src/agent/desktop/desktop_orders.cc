#include "agent/desktop/desktop_orders.h"

#include "agent/desktop/desktop.h"
#include "common/async/async.h"
#include "common/async/backoff.h"
#include "common/log.h"

namespace bootcache {
namespace {

// A desktop that has booted stays usable without the catalog. An unseen order then stays pending.
constexpr Duration kOrderRefreshTimeout = 2s;

Task<Status> refresh_until_success(const DesktopContext& context) {
  Backoff backoff(50ms, kOrderRefreshTimeout / 4);
  while (!co_await context.catalog.refresh_catalog())
    co_await sleep_for(context.runtime.loop, backoff.take_next_delay(context.runtime.random));
  co_return {};
}

Task<std::optional<DesktopSettings>> read_order_from_catalog(
    const DesktopContext& context, DesktopSettings settings,
    std::optional<std::uint32_t> boot_order_serial, bool should_refresh) {
  if (should_refresh) {
    std::ignore = co_await apply_timeout(context.runtime.loop, refresh_until_success(context),
                                         kOrderRefreshTimeout,
                                         make_error(ErrorCode::kTimeout, "catalog read timeout"));
  }
  co_return find_pending_order(context.catalog.get_catalog(), settings, boot_order_serial);
}

}  // namespace

DesktopSettings apply_assignment(DesktopSettings settings, const ImageAssignment& assignment) {
  if (assignment.serial > settings.order_serial.value_or(0)) {
    settings.image = assignment.image;
    settings.order_serial = assignment.serial;
  }
  return settings;
}

std::optional<DesktopSettings> find_pending_order(const Catalog& catalog,
                                                  const DesktopSettings& settings,
                                                  std::optional<std::uint32_t> boot_order_serial) {
  if (!catalog.label_orders.contains(settings.label)) return std::nullopt;
  const LabelOrder& order = catalog.label_orders.at(settings.label);
  const std::uint32_t serial = boot_order_serial ? order.reset_serial : order.assignment.serial;
  if (serial <= std::max(settings.order_serial.value_or(0), boot_order_serial.value_or(0))) {
    return std::nullopt;
  }
  return apply_assignment(settings, order.assignment);
}

Task<Status> Desktop::apply_order_if_unused() {
  // A boot holds the mutex throughout an array outage.
  if (clients_.has_connection()) co_return {};
  const AsyncMutex::Lock lock = co_await state_mutex_.acquire_lock();
  if (is_stopping_) co_return {};
  co_return co_await apply_order(/*is_power_on=*/false);
}

bool Desktop::may_apply_order() const {
  return record_ && !record_->settings.label.empty() && !clients_.may_reconnect() &&
         !is_guest_process_alive();
}

Task<std::optional<DesktopSettings>> Desktop::read_pending_order(bool should_refresh) {
  return run_on_loop(loop_, context_.runtime.loop, context_.main_scope,
                     read_order_from_catalog(
                         context_, record_->settings,
                         record_->boot ? std::optional(record_->boot_order_serial) : std::nullopt,
                         should_refresh));
}

// Gives apply_order a fresh catalog, and time for the previous client's connection to end. A start
// that the hook has announced either resumes or reads the catalog itself.
Task<> Desktop::prepare_order_for_open() {
  if (!may_apply_order() || !record_->boot || has_announced_start(AnnouncedStart::Step::kPowerOn) ||
      record_->ownership.is_saved()) {
    co_return;
  }
  if (co_await read_pending_order(/*should_refresh=*/true)) {
    co_await clients_.wait_for_disconnect(/*ignored_connection_count=*/1);
  }
}

// Precondition: `state_mutex_` is locked. In any state but kOff, only a power-on that
// OwnershipRules has accepted proves that no guest needs the disk.
Task<Status> Desktop::apply_order(bool is_power_on) {
  const bool has_device = !base_image_.expired();
  if (has_device || !may_apply_order()) co_return {};
  if (!is_power_on && record_->ownership.state != GuestState::kOff) co_return {};
  const auto settings = co_await read_pending_order(/*should_refresh=*/false);
  if (!settings) co_return {};
  CO_TRY(co_await discard_boot(*settings, /*removes_owner=*/false));
  log_info("desktop_order_applied", "desktop={} image={}", id_, settings->image.to_string());
  co_return {};
}

}  // namespace bootcache
