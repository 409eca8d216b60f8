#include "overlay/extent_index.h"

#include <algorithm>

namespace bootcache {

void ExtentIndex::insert_extent(const OverlayExtent& extent) {
  const std::uint64_t end = extent.get_end();
  const OverlayUsage replaced = measure_range(extent.offset, extent.length);
  data_bytes_ -= replaced.data_bytes;
  reserved_bytes_ -= replaced.reserved_bytes;
  auto entry = entries_.upper_bound(extent.offset);
  if (entry != entries_.end() && entry->second.offset < extent.offset) {
    const Entry prefix = entry->second;
    entry->second.offset = extent.offset;
    entry = std::next(entries_.emplace_hint(entry, extent.offset, prefix));
    if (prefix.is_zero) zero_entries_.emplace(std::uint64_t{prefix.record_position}, extent.offset);
  }
  auto last = entry;
  for (; last != entries_.end() && last->first <= end; ++last) {
    if (!last->second.is_zero) continue;
    zero_entries_.erase({std::uint64_t{last->second.record_position}, last->first});
  }
  entry = entries_.erase(entry, last);
  if (entry != entries_.end()) entry->second.offset = std::max(entry->second.offset, end);
  entries_.emplace_hint(
      entry, end, Entry{extent.offset, extent.record_position, extent.is_zero, extent.is_reserved});
  if (extent.is_zero) zero_entries_.emplace(extent.record_position, end);
  if (!extent.is_zero) data_bytes_ += extent.length;
  if (extent.is_reserved) reserved_bytes_ += extent.length;
}

OverlayUsage ExtentIndex::measure_range(std::uint64_t offset, std::uint64_t length) const {
  const std::uint64_t end = offset + length;
  OverlayUsage usage;
  for (auto entry = entries_.upper_bound(offset);
       entry != entries_.end() && entry->second.offset < end; ++entry) {
    const std::uint64_t overlap_length =
        std::min(entry->first, end) - std::max(entry->second.offset, offset);
    if (!entry->second.is_zero) usage.data_bytes += overlap_length;
    if (entry->second.is_reserved) usage.reserved_bytes += overlap_length;
  }
  return usage;
}

std::vector<OverlayExtent> ExtentIndex::find_extents(std::uint64_t offset, std::uint64_t length,
                                                     std::size_t max_count) const {
  const std::uint64_t end = offset + length;
  std::vector<OverlayExtent> extents;
  for (auto entry = entries_.upper_bound(offset);
       entry != entries_.end() && entry->second.offset < end && extents.size() < max_count;
       ++entry) {
    extents.push_back(make_extent(entry->second, std::max(entry->second.offset, offset),
                                  std::min(entry->first, end)));
  }
  return extents;
}

std::vector<OverlayExtent> ExtentIndex::find_zero_extents(std::uint64_t record_position,
                                                          std::size_t max_count) const {
  std::vector<OverlayExtent> extents;
  for (auto key = zero_entries_.lower_bound({record_position, 0});
       key != zero_entries_.end() && key->first == record_position && extents.size() < max_count;
       ++key) {
    const Entry& entry = entries_.at(key->second);
    extents.push_back(make_extent(entry, entry.offset, key->second));
  }
  return extents;
}

std::optional<std::uint64_t> ExtentIndex::find_next_record(std::uint64_t position) const {
  std::optional<std::uint64_t> next_position;
  for (const auto& [end, entry] : entries_) {
    if (entry.record_position >= position &&
        entry.record_position < next_position.value_or(UINT64_MAX)) {
      next_position = std::uint64_t{entry.record_position};
    }
  }
  return next_position;
}

OverlayExtent ExtentIndex::make_extent(const Entry& entry, std::uint64_t offset,
                                       std::uint64_t end) {
  return {.offset = offset,
          .length = end - offset,
          .record_position = entry.record_position,
          .is_zero = entry.is_zero != 0,
          .is_reserved = entry.is_reserved != 0};
}

}  // namespace bootcache
