#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <cstdint>

#include "image/boot_profile.h"

namespace bootcache {

// Tracks which positions of a profile one boot is about to read.
//
// A profile concatenates the sequences of several applications, and a boot follows some of them,
// possibly at the same time. A single cursor cannot describe that. Instead the profile is divided
// into chunks, and a chunk in which the boot has read several blocks requests the positions after
// it. An isolated match requests nothing, so a wrong profile stops by itself.
class ProfileWindow {
 public:
  static constexpr std::size_t kChunkSize = 32;
  static constexpr std::uint8_t kMinMatchCount = 4;

  // Records that the boot has read the block at `position`. Returns whether it follows that chunk.
  bool record_match(std::size_t position);

  // Requests `count` positions from `first_position`, and calls `on_request` for each new one.
  // They may lie beyond the profile's current end.
  void request_positions(std::size_t first_position, std::size_t count,
                         absl::FunctionRef<void(std::size_t)> on_request);

  void clear_requests();
  [[nodiscard]] bool is_requested(std::size_t position) const;

 private:
  struct Chunk {
    std::uint8_t match_count = 0;
    std::uint8_t requested_count = 0;  // Positions before this offset are requested or passed.
  };

  std::array<Chunk, BootProfile::kMaxBlockCount / kChunkSize> chunks_{};
};

}  // namespace bootcache
