#pragma once

#include <list>
#include <memory>
#include <vector>

#include "agent/desktop/desktop_store.h"
#include "common/async/future.h"
#include "frontend/frontend.h"

namespace bootcache {

// The processes that use one desktop: those that are connected, and those that were connected when
// the previous agent process ended and are expected to reconnect.
class DesktopClients {
 public:
  // `on_disconnect` runs after each connection has ended.
  DesktopClients(EventLoop& loop, const Frontend& frontend, DesktopStore& store,
                 Callback on_disconnect);

  Task<Status> load_clients();
  // Stores the clients if they have changed. Calls must not overlap. A failure is only logged, so
  // that a desktop stays readable on a full disk.
  Task<> save_clients();

  // `client` is connected until the result is destroyed.
  std::shared_ptr<void> add_connection(const ClientIdentity& client);
  // Records that `client` no longer waits to reconnect.
  void complete_reconnect(const ClientIdentity& client);
  // Makes check_access fail for `guest_process` and each client that has yet to reconnect, also
  // after a restart. It must not overlap save_clients, and changes nothing after an error.
  Task<Status> revoke_clients(ClientIdentity guest_process);
  [[nodiscard]] Status check_access(const ClientIdentity& client) const;
  // From now on it is the agent that ends connections, so their clients will reconnect.
  void ignore_disconnects() { ignores_disconnects_ = true; }

  [[nodiscard]] bool has_connection() const { return !connections_.empty(); }
  // Unlike list_clients, it counts a hidden process, which may be alive.
  [[nodiscard]] bool may_reconnect() const;
  void forget_hidden_clients();
  // Returns each connected client, and each live one that has yet to reconnect, once.
  [[nodiscard]] std::vector<ClientIdentity> list_clients() const;

  // A command can arrive before the front end has seen that a client left, or has finished its last
  // requests. Waits a bounded time for that.
  Task<> wait_for_disconnect(std::size_t ignored_connection_count = 0);

 private:
  EventLoop& loop_;
  const Frontend& frontend_;
  DesktopStore& store_;
  Callback on_disconnect_;
  bool ignores_disconnects_ = false;
  std::list<ClientIdentity> connections_;
  std::vector<ClientIdentity> reconnecting_clients_;
  std::vector<ClientIdentity> revoked_clients_;
  StoredClients saved_clients_;
  WaitQueue disconnects_;
};

}  // namespace bootcache
