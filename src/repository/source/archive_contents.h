#pragma once

#include <set>
#include <string>
#include <vector>

#include "common/result.h"

namespace bootcache {

// Returns `name` without the extension of a compressed file.
std::string remove_compression_extension(const std::string& name);

// Decides which member of an archive is its disk: the hard disk of its OVF descriptor or, without
// a descriptor, the only member that has the name or the content of a disk.
class ArchiveContents {
 public:
  explicit ArchiveContents(std::string archive_name) : archive_name_(std::move(archive_name)) {}

  // Returns how many bytes add_member needs from the start of the member at `path`.
  static std::size_t get_header_length(const std::string& path);

  // Returns whether the member is a disk, according to the members added so far.
  Result<bool> add_member(const std::string& path, std::string_view header);

  // Returns the path of the disk, or an error that names the members.
  [[nodiscard]] Result<std::string> select_disk() const;

 private:
  Status add_descriptor(const std::string& path, std::string_view text);

  std::string archive_name_;
  std::multiset<std::string> member_paths_;
  std::vector<std::string> recognized_disk_paths_;
  std::set<std::string> described_disk_paths_;
};

}  // namespace bootcache
