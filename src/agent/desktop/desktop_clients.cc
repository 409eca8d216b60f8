#include "agent/desktop/desktop_clients.h"

#include <algorithm>
#include <utility>

#include "common/log.h"

namespace bootcache {
namespace {

constexpr Duration kLiveClientTimeout = 2s;
constexpr Duration kExitedClientTimeout = 60s;

// No pidfd has this inode number, so no client matches an identity with it.
constexpr std::uint64_t kUnmatchedPidfdInode = UINT64_MAX;

bool is_unobservable(const StoredClient& client) { return client.identity.pid == 0; }

// An anonymous entry, which an earlier release may have stored, stands for any process of pid 0.
bool is_entry_of(const StoredClient& entry, const ClientIdentity& client) {
  return entry.identity.matches_process(client) &&
         (entry.identity.is_anonymous() || !client.is_anonymous());
}

Failure make_other_guest_error() {
  return make_error(ErrorCode::kFailedPrecondition,
                    "the desktop is in use, and a PID namespace or hidepid hides whether both "
                    "clients are virtual machines; stop the other client first");
}

}  // namespace

DesktopClients::DesktopClients(EventLoop& loop, const Frontend& frontend, DesktopStore& store,
                               const std::optional<DesktopRecord>& record, Callback on_disconnect)
    : loop_(loop),
      frontend_(frontend),
      store_(store),
      record_(record),
      on_disconnect_(std::move(on_disconnect)),
      disconnects_(loop) {}

Task<Status> DesktopClients::load_clients() {
  disconnected_clients_ = CO_TRY(co_await store_.load_clients());
  saved_clients_ = disconnected_clients_;
  const auto guest =
      std::ranges::find_if(disconnected_clients_, &StoredClient::is_unreported_guest);
  if (guest != disconnected_clients_.end()) {
    // A host's shutdown can end a guest after libvirt has exited, so a reboot clears the entry.
    if (frontend_.may_client_be_alive({.host_boot_id = guest->identity.host_boot_id}))
      unreported_guest_ = *guest;
    disconnected_clients_.erase(guest);
  }
  is_loaded_ = true;
  co_return {};
}

Task<> DesktopClients::save_clients() {
  const Status status = co_await store_changes();
  if (!status) log_warning("desktop_clients_not_saved", "error=\"{}\"", status.error().message);
}

Task<Status> DesktopClients::prepare_revocation() {
  const ClientIdentity& guest = record_->ownership.process;
  if (record_->boot && guest.pid != 0 &&
      std::ranges::count(disconnected_clients_, guest, &StoredClient::identity) == 0) {
    disconnected_clients_.push_back({guest, record_->boot->overlay.boot_id});
  }
  const Status status = co_await store_changes();
  co_return disconnected_clients_.empty() ? Status() : status;
}

Task<> DesktopClients::handle_ownership_change(DesktopOwnership previous) {
  const DesktopOwnership& current = record_->ownership;
  const bool has_stopped = previous.is_active() && !current.is_active();
  const bool has_new_start = current.announced_start != previous.announced_start &&
                             current.announced_start.step != AnnouncedStart::Step::kNone;
  if (!has_stopped && !has_new_start) co_return;
  unreported_guest_.reset();
  for (Connection& connection : connections_) connection.is_tool = connection.boot_id.has_value();
  for (StoredClient& client : disconnected_clients_) {
    client.is_expected &= !is_unobservable(client);
    client.is_tool |= client.is_expected;
  }
  co_await save_clients();
}

Task<Status> DesktopClients::record_first_write(ClientIdentity client) {
  if (can_write(client)) co_return {};
  bool is_guest = false;
  for (Connection& connection : connections_) {
    if (connection.client != client || !connection.boot_id || connection.is_read_only) continue;
    connection.has_only_read = false;
    is_guest |= !connection.is_tool;
  }
  if (!can_write(client)) co_return make_other_guest_error();
  if (is_guest) {
    for (Connection& other : connections_) {
      if (other.client != client && other.has_only_read && !other.is_tool) {
        other.is_tool = other.is_read_only = true;
      }
    }
    revoke_possible_tools();
  }
  is_saving_first_write_ = true;
  const absl::Cleanup finish_save = [this] { is_saving_first_write_ = false; };
  co_await save_clients();
  co_return {};
}

bool DesktopClients::can_write(const ClientIdentity& client) const {
  if (has_other_unreported_guest(client)) return false;
  if (!client.is_hidden()) return true;
  return !is_saving_first_write_ &&
         std::ranges::any_of(connections_, [&](const Connection& connection) {
           return connection.client == client && connection.boot_id && !connection.is_read_only &&
                  !connection.has_only_read && !(connection.is_tool && has_announced_guest());
         });
}

bool DesktopClients::has_announced_guest() const {
  return record_ && record_->ownership.is_active() &&
         record_->ownership.save_reporting == SaveReporting::kByHook;
}

bool DesktopClients::has_unreported_guest() const {
  return unreported_guest_ && has_announced_guest() && record_->ownership.process.pid == 0 &&
         has_current_boot(*unreported_guest_);
}

bool DesktopClients::has_other_unreported_guest(const ClientIdentity& client) const {
  return has_unreported_guest() && unreported_guest_->identity != client;
}

std::shared_ptr<DesktopClients::Connection> DesktopClients::add_connection(
    const ClientIdentity& client) {
  const auto connection = connections_.insert(connections_.end(), {.client = client});
  return {&*connection, [this, connection](Connection* /*connection*/) {
            if (ignores_disconnects_) return;
            record_disconnect(*connection);
            connections_.erase(connection);
            disconnects_.notify_all();
            on_disconnect_();
          }};
}

void DesktopClients::record_disconnect(const Connection& connection) {
  if (!record_ || !connection.boot_id || !connection.client.is_hidden() || connection.is_tool)
    return;
  if (!connection.has_only_read) last_hidden_writer_ = {connection.client, *connection.boot_id};
  const DesktopOwnership& ownership = record_->ownership;
  const bool has_other_connection = std::ranges::any_of(connections_, [&](const Connection& other) {
    return &other != &connection && other.client == connection.client && other.boot_id &&
           !other.is_tool;
  });
  if (!has_other_connection && ownership.process.pid == 0 && has_announced_guest() &&
      (ownership.has_started || ownership.state == GuestState::kRunning)) {
    unreported_guest_ = {.identity = connection.client,
                         .boot_id = *connection.boot_id,
                         .is_expected = false,
                         .is_unreported_guest = true};
    // That connection was QEMU's, so only an exit or a detach ends it. A later one may have been a
    // tool's, so the guest must still be able to reconnect.
    if (connection.client.is_anonymous() && connection.precedes_started_event) {
      unreported_guest_->identity.start_time_ticks = kUnmatchedPidfdInode;
    }
  }
}

Task<Status> DesktopClients::admit_connection(Connection& connection) {
  const ClientIdentity& client = connection.client;
  const bool is_stored = (client.pid != 0 && client == record_->ownership.process) ||
                         is_reconnecting(client) || find_hidden_entry(client) != nullptr ||
                         (unreported_guest_ && is_entry_of(*unreported_guest_, client)) ||
                         std::ranges::any_of(connections_, [&](const Connection& other) {
                           return other.boot_id && other.client == client;
                         });
  record_connect(connection);
  if (is_stored) {
    co_await save_clients();
    co_return {};
  }
  const Status status = co_await store_changes();
  if (status) co_return {};
  connection.boot_id.reset();
  co_return make_error(status.error().code,
                       "cannot store the new client: {}; check the local disk, and free space in "
                       "the run directory",
                       status.error().message);
}

void DesktopClients::record_connect(Connection& connection) {
  const ClientIdentity& identity = connection.client;
  if (identity.is_hidden()) {
    const StoredClient* entry = find_hidden_entry(identity);
    const bool was_tool = entry != nullptr && entry->is_tool;
    connection.is_read_only = was_tool ? entry->is_read_only : !check_no_other_guest(identity);
    connection.is_tool = was_tool || connection.is_read_only;
    if (!connection.is_tool) unreported_guest_.reset();
    connection.has_only_read =
        entry != nullptr
            ? entry->has_only_read
            : !identity.is_anonymous() && !is_reconnecting(identity) && !can_write(identity);
    if (last_hidden_writer_ == StoredClient{identity, record_->boot->overlay.boot_id}) {
      connection.has_only_read = false;
    }
  } else if (identity == record_->ownership.process) {
    revoke_possible_tools();
  }
  connection.boot_id = record_->boot->overlay.boot_id;
  connection.precedes_started_event =
      record_->ownership.is_unconfirmed() && !record_->ownership.has_started;
  std::erase_if(disconnected_clients_,
                [&](const StoredClient& client) { return is_entry_of(client, connection.client); });
}

Status DesktopClients::check_access(const ClientIdentity& client, bool is_virtual_machine) const {
  for (const StoredClient& stored : disconnected_clients_) {
    if (is_entry_of(stored, client) && !has_current_boot(stored) &&
        !stored.identity.is_anonymous()) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the desktop no longer has the disk of process {}, after 'desktop reset "
                        "--force', another guest's start or a change of the data directory; "
                        "restart that process",
                        client.pid);
    }
  }
  if (!is_virtual_machine && !client.is_hidden()) return {};
  // A reconnecting client must get the access that it had.
  if (const StoredClient* entry = find_hidden_entry(client); entry != nullptr && entry->is_tool)
    return {};
  const bool can_be_read_only = client.is_hidden() && !is_reconnecting(client) &&
                                record_->settings.protocol == FrontendProtocol::kNbd;
  return can_be_read_only ? Status() : check_no_other_guest(client);
}

