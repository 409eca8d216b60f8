#pragma once

#include "agent/desktop/desktop_context.h"
#include "agent/desktop/desktop_device.h"

namespace bootcache {

// Returns whether the same files may open on a later attempt.
bool is_transient_error(const Error& error);

// A desktop's block device: its record, the overlay that the record names, and the base image. It
// keeps them consistent through failures of the local disk, and knows nothing of guests or orders.
// Calls that return a task must not overlap.
class DesktopDisk {
 public:
  struct Callbacks {
    // It must call recover_files until that succeeds.
    Callback on_failed_change;
    // Gets the previous ownership after each stored record.
    std::function<Task<>(DesktopOwnership)> on_update;
  };

  DesktopDisk(const DesktopContext& context, EventLoop& loop, std::string id, DesktopStore& store,
              DesktopMonitor& monitor, Callbacks callbacks)
      : context_(context),
        loop_(loop),
        id_(std::move(id)),
        store_(store),
        monitor_(monitor),
        callbacks_(std::move(callbacks)) {}

  // Absent if the desktop is, or if the record could not be loaded.
  [[nodiscard]] const std::optional<DesktopRecord>& get_record() const { return record_; }
  // False if the disk may hold another record or none, after a failed or interrupted change.
  [[nodiscard]] bool is_record_durable() const { return is_record_durable_; }
  [[nodiscard]] const std::optional<Error>& get_damage() const { return damage_; }
  [[nodiscard]] bool has_device() const { return !base_image_.expired(); }
  // False while the overlay is not open.
  [[nodiscard]] bool has_writes() const;
  [[nodiscard]] std::uint64_t get_overlay_bytes() const;

  // Takes the record that an earlier process has stored. An error is damage.
  void adopt_record(Result<DesktopRecord> record);
  Task<Status> create_record(DesktopRecord record);
  Task<Status> update_record(DesktopRecord record);
  // Like update_record, and also closes and removes the overlays that `record` no longer uses.
  Task<Status> commit_record(DesktopRecord record);
  // Like commit_record, with an empty overlay for `record.boot`. Precondition: is_record_durable().
  Task<Status> commit_new_boot(DesktopRecord record);
  // Makes the files agree with the record, and opens the overlay of a desktop that has booted. That
  // reads the whole file, so without `needs_overlay`, it only checks that the file exists.
  Task<Status> recover_files(bool needs_overlay);
  Task<Status> remove_files(CallerToken caller);
  Task<Status> run_final_flush();

  // See DesktopDeviceParts. Precondition: the overlay is open.
  std::unique_ptr<BlockDevice> open_device(
      std::shared_ptr<const DesktopClients::Connection> connection,
      std::function<bool()> is_writable, std::function<Task<Status>()> make_writable);

 private:
  Task<Result<std::unique_ptr<Overlay>>> open_overlay(const BootedVersion& boot,
                                                      OverlayOpenMode mode);
  Task<> close_overlay();
  std::shared_ptr<BaseImage> share_base_image();

  const DesktopContext& context_;
  EventLoop& loop_;
  std::string id_;
  DesktopStore& store_;
  DesktopMonitor& monitor_;
  Callbacks callbacks_;
  std::optional<DesktopRecord> record_;
  bool is_record_durable_ = false;
  std::unique_ptr<Overlay> overlay_;
  std::uint64_t unopened_overlay_bytes_ = 0;  // The file's disk usage, while `overlay_` is null.
  std::optional<Error> damage_;
  std::weak_ptr<BaseImage> base_image_;  // Owned by the devices.
};

}  // namespace bootcache
