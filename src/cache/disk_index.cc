#include "cache/disk_index.h"

#include <algorithm>
#include <ranges>

namespace bootcache {
namespace {

// Searching a full bucket, 4 KiB, takes about a thousandth of the time of a disk read.
constexpr std::uint64_t kRecordsPerBucket = 256;
constexpr std::size_t kBucketGrowthRecordCount = 32;

std::uint64_t get_key(const Fingerprint& fingerprint) { return fingerprint.words[3]; }

}  // namespace

DiskIndex::DiskIndex(std::uint64_t max_block_count)
    : buckets_(max_block_count / kRecordsPerBucket + 1) {}

std::optional<DiskLocation> DiskIndex::find_location(const Fingerprint& fingerprint) const {
  for (const Record& record : std::views::reverse(buckets_[get_bucket_index(fingerprint)])) {
    if (record.key != get_key(fingerprint)) continue;
    if (record.segment_number < first_segment_number_) break;
    return DiskLocation{.segment_number = record.segment_number,
                        .entry = {.fingerprint = fingerprint,
                                  .slot_index = record.slot_index,
                                  .length = record.length},
                        .is_marked = record.is_marked != 0};
  }
  return std::nullopt;
}

void DiskIndex::insert_location(const DiskLocation& location) {
  std::vector<Record>& bucket = buckets_[get_bucket_index(location.entry.fingerprint)];
  if (bucket.size() == bucket.capacity()) {
    bucket.erase(bucket.begin(), std::ranges::lower_bound(bucket, first_segment_number_, {},
                                                          &Record::segment_number));
    if (bucket.size() == bucket.capacity())
      bucket.reserve(bucket.size() + kBucketGrowthRecordCount);
  }
  bucket.push_back({.key = get_key(location.entry.fingerprint),
                    .segment_number = location.segment_number,
                    .slot_index = location.entry.slot_index,
                    .length = location.entry.length,
                    .is_marked = 1});
}

void DiskIndex::reverse_insertion_order() {
  for (std::vector<Record>& bucket : buckets_) std::ranges::reverse(bucket);
}

void DiskIndex::clear_marks() {
  for (Record& record : std::views::join(buckets_)) record.is_marked = 0;
}

void DiskIndex::mark_block(const Fingerprint& fingerprint) {
  for (Record& record : buckets_[get_bucket_index(fingerprint)]) {
    if (record.key == get_key(fingerprint)) record.is_marked = 1;
  }
}

void DiskIndex::erase_location(const DiskLocation& location) {
  std::erase_if(buckets_[get_bucket_index(location.entry.fingerprint)], [&](const Record& record) {
    using Position = std::pair<std::uint32_t, std::uint32_t>;
    return record.key == get_key(location.entry.fingerprint) &&
           Position(record.segment_number, record.slot_index) <=
               Position(location.segment_number, location.entry.slot_index);
  });
}

void DiskIndex::truncate_segments(const std::map<std::uint32_t, std::uint32_t>& slot_counts) {
  for (std::vector<Record>& bucket : buckets_) {
    std::erase_if(bucket, [&](const Record& record) {
      const auto segment = slot_counts.find(record.segment_number);
      return segment != slot_counts.end() && record.slot_index >= segment->second;
    });
  }
}

std::size_t DiskIndex::get_bucket_index(const Fingerprint& fingerprint) const {
  return hash_value(fingerprint) % buckets_.size();
}

}  // namespace bootcache
