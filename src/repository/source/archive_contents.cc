#include "repository/source/archive_contents.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <boost/url/pct_string_view.hpp>
#include <filesystem>
#include <map>
#include <pugixml.hpp>

#include "repository/source/disk_format.h"
#include "repository/source/disk_layout.h"

namespace bootcache {
namespace {

using Path = std::filesystem::path;

constexpr std::size_t kMaxDescriptorSize = 16 * kMiB;
constexpr std::array kCompressionExtensions = {".gz",   ".bz2", ".xz",    ".lz",   ".lz4", ".zst",
                                               ".gzip", ".bz",  ".bzip2", ".lzip", ".zstd"};
constexpr std::array kDiskExtensions = {".raw", ".img", ".qcow2", ".vmdk",  ".vhd", ".vhdx",
                                        ".vdi", ".ova", ".avhd",  ".avhdx", ".hds"};
// Removable media, firmware state and saved memory have the content or the size of a disk.
constexpr std::array kNonDiskExtensions = {".iso",  ".flp",  ".vfd",  ".vmgs",
                                           ".vmrs", ".vmem", ".vmss", ".sav"};

// Archives, compression and encryption that have no entry in the table of signatures.
constexpr std::array kOpaqueExtensions = {".rar", ".wim",  ".esd",  ".lzo", ".lzma", ".Z",  ".br",
                                          ".dmg", ".zlib", ".zpaq", ".enc", ".gpg",  ".aes"};

bool has_extension(const std::string& name, std::span<const char* const> extensions) {
  return std::ranges::any_of(
      extensions, [&](const char* extension) { return boost::iends_with(name, extension); });
}

// macOS stores the attributes of NAME in ._NAME.
bool is_attribute_file(const Path& path) { return path.filename().string().starts_with("._"); }

bool is_descriptor(const std::string& path) { return boost::iends_with(path, ".ovf"); }

bool is_disk(const std::string& path, std::string_view header) {
  if (has_extension(remove_compression_extension(path), kDiskExtensions)) return true;
  if (has_extension(path, kNonDiskExtensions)) return false;
  // A large binary DISK.EXTENSION is a disk in an unsupported encoding, or a part of one.
  const bool is_encoded_disk = has_extension(Path(path).stem(), kDiskExtensions) &&
                               header.size() == kDiskHeaderSize &&
                               header.find('\0') != std::string_view::npos;
  return is_encoded_disk || has_disk_signature(header);
}

// Exporters differ in their namespace prefixes, so these two ignore them.
pugi::xpath_node_set select_elements(const pugi::xml_node& root, std::string_view name) {
  return root.select_nodes(fmt::format(".//*[local-name()='{}']", name).c_str());
}

std::string get_field(const pugi::xpath_node& element, std::string_view name) {
  const std::string query = fmt::format("string((@*|*)[local-name()='{}'])", name);
  return boost::trim_copy(pugi::xpath_query(query.c_str()).evaluate_string(element));
}

// Returns the `href` of the file of each hard disk.
std::vector<std::string> list_hard_disk_files(const pugi::xml_node& envelope) {
  const std::set<std::string> removable_resource_types = {"14", "15", "16"};  // Floppy, CD, DVD.
  std::set<std::string> removable_ids;
  for (const pugi::xpath_node& resource : select_elements(envelope, "HostResource")) {
    if (removable_resource_types.contains(get_field(resource.parent(), "ResourceType")))
      removable_ids.insert(Path(get_field(resource.parent(), "HostResource")).filename());
  }
  std::map<std::string, std::string> files_by_id;
  for (const pugi::xpath_node& file : select_elements(envelope, "File"))
    files_by_id[get_field(file, "id")] = get_field(file, "href");
  std::vector<std::string> files;
  for (const pugi::xpath_node& disk : select_elements(envelope, "Disk")) {
    const std::string file_id = get_field(disk, "fileRef");  // Empty for a blank disk.
    if (file_id.empty() || removable_ids.contains(get_field(disk, "diskId"))) continue;
    files.push_back(files_by_id.try_emplace(file_id, file_id).first->second);
  }
  return files;
}

// An `href` is a URI, but exporters do not all encode it. Paths are therefore compared decoded.
std::string normalize_path(const Path& path) {
  const std::string text = path.lexically_normal();
  const auto encoded_text = boost::urls::make_pct_string_view(text);
  return encoded_text ? encoded_text->decode() : text;
}

template <typename Paths>
std::string format_paths(const Paths& paths) {
  constexpr std::size_t kMaxPathCount = 20;
  const auto end = std::next(paths.begin(), std::min(paths.size(), kMaxPathCount));
  if (paths.empty()) return "no file";
  return fmt::format("'{}'{}", fmt::join(paths.begin(), end, "', '"),
                     end == paths.end() ? "" : " and others");
}

}  // namespace

std::string remove_compression_extension(const std::string& name) {
  std::string stem = name;
  while (has_extension(stem, kCompressionExtensions)) stem.erase(stem.rfind('.'));
  return stem;
}

bool has_disk_content(const std::string& path, std::string_view header) {
  const std::string_view format = find_signature(header);
  // An initial file system is a cpio archive, and often has the name of a disk.
  if (header.size() < kDiskHeaderSize || has_extension(path, kNonDiskExtensions) ||
      format == "cpio")
    return false;
  return !format.empty() || has_disk_signature(header) || has_extension(path, kDiskExtensions) ||
         has_extension(path, kOpaqueExtensions);
}

std::size_t ArchiveContents::get_header_length(const std::string& path) {
  return is_descriptor(path) ? kMaxDescriptorSize : kDiskHeaderSize;
}

Result<bool> ArchiveContents::add_member(const std::string& path, std::string_view header,
                                         std::uint64_t size_bytes) {
  if (is_attribute_file(path)) return false;
  member_paths_.insert(path);
  if (is_descriptor(path)) TRY(add_descriptor(path, header));
  if (boost::iends_with(path, ".mf")) {
    for (const auto& [name, digest] : parse_ova_manifest(header))
      digests_[normalize_path(Path(path).parent_path() / name)] = digest;
  }
  if (has_descriptor()) return described_disk_paths_.contains(normalize_path(path));
  if (!has_extension(path, kNonDiskExtensions)) {
    candidate_sizes_[path] = size_bytes;
  } else if (detect_disk_layout(header)) {
    removable_disk_sizes_[path] = size_bytes;
  }
  if (!is_disk(path, header)) return false;
  const std::optional<DiskLayout> layout = detect_disk_layout(header);
  is_disk_unpartitioned_ = layout && layout->name != kPartitionTableName;
  recognized_disk_paths_.push_back(path);
  return true;
}

std::optional<ManifestDigest> ArchiveContents::find_digest(const std::string& path) const {
  const auto entry = digests_.find(normalize_path(path));
  return entry != digests_.end() ? std::optional(entry->second) : std::nullopt;
}

void ArchiveContents::add_link(const std::string& path, const std::string& target_path) {
  if (is_disk(path, /*header=*/"")) disk_link_targets_[path] = target_path;
}

// The recognized disk may be an auxiliary one, such as a cloud-init seed.
Status ArchiveContents::verify_only_candidate(const std::string& disk_path) const {
  for (const auto& [path, target_path] : disk_link_targets_) {
    if (Path(target_path).filename() == Path(disk_path).filename()) continue;
    return make_error(ErrorCode::kUnsupported,
                      "archive '{}' has the disk '{}', but also '{}', which is a link to '{}'; "
                      "publish the intended disk file itself",
                      archive_name_, disk_path, path, target_path);
  }
  std::map<std::string, std::uint64_t> sizes = candidate_sizes_;
  if (is_disk_unpartitioned_)
    sizes.insert(removable_disk_sizes_.begin(), removable_disk_sizes_.end());
  for (const auto& [path, size_bytes] : sizes) {
    if (size_bytes <= std::max<std::uint64_t>(candidate_sizes_.at(disk_path), kDiskHeaderSize))
      continue;
    return make_error(ErrorCode::kUnsupported,
                      "archive '{}' has the disk '{}', but the larger member '{}' may contain "
                      "another; extract it, and publish one disk",
                      archive_name_, disk_path, path);
  }
  if (!packed_disk_path_) return {};
  return make_error(ErrorCode::kUnsupported,
                    "archive '{}' has the disk '{}', but the member '{}' may contain another; "
                    "extract it, and publish one disk",
                    archive_name_, disk_path, *packed_disk_path_);
}

Status ArchiveContents::add_descriptor(const std::string& path, std::string_view text) {
  pugi::xml_document document;
  if (const pugi::xml_parse_result result = document.load_buffer(text.data(), text.size());
      !result) {
    return make_error(ErrorCode::kCorruption,
                      "descriptor '{}' of archive '{}' is damaged or larger than {} bytes: {} at "
                      "offset={}; extract the disk first",
                      path, archive_name_, kMaxDescriptorSize, result.description(), result.offset);
  }
  const std::vector<std::string> files = list_hard_disk_files(document);
  if (files.empty() && !select_elements(document, "File").empty()) {
    return make_error(ErrorCode::kUnsupported,
                      "descriptor '{}' of archive '{}' has no hard disk with a file", path,
                      archive_name_);
  }
  for (const std::string& file : files)
    described_disk_paths_.insert(normalize_path(Path(path).parent_path() / file));
  return {};
}

Result<std::string> ArchiveContents::select_disk() const {
  std::vector<std::string> disk_paths = recognized_disk_paths_;
  if (!described_disk_paths_.empty()) {
    disk_paths.clear();
    std::set<std::string> missing_paths = described_disk_paths_;
    for (const std::string& path : member_paths_) {
      if (!described_disk_paths_.contains(normalize_path(path))) continue;
      disk_paths.push_back(path);
      missing_paths.erase(normalize_path(path));
    }
    if (!missing_paths.empty()) {
      return make_error(ErrorCode::kCorruption,
                        "archive '{}' lacks the disk {} that its OVF descriptor names; it has {}",
                        archive_name_, format_paths(missing_paths), format_paths(member_paths_));
    }
  }
  if (disk_paths.size() == 1) {
    if (described_disk_paths_.empty()) TRY(verify_only_candidate(disk_paths.front()));
    return disk_paths.front();
  }
  if (disk_paths.empty()) {
    return make_error(ErrorCode::kUnsupported,
                      "archive '{}' has no disk, but {}; extract the disk first", archive_name_,
                      format_paths(member_paths_));
  }
  return make_error(ErrorCode::kUnsupported,
                    "archive '{}' has {} disk files: {}; extract it, merge any snapshot into its "
                    "parent, and publish one disk",
                    archive_name_, disk_paths.size(), format_paths(disk_paths));
}

}  // namespace bootcache
