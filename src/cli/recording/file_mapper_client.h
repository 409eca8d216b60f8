#pragma once

#include "cli/framework/command_context.h"
#include "cli/recording/recording_disk.h"

namespace bootcache {

// Runs bootcache-file-mapper, and serves its reads of the two disks. Returns where `new_disk` has
// the files that are at `blocks` of `old_disk`, in the same order. An index beyond `old_disk` is
// returned unchanged. Returns kNotFound if the disks have no such file in common.
Task<Result<BlockIndexes>> map_blocks_in_child(CommandContext& context, RecordingDisk& old_disk,
                                               RecordingDisk& new_disk, BlockIndexes blocks);

}  // namespace bootcache
