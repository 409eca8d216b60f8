#include "bench/workload/trace_transforms.h"

#include <algorithm>
#include <map>
#include <set>

#include "bench/trace/trace_summary.h"
#include "common/byte_range.h"

namespace bootcache::bench {
namespace {

// Longer than most sequential runs, so that sampling cuts few of them.
constexpr std::uint64_t kReadSegmentBytes = 4 * kMiB;
// A small sample still has this many segments, so that it covers every phase of the boot.
constexpr std::uint64_t kMinReadSegmentCount = 64;
constexpr std::uint64_t kWriteSegmentRequests = 16;
constexpr std::uint64_t kMinGapBlocks = 8;
// Blocks at most this far apart belong to one file: programs skip parts of their libraries.
constexpr std::uint64_t kMaxFileStrideBlocks = 4;
// A longer gap is the recording's idle time before the application started.
constexpr std::int64_t kMaxFileGapMicroseconds = 1'000'000;

// Divides a sequence into segments of equal weight and selects an evenly spaced fraction of them.
class SegmentSampler {
 public:
  SegmentSampler(double fraction, std::uint64_t segment_weight)
      : fraction_(fraction), segment_weight_(segment_weight) {}

  bool select_item(std::uint64_t weight) {
    if (total_weight_ >= segment_end_) {
      is_selected_ = fraction_ > 0 && selected_weight_ <= fraction_ * total_weight_;
      segment_end_ = total_weight_ + segment_weight_;
    }
    total_weight_ += weight;
    if (is_selected_) selected_weight_ += weight;
    return is_selected_;
  }

 private:
  double fraction_;
  std::uint64_t segment_weight_;
  std::uint64_t segment_end_ = 0;
  std::uint64_t total_weight_ = 0;
  std::uint64_t selected_weight_ = 0;
  bool is_selected_ = false;
};

// Assigns each block its new index, with gaps of at most `max_gap`. Returns the blocks needed.
std::uint64_t assign_block_indexes(std::map<std::uint64_t, std::uint64_t>& new_indexes,
                                   std::uint64_t max_gap) {
  std::uint64_t old_end = 0;
  std::uint64_t new_end = 0;
  for (auto& [old_index, new_index] : new_indexes) {
    new_index = new_end + std::min(old_index - old_end, max_gap);
    old_end = old_index + 1;
    new_end = new_index + 1;
  }
  return new_end;
}

std::set<std::uint64_t> collect_blocks(const Trace& trace, const auto& is_included) {
  std::set<std::uint64_t> blocks;
  for (const TraceRecord& record : trace) {
    const auto indexes = get_block_indexes({record.offset, record.length});
    if (is_included(record)) blocks.insert(indexes.begin(), indexes.end());
  }
  return blocks;
}

}  // namespace

void append_delayed_record(Trace& trace, TraceRecord record, std::int64_t delay_us) {
  record.issue_us += delay_us;
  record.complete_us += delay_us;
  trace.push_back(record);
}

Trace sample_trace(const Trace& trace, double read_fraction, double write_fraction) {
  const auto sample_bytes =
      static_cast<std::uint64_t>(read_fraction * count_bytes(trace, Operation::kRead));
  SegmentSampler reads(read_fraction,
                       std::min(kReadSegmentBytes, sample_bytes / kMinReadSegmentCount));
  SegmentSampler writes(write_fraction, kWriteSegmentRequests);
  Trace sample;
  std::int64_t previous_issue_us = 0;
  std::int64_t removed_us = 0;
  for (const TraceRecord& record : trace) {
    if (is_read(record) ? reads.select_item(record.length) : writes.select_item(1)) {
      // Closing a gap must not make requests concurrent that were not.
      if (!sample.empty() && sample.back().issue_us + removed_us != previous_issue_us) {
        removed_us = previous_issue_us - sample.back().complete_us;
      }
      append_delayed_record(sample, record, -removed_us);
    }
    previous_issue_us = record.issue_us;
  }
  return sample;
}

Result<Trace> compact_offsets(Trace trace, std::uint64_t block_count) {
  std::map<std::uint64_t, std::uint64_t> new_indexes;
  for (const std::uint64_t block : collect_blocks(trace, [](const TraceRecord&) { return true; })) {
    new_indexes[block] = block;
  }
  std::uint64_t max_gap = std::max(block_count, kMinGapBlocks);
  while (assign_block_indexes(new_indexes, max_gap) > block_count) {
    if (max_gap == kMinGapBlocks) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "a boot needs {} outside the application region, but the image has {}; raise "
          "--image-size, or lower --boot-size or --application-size",
          format_size(assign_block_indexes(new_indexes, max_gap) * kBlockSize),
          format_size(block_count * kBlockSize));
    }
    max_gap = std::max(max_gap * 3 / 4, kMinGapBlocks);
  }
  for (TraceRecord& record : trace) {
    if (record.length == 0) continue;
    record.offset =
        new_indexes[record.offset / kBlockSize] * kBlockSize + record.offset % kBlockSize;
  }
  return trace;
}

std::vector<FilePattern> extract_file_patterns(const Trace& application_boot,
                                               const Trace& login_boot) {
  const std::set<std::uint64_t> login_blocks = collect_blocks(login_boot, is_read);
  const auto is_application_read = [&](const TraceRecord& record) {
    const auto next_login_block = login_blocks.lower_bound(record.offset / kBlockSize);
    return is_read(record) && (next_login_block == login_blocks.end() ||
                               *next_login_block * kBlockSize >= record.offset + record.length);
  };
  std::vector<std::uint64_t> first_blocks;
  std::vector<FilePattern> files;
  for (const std::uint64_t block : collect_blocks(application_boot, is_application_read)) {
    if (files.empty() ||
        block >= first_blocks.back() + files.back().block_count + kMaxFileStrideBlocks) {
      first_blocks.push_back(block);
      files.emplace_back();
    }
    files.back().block_count = block + 1 - first_blocks.back();
  }
  std::int64_t previous_complete_us = 0;
  for (TraceRecord record : application_boot) {
    const std::int64_t gap_us = std::clamp<std::int64_t>(
        record.issue_us - std::exchange(previous_complete_us, record.complete_us), 0,
        kMaxFileGapMicroseconds);
    if (!is_application_read(record)) continue;
    const auto first_block = std::ranges::upper_bound(first_blocks, record.offset / kBlockSize) - 1;
    Trace& reads = files[first_block - first_blocks.begin()].reads;
    record.offset -= *first_block * kBlockSize;
    const std::int64_t issue_us = (reads.empty() ? 0 : reads.back().complete_us) + gap_us;
    append_delayed_record(reads, record, issue_us - record.issue_us);
  }
  return files;
}

}  // namespace bootcache::bench
