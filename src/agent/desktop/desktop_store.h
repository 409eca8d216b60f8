#pragma once

#include <optional>
#include <string>
#include <vector>

#include "agent/control/control_messages.h"
#include "agent/desktop/desktop_record.h"
#include "common/names.h"
#include "common/os/local_storage.h"
#include "overlay/overlay.h"

namespace bootcache {

struct StoredClients {
  std::vector<ClientIdentity> active;   // Connected, or expected to reconnect.
  std::vector<ClientIdentity> revoked;  // They expect a disk that a forced reset has discarded.

  bool operator==(const StoredClients&) const = default;
};

// Returns the directory, inside an agent's storage, that has the files of all desktops.
LocalStorage get_desktop_storage(const LocalStorage& agent_storage);

// Creates that directory if necessary, and returns the sorted IDs that have a record or an overlay.
Task<Result<std::vector<std::string>>> list_stored_desktops(EventLoop& loop,
                                                            LocalStorage desktop_storage);

// Durably stores the stop `event` for the agent, which may be running. Returns kNotFound unless
// `desktop_storage` has the desktop. The caller may be root.
Task<Status> queue_guest_stop(EventLoop& loop, LocalStorage desktop_storage, GuestEvent event);

// The files of one desktop; see docs/formats/desktop.md. Calls must not overlap.
class DesktopStore {
 public:
  DesktopStore(EventLoop& loop, LocalStorage desktop_storage, std::string id)
      : loop_(loop), storage_(std::move(desktop_storage)), id_(std::move(id)) {}

  Task<Result<DesktopRecord>> load_record();
  // Both are atomic and durable. An update needs no free space, so a reset works on a full disk.
  Task<Status> create_record(const DesktopRecord& record);
  Task<Status> update_record(const DesktopRecord& record);
  // Makes the record's name durable, which a failed or interrupted call may not have done.
  Task<Status> sync_directory();

  // Supplies the file name and identity in `options`.
  Task<Result<std::unique_ptr<Overlay>>> open_overlay(const BootedVersion& boot,
                                                      OverlayOpenMode mode,
                                                      OverlayOptions options = {});
  // Returns the path for OverlayOptions::acknowledged_end_path.
  [[nodiscard]] std::string get_acknowledged_end_path(const std::string& run_directory,
                                                      std::size_t file_index) const;
  // A file that remains is harmless, because it names its boot.
  Task<> remove_acknowledged_ends(std::string run_directory);
  // Removes each overlay file that `record` does not name.
  Task<Status> remove_unused_overlays(const DesktopRecord& record);

  // The list is not synced, because power loss also ends the clients. A missing or damaged list is
  // empty.
  Task<Result<StoredClients>> load_clients();
  Task<Status> save_clients(const StoredClients& clients);

  // The stop events that the hook could not report, in order; see queue_guest_stop.
  Task<Result<std::vector<GuestEvent>>> load_queued_stops();
  Task<Status> remove_queued_stops();

  // Durably removes all files, the record last.
  Task<Status> remove_files();

 private:
  Status create_record_file(ByteSpan encoded_record);
  [[nodiscard]] std::string get_path(std::string_view suffix) const;

  EventLoop& loop_;
  LocalStorage storage_;
  std::string id_;
};

}  // namespace bootcache
