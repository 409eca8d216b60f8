#pragma once

#include <map>

#include "common/os/socket.h"
#include "image/block_source.h"

namespace bootcache {

// The files of which a node has failed to read several blocks that other paths could read. Such a
// node reports no stall while it completes reads of other files.
class LateFiles {
 public:
  void record_late_read(const NetworkAddress& node, const BlockAddress& block, TimePoint now) {
    std::erase_if(files_, [&](const auto& entry) { return now - entry.second.time >= kLifetime; });
    File& file =
        files_.try_emplace(make_key(node, block), File{.first_index = block.index}).first->second;
    file.has_several_blocks |= block.index != file.first_index;
    file.time = now;
  }

  // Returns true if the node gets only cache-only requests for the file of `block`.
  [[nodiscard]] bool is_avoided(const NetworkAddress& node, const BlockAddress& block,
                                TimePoint now) const {
    return has_late_reads_since(node, block, now - kAvoidanceDuration);
  }

  // Returns true if a further late read of that file gets no grace period.
  [[nodiscard]] bool is_suspect(const NetworkAddress& node, const BlockAddress& block,
                                TimePoint now) const {
    return has_late_reads_since(node, block, now - kLifetime);
  }

 private:
  static constexpr Duration kAvoidanceDuration = 2s;
  static constexpr Duration kLifetime = 30s;

  using Key = std::pair<NetworkAddress, BlockAddress>;
  struct File {
    std::uint64_t first_index = 0;
    bool has_several_blocks = false;
    TimePoint time;
  };

  static Key make_key(const NetworkAddress& node, const BlockAddress& block) {
    return {node, {block.digest, block.file}};
  }

  [[nodiscard]] bool has_late_reads_since(const NetworkAddress& node, const BlockAddress& block,
                                          TimePoint time) const {
    if (files_.empty()) return false;
    const auto entry = files_.find(make_key(node, block));
    return entry != files_.end() && entry->second.has_several_blocks && entry->second.time > time;
  }

  std::map<Key, File> files_;
};

}  // namespace bootcache
