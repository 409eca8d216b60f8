#pragma once

#include <string>

#include "bench/results/summary.h"

// The JSON form of results, specified in docs/formats/benchmark-results.md.

namespace bootcache::bench {

// Includes `summary` unless it is null.
std::string format_results_json(const StormResults& results, const Summary* summary = nullptr);

// Replaces `path` atomically, so a file that exists is complete.
Status save_results(const std::string& path, const StormResults& results,
                    const Summary* summary = nullptr);

Result<StormResults> load_results(const std::string& path);

}  // namespace bootcache::bench
