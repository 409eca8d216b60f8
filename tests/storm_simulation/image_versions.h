#pragma once

#include "bench/results/results.h"
#include "bench/workload/workload.h"
#include "storm_simulation/parallel_site.h"

namespace bootcache {

// One published version of a workload's image.
struct StormVersion {
  // Returns array_read_counts in the benchmark's format.
  [[nodiscard]] bench::ExportReads get_export_reads() const;

  ImageVersion published;
  bench::ImageLayout layout;
  // For each block, the earliest power-on time of the desktops that read it, or kNotNeeded.
  std::vector<float> first_need_times_s;
  static constexpr float kNotNeeded = std::numeric_limits<float>::infinity();
  std::vector<std::uint32_t> array_read_counts;  // For each block.
};

// Publishes a workload's images, and serves their blocks from the site's array. Fingerprint maps
// are real. Data blocks have distinct fingerprints but share one buffer, so they need no memory.
class ImageVersions {
 public:
  ImageVersions(ParallelSite& site, const bench::Workload& workload);
  ImageVersions(const ImageVersions&) = delete;
  ImageVersions& operator=(const ImageVersions&) = delete;

  // In the order of the workload's images.
  std::span<StormVersion> get_versions() { return versions_; }

 private:
  Result<Block> read_block(const ArrayExtent& extent);

  SimulatedArray& array_;
  std::vector<StormVersion> versions_;
  std::map<std::string, std::size_t> version_indexes_;  // By data object.
  Block shared_block_ = make_padded_block({});
};

}  // namespace bootcache
