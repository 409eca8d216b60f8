// Times the ways to keep a 4 KiB write across the death of a process; see journal/write-path.md.
// Usage: write_primitives DISK_DIRECTORY MEMORY_DIRECTORY

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <cstring>
#include <ctime>
#include <functional>
#include <string>
#include <vector>

namespace {

constexpr std::size_t kRecordSize = 32 + 4096;
constexpr std::size_t kWriteCount = 2048;
constexpr std::size_t kBatchLength = 16;
constexpr std::size_t kBatchSize = kBatchLength * kRecordSize;
constexpr std::size_t kFileSize = kWriteCount * kRecordSize + kBatchSize;

char record[kRecordSize];

double get_cpu_microseconds() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}

// A boot writes a few hundred times per second, so each write starts after a sleep.
void measure_variant(const char* name, const std::function<void(std::size_t index)>& write) {
  std::vector<double> durations;
  double cpu_time = 0;
  for (std::size_t index = 0; index < kWriteCount; ++index) {
    ::usleep(500);
    const double start_cpu_time = get_cpu_microseconds();
    const auto start_time = std::chrono::steady_clock::now();
    write(index);
    const auto duration = std::chrono::steady_clock::now() - start_time;
    cpu_time += get_cpu_microseconds() - start_cpu_time;
    durations.push_back(std::chrono::duration<double, std::micro>(duration).count());
  }
  std::ranges::sort(durations);
  std::printf("%-44s p50_us=%5.1f p99_us=%6.1f mean_cpu_us=%5.1f\n", name,
              durations[kWriteCount / 2], durations[kWriteCount * 99 / 100],
              cpu_time / kWriteCount);
}

int create_file(const char* directory) { return ::open(directory, O_TMPFILE | O_RDWR, 0600); }

char* map_file(int descriptor, std::size_t size) {
  ::posix_fallocate(descriptor, 0, size);
  return static_cast<char*>(::mmap(nullptr, size, PROT_WRITE, MAP_SHARED, descriptor, 0));
}

void write_bytes(int descriptor, const char* bytes, std::size_t length, std::size_t position) {
  if (::pwrite(descriptor, bytes, length, position) < 0) std::perror("pwrite");
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 3) return 2;
  int file = -1;
  const auto append_record = [&](std::size_t index) {
    write_bytes(file, record, kRecordSize, index * kRecordSize);
  };
  measure_variant("nothing", [](std::size_t) {});
  file = create_file(arguments[1]);
  measure_variant("pwrite, append", append_record);
  measure_variant("pwrite, over dirty pages", append_record);
  file = create_file(arguments[1]);
  ::posix_fallocate(file, 0, kFileSize);
  measure_variant("pwrite, after fallocate", append_record);
  char* mapping = map_file(create_file(arguments[1]), kFileSize);
  const auto store_record = [&](std::size_t index) {
    std::memcpy(mapping + index * kRecordSize, record, kRecordSize);
  };
  measure_variant("mapping of the file", store_record);
  mapping = map_file(create_file(arguments[1]), kFileSize);
  measure_variant("mapping, populated for 16 writes", [&](std::size_t index) {
    if (index % kBatchLength == 0) {
      ::madvise(mapping + index * kRecordSize / 4096 * 4096, kBatchSize + 4096,
                MADV_POPULATE_WRITE);
    }
    store_record(index);
  });
  mapping = map_file(create_file(arguments[2]), kBatchSize);
  file = create_file(arguments[1]);
  measure_variant("buffer on tmpfs, pwrite for 16 writes", [&](std::size_t index) {
    store_record(index % kBatchLength);
    if (index % kBatchLength == kBatchLength - 1) {
      write_bytes(file, mapping, kBatchSize, index / kBatchLength * kBatchSize);
    }
  });
}
