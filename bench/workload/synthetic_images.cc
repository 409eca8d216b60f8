#include "bench/workload/synthetic_images.h"

#include <algorithm>
#include <map>
#include <set>

#include "bench/trace/trace_summary.h"
#include "bench/workload/trace_transforms.h"
#include "bench/workload/zipf_distribution.h"

namespace bootcache::bench {
namespace {

// Boots that read 467 to 503 MiB. Per byte read, they write and flush about as much as the average
// of all recordings.
constexpr std::array kCommonRecordings = {"xfce/boot-2", "gnome/boot-3", "gnome/boot-5"};
constexpr std::array kApplicationRecordings = {"xfce/boot-2", "xfce/boot-4"};
constexpr const char* kLoginRecording = "xfce/boot-1";

// In `hot`, all but the first kColdReadCount of every kHotCycleReadCount reads go to hot blocks.
constexpr std::size_t kHotCycleReadCount = 160;
constexpr std::size_t kColdReadCount = 32;

// In `write-heavy`, writes are added until they are this share of the requests. The added ones go
// to one region of each desktop, and are flushed and read again at these intervals.
constexpr double kWriteHeavyFraction = 0.35;
constexpr auto kSmallWriteKiBLengths = std::to_array<std::uint32_t>({4, 4, 4, 4, 4, 8, 16, 32});
constexpr std::uint64_t kMaxWriteRegionBytes = 256 * kMiB;
constexpr std::size_t kWritesPerFlush = 16;
constexpr std::size_t kWritesPerReread = 4;

Result<Trace> load_recording(const std::string& traces_directory, std::string_view name) {
  return load_trace(fmt::format("{}/{}.csv.zst", traces_directory, name));
}

Result<std::vector<FilePattern>> load_file_patterns(const std::string& traces_directory) {
  const Trace login_boot = TRY(load_recording(traces_directory, kLoginRecording));
  std::vector<FilePattern> patterns;
  for (const char* name : kApplicationRecordings) {
    const Trace application_boot = TRY(load_recording(traces_directory, name));
    std::ranges::move(extract_file_patterns(application_boot, login_boot),
                      std::back_inserter(patterns));
  }
  return patterns;
}

Result<Trace> make_common_trace(const WorkloadOptions& options, const Trace& recording) {
  const std::uint64_t recorded_bytes = count_bytes(recording, Operation::kRead);
  const double boot_fraction = static_cast<double>(options.boot_bytes) / recorded_bytes;
  const double read_fraction = boot_fraction * (1 - options.tail_fraction);
  if (read_fraction > 1) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the common part of a boot cannot exceed the recorded {}; lower --boot-size "
                      "or raise --tail-fraction",
                      format_size(recorded_bytes));
  }
  return compact_offsets(sample_trace(recording, read_fraction, boot_fraction),
                         (options.image_bytes - options.application_bytes) / kBlockSize);
}

// Generates the boots of one image. The application region is at the end of the image.
class BootGenerator {
 public:
  BootGenerator(WorkloadOptions options, Trace common_trace, std::vector<FilePattern> patterns,
                std::uint64_t seed)
      : options_(std::move(options)),
        common_trace_(std::move(common_trace)),
        patterns_(std::move(patterns)),
        seed_(seed),
        layout_random_(seed),
        files_(fill_application_region()),
        file_popularity_(files_.size(), options_.zipf_exponent, layout_random_),
        hot_block_count_(std::clamp<std::uint64_t>(options_.hot_block_count / options_.image_count,
                                                   1, get_block_count())),
        hot_block_popularity_(hot_block_count_, options_.zipf_exponent, layout_random_) {}

  std::shared_ptr<const Trace> operator()(std::uint64_t boot_number) const {
    WorkloadRandom random(derive_seed({seed_, options_.morning, boot_number}));
    auto trace = std::make_shared<Trace>(insert_tail(draw_tail(random)));
    if (options_.name == "hot") redirect_to_hot_blocks(*trace, random);
    if (options_.name == "write-heavy") *trace = insert_small_writes(*trace, random);
    return trace;
  }

 private:
  struct ImageFile {
    std::size_t pattern_index;
    std::uint64_t first_block;
  };
  // The reads of each tail file, keyed by the index of the common request that they follow.
  using Tail = std::multimap<std::size_t, Trace>;

  [[nodiscard]] std::uint64_t get_block_count() const { return options_.image_bytes / kBlockSize; }

  std::vector<ImageFile> fill_application_region() {
    std::vector<ImageFile> files;
    std::uint64_t free_block_count = options_.application_bytes / kBlockSize;
    const std::uint64_t smallest_file =
        std::ranges::min(patterns_, {}, &FilePattern::block_count).block_count;
    while (free_block_count >= smallest_file) {
      const std::size_t pattern_index = layout_random_.draw_index(patterns_.size());
      if (patterns_[pattern_index].block_count > free_block_count) continue;
      files.push_back({pattern_index, get_block_count() - free_block_count});
      free_block_count -= patterns_[pattern_index].block_count;
    }
    return files;
  }

  ImageFile draw_file(WorkloadRandom& random, std::set<std::size_t>& drawn_indexes) const {
    if (options_.name == "long-tail") {
      const std::size_t pattern_index = files_[random.draw_index(files_.size())].pattern_index;
      return {pattern_index,
              random.draw_index(get_block_count() - patterns_[pattern_index].block_count + 1)};
    }
    // A guest's page cache keeps it from reading a file twice.
    if (drawn_indexes.size() == files_.size()) drawn_indexes.clear();
    while (true) {
      const std::size_t index = file_popularity_.draw_index(random);
      if (drawn_indexes.insert(index).second) return files_[index];
    }
  }

