#pragma once

#include <absl/cleanup/cleanup.h>

#include <optional>
#include <string>
#include <vector>

#include "agent/control/control_messages.h"
#include "agent/desktop/desktop_record.h"
#include "common/names.h"
#include "common/os/local_storage.h"
#include "overlay/overlay.h"

namespace bootcache {

// A process that has used the disk of one boot, and must never get another disk.
struct StoredClient {
  // Format 1 names no boots. Its clients have the boot of the record, or an earlier one.
  static constexpr std::uint64_t kRecordBootId = UINT64_MAX;
  static constexpr std::uint64_t kDiscardedBootId = UINT64_MAX - 1;

  ClientIdentity identity;
  std::uint64_t boot_id = 0;
  bool is_expected = true;  // False if libvirt's events imply that it will not reconnect.
  // The state of a hidden client's connection; see DesktopClients::Connection.
  bool is_tool = false;
  bool is_read_only = false;
  bool has_only_read = false;
  bool is_unreported_guest = false;  // See DesktopClients::has_unreported_guest.

  bool operator==(const StoredClient&) const = default;
};
using StoredClients = std::vector<StoredClient>;

// It expires when the command that has made a request stops waiting for the reply.
using CallerToken = std::weak_ptr<void>;

// Returns the directory, inside an agent's storage, that has the files of all desktops.
LocalStorage get_desktop_storage(const LocalStorage& agent_storage);

// Creates that directory if necessary, completes interrupted deletes, and returns the sorted IDs
// that have a record or an overlay.
Task<Result<std::vector<std::string>>> list_stored_desktops(EventLoop& loop,
                                                            LocalStorage desktop_storage,
                                                            std::string run_directory);

// Durably stores the stop `event` for the agent, which may be running. Returns kNotFound unless
// `desktop_storage` has the desktop. The caller may be root.
Task<Status> queue_guest_stop(EventLoop& loop, LocalStorage desktop_storage, GuestEvent event);

// The files of one desktop; see docs/formats/desktop.md. Calls must not overlap.
class DesktopStore {
 public:
  // `run_directory` has the copies that a failing data disk cannot affect. If it is empty, there
  // are none.
  DesktopStore(EventLoop& loop, LocalStorage desktop_storage, std::string id,
               std::string run_directory = "")
      : loop_(loop),
        storage_(std::move(desktop_storage)),
        id_(std::move(id)),
        run_directory_(std::move(run_directory)) {}

  // While the result exists, update_record fails if `caller` expires before it is durable.
  [[nodiscard]] auto bind_to_caller(CallerToken caller) {
    caller_ = std::move(caller);
    return absl::Cleanup([this] { caller_.reset(); });
  }

  Task<Result<DesktopRecord>> load_record();
  // Both are atomic and durable. An update needs no free space, so a reset works on a full disk.
  // After a failed update, load_record returns the previous record, also in a later process.
  Task<Status> create_record(const DesktopRecord& record);
  Task<Status> update_record(const DesktopRecord& record);
  // Makes the record's name durable, which a failed or interrupted call may not have done.
  Task<Status> sync_directory();

  // Supplies the paths and the identity in `options`.
  Task<Result<std::unique_ptr<Overlay>>> open_overlay(const BootedVersion& boot,
                                                      OverlayOpenMode mode,
                                                      OverlayOptions options = {});
  // Returns the disk usage of the overlay of `boot`, without reading it.
  Task<Result<std::uint64_t>> measure_overlay(const BootedVersion& boot);
  // Removes each overlay file that `record` does not name.
  Task<Status> remove_unused_overlays(const DesktopRecord& record);

  // The list is not synced, because power loss also ends the clients. Either of its two files is
  // sufficient, and the record's block takes it if both fail. Without an intact copy, it is empty.
  Task<Result<StoredClients>> load_clients();
  Task<Status> save_clients(const StoredClients& clients);

  // The stop events that the hook could not report, in order; see queue_guest_stop.
  Task<Result<std::vector<GuestEvent>>> load_queued_stops();
  Task<Status> remove_queued_stops();

  // Deletes the desktop. It is atomic and durable like an update that is bound to `caller`.
  Task<Status> remove_files(CallerToken caller);
  // Removes the files that remove_files has left, and returns whether the desktop was deleted. It
  // blocks.
  Result<bool> complete_removal();

 private:
  // These block.
  Result<Bytes> read_run_file(std::string_view suffix) const;
  Status write_run_file(std::string_view suffix, ByteSpan frame);
  void reserve_run_block();
  Status embed_clients(ByteSpan frame);
  Result<Bytes> read_undo_file();
  Status remove_undo_file();
  Status create_record_file(ByteSpan encoded_record);
  Status update_record_file(ByteSpan encoded_record, bool has_boot);
  Status update_record_attribute(File& file, ByteSpan encoded_record);
  Status apply_or_revert(Function<Status()> apply, Function<Status()> revert);
  Status remove_remaining_files();
  [[nodiscard]] Status check_caller() const;
  [[nodiscard]] std::string get_path(std::string_view suffix) const;
  // Returns an empty path, which names no file, if there is no run directory.
  [[nodiscard]] std::string get_run_path(std::string_view suffix) const;
  [[nodiscard]] std::string get_acknowledged_end_path(std::size_t file_index) const;

  EventLoop& loop_;
  LocalStorage storage_;
  std::string id_;
  std::string run_directory_;
  std::optional<CallerToken> caller_;
  Bytes confirmed_record_;  // The last one that was loaded, or stored successfully.
  Bytes embedded_clients_;  // The client list that the record's file may have.
  bool has_undo_file_ = false;
  bool needs_reserve_ = false;
};

}  // namespace bootcache
