#include "bench/workload/block_templates.h"

#include <algorithm>
#include <vector>

#include "bench/workload/random.h"

// A template is the output of a random LZ77 stream: runs of literals, whose skewed distribution
// only an entropy coder can use, alternate with copies of earlier bytes.

namespace bootcache::bench {
namespace {

constexpr std::size_t kMinMatchBytes = 4;
constexpr std::uint64_t kMinDistanceBits = 4;
constexpr std::uint64_t kMaxDistanceBits = 14;

// Lengths are uniform below these bounds; a match has kMinMatchBytes more.
struct RunBounds {
  std::uint64_t literal_bytes = 0;
  std::uint64_t match_bytes = 0;
};

// From machine code (LZ4 1.3 x) to sparse tables (20 x).
constexpr std::array<RunBounds, kTemplateCount - 1> kRunBounds = {{{12, 6},
                                                                   {10, 7},
                                                                   {9, 8},
                                                                   {8, 8},
                                                                   {8, 10},
                                                                   {7, 10},
                                                                   {7, 12},
                                                                   {6, 12},
                                                                   {6, 14},
                                                                   {6, 17},
                                                                   {6, 20},
                                                                   {6, 25},
                                                                   {6, 40},
                                                                   {6, 72},
                                                                   {6, 1000}}};

std::byte draw_literal(WorkloadRandom& random) {
  const std::uint64_t bit_count = 1 + random.draw_index(8);
  return static_cast<std::byte>(random.draw_index(std::uint64_t{1} << bit_count));
}

// Distances are roughly log-uniform, as in real files. Precondition: position > 0.
std::size_t draw_distance(WorkloadRandom& random, std::size_t position) {
  const std::uint64_t bit_count =
      kMinDistanceBits + random.draw_index(kMaxDistanceBits - kMinDistanceBits + 1);
  return 1 + random.draw_index(std::min<std::uint64_t>(position, std::uint64_t{1} << bit_count));
}

void fill_compressible(BlockTemplate& block, RunBounds bounds, WorkloadRandom& random) {
  std::size_t position = 0;
  block[position++] = draw_literal(random);
  const auto get_run_end = [&](std::size_t length) {
    return std::min(position + length, block.size());
  };
  while (position < block.size()) {
    const std::size_t literals_end = get_run_end(random.draw_index(bounds.literal_bytes));
    for (; position < literals_end; ++position) block[position] = draw_literal(random);
    const std::size_t distance = draw_distance(random, position);
    const std::size_t match_end =
        get_run_end(kMinMatchBytes + random.draw_index(bounds.match_bytes));
    for (; position < match_end; ++position) block[position] = block[position - distance];
  }
}

std::vector<BlockTemplate> generate_templates() {
  WorkloadRandom random(/*seed=*/0);
  std::vector<BlockTemplate> templates(kTemplateCount);
  std::ranges::generate(templates[kIncompressibleTemplateIndex],
                        [&] { return static_cast<std::byte>(random.draw_index(256)); });
  for (std::size_t index = 0; index < kRunBounds.size(); ++index)
    fill_compressible(templates[index + 1], kRunBounds[index], random);
  return templates;
}

}  // namespace

const BlockTemplate& get_block_template(std::size_t index) {
  static const std::vector<BlockTemplate> templates = generate_templates();
  return templates[index];
}

}  // namespace bootcache::bench