bool DesktopClients::is_reconnecting(const ClientIdentity& client) const {
  return std::ranges::any_of(disconnected_clients_, [&](const StoredClient& stored) {
    return is_entry_of(stored, client) && is_expected(stored);
  });
}

// Returns nullptr if `client` is visible, or no entry identifies its process.
const StoredClient* DesktopClients::find_hidden_entry(const ClientIdentity& client) const {
  const auto entry = std::ranges::find_if(disconnected_clients_, [&](const StoredClient& stored) {
    return client.is_hidden() && is_entry_of(stored, client) && !stored.identity.is_anonymous();
  });
  return entry == disconnected_clients_.end() ? nullptr : &*entry;
}

// Such a client has no writes to protect, and its exit is not observable, so it blocks no guest.
bool DesktopClients::may_be_exited_tool(const StoredClient& client) const {
  const bool has_hidden_guest =
      !record_ || (record_->ownership.is_active() && record_->ownership.process.pid == 0);
  return is_unobservable(client) && client.has_only_read && is_expected(client) &&
         !has_hidden_guest;
}

// They may also be idle guests, which must not continue on a disk that another guest has changed.
void DesktopClients::revoke_possible_tools() {
  for (StoredClient& client : disconnected_clients_) {
    if (may_be_exited_tool(client)) client.boot_id = StoredClient::kDiscardedBootId;
  }
}

