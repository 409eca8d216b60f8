#pragma once

#include "cli/framework/command.h"
#include "cli/recording/headless_guest.h"
#include "profile/boot_profile.h"

namespace bootcache {

struct RecordingOptions {
  bool is_enabled = false;
  Duration timeout = 30min;
  Duration idle_duration = 30s;
  std::uint64_t guest_memory_bytes = 4 * kGiB;
  std::optional<Firmware> firmware;
  std::optional<Accelerator> accelerator;
};

// Declares --record and the options that it takes.
void add_recording_options(Command& command, RecordingOptions& options);

// Boots `version` in QEMU, and returns the blocks that it has read once its disk is idle. It prints
// its progress to stderr. It runs the context's loop.
Result<BlockIndexes> record_boot(CommandContext& context, const ImageVersion& version,
                                 const RecordingOptions& options);

}  // namespace bootcache
