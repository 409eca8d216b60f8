// Batches the fdatasync calls of release 0.4.0's overlays; see journal/group-commit.md.
//
//   clang++-19 -std=c++20 -O2 -shared -fPIC batch_syncs.cpp -o batch_syncs.so
//   SYNC_VARIANT=one-flush LD_PRELOAD=$PWD/batch_syncs.so bootcache agent ...
//
// The first caller syncs the files of all callers that are waiting. SYNC_VARIANT selects how:
//   one-flush: writes back every file, and syncs one, which has grown if any has. That
//              relies on one file's sync flushing the device for all, which Linux does not promise.
//   syncfs:    syncs the whole file system.
// It reports no errors, so it is only for measurements.

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <condition_variable>
#include <cstdlib>
#include <map>
#include <mutex>
#include <string>
#include <utility>
#include <vector>

namespace {

std::mutex mutex;
std::condition_variable batch_finished;
std::vector<int> waiting_descriptors;
unsigned long started_batch_count = 0;
unsigned long finished_batch_count = 0;

bool is_overlay(int descriptor) {
  std::array<char, 4096> path{};
  const std::string link = "/proc/self/fd/" + std::to_string(descriptor);
  return ::readlink(link.c_str(), path.data(), path.size() - 1) > 0 &&
         std::string_view(path.data()).find(".overlay") != std::string_view::npos;
}

void sync_with_one_flush(const std::vector<int>& descriptors) {
  static std::map<int, off_t> synced_sizes;
  for (const unsigned flags : {SYNC_FILE_RANGE_WRITE, SYNC_FILE_RANGE_WRITE_AND_WAIT}) {
    for (const int descriptor : descriptors) ::sync_file_range(descriptor, 0, 0, flags);
  }
  // On ext4, one commit of its journal covers every file that has grown.
  int synced_descriptor = descriptors.front();
  for (const int descriptor : descriptors) {
    const off_t size = ::lseek(descriptor, 0, SEEK_END);
    if (std::exchange(synced_sizes[descriptor], size) != size) synced_descriptor = descriptor;
  }
  ::syscall(SYS_fdatasync, synced_descriptor);
}

void sync_batch(const std::vector<int>& descriptors) {
  const char* const variant = std::getenv("SYNC_VARIANT");
  if (variant != nullptr && std::string_view(variant) == "syncfs") {
    ::syncfs(descriptors.front());
  } else {
    sync_with_one_flush(descriptors);
  }
}

}  // namespace

extern "C" int fdatasync(int descriptor) {
  if (!is_overlay(descriptor)) return ::syscall(SYS_fdatasync, descriptor);
  std::unique_lock lock(mutex);
  waiting_descriptors.push_back(descriptor);
  for (const unsigned long batch_number = started_batch_count + 1;
       finished_batch_count < batch_number;) {
    if (finished_batch_count < started_batch_count) {
      batch_finished.wait(lock);
      continue;
    }
    ++started_batch_count;
    const std::vector<int> descriptors = std::exchange(waiting_descriptors, {});
    lock.unlock();
    sync_batch(descriptors);
    lock.lock();
    ++finished_batch_count;
    batch_finished.notify_all();
  }
  return 0;
}
