#pragma once

#include <list>
#include <memory>
#include <vector>

#include "agent/desktop/desktop_store.h"
#include "common/async/future.h"
#include "frontend/frontend.h"

namespace bootcache {

// The processes that use one desktop: those that are connected, and those that were connected when
// the previous agent process ended. The latter can only reconnect to the boot that they have used.
class DesktopClients {
 public:
  struct Connection {
    ClientIdentity client;
    std::optional<std::uint64_t> boot_id;  // Absent until admit_connection.
    bool is_tool = false;  // It is read-only, or was open while libvirt had no running guest.
    bool is_read_only = false;
    bool has_only_read = false;           // Tracked only for a hidden client that is not anonymous.
    bool precedes_started_event = false;  // It was opened during a start that the hook announced.
  };

  // `record` is the desktop's current one. `on_disconnect` runs after each connection has ended.
  DesktopClients(EventLoop& loop, const Frontend& frontend, DesktopStore& store,
                 const std::optional<DesktopRecord>& record, Callback on_disconnect);

  // Calls of the next five functions must not overlap.
  Task<Status> load_clients();
  // Stores the clients if they have changed. A failure is only logged.
  Task<> save_clients();
  // Ensures that once the boot is discarded, check_access fails for the guest's process and each
  // client that has yet to reconnect, also after a restart. Until then they keep their access.
  Task<Status> prepare_revocation();
  // No earlier hidden client is the guest once libvirt has reported a stop or a new start.
  Task<> handle_ownership_change(DesktopOwnership previous);
  // Precedes a write for which can_write is false. The first hidden client to write is the guest:
  // other possible guests become read-only, or are revoked if they have yet to reconnect.
  Task<Status> record_first_write(ClientIdentity client);
  [[nodiscard]] bool can_write(const ClientIdentity& client) const;

  // `client` is connected until the result is destroyed.
  std::shared_ptr<Connection> add_connection(const ClientIdentity& client);
  // Records that `connection` uses the current boot, and that its client has reconnected. It
  // fails if a restart would forget the client. It must not overlap save_clients.
  Task<Status> admit_connection(Connection& connection);
  // Refuses the client of another boot. A hidden process may be a virtual machine, so beside
  // another it is refused or gets a read-only connection, on which QEMU starts no guest.
  [[nodiscard]] Status check_access(const ClientIdentity& client, bool is_virtual_machine) const;
  // From now on it is the agent that ends connections, so their clients will reconnect.
  void ignore_disconnects() { ignores_disconnects_ = true; }

  [[nodiscard]] bool has_connection() const { return !connections_.empty(); }
  // Unlike list_clients, it counts a hidden process, which may be alive.
  [[nodiscard]] bool may_reconnect() const;
  // Whether a hidden guest has closed the disk, and the hook has not reported if it was saved.
  [[nodiscard]] bool has_unreported_guest() const;
  // Returns each connected client, and each live one that has yet to reconnect, once.
  [[nodiscard]] std::vector<ClientIdentity> list_clients() const;

  // A command can arrive before the front end has seen that a client left, or has finished its last
  // requests. Waits a bounded time for that, and at most `max_wait_time`.
  Task<> wait_for_disconnect(std::size_t ignored_connection_count = 0,
                             Duration max_wait_time = Duration::max());
  // The same for a connection that would make check_access refuse `client`.
  Task<> wait_for_hidden_disconnect(ClientIdentity client);

 private:
  void record_connect(Connection& connection);
  void record_disconnect(const Connection& connection);
  [[nodiscard]] bool has_announced_guest() const;
  [[nodiscard]] bool has_other_unreported_guest(const ClientIdentity& client) const;
  [[nodiscard]] bool has_current_boot(const StoredClient& client) const;
  [[nodiscard]] bool is_expected(const StoredClient& client) const;
  [[nodiscard]] bool has_other_hidden_connection(const ClientIdentity& client) const;
  [[nodiscard]] bool is_reconnecting(const ClientIdentity& client) const;
  [[nodiscard]] const StoredClient* find_hidden_entry(const ClientIdentity& client) const;
  [[nodiscard]] bool may_be_exited_tool(const StoredClient& client) const;
  void revoke_possible_tools();
  [[nodiscard]] Status check_no_other_guest(const ClientIdentity& client) const;
  Task<Status> store_changes();

  EventLoop& loop_;
  const Frontend& frontend_;
  DesktopStore& store_;
  const std::optional<DesktopRecord>& record_;
  Callback on_disconnect_;
  bool ignores_disconnects_ = false;
  std::list<Connection> connections_;
  StoredClients disconnected_clients_;
  std::optional<StoredClients> saved_clients_;  // Absent after an error.
  // Of the hidden clients that may be guests and have written, the last one to disconnect.
  std::optional<StoredClient> last_hidden_writer_;
  std::optional<StoredClient> unreported_guest_;
  bool is_loaded_ = false;
  bool is_saving_first_write_ = false;  // Later writes must not overtake that write.
  WaitQueue disconnects_;
};

Failure make_hidden_client_error();

}  // namespace bootcache
