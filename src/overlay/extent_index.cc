#include "overlay/extent_index.h"

#include <algorithm>

namespace bootcache {

void ExtentIndex::insert_extent(const OverlayExtent& extent) {
  const std::uint64_t end = extent.get_end();
  auto entry = entries_.upper_bound(extent.offset);
  if (entry != entries_.end() && entry->second.offset < extent.offset) {
    const Entry prefix = entry->second;
    entry->second.offset = extent.offset;
    entry = std::next(entries_.emplace_hint(entry, extent.offset, prefix));
  }
  while (entry != entries_.end() && entry->second.offset < end) {
    const std::uint64_t overlap_length = std::min(entry->first, end) - entry->second.offset;
    if (!entry->second.is_zero) data_bytes_ -= overlap_length;
    if (entry->second.is_reserved) reserved_bytes_ -= overlap_length;
    if (entry->first > end) {
      entry->second.offset = end;
    } else {
      entry = entries_.erase(entry);
    }
  }
  entries_.emplace_hint(
      entry, end, Entry{extent.offset, extent.record_position, extent.is_zero, extent.is_reserved});
  if (!extent.is_zero) data_bytes_ += extent.length;
  if (extent.is_reserved) reserved_bytes_ += extent.length;
}

std::vector<OverlayExtent> ExtentIndex::find_extents(std::uint64_t offset, std::uint64_t length,
                                                     std::size_t max_count) const {
  const std::uint64_t end = offset + length;
  std::vector<OverlayExtent> extents;
  for (auto entry = entries_.upper_bound(offset);
       entry != entries_.end() && entry->second.offset < end && extents.size() < max_count;
       ++entry) {
    const std::uint64_t clipped_offset = std::max(entry->second.offset, offset);
    extents.push_back({.offset = clipped_offset,
                       .length = std::min(entry->first, end) - clipped_offset,
                       .record_position = entry->second.record_position,
                       .is_zero = entry->second.is_zero != 0,
                       .is_reserved = entry->second.is_reserved != 0});
  }
  return extents;
}

}  // namespace bootcache
