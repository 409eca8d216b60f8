#include "repository/image_hasher.h"

#include <deque>
#include <mutex>
#include <optional>
#include <thread>

namespace bootcache {
namespace {

// A chunk is the unit of work. It stays in the L2 cache between its read, hash and write.
constexpr std::uint64_t kBlocksPerChunk = 4;

struct alignas(kDirectIoAlignment) ChunkBuffer {
  std::array<std::byte, kBlocksPerChunk * kBlockSize> bytes;
};

// Block indexes from `begin` up to but excluding `end`.
struct BlockRange {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;

  [[nodiscard]] std::uint64_t get_count() const { return end - begin; }
};

class ImageHasher {
 public:
  ImageHasher(ImageSource& source, File* copy, const HashOptions& options)
      : source_(source), copy_(copy), options_(options) {}

  Result<MapBuilder> hash_extents(const std::vector<ByteRange>& extents) {
    for (const ByteRange& extent : extents) queue_extent(extent);
    // Writes that extend a file are slower.
    if (copy_ != nullptr) TRY(copy_->set_size(geometry_.size_bytes));
    {
      std::vector<std::jthread> threads;
      while (threads.size() + 1 < options_.thread_count) {
        threads.emplace_back([this] { run_worker(); });
      }
      run_worker();
    }
    TRY(status_);
    // This removes the padding of a short last block.
    if (copy_ != nullptr) TRY(copy_->set_size(geometry_.size_bytes));
    return std::move(map_);
  }

 private:
  using ChunkFingerprints = std::array<Fingerprint, kBlocksPerChunk>;

  void queue_extent(const ByteRange& extent) {
    BlockRange range{extent.offset / kBlockSize,
                     divide_rounding_up(extent.offset + extent.length, kBlockSize)};
    if (!pending_ranges_.empty() && range.begin <= pending_ranges_.back().end) {
      total_block_count_ -= pending_ranges_.back().get_count();
      range.begin = pending_ranges_.back().begin;
      pending_ranges_.pop_back();
    }
    total_block_count_ += range.get_count();
    pending_ranges_.push_back(range);
  }

  void run_worker() {
    const auto buffer = std::make_unique<ChunkBuffer>();
    while (const std::optional<BlockRange> chunk = take_chunk()) {
      complete_chunk(*chunk, process_chunk(*chunk, buffer->bytes));
    }
  }

  std::optional<BlockRange> take_chunk() {
    const std::scoped_lock lock(mutex_);
    if (!status_ || pending_ranges_.empty()) return std::nullopt;
    BlockRange& range = pending_ranges_.front();
    const BlockRange chunk{range.begin, std::min(range.end, range.begin + kBlocksPerChunk)};
    range.begin = chunk.end;
    if (range.get_count() == 0) pending_ranges_.pop_front();
    return chunk;
  }

  Result<ChunkFingerprints> process_chunk(const BlockRange& chunk, MutableByteSpan buffer) {
    const std::uint64_t offset = chunk.begin * kBlockSize;
    const std::uint64_t end_offset = std::min(chunk.end * kBlockSize, geometry_.size_bytes);
    TRY(source_.read_bytes(offset, buffer.first(end_offset - offset)));
    ChunkFingerprints fingerprints;
    for (std::uint64_t index = 0; index < chunk.get_count(); ++index) {
      const ByteSpan block =
          buffer.subspan(index * kBlockSize, geometry_.get_block_length(chunk.begin + index));
      fingerprints[index] = compute_fingerprint(block);
    }
    if (copy_ != nullptr) TRY(write_nonzero_blocks(offset, buffer, fingerprints));
    return fingerprints;
  }

  // Writes whole blocks, as direct I/O requires, and adjacent ones in one call.
  Status write_nonzero_blocks(std::uint64_t offset, ByteSpan buffer,
                              const ChunkFingerprints& fingerprints) {
    std::size_t begin = 0;
    for (std::size_t end = 0; end <= kBlocksPerChunk; ++end) {
      if (end < kBlocksPerChunk && !fingerprints[end].is_zero()) continue;
      const ByteSpan blocks = buffer.subspan(begin * kBlockSize, (end - begin) * kBlockSize);
      if (!blocks.empty()) TRY(copy_->write_at(offset + begin * kBlockSize, blocks));
      begin = end + 1;
    }
    return {};
  }

  void complete_chunk(const BlockRange& chunk, const Result<ChunkFingerprints>& fingerprints) {
    const std::scoped_lock lock(mutex_);
    if (!fingerprints) {
      if (status_) status_ = Failure(fingerprints.error());
      return;
    }
    for (std::uint64_t index = 0; index < chunk.get_count(); ++index) {
      map_.set_fingerprint(chunk.begin + index, (*fingerprints)[index]);
    }
    completed_block_count_ += chunk.get_count();
    if (options_.report_progress) {
      options_.report_progress(completed_block_count_ * kBlockSize,
                               total_block_count_ * kBlockSize);
    }
  }

  ImageSource& source_;
  File* copy_;
  const HashOptions& options_;
  const ImageGeometry geometry_{source_.get_size()};
  std::uint64_t total_block_count_ = 0;

  std::mutex mutex_;  // Guards the members below.
  std::deque<BlockRange> pending_ranges_;
  std::uint64_t completed_block_count_ = 0;
  MapBuilder map_{geometry_};
  Status status_;
};

}  // namespace

Result<MapBuilder> hash_image(ImageSource& source, File* copy, const HashOptions& options) {
  const std::vector<ByteRange> extents = TRY(source.list_data_extents());
  return ImageHasher(source, copy, options).hash_extents(extents);
}

}  // namespace bootcache
