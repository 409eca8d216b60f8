#include "support/simulated_array.h"

#include <algorithm>

#include "common/async/async.h"

namespace bootcache {
namespace {

Result<Block> apply_fault(SimulatedArrayClient::ReadFault fault, const Block& block) {
  using enum SimulatedArrayClient::ReadFault;
  switch (fault) {
    case kBitFlip: {
      Buffer buffer = Buffer::copy_bytes(block.get_bytes());
      buffer.get_mutable_bytes()[block.get_bytes().size() / 2] ^= std::byte{1};
      return Block(std::move(buffer));
    }
    case kShortReply:
      return Block(Buffer::copy_bytes(block.get_bytes().first(block.get_bytes().size() / 2)));
    case kIoError:
      return make_error(ErrorCode::kIoError, "injected array read error");
    case kDisconnect:
      return make_error(ErrorCode::kUnavailable, "injected array disconnect");
  }
}

}  // namespace

SimulatedArray::SimulatedArray(SimulatedClock& clock, FileSystem& file_system,
                               std::string directory, const SimulatedArrayOptions& options)
    : clock_(clock),
      file_system_(&file_system),
      directory_(std::move(directory)),
      options_(options) {}

SimulatedArray::SimulatedArray(SimulatedClock& clock, BlockGenerator generate_block,
                               const SimulatedArrayOptions& options)
    : clock_(clock), options_(options), generate_block_(std::move(generate_block)) {}

void SimulatedArray::set_block_generator(BlockGenerator generate_block) {
  generate_block_ = std::move(generate_block);
}

void SimulatedArray::set_random_fault(ArrayReadFault fault, double probability) {
  fault_ = fault;
  fault_probability_ = probability;
}

std::optional<ArrayReadFault> SimulatedArray::draw_fault() {
  if (fault_probability_ == 0 || !std::bernoulli_distribution(fault_probability_)(random_))
    return std::nullopt;
  return fault_;
}

bool SimulatedArray::has_extent_fault(const ArrayExtent& extent, bool is_hang) {
  return std::ranges::any_of(extent_faults_, [&](ExtentFault& fault) {
    return fault.is_hang == is_hang && fault.is_affected(extent);
  });
}

Duration SimulatedArray::enqueue_read() {
  const TimePoint start_time = std::max(queue_empty_time_, clock_.get_time());
  queue_empty_time_ = start_time + from_seconds(1 / options_.reads_per_second);
  return start_time - clock_.get_time() + options_.latency;
}

void SimulatedArray::set_object_hung(const std::string& object, bool is_hung) {
  hung_objects_.erase(object);
  if (is_hung) hung_objects_.insert(object);
}

std::uint64_t SimulatedArray::get_read_count(const std::string& object,
                                             std::uint64_t offset) const {
  const auto counts = read_counts_.find(object);
  if (counts == read_counts_.end() || !counts->second.contains(offset)) return 0;
  return counts->second.at(offset);
}

Result<std::unique_ptr<File>> SimulatedArray::open_object(const std::string& object) {
  if (file_system_ == nullptr) return make_error(ErrorCode::kNotFound, "no object '{}'", object);
  return file_system_->open_file(object.starts_with('/') ? object : directory_ + "/" + object,
                                 OpenMode::kReadOnly);
}

Result<Block> SimulatedArray::read_file_block(const ArrayExtent& extent) {
  const std::unique_ptr<File> file = TRY(open_object(extent.object));
  Buffer buffer = Buffer::allocate_bytes(extent.length);
  TRY(file->read_exactly_at(extent.offset, buffer.get_mutable_bytes()));
  return Block(std::move(buffer));
}

Result<Block> SimulatedArray::serve_block(const ArrayExtent& extent) {
  ++read_count_;
  if (++read_counts_[extent.object][extent.offset] > 1) ++repeated_read_count_;
  return generate_block_ ? generate_block_(extent) : read_file_block(extent);
}

Result<Bytes> SimulatedArray::serve_tail(const std::string& object, std::uint64_t offset) {
  const std::unique_ptr<File> file = TRY(open_object(object));
  const std::uint64_t size_bytes = TRY(file->get_size());
  if (offset > size_bytes) return make_error(ErrorCode::kCorruption, "'{}' is truncated", object);
  Bytes tail(size_bytes - offset);
  if (!tail.empty()) TRY(file->read_exactly_at(offset, tail));
  return tail;
}

Task<Result<Block>> SimulatedArrayClient::read_block(ArrayExtent extent) {
  CO_TRY(co_await wait_until_reachable());
  while (array_.hung_objects_.contains(extent.object) ||
         (extent.object == hung_object_ && extent.length >= min_hung_length_) ||
         array_.has_extent_fault(extent, /*is_hang=*/true)) {
    co_await sleep_for(loop_, 100ms);
  }
  if (array_.has_extent_fault(extent, /*is_hang=*/false)) {
    co_await sleep_for(loop_, array_.enqueue_read());
    co_return make_error(ErrorCode::kIoError, "injected bad block");
  }
  ++read_count_;
  Result<Block> block = array_.serve_block(extent);
  if (block) {
    const std::optional<ReadFault> fault = take_fault();
    if (on_read_) on_read_(*block, fault.has_value());
    if (fault) block = apply_fault(*fault, *block);
  }
  co_await sleep_for(loop_, array_.enqueue_read() + path_delay_);
  co_return block;
}

Task<Result<Bytes>> SimulatedArrayClient::read_tail(std::string object, std::uint64_t offset) {
  CO_TRY(co_await wait_until_reachable());
  Result<Bytes> tail = array_.serve_tail(object, offset);
  co_await sleep_for(loop_,
                     tail && !tail->empty() ? array_.enqueue_read() : array_.options_.latency);
  co_return tail;
}

void SimulatedArrayClient::set_hung(bool is_hung) {
  is_hung_ = is_hung;
  hang_ended_.notify_all();
}

void SimulatedArrayClient::inject_read_fault(ReadFault fault, std::uint64_t read_count) {
  fault_ = fault;
  remaining_fault_count_ = read_count;
}

Task<Status> SimulatedArrayClient::wait_until_reachable() {
  while (is_hung_) co_await hang_ended_.wait_for_notification();
  if (is_unmounted_) co_return make_error(ErrorCode::kNotFound, "injected missing mount");
  if (!is_unavailable_) co_return Status{};
  co_await sleep_for(loop_, 1ms);
  co_return make_error(ErrorCode::kUnavailable, "injected array outage");
}

std::optional<SimulatedArrayClient::ReadFault> SimulatedArrayClient::take_fault() {
  if (remaining_fault_count_ == 0) return array_.draw_fault();
  --remaining_fault_count_;
  return fault_;
}

}  // namespace bootcache
