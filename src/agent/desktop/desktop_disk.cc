#include "agent/desktop/desktop_disk.h"

#include "common/log.h"

namespace bootcache {

bool is_transient_error(const Error& error) {
  return error.code != ErrorCode::kCorruption && error.code != ErrorCode::kNotFound &&
         error.code != ErrorCode::kUnsupported;
}

bool DesktopDisk::has_writes() const {
  return overlay_ && overlay_->get_index().intersects_range(0, overlay_->get_size_bytes());
}

std::uint64_t DesktopDisk::get_overlay_bytes() const {
  return overlay_ ? overlay_->get_allocated_bytes() : unopened_overlay_bytes_;
}

void DesktopDisk::adopt_record(Result<DesktopRecord> record) {
  damage_ = record ? std::nullopt : std::optional(record.error());
  if (record) record_ = record.take_value();
}

Task<Status> DesktopDisk::create_record(DesktopRecord record) {
  CO_TRY(co_await store_.create_record(record));
  record_ = std::move(record);
  is_record_durable_ = true;
  co_return {};
}

Task<Status> DesktopDisk::update_record(DesktopRecord record) {
  if (!std::exchange(is_record_durable_, false)) CO_TRY(co_await store_.sync_directory());
  if (const Status status = co_await store_.update_record(record); !status) {
    callbacks_.on_failed_change();
    co_return status;
  }
  std::swap(*record_, record);
  is_record_durable_ = true;
  co_await callbacks_.on_update(record.ownership);
  co_return {};
}

Task<Status> DesktopDisk::commit_record(DesktopRecord record) {
  const bool keeps_boot = record.boot && record_->boot &&
                          record.boot->overlay.boot_id == record_->boot->overlay.boot_id;
  CO_TRY(co_await update_record(std::move(record)));
  if (!keeps_boot) {
    if (overlay_ && !record_->replaced_boot) overlay_->discard_writes();
    co_await close_overlay();
    damage_.reset();
  }
  // The change has taken effect, and the next commit removes a file that remains.
  const Status status = co_await store_.remove_unused_overlays(*record_);
  if (!status) {
    log_warning("overlay_not_removed", "desktop={} error=\"{}\"", id_, status.error().message);
  }
  co_return {};
}

// The overlay is durable before the record names it, so a missing overlay is always damage.
Task<Status> DesktopDisk::commit_new_boot(DesktopRecord record) {
  auto overlay = CO_TRY(co_await open_overlay(*record.boot, OverlayOpenMode::kCreate));
  CO_TRY(co_await commit_record(std::move(record)));
  overlay_ = std::move(overlay);
  co_return {};
}

Task<Status> DesktopDisk::recover_files(bool needs_overlay) {
  if (!is_record_durable_) CO_TRY(co_await commit_record(*record_));
  if (overlay_) {
    // A file that was replaced is recovered like after a restart.
    const Status status = co_await overlay_->check_file();
    if (!status && has_device()) co_return status;
    if (!status) co_await close_overlay();
  }
  if (overlay_ || !record_->boot) co_return {};
  if (!needs_overlay && !damage_) {
    const Result<std::uint64_t> usage_bytes = co_await store_.measure_overlay(*record_->boot);
    unopened_overlay_bytes_ = usage_bytes.value_or(0);
    if (usage_bytes) co_return {};
  }
  auto overlay = co_await open_overlay(*record_->boot, OverlayOpenMode::kRecover);
  if (!overlay) {
    const bool is_transient = is_transient_error(overlay.error());
    damage_ = Error{is_transient ? overlay.error().code : ErrorCode::kCorruption,
                    fmt::format("{}; {}, or discard the writes with 'bootcache desktop reset {}'",
                                overlay.error().message,
                                is_transient ? "check the local disk" : "restore the file", id_)};
    co_return Failure(*damage_);
  }
  overlay_ = overlay.take_value();
  damage_.reset();
  co_return {};
}

Task<Status> DesktopDisk::remove_files(CallerToken caller) {
  co_await close_overlay();
  is_record_durable_ = false;
  if (const Status status = co_await store_.remove_files(std::move(caller)); !status) {
    callbacks_.on_failed_change();
    co_return status;
  }
  record_.reset();
  damage_.reset();
  co_return {};
}

Task<Status> DesktopDisk::run_final_flush() {
  if (!overlay_) co_return {};
  co_return co_await overlay_->run_final_flush();
}

std::unique_ptr<BlockDevice> DesktopDisk::open_device(
    std::shared_ptr<const DesktopClients::Connection> connection, std::function<bool()> is_writable,
    std::function<Task<Status>()> make_writable) {
  return make_desktop_device({.desktop_id = id_,
                              .loop = loop_,
                              .overlay = *overlay_,
                              .base_image = share_base_image(),
                              .statistics = monitor_.get_statistics(),
                              .is_writable = std::move(is_writable),
                              .make_writable = std::move(make_writable),
                              .connection = std::move(connection)});
}

Task<Result<std::unique_ptr<Overlay>>> DesktopDisk::open_overlay(const BootedVersion& boot,
                                                                 OverlayOpenMode mode) {
  return store_.open_overlay(
      boot, mode,
      {.short_call_executor = &context_.inline_executors.get_executor(loop_),
       .space_policy = &context_.space_policy,
       .limit_bytes = context_.options.overlay_limit_bytes,
       .flush_policy = {.journal_provider = &context_.journal_provider,
                        .writeback_scheduler = &context_.writeback_scheduler,
                        .is_volatile = record_->settings.has_volatile_writes}});
}

Task<> DesktopDisk::close_overlay() {
  monitor_.finish_boot();
  if (overlay_) co_await overlay_->close_overlay();
  overlay_.reset();
  unopened_overlay_bytes_ = 0;
}

std::shared_ptr<BaseImage> DesktopDisk::share_base_image() {
  std::shared_ptr<BaseImage> base_image = base_image_.lock();
  if (base_image) return base_image;
  base_image = context_.base_images.open_base_image(
      loop_,
      {record_->settings.image.name, record_->boot->digest, record_->boot->overlay.size_bytes},
      monitor_.get_boot_state(), monitor_.get_statistics().sources);
  base_image_ = base_image;
  return base_image;
}

}  // namespace bootcache
