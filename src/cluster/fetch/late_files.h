#pragma once

#include <map>
#include <optional>

#include "common/os/socket.h"
#include "image/block_source.h"

namespace bootcache {

// The files of which a node has failed to read several blocks that other paths could read. Such a
// node reports no stall while it completes reads of other files.
class LateFiles {
 public:
  void record_late_read(const NetworkAddress& node, const BlockAddress& block, TimePoint start_time,
                        TimePoint now) {
    File& file = update_file(node, block, now);
    file.has_several_blocks |= block.index != file.first_index;
    if (start_time < file.sequence_end_time) return;
    ++file.sequence_length;
    file.sequence_end_time = now;
  }

  // The node has returned an error for a block that another path can read.
  void record_failed_read(const NetworkAddress& node, const BlockAddress& block, TimePoint now) {
    update_file(node, block, now).failure_time = now;
  }

  // Returns true if a further error for that file needs no probe.
  [[nodiscard]] bool is_failing(const NetworkAddress& node, const BlockAddress& block,
                                TimePoint now) const {
    const auto entry = files_.find(make_key(node, block));
    return entry != files_.end() && entry->second.failure_time &&
           now - *entry->second.failure_time < kFailureLifetime;
  }

  void record_array_read(const NetworkAddress& node, const BlockAddress& block) {
    if (!files_.empty()) files_.erase(make_key(node, block));
  }

  // Returns true if a further late read of that file gets no grace period.
  [[nodiscard]] bool is_suspect(const NetworkAddress& node, const BlockAddress& block,
                                TimePoint now) const {
    const auto entry = files_.find(make_key(node, block));
    return entry != files_.end() && entry->second.has_several_blocks &&
           now - entry->second.time < kLifetime;
  }

  // Returns true if the file's misses should go to another node. A few slow reads are not enough,
  // because that node then reads blocks that this one would have delivered.
  [[nodiscard]] bool is_avoided(const NetworkAddress& node, const BlockAddress& block,
                                TimePoint now) const {
    if (files_.empty() || !is_suspect(node, block, now)) return false;
    const File& file = files_.at(make_key(node, block));
    return file.sequence_length >= kMinSequenceLength && now - file.time < kAvoidanceDuration;
  }

 private:
  static constexpr int kMinSequenceLength = 4;
  static constexpr Duration kAvoidanceDuration = 2s;
  static constexpr Duration kFailureLifetime = 5s;
  static constexpr Duration kLifetime = 30s;

  using Key = std::pair<NetworkAddress, BlockAddress>;
  struct File {
    std::uint64_t first_index = 0;
    bool has_several_blocks = false;
    TimePoint time;
    // Counts the late requests that each started after the previous one had left.
    int sequence_length = 0;
    TimePoint sequence_end_time;
    std::optional<TimePoint> failure_time;
  };

  static Key make_key(const NetworkAddress& node, const BlockAddress& block) {
    return {node, {block.digest, block.file}};
  }

  File& update_file(const NetworkAddress& node, const BlockAddress& block, TimePoint now) {
    std::erase_if(files_, [&](const auto& entry) { return now - entry.second.time >= kLifetime; });
    File& file =
        files_.try_emplace(make_key(node, block), File{.first_index = block.index}).first->second;
    file.time = now;
    return file;
  }

  std::map<Key, File> files_;
};

}  // namespace bootcache
