#include "agent/desktop/desktop_clients.h"

#include <algorithm>

#include "common/log.h"

namespace bootcache {
namespace {

constexpr Duration kLiveClientTimeout = 2s;
constexpr Duration kExitedClientTimeout = 60s;

bool is_hidden_client(const ClientIdentity& client) { return client.pid == 0; }

}  // namespace

DesktopClients::DesktopClients(EventLoop& loop, const Frontend& frontend, DesktopStore& store,
                               Callback on_disconnect)
    : loop_(loop),
      frontend_(frontend),
      store_(store),
      on_disconnect_(std::move(on_disconnect)),
      disconnects_(loop) {}

Task<Status> DesktopClients::load_clients() {
  const StoredClients clients = CO_TRY(co_await store_.load_clients());
  saved_clients_ = clients;
  reconnecting_clients_ = clients.active;
  revoked_clients_ = clients.revoked;
  co_return {};
}

Task<> DesktopClients::save_clients() {
  StoredClients clients{.active = list_clients(), .revoked = revoked_clients_};
  if (std::ranges::none_of(clients.active, is_hidden_client)) {
    std::ranges::copy_if(reconnecting_clients_, std::back_inserter(clients.active),
                         is_hidden_client);
  }
  if (clients == saved_clients_) co_return;
  const Status status = co_await store_.save_clients(clients);
  if (status) {
    saved_clients_ = clients;
  } else {
    log_warning("desktop_clients_not_saved", "error=\"{}\"", status.error().message);
  }
}

std::shared_ptr<void> DesktopClients::add_connection(const ClientIdentity& client) {
  const auto connection = connections_.insert(connections_.end(), client);
  return {nullptr, [this, connection](void* /*null*/) {
            if (ignores_disconnects_) return;
            connections_.erase(connection);
            disconnects_.notify_all();
            on_disconnect_();
          }};
}

void DesktopClients::complete_reconnect(const ClientIdentity& client) {
  std::erase(reconnecting_clients_, client);
}

Task<Status> DesktopClients::revoke_clients(ClientIdentity guest_process) {
  StoredClients clients{.revoked = revoked_clients_};
  std::ranges::copy(reconnecting_clients_, std::back_inserter(clients.revoked));
  if (std::ranges::count(clients.revoked, guest_process) == 0)
    clients.revoked.push_back(guest_process);
  std::erase_if(clients.revoked,
                [&](const ClientIdentity& client) { return !frontend_.is_client_alive(client); });
  if (clients != saved_clients_) CO_TRY(co_await store_.save_clients(clients));
  saved_clients_ = clients;
  revoked_clients_ = clients.revoked;
  reconnecting_clients_.clear();
  co_return {};
}

Status DesktopClients::check_access(const ClientIdentity& client) const {
  if (std::ranges::count(revoked_clients_, client) == 0) return {};
  return make_error(
      ErrorCode::kFailedPrecondition,
      "'desktop reset --force' discarded the disk of process {}; restart that process", client.pid);
}

bool DesktopClients::may_reconnect() const {
  return std::ranges::any_of(reconnecting_clients_, [&](const ClientIdentity& client) {
    return is_hidden_client(client) || frontend_.is_client_alive(client);
  });
}

void DesktopClients::forget_hidden_clients() {
  std::erase_if(reconnecting_clients_, is_hidden_client);
}

std::vector<ClientIdentity> DesktopClients::list_clients() const {
  std::vector<ClientIdentity> clients;
  for (const ClientIdentity& client : reconnecting_clients_) {
    if (frontend_.is_client_alive(client)) clients.push_back(client);
  }
  for (const ClientIdentity& client : connections_) {
    if (std::ranges::count(clients, client) == 0) clients.push_back(client);
  }
  return clients;
}

Task<> DesktopClients::wait_for_disconnect(std::size_t ignored_connection_count) {
  const TimePoint start_time = loop_.get_time();
  while (connections_.size() > ignored_connection_count) {
    const bool has_live_client = std::ranges::any_of(
        connections_,
        [&](const ClientIdentity& client) { return frontend_.is_client_alive(client); });
    const Duration remaining_time = start_time +
                                    (has_live_client ? kLiveClientTimeout : kExitedClientTimeout) -
                                    loop_.get_time();
    if (remaining_time <= 0s) break;
    co_await disconnects_.wait_for_notification(remaining_time);
  }
}

}  // namespace bootcache
