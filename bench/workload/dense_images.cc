#include "bench/workload/dense_images.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "bench/workload/random.h"
#include "common/byte_range.h"

namespace bootcache::bench {
namespace {

constexpr std::uint64_t kMinDenseBootBytes = 4 * kMiB;
constexpr std::uint64_t kClusterBytes = 4 * kKiB;
// File lengths are log-normal.
constexpr double kMedianFileBytes = 200 * kKiB;
constexpr double kFileLengthDeviation = 1.4;
constexpr std::uint64_t kMaxFileBytes = 16 * kMiB;
// A small boot still has this many files.
constexpr std::uint64_t kMinBootFileCount = 32;
// The standard deviation of a common file's position, as a share of the boot.
constexpr double kOrderDeviation = 0.01;
constexpr double kTailStartPosition = 0.3;
// Added to each rank, so that no tail file is in every boot.
constexpr double kTailRankOffset = 20;
constexpr double kDenseWriteFraction = 0.35;
constexpr std::uint64_t kWriteStrideBytes = 16 * kKiB;
constexpr std::uint64_t kDenseWritesPerFlush = 32;
// The requests of a batch are concurrent, and equal think times separate the batches.
constexpr std::int64_t kBatchIntervalMicroseconds = 1000;
constexpr std::int64_t kBatchDurationMicroseconds = 100;

struct WeightedValue {
  std::uint32_t value;
  double probability;
};
constexpr auto kReadKiBLengths =
    std::to_array<WeightedValue>({{16, 0.1}, {32, 0.35}, {64, 0.25}, {128, 0.2}, {256, 0.1}});
constexpr auto kWriteKiBLengths = std::to_array<WeightedValue>({{4, 0.5}, {8, 0.25}, {16, 0.25}});
constexpr auto kBatchSizes =
    std::to_array<WeightedValue>({{1, 0.4}, {2, 0.2}, {4, 0.18}, {8, 0.12}, {16, 0.1}});

std::uint32_t draw_value(std::span<const WeightedValue> values, WorkloadRandom& random) {
  double fraction = random.draw_fraction();
  for (const auto& [value, probability] : values) {
    fraction -= probability;
    if (fraction < 0) return value;
  }
  return values.back().value;
}

// Approximates a standard normal deviate by a sum of 12 uniform ones.
double draw_normal_deviate(WorkloadRandom& random) {
  double sum = 0;
  for (int index = 0; index < 12; ++index) sum += random.draw_fraction();
  return sum - 6;
}

std::uint64_t get_data_bytes(const WorkloadOptions& options) {
  return divide_rounding_up(2 * options.boot_bytes, kMiB) * kMiB;
}

class DenseBootGenerator {
 public:
  DenseBootGenerator(WorkloadOptions options, std::uint64_t seed)
      : options_(std::move(options)), seed_(seed) {
    std::uint64_t common_bytes = 0;
    for (const File& file : generate_shuffled_files()) {
      if (common_bytes < (1 - options_.tail_fraction) * options_.boot_bytes) {
        common_files_.push_back(file);
        common_bytes += file.range.length;
      } else {
        tail_weights_.push_back(
            std::pow(kTailRankOffset + tail_files_.size(), -options_.zipf_exponent));
        tail_files_.push_back(file);
      }
    }
    tail_bytes_ = options_.boot_bytes - std::min(common_bytes, options_.boot_bytes);
  }

  std::shared_ptr<const Trace> operator()(std::uint64_t boot_number) const {
    WorkloadRandom random(derive_seed({seed_, options_.morning, boot_number}));
    auto trace = std::make_shared<Trace>();
    std::uint32_t free_slot_count = 0;
    std::int64_t batch_us = 0;
    const auto add_request = [&](Operation operation, std::uint64_t offset, std::uint64_t length) {
      if (free_slot_count == 0 || operation == Operation::kFlush) {
        free_slot_count = draw_value(kBatchSizes, random);
        batch_us += kBatchIntervalMicroseconds;
      }
      --free_slot_count;
      trace->push_back({batch_us, batch_us + kBatchDurationMicroseconds, offset,
                        static_cast<std::uint32_t>(length), operation});
    };
    std::uint64_t write_count = 0;
    for (const auto& [position, file] : draw_boot_files(random)) {
      for (std::uint64_t start = 0; start < file->range.length; start += file->read_bytes) {
        add_request(Operation::kRead, file->range.offset + start,
                    std::min(file->read_bytes, file->range.length - start));
        while (random.draw_fraction() < kDenseWriteFraction) {
          add_request(Operation::kWrite, get_data_bytes(options_) + write_count * kWriteStrideBytes,
                      draw_value(kWriteKiBLengths, random) * kKiB);
          if (++write_count % kDenseWritesPerFlush == 0) add_request(Operation::kFlush, 0, 0);
        }
      }
    }
    trace->shrink_to_fit();
    return trace;
  }

