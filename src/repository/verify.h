#pragma once

#include <map>
#include <string>

#include "array/array.h"
#include "image/block_source.h"
#include "repository/background_scheduler.h"
#include "repository/catalog/catalog.h"
#include "repository/image_hasher.h"

namespace bootcache {

struct VerificationReport {
  // The nonzero blocks of the data file and of the map file.
  std::uint64_t intact_block_count = 0;
  // This also counts zero blocks, the stored profile, and a wrong size of the data file.
  std::uint64_t damaged_block_count = 0;
  // Error messages for the first few damaged blocks, by file and block index.
  std::map<std::pair<VersionFile, std::uint64_t>, std::string> first_errors;
};

struct VerificationOptions {
  // The path or URI of the data file. Without it, the file's size and zero blocks are not checked.
  std::optional<std::string> data_location;
  Duration read_timeout = 30s;
  ProgressCallback report_progress;
};

// Reads every block of `version` that is not a hole from `array`, and checks it against the version
// digest. Blocks below a damaged map page are not read. It fails only if the array is unreachable.
Task<Result<VerificationReport>> verify_version(BackgroundScheduler& scheduler, Array& array,
                                                ImageVersion version,
                                                VerificationOptions options = {});

}  // namespace bootcache