  // The tail also makes up for the rounding of the common part to whole segments.
  Tail draw_tail(WorkloadRandom& random) const {
    Tail tail;
    if (options_.tail_fraction == 0) return tail;
    std::set<std::size_t> drawn_indexes;
    std::uint64_t read_bytes = count_bytes(common_trace_, Operation::kRead);
    while (read_bytes < options_.boot_bytes) {
      const ImageFile file = draw_file(random, drawn_indexes);
      Trace& reads = tail.emplace(random.draw_index(common_trace_.size()), Trace())->second;
      for (TraceRecord record : patterns_[file.pattern_index].reads) {
        record.offset += file.first_block * kBlockSize;
        reads.push_back(record);
        read_bytes += record.length;
        if (read_bytes >= options_.boot_bytes) break;
      }
    }
    return tail;
  }

  [[nodiscard]] Trace insert_tail(const Tail& tail) const {
    Trace trace;
    std::int64_t delay_us = 0;
    auto file = tail.begin();
    for (std::size_t index = 0; index < common_trace_.size(); ++index) {
      append_delayed_record(trace, common_trace_[index], delay_us);
      for (; file != tail.end() && file->first == index; ++file) {
        const std::int64_t start_us = trace.back().complete_us;
        for (const TraceRecord& record : file->second)
          append_delayed_record(trace, record, start_us);
        delay_us = trace.back().complete_us - common_trace_[index].issue_us;
      }
    }
    trace.shrink_to_fit();
    return trace;
  }

  // Hot reads have the boot's mean read size, so the boot's size does not change.
  void redirect_to_hot_blocks(Trace& trace, WorkloadRandom& random) const {
    const std::uint64_t mean_length =
        count_bytes(trace, Operation::kRead) / std::ranges::count_if(trace, is_read);
    const std::uint64_t block_stride = get_block_count() / hot_block_count_;
    std::size_t read_index = 0;
    for (TraceRecord& record : trace) {
      if (!is_read(record) || read_index++ % kHotCycleReadCount < kColdReadCount) continue;
      record.offset = hot_block_popularity_.draw_index(random) * block_stride * kBlockSize;
      record.length = std::clamp(mean_length / kSectorSize * kSectorSize, kSectorSize, kBlockSize);
    }
  }

  // Each added request starts after the preceding one has completed.
  [[nodiscard]] Trace insert_small_writes(const Trace& boot, WorkloadRandom& random) const {
    const std::uint64_t region_bytes = std::min(kMaxWriteRegionBytes, options_.image_bytes / 8);
    const std::uint64_t region_offset = random.draw_index(options_.image_bytes / region_bytes - 1) *
                                        region_bytes / kBlockSize * kBlockSize;
    const auto recorded_write_count =
        std::ranges::count(boot, Operation::kWrite, &TraceRecord::operation);
    const double requests_per_write = 1 + 1.0 / kWritesPerFlush + 1.0 / kWritesPerReread;
    const double added_write_count = (kWriteHeavyFraction * boot.size() - recorded_write_count) /
                                     (1 - kWriteHeavyFraction * requests_per_write);
    Trace trace;
    Trace writes;
    std::int64_t delay_us = 0;
    for (std::size_t index = 0; index < boot.size(); ++index) {
      const auto add_request = [&](TraceRecord record) {
        record.complete_us = 1;
        append_delayed_record(trace, record, boot[index].issue_us + delay_us);
        delay_us += 2;
      };
      while (writes.size() < added_write_count * index / boot.size()) {
        writes.push_back(
            {.offset = region_offset + random.draw_index(region_bytes / (4 * kKiB)) * 4 * kKiB,
             .length = kSmallWriteKiBLengths[random.draw_index(kSmallWriteKiBLengths.size())] *
                       std::uint32_t{kKiB},
             .operation = Operation::kWrite});
        add_request(writes.back());
        if (writes.size() % kWritesPerFlush == 0) add_request({.operation = Operation::kFlush});
        if (writes.size() % kWritesPerReread != 0) continue;
        const TraceRecord& write = writes[random.draw_index(writes.size())];
        add_request({.offset = write.offset, .length = write.length});
      }
      append_delayed_record(trace, boot[index], delay_us);
    }
    return trace;
  }

  WorkloadOptions options_;
  Trace common_trace_;
  std::vector<FilePattern> patterns_;
  std::uint64_t seed_;
  WorkloadRandom layout_random_;
  std::vector<ImageFile> files_;
  ZipfDistribution file_popularity_;
  std::uint64_t hot_block_count_;
  ZipfDistribution hot_block_popularity_;
};

}  // namespace

Result<std::vector<WorkloadImage>> build_synthetic_images(const WorkloadOptions& options,
                                                          const std::string& traces_directory) {
  if (options.application_bytes < kMiB || options.application_bytes >= options.image_bytes) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "--application-size is {}; expected at least 1 MiB and less than --image-size, {}",
        format_size(options.application_bytes), format_size(options.image_bytes));
  }
  const std::vector<FilePattern> patterns = TRY(load_file_patterns(traces_directory));
  std::vector<WorkloadImage> images;
  for (std::uint32_t index = 0; index < options.image_count; ++index) {
    const Trace recording =
        TRY(load_recording(traces_directory, kCommonRecordings[index % kCommonRecordings.size()]));
    Trace common_trace = TRY(make_common_trace(options, recording));
    const std::uint64_t seed = derive_seed({options.seed, index, options.image_bytes});
    images.push_back(
        {.name = fmt::format("image-{}", index),
         .versions = {generate_layout(seed, options.image_bytes)},
         .make_boot_trace = BootGenerator(options, std::move(common_trace), patterns, seed)});
  }
  return images;
}

}  // namespace bootcache::bench