 private:
  struct File {
    ByteRange range;
    std::uint64_t read_bytes;  // Of each request.
  };
  using SortedFiles = std::vector<std::pair<double, const File*>>;

  [[nodiscard]] std::vector<File> generate_shuffled_files() const {
    WorkloadRandom random(seed_);
    const std::uint64_t data_bytes = get_data_bytes(options_);
    const std::uint64_t max_length =
        std::min(kMaxFileBytes, options_.boot_bytes / kMinBootFileCount);
    std::vector<File> files;
    for (std::uint64_t offset = 0; offset < data_bytes;) {
      const auto drawn_length = static_cast<std::uint64_t>(
          kMedianFileBytes * std::exp(kFileLengthDeviation * draw_normal_deviate(random)));
      const std::uint64_t length = std::min(
          std::clamp(drawn_length, kClusterBytes, max_length) / kClusterBytes * kClusterBytes,
          data_bytes - offset);
      files.push_back({{offset, length}, draw_value(kReadKiBLengths, random) * kKiB});
      std::swap(files.back(), files[random.draw_index(files.size())]);
      offset += length;
    }
    return files;
  }

  // Returns the files in the order of their positions in the boot.
  SortedFiles draw_boot_files(WorkloadRandom& random) const {
    // Sorting by these keys samples by weight, without replacement.
    SortedFiles candidates;
    for (std::size_t index = 0; index < tail_files_.size(); ++index) {
      candidates.emplace_back(-std::log(1 - random.draw_fraction()) / tail_weights_[index],
                              &tail_files_[index]);
    }
    std::ranges::sort(candidates);
    SortedFiles files;
    std::uint64_t remaining_bytes = tail_bytes_;
    for (const auto& [key, file] : candidates) {
      if (file->range.length > remaining_bytes) break;
      remaining_bytes -= file->range.length;
      files.emplace_back(std::lerp(kTailStartPosition, 1, random.draw_fraction()), file);
    }
    for (std::size_t index = 0; index < common_files_.size(); ++index) {
      files.emplace_back(static_cast<double>(index) / common_files_.size() +
                             kOrderDeviation * draw_normal_deviate(random),
                         &common_files_[index]);
    }
    std::ranges::sort(files);
    return files;
  }

  WorkloadOptions options_;
  std::uint64_t seed_;
  std::vector<File> common_files_;
  std::vector<File> tail_files_;
  std::vector<double> tail_weights_;
  std::uint64_t tail_bytes_ = 0;
};

}  // namespace

Result<std::vector<WorkloadImage>> build_dense_images(const WorkloadOptions& options) {
  if (options.boot_bytes < kMinDenseBootBytes ||
      options.image_bytes < kDenseImageBytesPerBootByte * options.boot_bytes) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "--boot-size is {}; expected at least {}, and at most 1/{} of --image-size, {}",
        format_size(options.boot_bytes), format_size(kMinDenseBootBytes),
        kDenseImageBytesPerBootByte, format_size(options.image_bytes));
  }
  std::vector<WorkloadImage> images;
  for (std::uint32_t index = 0; index < options.image_count; ++index) {
    const std::uint64_t seed = derive_seed({options.seed, index, options.boot_bytes});
    ImageLayout layout = generate_layout(seed, get_data_bytes(options));
    layout.resize(divide_rounding_up(options.image_bytes, kBlockSize), kZeroContent);
    images.push_back({.name = fmt::format("dense-{}", index),
                      .versions = {std::move(layout)},
                      .make_boot_trace = DenseBootGenerator(options, seed)});
  }
  return images;
}

}  // namespace bootcache::bench
