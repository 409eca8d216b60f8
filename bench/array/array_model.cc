#include "bench/array/array_model.h"

#include <algorithm>
#include <filesystem>

#include "bench/io/clock.h"

namespace bootcache::bench {

const ImageLayout& get_background_layout() {
  static const ImageLayout layout = generate_layout(/*seed=*/0, kGiB);
  return layout;
}

ArrayModel::ArrayModel(ArrayOptions options, const std::map<std::string, ImageLayout>& layouts)
    : options_(std::move(options)), unix_epoch_(convert_unix_time(0)) {
  for (const auto& [name, layout] : layouts) {
    const std::uint64_t data_block_count = layout.size() - std::ranges::count(layout, kZeroContent);
    const bool is_exempt = options_.exempts_publisher || options_.exempt_exports.contains(name);
    images_[name] = {.layout = layout,
                     .read_counts = std::vector<std::uint32_t>(layout.size()),
                     .is_block_published = std::vector<bool>(layout.size()),
                     .unpublished_block_count = is_exempt ? data_block_count : 0};
  }
}

Result<ArrayModel::OpenExport> ArrayModel::open_export(const std::string& name) {
  OpenExport source;
  const std::string path = fmt::format("{}/{}", options_.repository_directory, name);
  std::error_code ignored_error;
  if (const auto image = images_.find(name); image != images_.end()) {
    const std::scoped_lock lock(mutex_);
    source.image = &image->second;
    source.layout = &source.image->layout;
    const bool is_unpublished = source.image->unpublished_block_count > 0;
    source.is_publisher = is_unpublished || options_.maintenance_exports.contains(name);
    source.is_exempt = is_unpublished && !options_.storm_published_exports.contains(name);
  } else if (name == kBackgroundExportName) {
    source.layout = &get_background_layout();
  } else if (!options_.repository_directory.empty() && name.find('/') == std::string::npos &&
             std::filesystem::is_regular_file(path, ignored_error)) {
    source.file = TRY(get_posix_file_system().open_file(path, OpenMode::kReadOnly));
  } else {
    return make_error(ErrorCode::kNotFound, "the array has no export '{}'", name);
  }
  source.size_bytes =
      source.file ? TRY(source.file->get_size()) : source.layout->size() * kBlockSize;
  return source;
}

std::vector<std::string> ArrayModel::list_exports() const {
  std::vector<std::string> names;
  if (!options_.repository_directory.empty()) {
    names = get_posix_file_system().list_directory(options_.repository_directory).value_or(names);
  }
  for (const auto& [name, image] : images_) names.push_back(name);
  names.emplace_back(kBackgroundExportName);
  return names;
}

void ArrayModel::Image::mark_published(ByteRange range) {
  if (unpublished_block_count == 0) return;
  for (const std::uint64_t block : get_block_indexes(range)) {
    if (layout[block] == kZeroContent || is_block_published[block]) continue;
    is_block_published[block] = true;
    --unpublished_block_count;
  }
}

TimePoint ArrayModel::schedule_read(const OpenExport& source, std::uint64_t offset,
                                    std::uint32_t length, TimePoint arrival_time) {
  const std::scoped_lock lock(mutex_);
  Image* const image = source.image;
  if (source.is_publisher) image->mark_published({offset, length});
  if (source.is_exempt) return arrival_time;
  const std::uint64_t read_count = divide_rounding_up(length, kBlockSize);
  const bool is_probe = options_.separates_probes && offset % kBlockSize == 0 && length == 4 * kKiB;
  if (source.is_publisher) {
    results_.publisher_reads += read_count;
  } else if (image != nullptr && !is_probe) {
    results_.image_reads += read_count;
    for (const std::uint64_t block : get_block_indexes({offset, length}))
      ++image->read_counts[block];
  } else if (image != nullptr || source.file) {
    results_.repository_reads += read_count;
  }
  const Duration service_time = from_seconds(1 / options_.reads_per_second);
  const TimePoint start = std::max(arrival_time, queue_end_);
  queue_end_ = start + service_time * static_cast<std::int64_t>(read_count);
  record_service(start, queue_end_, image != nullptr || source.file ? read_count : 0);
  // The latency runs from the start of the request's last read.
  return queue_end_ - service_time + options_.latency;
}

void ArrayModel::record_service(TimePoint start, TimePoint end, std::uint64_t counted_reads) {
  auto second = std::chrono::floor<std::chrono::seconds>(start - unix_epoch_);
  results_.seconds[second.count()].reads += counted_reads;
  for (; start < end; ++second) {
    const TimePoint part_end = std::min<TimePoint>(end, unix_epoch_ + second + 1s);
    results_.seconds[second.count()].busy_fraction += to_seconds(part_end - start);
    start = part_end;
  }
}

void ArrayModel::record_reply_lag(Duration lag) {
  const std::scoped_lock lock(mutex_);
  record_latency(results_.reply_lag, lag);
}

ArrayResults ArrayModel::take_results() {
  const std::scoped_lock lock(mutex_);
  results_.reads_per_second = options_.reads_per_second;
  for (auto& [name, image] : images_) {
    ExportReads& reads = results_.exports[name];
    reads.layout_checksum = compute_checksum(std::as_bytes(std::span(image.layout)));
    for (std::uint32_t& count : image.read_counts) {
      if (reads.block_runs.empty() || reads.block_runs.back().second != count)
        reads.block_runs.emplace_back(0, count);
      ++reads.block_runs.back().first;
      count = 0;
    }
  }
  return std::exchange(results_, {});
}

}  // namespace bootcache::bench
