#pragma once

#include <sys/stat.h>

#include <optional>
#include <string>
#include <vector>

#include "frontend/fuse/image_file.h"

namespace bootcache {

// Who may read the files: the same users that may connect to a desktop's socket.
struct FileOwner {
  uid_t user = 0;
  std::optional<gid_t> group;
};

// The root, an image's directory or a version's file. Its ID is a hash of its path, so it stays
// valid across restarts without any stored state.
struct TreeNode {
  std::uint64_t id = 0;
  std::uint64_t parent_id = 0;
  std::string name;
  std::optional<ImageFile> file;

  [[nodiscard]] struct stat get_attributes(const FileOwner& owner) const;
};

std::uint64_t get_file_node_id(const ImageFile& file);

// Returns the nodes in the order of their IDs, without duplicates. The first is the root.
std::vector<TreeNode> build_image_tree(const std::vector<ImageFile>& files);

}  // namespace bootcache
