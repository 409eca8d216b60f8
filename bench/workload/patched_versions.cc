#include "bench/workload/patched_versions.h"

#include <algorithm>
#include <numeric>

#include "bench/workload/random.h"

namespace bootcache::bench {
namespace {

constexpr std::uint64_t kPatchExtentBytes = kMiB;
constexpr std::uint64_t kPatchExtentBlocks = kPatchExtentBytes / kBlockSize;
// The share of an image's extents that `patch` rewrites, as the recorded update did to boot blocks.
constexpr double kStormPatchFraction = 0.3;

// The index in one version of each extent of the image's first version.
using ExtentIndexes = std::vector<std::uint32_t>;

// A package update writes new files, so the patched extents get new contents and new positions.
void patch_extents(ImageLayout& layout, ExtentIndexes& extent_indexes, double patched_fraction,
                   WorkloadRandom& random) {
  std::vector<std::uint32_t*> patched_indexes;
  for (std::uint32_t& extent_index : extent_indexes) {
    if (random.draw_fraction() >= patched_fraction) continue;
    const auto extent =
        std::span(layout).subspan(extent_index * kPatchExtentBlocks, kPatchExtentBlocks);
    // Reads that moved to unused space would need no block.
    if (std::ranges::count(extent, kZeroContent) == std::ssize(extent)) continue;
    for (ContentId& content : extent) {
      if (content != kZeroContent) content = mix_bits(content);
    }
    patched_indexes.push_back(&extent_index);
    std::swap(extent_index, *patched_indexes[random.draw_index(patched_indexes.size())]);
  }
}

std::shared_ptr<const Trace> relocate_trace(Trace trace, const ExtentIndexes& extent_indexes,
                                            std::uint64_t image_bytes) {
  for (TraceRecord& record : trace) {
    const std::uint64_t extent_index = record.offset / kPatchExtentBytes;
    if (extent_index >= extent_indexes.size()) continue;
    record.offset = std::min(
        extent_indexes[extent_index] * kPatchExtentBytes + record.offset % kPatchExtentBytes,
        image_bytes - record.length);
  }
  return std::make_shared<Trace>(std::move(trace));
}

}  // namespace

std::vector<WorkloadImage> derive_live_versions(std::span<const WorkloadImage> images,
                                                const WorkloadOptions& options) {
  WorkloadRandom random(options.seed);
  std::vector<WorkloadImage> versions;
  for (const WorkloadImage& first_version : images) {
    const auto make_first_trace =
        std::make_shared<decltype(first_version.make_boot_trace)>(first_version.make_boot_trace);
    ImageLayout layout = first_version.versions.front();
    ExtentIndexes extent_indexes(layout.size() / kPatchExtentBlocks);
    std::iota(extent_indexes.begin(), extent_indexes.end(), 0);
    versions.push_back(first_version);
    for (std::uint32_t number = 2; number <= options.version_count; ++number) {
      versions.back().is_current = false;
      patch_extents(layout, extent_indexes, options.patched_fraction, random);
      const auto make_trace = [make_first_trace, extent_indexes,
                               size_bytes = layout.size() * kBlockSize](std::uint64_t boot_number) {
        return relocate_trace(*(*make_first_trace)(boot_number), extent_indexes, size_bytes);
      };
      versions.push_back({.name = first_version.name,
                          .version_number = number,
                          .versions = {layout},
                          .make_boot_trace = make_trace});
    }
  }
  return versions;
}

void add_storm_patch(WorkloadImage& image, std::uint64_t seed) {
  WorkloadRandom random(seed);
  ImageLayout layout = image.versions.front();
  bool is_patched = true;  // The first extent identifies the version in every boot's first read.
  for (std::size_t index = 0; index < layout.size(); ++index) {
    if (is_patched) layout[index] = mix_bits(layout[index]);
    if ((index + 1) % kPatchExtentBlocks == 0)
      is_patched = random.draw_fraction() < kStormPatchFraction;
  }
  image.versions.push_back(std::move(layout));
}

}  // namespace bootcache::bench