// Covers the pairs of clients of which at least one is hidden.
Status DesktopClients::check_no_other_guest(const ClientIdentity& client) const {
  if (has_other_hidden_connection(client) ||
      (client.is_hidden() && frontend_.is_client_alive(record_->ownership.process))) {
    return make_other_guest_error();
  }
  if (client.is_hidden() && has_other_unreported_guest(client)) return make_other_guest_error();
  const bool expects_hidden_client =
      std::ranges::any_of(disconnected_clients_, [&](const StoredClient& stored) {
        return stored.identity.is_hidden() && is_expected(stored) && !stored.is_tool &&
               !may_be_exited_tool(stored);
      });
  if (expects_hidden_client && !is_reconnecting(client)) return make_hidden_client_error();
  return {};
}

bool DesktopClients::may_reconnect() const {
  return std::ranges::any_of(disconnected_clients_,
                             [&](const StoredClient& client) { return is_expected(client); });
}

std::vector<ClientIdentity> DesktopClients::list_clients() const {
  std::vector<ClientIdentity> clients;
  for (const StoredClient& client : disconnected_clients_) {
    if (!is_unobservable(client) && is_expected(client)) clients.push_back(client.identity);
  }
  for (const Connection& connection : connections_) {
    if (std::ranges::count(clients, connection.client) == 0) clients.push_back(connection.client);
  }
  return clients;
}

