#pragma once

#include "bench/results/results.h"
#include "bench/workload/workload.h"
#include "storm_simulation/parallel_site.h"

namespace bootcache {

// One published version of a workload's image.
struct StormVersion {
  // Returns `trace`, which belongs to the image's first version, with this version's offsets.
  [[nodiscard]] Trace relocate_trace(Trace trace) const;
  // Returns array_read_counts in the benchmark's format.
  [[nodiscard]] bench::ExportReads get_export_reads() const;

  ImageVersion published;
  bench::ImageLayout layout;
  // The index in this version of each extent of the first version.
  std::vector<std::uint32_t> extent_indexes;
  // For each block, the earliest power-on time of the desktops that read it, or kNotNeeded.
  std::vector<float> first_need_times_s;
  static constexpr float kNotNeeded = std::numeric_limits<float>::infinity();
  std::vector<std::uint32_t> array_read_counts;  // For each block.
};

// Publishes a workload's images, and serves their blocks from the site's array. Fingerprint maps
// are real. Data blocks have distinct fingerprints but share one buffer, so they need no memory.
class ImageVersions {
 public:
  ImageVersions(ParallelSite& site, const bench::Workload& workload, const VersionOptions& options);
  ImageVersions(const ImageVersions&) = delete;
  ImageVersions& operator=(const ImageVersions&) = delete;

  std::span<StormVersion> get_all_versions() { return versions_; }
  std::span<StormVersion> get_image_versions(std::size_t image_index);
  StormVersion& select_version(const bench::DesktopPlan& desktop);

 private:
  Result<Block> read_block(const ArrayExtent& extent);

  SimulatedArray& array_;
  std::size_t versions_per_image_;
  std::vector<StormVersion> versions_;
  std::map<std::string, std::size_t> version_indexes_;  // By data object.
  Block shared_block_ = make_padded_block({});
};

}  // namespace bootcache
