#pragma once

#include "agent/version/version_reader.h"
#include "common/async/runtime.h"
#include "frontend/frontend.h"
#include "profile/boot_profile.h"
#include "repository/catalog/catalog.h"

namespace bootcache {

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
