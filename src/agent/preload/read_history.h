#pragma once

#include <map>

#include "common/async/task.h"
#include "common/os/local_storage.h"
#include "profile/boot_profile.h"

namespace bootcache {

// The blocks that this host's desktops have read, most recent first. It has one list for all
// versions of an image, of at most BootProfile::kMaxBlockCount indexes. Tasks may be cancelled.
class ReadHistory {
 public:
  ReadHistory(EventLoop& loop, LocalStorage storage) : loop_(loop), storage_(std::move(storage)) {}

  void add_blocks(const std::string& image_name, const BlockIndexes& blocks);
  [[nodiscard]] BlockIndexes get_blocks(const std::string& image_name) const;

  // Merges the file into the lists, once, and writes it if they have changed. A damaged file is
  // ignored.
  Task<> sync_file();
  [[nodiscard]] bool has_unsaved_changes() const { return has_unsaved_changes_; }

 private:
  EventLoop& loop_;
  LocalStorage storage_;
  std::map<std::string, BlockIndexes> blocks_by_image_;
  bool is_loaded_ = false;
  bool has_unsaved_changes_ = false;
};

}  // namespace bootcache
