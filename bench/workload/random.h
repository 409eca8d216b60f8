#pragma once

#include <cstdint>
#include <initializer_list>

namespace bootcache::bench {

// The SplitMix64 output function: a bijection whose output bits depend on every input bit.
constexpr std::uint64_t mix_bits(std::uint64_t value) {
  value += 0x9e3779b97f4a7c15;
  value = (value ^ (value >> 30U)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27U)) * 0x94d049bb133111eb;
  return value ^ (value >> 31U);
}

// Hashes `parts`, in order, into one seed.
constexpr std::uint64_t derive_seed(std::initializer_list<std::uint64_t> parts) {
  std::uint64_t seed = 0;
  for (const std::uint64_t part : parts) {
    seed = mix_bits(seed ^ mix_bits(part));
  }
  return seed;
}

// A seeded generator whose distributions, unlike the standard library's, are the same with every
// toolchain. Machines that share a storm must generate the same workload.
class WorkloadRandom {
 public:
  explicit WorkloadRandom(std::uint64_t seed) : state_(seed) {}

  // Returns a uniform value in [0, 1).
  double draw_fraction() { return static_cast<double>(mix_bits(state_++) >> 11U) * 0x1.0p-53; }

  // Returns a uniform value in [0, bound). Precondition: bound > 0.
  std::uint64_t draw_index(std::uint64_t bound) { return mix_bits(state_++) % bound; }

 private:
  std::uint64_t state_;
};

}  // namespace bootcache::bench
