#pragma once

#include <map>
#include <string>
#include <vector>

#include "agent/desktop/desktop.h"
#include "repository/catalog/shared_read.h"

namespace bootcache {

// The desktops of one host. It runs on the main loop, and applies each request to its desktops
// concurrently, on their own loops. ControlClient describes the requests.
class DesktopRegistry {
 public:
  static constexpr std::size_t kMaxDesktopCount = 10'000;

  explicit DesktopRegistry(DesktopContext context) : context_(std::move(context)) {
    context_.registry = this;
  }

  // A damaged desktop is not an error.
  Task<Status> load_desktops();
  Task<Status> stop_serving();

  Task<Result<std::vector<DesktopInfo>>> create_desktops(CreateDesktopsRequest request);
  // The next two may be cancelled, which leaves the remaining desktops unchanged.
  Task<Status> reset_desktops(ResetDesktopsRequest request);
  Task<Status> delete_desktops(DeleteDesktopsRequest request);
  Task<Result<DesktopInfo>> configure_domain(ConfigureDomainRequest request);
  Task<Result<DesktopInfo>> handle_guest_event(GuestEvent event);
  Task<Result<std::vector<DesktopInfo>>> list_desktops(DesktopSelection selection);
  Task<Result<std::vector<BootRecord>>> list_boots(BootFilter filter);

  [[nodiscard]] bool has_desktops() const { return !entries_.empty(); }

  // No other desktop can start to use the version afterwards.
  Task<Result<VersionUsers>> list_version_users(VersionUsersQuery query);

  // Whether `process` runs the started guest of any desktop.
  Task<bool> is_started_guest(ClientIdentity process);
  // Waits for a catalog check for a boot. Without `must_read`, an earlier one suffices after
  // kOrderRefreshTimeout, if no command has announced a record since.
  Task<Status> wait_for_order_read(bool must_read);

 private:
  struct Entry {
    Entry(const DesktopContext& context, const std::string& id)
        : loop(context.frontend.select_loop()), desktop(context, loop, id) {}

    EventLoop& loop;
    Desktop desktop;
    std::size_t operation_count = 0;
  };

  enum class IfAbsent { kFail, kAdd };

  // Calls `function` with `arguments` on each desktop, and returns the results in the order of
  // `ids`.
  template <typename T, typename... Arguments>
  Task<std::vector<Result<T>>> call_desktops(std::vector<std::string> ids, IfAbsent if_absent,
                                             Task<Result<T>> (Desktop::*function)(Arguments...),
                                             const Arguments&... arguments);
  template <typename T, typename... Arguments>
  Task<Result<T>> call_desktop(std::string id, IfAbsent if_absent,
                               Task<Result<T>> (Desktop::*function)(Arguments...),
                               Arguments... arguments);
  // Like call_desktops, with a CallerToken as the last argument. Cancelling the task expires the
  // token, and lets the calls finish.
  template <typename MemberFunction, typename... Arguments>
  Task<Status> call_until_cancelled(std::vector<std::string> ids, MemberFunction function,
                                    Arguments... arguments);
  [[nodiscard]] std::vector<std::string> list_ids() const;
  // Reads the catalog if it lacks `position`, and then applies its orders.
  Task<Status> catch_up_with_catalog(CatalogPosition position);
  Task<> apply_orders();
  Task<> follow_orders();
  Task<Status> read_orders();  // It retries until it succeeds.
  // Returns a serial that is at least that of every order so far.
  Task<std::uint32_t> read_latest_order_serial();

  DesktopContext context_;
  std::map<std::string, Entry> entries_;
  // Each scope belongs to its loop. A task's frame can outlive the desktop that it deleted.
  std::map<EventLoop*, TaskScope> scopes_;
  std::optional<Future<Status>> required_read_;  // Without it, the agent may have missed an order.
  SharedRead order_reads_{context_.runtime.loop, [this] { return read_orders(); }};
  TaskScope order_scope_;
  TaskScope command_scope_;
};

}  // namespace bootcache
