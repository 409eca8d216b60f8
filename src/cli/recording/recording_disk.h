#pragma once

#include "agent/version/version_reader.h"
#include "cli/framework/command_context.h"
#include "common/async/runtime.h"
#include "frontend/frontend.h"
#include "profile/boot_profile.h"
#include "repository/catalog/catalog.h"

namespace bootcache {

// Returns a source of every version that the catalog has now.
Task<Result<std::unique_ptr<BlockSource>>> open_array_source(CommandContext& context);

// A read-only export of a version, which records the blocks that its clients read. It belongs to
// the main loop.
class RecordingDisk final : public DeviceProvider {
 public:
  RecordingDisk(Runtime runtime, BlockSource& array_source, const ImageVersion& version);

  Task<Result<std::uint64_t>> get_device_size() override { co_return get_size_bytes(); }
  Task<Result<std::unique_ptr<BlockDevice>>> open_device(ClientIdentity client) override;

  // The version's size, rounded up to whole sectors.
  [[nodiscard]] std::uint64_t get_size_bytes() const;
  Task<Result<ReadSegments>> read_range(ByteRange range);
  // Returns the argument of detect_disk_layout.
  Task<Result<std::string>> read_header();

  [[nodiscard]] const BlockIndexes& get_recorded_blocks() const { return recording_.get_blocks(); }
  void clear_recording() { recording_ = {}; }
  [[nodiscard]] bool has_pending_reads() const { return pending_read_count_ > 0; }
  // Returns the error of the latest failed read.
  [[nodiscard]] Status get_read_status() const { return read_status_; }

 private:
  MemoryCache cache_;
  std::unique_ptr<BlockSource> block_source_;
  VersionReader reader_;
  BootProfile recording_;
  std::size_t pending_read_count_ = 0;
  Status read_status_;
};

}  // namespace bootcache
