#include "agent/desktop/desktop_registry.h"

#include <algorithm>

#include "agent/desktop/desktop_orders.h"
#include "agent/desktop/domain_settings.h"
#include "common/async/async.h"
#include "common/async/backoff.h"
#include "common/log.h"
#include "common/names.h"

namespace bootcache {
namespace {

constexpr std::size_t kMaxReportedErrorCount = 20;
// Enough to share the file system's journal commits, and to leave threads for running desktops.
constexpr std::size_t kMaxConcurrency = 128;

Status validate_ids(const std::vector<std::string>& ids) {
  if (ids.size() > DesktopRegistry::kMaxDesktopCount) {
    return make_error(ErrorCode::kInvalidArgument, "too many desktop IDs: count={} limit={}",
                      ids.size(), DesktopRegistry::kMaxDesktopCount);
  }
  for (const std::string& id : ids) TRY(validate_name("desktop ID", id));
  return {};
}

// Returns an Error with the first failure's code, and one line for each failure.
template <typename T>
Status combine_errors(const std::vector<Result<T>>& results) {
  Status combined;
  std::size_t error_count = 0;
  for (const Result<T>& result : results) {
    if (result) continue;
    if (++error_count == 1) {
      combined = Failure(result.error());
    } else if (error_count <= kMaxReportedErrorCount) {
      combined.error().message += "\n" + result.error().message;
    }
  }
  if (!combined && results.size() > 1) {
    combined.error().message +=
        fmt::format("\n{} of {} desktops failed", error_count, results.size());
  }
  return combined;
}

ImageReference find_next_image(const Catalog& catalog, const DesktopInfo& desktop) {
  const DesktopSettings& settings = desktop.settings;
  return apply_assignment(settings,
                          find_assignment(catalog, settings, desktop.id, settings.domain_uuid))
      .image;
}

std::vector<DesktopInfo> take_values(std::vector<Result<DesktopInfo>> results) {
  std::vector<DesktopInfo> values;
  for (Result<DesktopInfo>& result : results) {
    if (result) values.push_back(result.take_value());
  }
  return values;
}

}  // namespace

template <typename T, typename... Arguments>
Task<std::vector<Result<T>>> DesktopRegistry::call_desktops(
    std::vector<std::string> ids, IfAbsent if_absent,
    Task<Result<T>> (Desktop::*function)(Arguments...), const Arguments&... arguments) {
  std::vector<Task<Result<T>>> calls;
  calls.reserve(ids.size());
  for (std::string& id : ids) {
    calls.push_back(call_desktop(std::move(id), if_absent, function, arguments...));
  }
  return gather_results(context_.runtime.loop, std::move(calls), kMaxConcurrency);
}

template <typename T, typename... Arguments>
Task<Result<T>> DesktopRegistry::call_desktop(std::string id, IfAbsent if_absent,
                                              Task<Result<T>> (Desktop::*function)(Arguments...),
                                              Arguments... arguments) {
  if (!entries_.contains(id)) {
    if (if_absent == IfAbsent::kFail) co_return make_unknown_desktop_error(id);
    if (entries_.size() >= kMaxDesktopCount) {
      co_return make_error(ErrorCode::kFailedPrecondition,
                           "cannot add desktop '{}': this host has the maximum of {} desktops", id,
                           kMaxDesktopCount);
    }
  }
  Entry& entry = entries_.try_emplace(id, context_, id).first->second;
  ++entry.operation_count;
  Result<T> result = co_await run_on_loop(context_.runtime.loop, entry.loop, scopes_[&entry.loop],
                                          (entry.desktop.*function)(std::move(arguments)...));
  if (--entry.operation_count == 0 && entry.desktop.is_absent()) {
    context_.frontend.release_loop(entry.loop);
    entries_.erase(id);
  }
  context_.metrics.desktop_count.Set(entries_.size());
  co_return result;
}

template <typename MemberFunction, typename... Arguments>
Task<Status> DesktopRegistry::call_until_cancelled(std::vector<std::string> ids,
                                                   MemberFunction function,
                                                   Arguments... arguments) {
  const std::shared_ptr<void> caller = std::make_shared<std::monostate>();
  const auto results = start_task(
      context_.runtime.loop, command_scope_,
      call_desktops(std::move(ids), IfAbsent::kFail, function, arguments..., CallerToken(caller)));
  co_return combine_errors(co_await results);
}

std::vector<std::string> DesktopRegistry::list_ids() const {
  std::vector<std::string> ids;
  ids.reserve(entries_.size());
  for (const auto& [id, entry] : entries_) ids.push_back(id);
  return ids;
}

Task<Status> DesktopRegistry::catch_up_with_catalog(CatalogPosition position) {
  if (context_.catalog.get_catalog().sequence_number < position.sequence_number)
    required_read_ = order_reads_.request_read();
  CO_TRY(co_await context_.catalog.reach_position(position));
  co_await apply_orders();
  co_return {};
}

Task<Status> DesktopRegistry::read_orders() {
  Backoff backoff(50ms, kOrderRefreshTimeout / 4);
  while (!co_await context_.catalog.refresh_for_boot())
    co_await sleep_for(context_.runtime.loop, backoff.take_next_delay(context_.runtime.random));
  co_return {};
}

Task<Status> DesktopRegistry::wait_for_order_read(bool must_read) {
  const Future<Status> read = order_reads_.request_read();
  while (!co_await read.wait_until_ready(kOrderRefreshTimeout)) {
    if (!must_read && (!required_read_ || required_read_->is_ready())) break;
  }
  co_return {};
}

Task<std::uint32_t> DesktopRegistry::read_latest_order_serial() {
  const std::uint32_t start_time = to_unix_seconds(context_.runtime.loop.get_wall_time());
  const Future<Status> read = order_reads_.request_read();
  const bool has_read_catalog = co_await read.wait_until_ready(kOrderRefreshTimeout);
  // A serial is normally its order's Unix time.
  co_return std::max(context_.catalog.get_catalog().get_last_order_serial(),
                     has_read_catalog ? 0 : start_time + 1);
}

Task<bool> DesktopRegistry::is_started_guest(ClientIdentity process) {
  const auto results =
      co_await call_desktops(list_ids(), IfAbsent::kFail, &Desktop::has_started_guest, process);
  co_return std::ranges::any_of(results,
                                [](const Result<bool>& result) { return result.value_or(false); });
}

Task<> DesktopRegistry::apply_orders() {
  if (context_.catalog.get_catalog().label_orders.empty()) co_return;
  const auto desktops = co_await list_desktops({});
  std::vector<std::string> ids;
  for (const DesktopInfo& desktop : desktops.value_or(std::vector<DesktopInfo>())) {
    if (desktop.has_pending_order) ids.push_back(desktop.id);
  }
  const Status status =
      combine_errors(co_await call_desktops(ids, IfAbsent::kFail, &Desktop::apply_order_if_unused));
  // The next open tries again.
  if (!status) log_warning("desktop_order_delayed", "error=\"{}\"", status.error().message);
}

Task<> DesktopRegistry::follow_orders() {
  const Catalog& catalog = context_.catalog.get_catalog();
  while (true) {
    const std::uint32_t order_serial = catalog.order_serial;
    co_await apply_orders();
    while (catalog.order_serial == order_serial) {
      co_await context_.catalog.wait_for_change(catalog.sequence_number);
    }
  }
}

Task<Status> DesktopRegistry::load_desktops() {
  const auto ids = CO_TRY(co_await list_stored_desktops(context_.runtime.loop, context_.storage,
                                                        context_.options.run_directory));
  co_await call_desktops(ids, IfAbsent::kAdd, &Desktop::load_desktop);
  if (!ids.empty()) required_read_ = order_reads_.request_read();
  order_scope_.spawn_task(follow_orders());
  co_return {};
}

Task<Status> DesktopRegistry::stop_serving() {
  co_return combine_errors(
      co_await call_desktops(list_ids(), IfAbsent::kFail, &Desktop::stop_serving));
}

Task<Result<std::vector<DesktopInfo>>> DesktopRegistry::create_desktops(
    CreateDesktopsRequest request) {
  CO_TRY(validate_ids(request.ids));
  CO_TRY(validate_label(request.settings.label));
  // The hook passes the serial and time that `desktop config` recorded.
  if (DesktopSettings& settings = request.settings; !settings.order_serial) {
    settings.order_serial = context_.catalog.get_catalog().get_last_order_serial();
    if (!settings.label.empty()) settings.order_serial = co_await read_latest_order_serial();
    settings.image_time_ms = settings.label_time_ms =
        to_unix_milliseconds(context_.runtime.loop.get_wall_time());
  }
  auto results =
      co_await call_desktops(request.ids, IfAbsent::kAdd, &Desktop::create_desktop,
                             request.settings, request.domain_uuid, request.defined_domains);
  CO_TRY(combine_errors(results));
  co_return take_values(std::move(results));
}

Task<Status> DesktopRegistry::reset_desktops(ResetDesktopsRequest request) {
  CO_TRY(validate_ids(request.ids));
  CO_TRY(validate_label(request.label.value_or("")));
  std::uint32_t order_serial = 0;
  if (request.image || request.label) order_serial = co_await read_latest_order_serial();
  co_return co_await call_until_cancelled(request.ids, &Desktop::reset_desktop, request.image,
                                          request.label, request.is_forced, order_serial,
                                          request.defined_domains);
}

Task<Status> DesktopRegistry::delete_desktops(DeleteDesktopsRequest request) {
  CO_TRY(validate_ids(request.ids));
  co_return co_await call_until_cancelled(request.ids, &Desktop::delete_desktop, request.is_forced);
}

Task<Result<DesktopInfo>> DesktopRegistry::configure_domain(ConfigureDomainRequest request) {
  DesktopInfo desktop = CO_TRY(
      co_await call_desktop(request.id, IfAbsent::kFail, &Desktop::configure_domain, request));
  desktop.next_image = find_next_image(context_.catalog.get_catalog(), desktop);
  co_return desktop;
}

Task<Result<DesktopInfo>> DesktopRegistry::handle_guest_event(GuestEvent event) {
  CO_TRY(validate_name("desktop ID", event.id));
  if (event.domain_uuid.size() > kMaxUuidLength) {
    co_return make_error(ErrorCode::kInvalidArgument, "invalid domain UUID: length={} limit={}",
                         event.domain_uuid.size(), kMaxUuidLength);
  }
  auto result =
      co_await call_desktop(event.id, IfAbsent::kFail, &Desktop::handle_guest_event, event);
  if (!result && !event.is_stop() && entries_.contains(event.id))
    context_.metrics.refused_open_count.Increment();
  co_return result;
}

Task<Result<std::vector<DesktopInfo>>> DesktopRegistry::list_desktops(DesktopSelection selection) {
  CO_TRY(validate_ids(selection.ids));
  if (selection.sequence_number > 0)
    CO_TRY(co_await catch_up_with_catalog({selection.sequence_number, selection.checksum}));
  const bool selects_all = selection.ids.empty();
  if (selects_all) selection.ids = list_ids();
  auto results = co_await call_desktops(selection.ids, IfAbsent::kFail, &Desktop::get_info);
  if (!selects_all) CO_TRY(combine_errors(results));
  std::vector<DesktopInfo> desktops = take_values(std::move(results));
  for (DesktopInfo& desktop : desktops) {
    desktop.next_image = find_next_image(context_.catalog.get_catalog(), desktop);
    desktop.has_pending_order =
        find_pending_order(
            context_.catalog.get_catalog(), desktop.settings,
            desktop.version ? std::optional(desktop.boot_order_serial) : std::nullopt)
            .has_value();
  }
  co_return desktops;
}

Task<Result<std::vector<BootRecord>>> DesktopRegistry::list_boots(BootFilter filter) {
  // Each desktop posts its current boot record before its reply.
  co_await call_desktops(list_ids(), IfAbsent::kFail, &Desktop::get_info);
  co_return context_.history.list_boots(filter);
}

Task<Result<VersionUsers>> DesktopRegistry::list_version_users(VersionUsersQuery query) {
  CO_TRY(co_await catch_up_with_catalog({query.sequence_number, query.checksum}));
  const std::vector<std::string> ids = list_ids();
  const auto results = co_await call_desktops(ids, IfAbsent::kFail, &Desktop::uses_version, query);
  VersionUsers users{.host = context_.options.name};
  for (std::size_t index = 0; index < ids.size(); ++index) {
    // The only error is that the desktop has been deleted meanwhile.
    if (results[index].value_or(false)) users.ids.push_back(ids[index]);
  }
  if (users.ids.empty()) CO_TRY(context_.identity.check_name_is_unique());
  users.position = context_.catalog.get_catalog().get_position();
  users.directory_id = (co_await context_.identity.load_directory_id()).value_or(0);
  co_return users;
}

}  // namespace bootcache
