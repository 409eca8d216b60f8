#include "bench/replay/disk_model.h"

#include <algorithm>
#include <bit>
#include <iterator>

namespace bootcache::bench {

DiskModel::DiskModel(std::span<const ImageLayout> versions) : versions_(versions) {
  for (std::size_t index = 0; index < versions.size(); ++index) {
    candidate_versions_.set(index);
  }
}

void DiskModel::record_write(ByteRange range, std::optional<ContentId> content) {
  const std::uint64_t end = range.offset + range.length;
  split_extent(range.offset);
  split_extent(end);
  extents_.erase(extents_.lower_bound(range.offset), extents_.lower_bound(end));
  extents_.emplace(range.offset, WrittenExtent{.end = end, .content = content});
}

void DiskModel::split_extent(std::uint64_t offset) {
  const auto next = extents_.lower_bound(offset);
  if (next == extents_.begin()) {
    return;
  }
  WrittenExtent& previous = std::prev(next)->second;
  if (previous.end > offset) {
    extents_.emplace_hint(next, offset, previous);
    previous.end = offset;
  }
}

ReadVerdict DiskModel::check_read(std::uint64_t offset, ByteSpan data) {
  const std::uint64_t end = offset + data.size();
  auto extent = extents_.upper_bound(offset);
  if (extent != extents_.begin() && std::prev(extent)->second.end > offset) {
    --extent;
  }
  while (offset < end) {
    const bool is_written = extent != extents_.end() && extent->first <= offset;
    std::uint64_t part_end = end;
    if (extent != extents_.end()) {
      part_end = std::min(end, is_written ? extent->second.end : extent->first);
    }
    const auto part = data.first(part_end - offset);
    const ReadVerdict verdict = is_written ? check_written_bytes((extent++)->second, offset, part)
                                           : check_image_bytes(offset, part);
    if (verdict != ReadVerdict::kCorrect) {
      return verdict;
    }
    data = data.subspan(part.size());
    offset = part_end;
  }
  return ReadVerdict::kCorrect;
}

bool DiskModel::matches_any_version(std::uint64_t offset, ByteSpan data) const {
  return std::ranges::any_of(versions_, [&](const ImageLayout& layout) {
    return matches_image_bytes(layout, offset, data);
  });
}

ReadVerdict DiskModel::check_written_bytes(const WrittenExtent& extent, std::uint64_t offset,
                                           ByteSpan data) const {
  if (!extent.content || matches_content(*extent.content, offset, data)) {
    return ReadVerdict::kCorrect;
  }
  return matches_any_version(offset, data) ? ReadVerdict::kLostWrite : ReadVerdict::kWrongBytes;
}

ReadVerdict DiskModel::check_image_bytes(std::uint64_t offset, ByteSpan data) {
  auto remaining = candidate_versions_;
  for (std::size_t index = 0; index < versions_.size(); ++index) {
    remaining[index] = remaining[index] && matches_image_bytes(versions_[index], offset, data);
  }
  if (remaining.none()) {
    return matches_any_version(offset, data) ? ReadVerdict::kMixedVersion
                                             : ReadVerdict::kWrongBytes;
  }
  candidate_versions_ = remaining;
  return ReadVerdict::kCorrect;
}

std::vector<ByteRange> DiskModel::get_written_ranges() const {
  std::vector<ByteRange> ranges;
  for (const auto& [start, extent] : extents_) {
    if (!extent.content) {
      continue;
    }
    if (ranges.empty() || ranges.back().offset + ranges.back().length != start) {
      ranges.push_back({.offset = start, .length = 0});
    }
    ranges.back().length += extent.end - start;
  }
  return ranges;
}

std::optional<std::size_t> DiskModel::get_version_index() const {
  if (candidate_versions_.count() != 1) {
    return std::nullopt;
  }
  return std::countr_zero(candidate_versions_.to_ullong());
}

}  // namespace bootcache::bench
