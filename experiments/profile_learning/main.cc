// Feeds a workload's boots to ProfileLearner, and measures each profile on boots that it has not
// seen. "0.1" is the union of what two of the last eight boots read.

#include <fmt/format.h>

#include <boost/unordered/unordered_flat_set.hpp>
#include <ctime>

#include "bench/workload/workload.h"
#include "profile/profile_encoding.h"

namespace bootcache {
namespace {

constexpr std::uint64_t kFirstTestBootNumber = 100'000;
constexpr std::size_t kTestBootCount = 50;

BlockIndexes make_boot(const bench::WorkloadImage& image, std::uint64_t boot_number) {
  return make_profile_from_traces({image.make_boot_trace(boot_number).get(), 1}, {kMaxImageSize})
      .take_value();
}

std::string describe_accuracy(const BlockIndexes& blocks, std::span<const BlockIndexes> boots) {
  const boost::unordered_flat_set<std::uint32_t> listed(blocks.begin(), blocks.end());
  double hit_count = 0;
  double read_count = 0;
  for (const BlockIndexes& boot : boots) {
    hit_count += std::ranges::count_if(boot, [&](auto index) { return listed.contains(index); });
    read_count += boot.size();
  }
  return fmt::format("{:6} blocks, precision {:.3f}, recall {:.3f}", blocks.size(),
                     hit_count / std::max<double>(1, blocks.size() * boots.size()),
                     hit_count / read_count);
}

void measure_workload(const std::string& name) {
  const bench::Workload workload = bench::build_workload({.name = name}).take_value();
  const bench::WorkloadImage& image = workload.images.front();
  std::vector<BlockIndexes> test_boots;
  test_boots.reserve(kTestBootCount);
  for (std::size_t index = 0; index < kTestBootCount; ++index)
    test_boots.push_back(make_boot(image, kFirstTestBootNumber + index));

  ProfileLearner learner;
  std::vector<BlockIndexes> boots;
  for (const std::size_t boot_count : {1, 2, 8, 32, 500}) {
    while (boots.size() < boot_count) {
      learner.add_recording({.blocks = boots.emplace_back(make_boot(image, boots.size() + 1))});
      if (boots.size() <= ProfileLearner::kSettledBootCount) learner.build_profile();
    }
    const std::clock_t start_time = std::clock();
    const LearnedProfile profile = learner.build_profile();
    const double build_ms = 1000.0 * (std::clock() - start_time) / CLOCKS_PER_SEC;
    Bytes bytes;
    ByteWriter writer(bytes);
    write_learned_profile(writer, profile);
    const BlockIndexes old_blocks =
        merge_boots(std::span(boots).last(std::min<std::size_t>(boot_count, 8)));
    fmt::print("{} after {} boots: {} bytes, built in {:.1f} ms\n", name, boot_count, bytes.size(),
               build_ms);
    fmt::print("  0.1         {}\n", describe_accuracy(old_blocks, test_boots));
    fmt::print("  boot        {}\n", describe_accuracy(profile.boot_blocks, test_boots));
    fmt::print("  application {}\n", describe_accuracy(profile.application_blocks, test_boots));
  }
}

}  // namespace
}  // namespace bootcache

int main() {
  for (const char* name : {"recorded", "campus", "long-tail"}) bootcache::measure_workload(name);
}
