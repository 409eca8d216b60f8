#include "file_mapper/block_mapping.h"

#include <algorithm>
#include <cstring>
#include <regex>
#include <set>

#include "common/byte_range.h"

namespace bootcache {
namespace {

using DiskFile = DiskFiles::value_type;

// The bytes of an old file that are in one block.
struct FilePart {
  const DiskFile* file;
  ByteRange range;
};

// Replaces the file system's number, which an inserted partition changes, numbers such as 6.1.0-39,
// and the hashes in the names of Windows components.
std::string mask_version_numbers(const std::string& path) {
  static const std::regex pattern(R"(^\d+|[0-9a-f]{16,}|\d+([.-]\d+)+)");
  return std::regex_replace(path, pattern, "*");
}

// Returns the highest version of each masked path that only the new disk has.
std::map<std::string, const DiskFile*> index_added_files(const DiskFiles& old_files,
                                                         const DiskFiles& new_files) {
  std::map<std::string, const DiskFile*> added_files;
  for (const DiskFile& file : new_files) {
    if (old_files.contains(file.first)) continue;
    const DiskFile*& best_file = added_files[mask_version_numbers(file.first)];
    if (best_file == nullptr || ::strverscmp(best_file->first.c_str(), file.first.c_str()) < 0)
      best_file = &file;
  }
  return added_files;
}

// Indexes `files` by the disk offset of their first extent.
std::map<std::uint64_t, const DiskFile*> index_first_extents(const DiskFiles& files) {
  std::map<std::uint64_t, const DiskFile*> index;
  for (const DiskFile& file : files) {
    if (!file.second.empty()) index[file.second.front().disk_offset] = &file;
  }
  return index;
}

std::map<std::uint32_t, std::vector<FilePart>> find_file_parts(
    std::span<const std::uint32_t> blocks, const DiskFiles& files) {
  std::map<std::uint32_t, std::vector<FilePart>> parts;
  for (const std::uint32_t block_index : blocks) parts[block_index];
  for (const DiskFile& file : files) {
    for (const FileExtent& extent : file.second) {
      const std::uint64_t extent_end = extent.disk_offset + extent.length;
      for (auto entry = parts.lower_bound(extent.disk_offset / kBlockSize);
           entry != parts.end() && entry->first * kBlockSize < extent_end; ++entry) {
        const std::uint64_t start = std::max(extent.disk_offset, entry->first * kBlockSize);
        const std::uint64_t end = std::min(extent_end, (entry->first + 1) * kBlockSize);
        entry->second.push_back(
            {&file, {extent.file_offset + start - extent.disk_offset, end - start}});
      }
    }
  }
  return parts;
}

double get_file_size(const DiskFile& file) {
  return file.second.empty() ? 0 : file.second.back().file_offset + file.second.back().length;
}

// Returns the blocks of `part` in `new_file`. A file that was read whole is so at its new size.
std::vector<std::uint32_t> locate_part(const FilePart& part, const DiskFile& new_file) {
  const double ratio = get_file_size(new_file) / get_file_size(*part.file);
  const double scale = ratio >= 0.5 && ratio <= 2 ? ratio : 1;
  const std::uint64_t part_start = part.range.offset * scale;
  const std::uint64_t part_end = part.range.get_end() * scale;
  std::vector<std::uint32_t> blocks;
  for (const FileExtent& extent : new_file.second) {
    const std::uint64_t start = std::max(part_start, extent.file_offset);
    const std::uint64_t end = std::min(part_end, extent.file_offset + extent.length);
    if (start >= end) continue;
    for (const std::uint64_t block_index :
         get_block_indexes({extent.disk_offset + start - extent.file_offset, end - start}))
      blocks.push_back(block_index);
  }
  return blocks;
}

}  // namespace

MappedBlocks map_blocks_by_file(std::span<const std::uint32_t> old_blocks,
                                const DiskFiles& old_files, const DiskFiles& new_files) {
  const auto added_files = index_added_files(old_files, new_files);
  const auto files_by_offset = index_first_extents(new_files);
  std::map<const DiskFile*, std::vector<const DiskFile*>> successors;
  const auto find_successors = [&](const DiskFile& file) -> const auto& {
    const auto [entry, is_new] = successors.try_emplace(&file);
    if (!is_new) return entry->second;
    // A new kernel is installed beside the old one, and either may be the one that boots.
    if (const auto added = added_files.find(mask_version_numbers(file.first));
        added != added_files.end()) {
      entry->second.push_back(added->second);
    }
    if (const auto same = new_files.find(file.first); same != new_files.end())
      entry->second.push_back(&*same);
    // A renamed file keeps its extents.
    if (const auto renamed = files_by_offset.find(file.second.front().disk_offset);
        entry->second.empty() && renamed != files_by_offset.end() &&
        renamed->second->second == file.second) {
      entry->second.push_back(renamed->second);
    }
    return entry->second;
  };

  MappedBlocks result;
  std::set<std::uint32_t> listed_blocks;
  const auto append_block = [&](std::uint32_t block_index) {
    if (listed_blocks.insert(block_index).second) result.blocks.push_back(block_index);
  };
  const auto parts = find_file_parts(old_blocks, old_files);
  for (const std::uint32_t block_index : old_blocks) {
    if (parts.at(block_index).empty()) append_block(block_index);
    for (const FilePart& part : parts.at(block_index)) {
      for (const DiskFile* successor : find_successors(*part.file))
        std::ranges::for_each(locate_part(part, *successor), append_block);
    }
  }
  result.matched_file_count =
      std::ranges::count_if(successors, [](const auto& entry) { return !entry.second.empty(); });
  return result;
}

}  // namespace bootcache
