#include "frontend/fuse/image_tree.h"

#include <unistd.h>

#include <map>
#include <ranges>

#include "common/byte_range.h"

namespace bootcache {
namespace {

constexpr std::uint64_t kRootNodeId = 1;

// The result is also a directory offset, so it is a positive off_t above those of "." and "..".
std::uint64_t make_node_id(std::uint64_t parent_id, const std::string& name) {
  return compute_checksum(to_bytes(name), parent_id) >> 2 | std::uint64_t{1} << 62;
}

}  // namespace

struct stat TreeNode::get_attributes(const FileOwner& owner) const {
  struct stat attributes{};
  attributes.st_ino = id;
  attributes.st_nlink = 1;
  attributes.st_uid = owner.user;
  attributes.st_gid = owner.group.value_or(::getegid());
  attributes.st_mode = (file ? S_IFREG | 0440 : S_IFDIR | 0550) & ~(owner.group ? 0 : S_IRWXG);
  if (!file) return attributes;
  attributes.st_size = static_cast<off_t>(file->key.size_bytes);
  attributes.st_blocks = static_cast<blkcnt_t>(divide_rounding_up(file->key.size_bytes, S_BLKSIZE));
  attributes.st_blksize = kBlockSize;
  attributes.st_atime = attributes.st_mtime = attributes.st_ctime = file->publish_unix_time;
  return attributes;
}

std::uint64_t get_file_node_id(const ImageFile& file) {
  return make_node_id(make_node_id(kRootNodeId, file.key.image_name), file.get_file_name());
}

std::vector<TreeNode> build_image_tree(const std::vector<ImageFile>& files) {
  std::map<std::uint64_t, TreeNode> nodes;
  const auto add_node = [&](const TreeNode& node) { nodes.try_emplace(node.id, node); };
  add_node({.id = kRootNodeId});
  for (const ImageFile& file : files) {
    const std::uint64_t directory_id = make_node_id(kRootNodeId, file.key.image_name);
    add_node({directory_id, kRootNodeId, file.key.image_name, std::nullopt});
    add_node({get_file_node_id(file), directory_id, file.get_file_name(), file});
  }
  const auto values = std::views::values(nodes);
  return {values.begin(), values.end()};
}

}  // namespace bootcache
