#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "common/result.h"
#include "repository/source/ova_manifest.h"

namespace bootcache {

// Returns `name` without the extensions of a compressed file.
std::string remove_compression_extension(const std::string& name);

// Returns whether an unpacked file is a disk, or can be one in a format that cannot be decoded.
bool has_disk_content(const std::string& path, std::string_view header);

// Decides which member of an archive is its disk: the hard disk of its OVF descriptor or, without
// a descriptor, the only member that has the name or the content of a disk, unless
// another member is larger or may contain a disk.
class ArchiveContents {
 public:
  explicit ArchiveContents(std::string archive_name) : archive_name_(std::move(archive_name)) {}

  // Returns how many bytes add_member needs from the start of the member at `path`.
  static std::size_t get_header_length(const std::string& path);

  // Returns whether the member is a disk, according to the members added so far.
  Result<bool> add_member(const std::string& path, std::string_view header,
                          std::uint64_t size_bytes);
  void add_link(const std::string& path, const std::string& target_path);

  // Returns whether it matters if the added member at `path`, which is no disk, contains one.
  [[nodiscard]] bool is_candidate(const std::string& path) const {
    return !has_descriptor() && candidate_sizes_.contains(path);
  }
  void add_packed_disk(const std::string& path) { packed_disk_path_ = path; }

  [[nodiscard]] bool has_descriptor() const { return !described_disk_paths_.empty(); }
  // Returns the digest that a manifest gives the member at `path`.
  [[nodiscard]] std::optional<ManifestDigest> find_digest(const std::string& path) const;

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
  std::optional<std::string> packed_disk_path_;
  std::map<std::string, std::uint64_t> removable_disk_sizes_;
  bool is_disk_unpartitioned_ = false;             // The last recognized disk is a file system.
  std::map<std::string, ManifestDigest> digests_;  // By normalized path.
};

}  // namespace bootcache
