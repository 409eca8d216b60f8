#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "common/result.h"

namespace bootcache {

// Returns `name` without the extension of a compressed file.
std::string remove_compression_extension(const std::string& name);

// Decides which member of an archive is its disk: the hard disk of its OVF descriptor or, without
// a descriptor, the only member that has the name or the content of a disk, unless an
// unrecognized member is larger.
class ArchiveContents {
 public:
  explicit ArchiveContents(std::string archive_name) : archive_name_(std::move(archive_name)) {}

  // Returns how many bytes add_member needs from the start of the member at `path`.
  static std::size_t get_header_length(const std::string& path);

  // Returns whether the member is a disk, according to the members added so far.
  Result<bool> add_member(const std::string& path, std::string_view header,
                          std::uint64_t size_bytes);
  void add_link(const std::string& path, const std::string& target_path);

  // Returns the path of the disk, or an error that names the members.
  [[nodiscard]] Result<std::string> select_disk() const;

 private:
  Status add_descriptor(const std::string& path, std::string_view text);
  [[nodiscard]] Status verify_only_candidate(const std::string& disk_path) const;

  std::string archive_name_;
  std::multiset<std::string> member_paths_;
  std::vector<std::string> recognized_disk_paths_;
  std::set<std::string> described_disk_paths_;
  std::map<std::string, std::uint64_t> candidate_sizes_;  // Of members that may contain a disk.
  std::map<std::string, std::string> disk_link_targets_;
};

}  // namespace bootcache
