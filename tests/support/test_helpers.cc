#include "support/test_helpers.h"

#include <sched.h>

#include <cstdlib>
#include <filesystem>
#include <random>

#include "common/assert.h"

namespace bootcache {

Bytes make_random_bytes(std::size_t size, std::uint64_t seed) {
  std::mt19937_64 random(seed);
  Bytes bytes(size);
  for (std::size_t offset = 0; offset < size; offset += sizeof(std::uint64_t)) {
    const std::uint64_t word = random();
    std::memcpy(&bytes[offset], &word, std::min(sizeof(word), size - offset));
  }
  return bytes;
}

void pin_to_current_core() {
  cpu_set_t cores{};
  CPU_SET(::sched_getcpu(), &cores);
  BOOTCACHE_ASSERT(::sched_setaffinity(0, sizeof(cores), &cores) == 0);
}

TemporaryDirectory::TemporaryDirectory()
    : path_(std::filesystem::temp_directory_path() / "bootcache-XXXXXX") {
  BOOTCACHE_ASSERT(::mkdtemp(path_.data()) != nullptr);
}

TemporaryDirectory::~TemporaryDirectory() { std::filesystem::remove_all(path_); }

}  // namespace bootcache