Task<> DesktopClients::wait_for_disconnect(std::size_t ignored_connection_count,
                                           Duration max_wait_time) {
  const TimePoint start_time = loop_.get_time();
  while (connections_.size() > ignored_connection_count) {
    const auto live_count = std::ranges::count_if(connections_, [&](const Connection& connection) {
      return frontend_.may_client_be_alive(connection.client);
    });
    const bool has_live_client = std::cmp_greater(live_count, ignored_connection_count);
    const Duration remaining_time =
        start_time +
        std::min(has_live_client ? kLiveClientTimeout : kExitedClientTimeout, max_wait_time) -
        loop_.get_time();
    if (remaining_time <= 0s) break;
    co_await disconnects_.wait_for_notification(remaining_time);
  }
}

Task<> DesktopClients::wait_for_hidden_disconnect(ClientIdentity client) {
  const TimePoint deadline = loop_.get_time() + kLiveClientTimeout;
  while (has_other_hidden_connection(client) && loop_.get_time() < deadline) {
    co_await disconnects_.wait_for_notification(deadline - loop_.get_time());
  }
}

// A record that could not be loaded may have any boot.
bool DesktopClients::has_current_boot(const StoredClient& client) const {
  return !record_ || client.boot_id == StoredClient::kRecordBootId ||
         (record_->boot && record_->boot->overlay.boot_id == client.boot_id);
}

bool DesktopClients::is_expected(const StoredClient& client) const {
  return client.is_expected && has_current_boot(client) &&
         frontend_.may_client_be_alive(client.identity);
}

bool DesktopClients::has_other_hidden_connection(const ClientIdentity& client) const {
  const StoredClient* entry = find_hidden_entry(client);
  if (entry != nullptr && entry->is_tool) return false;
  return std::ranges::any_of(connections_, [&](const Connection& other) {
    // Both stay writable until one of them writes.
    if (other.has_only_read && entry != nullptr && may_be_exited_tool(*entry)) return false;
    return other.boot_id && !other.is_tool && other.client.is_hidden() &&
           (other.client != client || client.is_anonymous()) &&
           frontend_.may_client_be_alive(other.client);
  });
}

Task<Status> DesktopClients::store_changes() {
  // A list that could not be read must not be replaced.
  if (!is_loaded_) co_return {};
  std::erase_if(disconnected_clients_, [&](const StoredClient& client) {
    return !frontend_.may_client_be_alive(client.identity);
  });
  for (StoredClient& client : disconnected_clients_) {
    if (client.boot_id == StoredClient::kRecordBootId && record_ && record_->boot) {
      client.boot_id = record_->boot->overlay.boot_id;
    }
  }
  StoredClients clients = disconnected_clients_;
  for (const auto& [client, boot_id, is_tool, is_read_only, has_only_read, _] : connections_) {
    if (!boot_id) continue;
    const StoredClient entry{client,  *boot_id,     /*is_expected=*/!is_tool || client.pid != 0,
                             is_tool, is_read_only, has_only_read};
    // A process with several connections is stored with the one that has the most access.
    const auto stored = std::ranges::find(clients, client, &StoredClient::identity);
    if (stored == clients.end()) {
      clients.push_back(entry);
    } else if (stored->is_tool && !is_read_only) {
      *stored = entry;
    }
  }
  if (unreported_guest_) clients.push_back(*unreported_guest_);
  if (clients == saved_clients_) co_return {};
  saved_clients_.reset();
  CO_TRY(co_await store_.save_clients(clients));
  saved_clients_ = std::move(clients);
  co_return {};
}

Failure make_hidden_client_error() {
  return make_error(ErrorCode::kFailedPrecondition,
                    "the desktop is in use by a hidden process, which is expected to reconnect; if "
                    "that process has exited, run 'desktop reset --force'");
}

}  // namespace bootcache
