#pragma once

#include "frontend/block_device.h"

namespace bootcache {

// The base of a device that refuses every write and has no hit path.
class UnwritableDevice : public BlockDevice {
 public:
  bool try_read_cached(ByteRange /*range*/, ReadSegments& /*segments*/) override { return false; }

  Task<Status> write_bytes(std::uint64_t /*offset*/, ByteSpan /*bytes*/) override {
    return refuse_write();
  }
  Task<Status> write_zeroes(ByteRange /*range*/, bool /*must_allocate*/) override {
    return refuse_write();
  }
  Task<Status> trim_range(ByteRange /*range*/) override { return refuse_write(); }
  Task<> wait_for_writes() override { co_return; }
  Task<Status> flush_writes() override { co_return {}; }

 private:
  static Task<Status> refuse_write() {
    co_return make_error(ErrorCode::kPermissionDenied, "the export is read-only");
  }
};

}  // namespace bootcache
