#include "agent/files/file_reader.h"

#include "common/log.h"

namespace bootcache {
namespace {

constexpr Duration kMaxProbeDuration = 100ms;
// OpenStack Nova inspects the first 256 KiB, to which the kernel adds its readahead.
constexpr std::uint64_t kMaxManagerProbeBytes = kMiB;

}  // namespace

FileReader::FileReader(const DesktopMonitor::Dependencies& dependencies,
                       BaseImageFactory& base_images, ImageFile file,
                       std::optional<TimePoint>& observation_time)
    : loop_(dependencies.desktop_loop),
      base_images_(base_images),
      file_(std::move(file)),
      observation_time_(observation_time),
      monitor_(dependencies),
      settled_image_(base_images_.open_base_image(loop_, file_.key, settled_state_,
                                                  monitor_.get_statistics().sources)) {
  monitor_.set_connected(true);
}

FileReader::~FileReader() {
  boot_image_.reset();
  if (is_interrupted_) return;
  monitor_.set_connected(false);
  monitor_.finish_boot();
}

void FileReader::expect_boot(BootRecord boot, const FileOpener& opener) {
  unstarted_boot_ = std::move(boot);
  header_size_bytes_ = opener.is_qemu ? kBlockSize : kMaxManagerProbeBytes;
  if (opener.is_emulator)
    boot_timer_ = loop_.start_timer(kMaxProbeDuration, [this] { start_boot(); });
}

void FileReader::interrupt_boot() {
  is_interrupted_ = true;
  boot_timer_.reset();
  monitor_.set_connected(false, BootRecordState::kIncomplete);
}

bool FileReader::try_read_cached(ByteRange range, ReadSegments& segments) {
  if (!select_base_image(range).try_read_cached(range, segments)) return false;
  ++monitor_.get_statistics().read_count;
  return true;
}

Task<Result<ReadSegments>> FileReader::read_range(ByteRange range, std::stop_token stop_token) {
  BaseImage& image = select_base_image(range);
  IoStatistics& statistics = monitor_.get_statistics();
  const TimePoint start_time = loop_.get_time();
  ++statistics.pending_read_count;
  Result<ReadSegments> segments = co_await image.read_range(range, stop_token);
  const Duration wait_time = loop_.get_time() - start_time;
  --statistics.pending_read_count;
  if (!segments && stop_token.stop_requested()) co_return segments;
  statistics.add_read(wait_time);
  if (segments) co_return segments;
  ++statistics.error_count;
  log_error("file_read_failed", "image={} version={} offset={} error=\"{}\"", file_.key.image_name,
            file_.version, range.offset, segments.error().message);
  co_return segments;
}

Task<Result<std::vector<AllocationExtent>>> FileReader::get_allocation(ByteRange range,
                                                                       std::stop_token stop_token) {
  return settled_image_->get_allocation(range, std::move(stop_token));
}

void FileReader::start_boot() {
  boot_timer_.reset();
  IoStatistics& statistics = monitor_.get_statistics();
  const std::uint64_t pending_read_count = statistics.pending_read_count;
  monitor_.publish_statistics();
  unstarted_boot_->start_time = loop_.get_wall_time();
  monitor_.start_boot(*std::exchange(unstarted_boot_, std::nullopt));
  statistics.pending_read_count = pending_read_count;
  if (!is_observed_) return;
  observation_time_ = loop_.get_time();
  boot_image_ =
      base_images_.open_base_image(loop_, file_.key, monitor_.get_boot_state(), statistics.sources);
}

BaseImage& FileReader::select_base_image(ByteRange range) {
  if (unstarted_boot_ && range.offset >= header_size_bytes_) start_boot();
  return boot_image_ ? *boot_image_ : *settled_image_;
}

}  // namespace bootcache
