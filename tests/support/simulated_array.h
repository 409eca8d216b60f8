#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "array/array.h"
#include "common/async/future.h"
#include "common/os/file_system.h"
#include "support/simulated_event_loop.h"

namespace bootcache {

enum class ArrayReadFault { kBitFlip, kShortReply, kIoError, kDisconnect };

struct SimulatedArrayOptions {
  double reads_per_second = 15'000;
  Duration latency = 1ms;
};

// The central array in simulated time: one FIFO queue that all processes share. Each process reads
// it through a SimulatedArrayClient.
class SimulatedArray {
 public:
  using BlockGenerator = Function<Result<Block>(const ArrayExtent&)>;

  // Objects are the files in `directory`, or absolute paths.
  SimulatedArray(SimulatedClock& clock, FileSystem& file_system, std::string directory,
                 const SimulatedArrayOptions& options = {});
  // An array without files, on which read_tail returns kNotFound.
  SimulatedArray(SimulatedClock& clock, BlockGenerator generate_block,
                 const SimulatedArrayOptions& options = {});

  // Takes blocks from `generate_block`, which may call read_file_block, instead of the files.
  void set_block_generator(BlockGenerator generate_block);
  Result<Block> read_file_block(const ArrayExtent& extent);

  void set_latency(Duration latency) { options_.latency = latency; }
  // Applies `fault` to each block read of every client with `probability`.
  void set_random_fault(ArrayReadFault fault, double probability);

  // While `object` hangs, its block reads neither reach the array nor fail.
  void set_object_hung(const std::string& object, bool is_hung);

  // A fault of some extents, on every client's path. Their reads hang or return an I/O error.
  struct ExtentFault : IntrusiveListHook {
    Function<bool(const ArrayExtent&)> is_affected;
    bool is_hang = true;
  };
  // Applies `fault` until it is destroyed.
  void add_extent_fault(ExtentFault& fault) { extent_faults_.push_back(fault); }

  // Queues one read, for example of a background client, and returns the time until it completes.
  Duration enqueue_read();

  // The number of read_block calls that reached the array.
  [[nodiscard]] std::uint64_t get_read_count() const { return read_count_; }
  [[nodiscard]] std::uint64_t get_read_count(const std::string& object, std::uint64_t offset) const;
  // How many of them were not the first of their object and offset.
  [[nodiscard]] std::uint64_t get_repeated_read_count() const { return repeated_read_count_; }

 private:
  friend class SimulatedArrayClient;

  Result<std::unique_ptr<File>> open_object(const std::string& object);
  Result<Block> serve_block(const ArrayExtent& extent);
  Result<Bytes> serve_tail(const std::string& object, std::uint64_t offset);
  std::optional<ArrayReadFault> draw_fault();
  bool has_extent_fault(const ArrayExtent& extent, bool is_hang);

  SimulatedClock& clock_;
  FileSystem* file_system_ = nullptr;
  std::string directory_;
  SimulatedArrayOptions options_;
  BlockGenerator generate_block_;
  ArrayReadFault fault_ = ArrayReadFault::kIoError;
  double fault_probability_ = 0;
  Random random_;
  TimePoint queue_empty_time_;
  std::uint64_t read_count_ = 0;
  std::uint64_t repeated_read_count_ = 0;
  std::set<std::string> hung_objects_;
  IntrusiveList<ExtentFault> extent_faults_;
  std::map<std::string, std::map<std::uint64_t, std::uint64_t>> read_counts_;
};

// One process's path to a SimulatedArray, with its faults.
class SimulatedArrayClient final : public Array {
 public:
  using ReadFault = ArrayReadFault;
  static constexpr std::uint64_t kAlways = UINT64_MAX;

  SimulatedArrayClient(SimulatedArray& array, EventLoop& loop)
      : array_(array), loop_(loop), hang_ended_(loop) {}

  Task<Result<Block>> read_block(ArrayExtent extent) override;
  Task<Result<Bytes>> read_tail(std::string object, std::uint64_t offset) override;

  // While the path hangs, new requests neither reach the array nor fail, as on a hard NFS mount.
  void set_hung(bool is_hung);
  // Makes the block reads of `object` hang on this path. The empty name ends that.
  // Reads of fewer than `min_length` bytes still complete.
  void set_hung_object(std::string object, std::uint64_t min_length = 0) {
    hung_object_ = std::move(object);
    min_hung_length_ = min_length;
  }
  // While it is unavailable, requests fail with kUnavailable.
  void set_unavailable(bool is_unavailable) { is_unavailable_ = is_unavailable; }
  // While it is unmounted, requests fail with kNotFound.
  void set_unmounted(bool is_unmounted) { is_unmounted_ = is_unmounted; }
  // Adds `delay` to the latency of each block read.
  void set_path_delay(Duration delay) { path_delay_ = delay; }
  // Applies `fault` to the next `read_count` block reads. It replaces the previous fault.
  void inject_read_fault(ReadFault fault, std::uint64_t read_count = 1);

  // Calls `on_read` with each block that the array reads for this client.
  void set_read_observer(Function<void(const Block&, bool is_faulty)> on_read) {
    on_read_ = std::move(on_read);
  }

  // The number of this client's read_block calls that reached the array.
  [[nodiscard]] std::uint64_t get_read_count() const { return read_count_; }

 private:
  Task<Status> wait_until_reachable();
  std::optional<ReadFault> take_fault();

  SimulatedArray& array_;
  EventLoop& loop_;
  WaitQueue hang_ended_;
  bool is_hung_ = false;
  std::string hung_object_;
  std::uint64_t min_hung_length_ = 0;
  bool is_unavailable_ = false;
  bool is_unmounted_ = false;
  Duration path_delay_{};
  ReadFault fault_ = ReadFault::kBitFlip;
  std::uint64_t remaining_fault_count_ = 0;
  std::uint64_t read_count_ = 0;
  Function<void(const Block&, bool)> on_read_;
};

}  // namespace bootcache
