// Inspects or changes the page cache of FILE, for the blocks that TRACE reads.
#include <fcntl.h>
#include <linux/kernel-page-flags.h>
#include <sys/mman.h>

#include "common.h"

static uint64_t read_word(int descriptor, uint64_t index) {
  uint64_t word = 0;
  check_call(pread(descriptor, &word, 8, 8 * index), "pread");
  return word;
}

int main(int argc, char** argv) {
  if (argc != 4) exit_with_error("usage: page_cache count|folios|lock|willneed|evict FILE TRACE");
  const std::string command = argv[1];
  const int file = check_call(open(argv[2], O_RDONLY), argv[2]);
  const uint64_t size = lseek(file, 0, SEEK_END);
  char* bytes = static_cast<char*>(mmap(nullptr, size, PROT_READ, MAP_SHARED, file, 0));
  madvise(bytes, size, MADV_RANDOM);
  const std::vector<uint64_t> blocks = list_read_blocks(load_trace(argv[3]));
  const double start_us = get_time_us();
  if (command == "evict") posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED);
  if (command == "count") {
    std::vector<unsigned char> residency(size / 4096);
    check_call(mincore(bytes, size, residency.data()), "mincore");
    const double elapsed_ms = (get_time_us() - start_us) / 1e3;
    size_t page_count = 0;
    for (unsigned char flags : residency) page_count += flags & 1;
    printf("resident_mib=%zu mincore_ms=%.0f\n", page_count / 256, elapsed_ms);
  }
  if (command == "folios") {
    const int page_map = open("/proc/self/pagemap", O_RDONLY),
              page_flags = open("/proc/kpageflags", O_RDONLY);
    size_t large_count = 0;
    for (uint64_t block : blocks) {
      char* address = bytes + block * kBlockSize;
      check_call(madvise(address, 4096, MADV_POPULATE_READ), "madvise");
      const uint64_t frame =
          read_word(page_map, reinterpret_cast<uint64_t>(address) / 4096) % (1ULL << 55);
      large_count +=
          !!(read_word(page_flags, frame) & (1 << KPF_COMPOUND_HEAD | 1 << KPF_COMPOUND_TAIL));
    }
    printf("blocks=%zu in_large_folios=%zu\n", blocks.size(), large_count);
  }
  for (uint64_t block : blocks) {
    if (command == "lock") check_call(mlock(bytes + block * kBlockSize, kBlockSize), "mlock");
    if (command == "willneed")
      posix_fadvise(file, block * kBlockSize, kBlockSize, POSIX_FADV_WILLNEED);
  }
  if (command == "lock") puts("locked"), fflush(stdout), pause();
}
