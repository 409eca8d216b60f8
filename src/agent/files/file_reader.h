#pragma once

#include <memory>
#include <optional>

#include "agent/desktop/desktop_monitor.h"
#include "agent/files/file_opener.h"
#include "frontend/fuse/image_file.h"
#include "frontend/unwritable_device.h"

namespace bootcache {

// One process's reads of one version's file, through all of its handles.
class FileReader final : public UnwritableDevice {
 public:
  // It stores the start time of an observed boot in `observation_time`, which outlives it.
  FileReader(const DesktopMonitor::Dependencies& dependencies, BaseImageFactory& base_images,
             ImageFile file, std::optional<TimePoint>& observation_time);
  ~FileReader() override;

  [[nodiscard]] const ImageFile& get_file() const { return file_; }

  // Starts `boot` at the first read beyond the image's header, from which managers detect its
  // format. An emulator's boot also starts if the file stays open for longer than QEMU's probes.
  void expect_boot(BootRecord boot, const FileOpener& opener);
  [[nodiscard]] bool is_expecting_boot() const { return unstarted_boot_.has_value(); }

  // Makes the expected boot, if any, follow and teach the plan. Otherwise it only has a record.
  void observe_boot() { is_observed_ |= is_expecting_boot(); }
  [[nodiscard]] bool is_observed() const { return is_observed_; }

  // Call it when the agent stops.
  void interrupt_boot();

  [[nodiscard]] std::uint64_t get_size_bytes() const override { return file_.key.size_bytes; }
  bool try_read_cached(ByteRange range, ReadSegments& segments) override;
  Task<Result<ReadSegments>> read_range(ByteRange range, std::stop_token stop_token) override;
  Task<Result<std::vector<AllocationExtent>>> get_allocation(ByteRange range,
                                                             std::stop_token stop_token) override;

 private:
  void start_boot();
  BaseImage& select_base_image(ByteRange range);

  EventLoop& loop_;
  BaseImageFactory& base_images_;
  ImageFile file_;
  std::optional<TimePoint>& observation_time_;
  std::optional<BootRecord> unstarted_boot_;
  std::uint64_t header_size_bytes_ = 0;
  Timer boot_timer_;
  bool is_observed_ = false;
  DesktopMonitor monitor_;
  bool is_interrupted_ = false;
  BootState settled_state_;
  std::unique_ptr<BaseImage>
      settled_image_;  // Serves the requests that belong to no observed boot.
  std::unique_ptr<BaseImage> boot_image_;
};

}  // namespace bootcache
