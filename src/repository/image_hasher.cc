#include "repository/image_hasher.h"

#include <algorithm>
#include <deque>
#include <mutex>
#include <thread>

#include "common/thread_start.h"

namespace bootcache {
namespace {

constexpr std::uint64_t kBlocksPerChunk = kChunkSize / kBlockSize;

struct alignas(kDirectIoAlignment) ChunkBuffer {
  std::array<std::byte, kChunkSize> bytes;
};

// Reads the next chunk of a disk into `buffer`, and returns its range, which starts at a block and
// is empty at the end. Thread-safe.
using ChunkReader = std::function<Result<ByteRange>(MutableByteSpan buffer)>;

// Divides the blocks that contain data into chunks. Thread-safe.
class ChunkQueue {
 public:
  ChunkQueue(const std::vector<ByteRange>& extents, std::uint64_t size_bytes) {
    for (const ByteRange& extent : extents) {
      std::uint64_t begin = extent.offset - extent.offset % kBlockSize;
      const std::uint64_t end =
          std::min(divide_rounding_up(extent.get_end(), kBlockSize) * kBlockSize, size_bytes);
      if (!ranges_.empty() && begin <= ranges_.back().get_end()) {
        total_bytes_ -= ranges_.back().length;
        begin = ranges_.back().offset;
        ranges_.pop_back();
      }
      total_bytes_ += ranges_.emplace_back(begin, end - begin).length;
    }
  }

  // Returns an empty range at the end.
  ByteRange take_chunk(const ProgressCallback& report_progress) {
    const std::scoped_lock lock(mutex_);
    if (ranges_.empty()) return {};
    const ByteRange chunk{ranges_.front().offset, std::min(ranges_.front().length, kChunkSize)};
    ranges_.front() = remove_range_prefix(ranges_.front(), chunk.length);
    if (ranges_.front().length == 0) ranges_.pop_front();
    taken_bytes_ += chunk.length;
    if (report_progress) report_progress(taken_bytes_, total_bytes_);
    return chunk;
  }

 private:
  std::mutex mutex_;
  std::deque<ByteRange> ranges_;
  std::uint64_t taken_bytes_ = 0;
  std::uint64_t total_bytes_ = 0;
};

class ImageHasher {
 public:
  // The image grows from `size_bytes` to the end of its last chunk.
  ImageHasher(ChunkReader read_chunk, std::uint64_t size_bytes, File* copy, IoGate& gate)
      : read_chunk_(std::move(read_chunk)),
        copy_(copy),
        gate_(gate),
        map_(ImageGeometry{size_bytes}) {}

  Result<MapBuilder> hash_chunks(std::size_t thread_count) {
    if (copy_ != nullptr) {
      initial_copy_size_ = TRY(copy_->get_size());
      // Writes that extend a file are slower.
      TRY(copy_->set_size(std::max(initial_copy_size_, map_.get_image_size())));
    }
    {
      std::vector<std::jthread> threads;
      while (threads.size() + 1 < thread_count)
        threads.push_back(try_start_thread<std::jthread>([this] { run_worker(); }));
      run_worker();
    }
    TRY(status_);
    if (copy_ != nullptr) TRY(finish_copy());
    return std::move(map_);
  }

 private:
  using ChunkFingerprints = std::array<Fingerprint, kBlocksPerChunk>;

  void run_worker() {
    const auto buffer = std::make_unique<ChunkBuffer>();
    const auto stored_buffer = std::make_unique<ChunkBuffer>();
    while (true) {
      const Result<bool> has_processed_chunk =
          process_next_chunk(buffer->bytes, stored_buffer->bytes);
      const std::scoped_lock lock(mutex_);
      if (status_ && !has_processed_chunk) status_ = Failure(has_processed_chunk.error());
      if (!status_ || !*has_processed_chunk) return;
    }
  }

  Result<bool> process_next_chunk(MutableByteSpan buffer, MutableByteSpan stored_buffer) {
    const ByteRange chunk = TRY(read_chunk_(buffer));
    if (chunk.length == 0) return false;
    ChunkFingerprints fingerprints;
    for (std::uint64_t index = 0; index < count_touched_blocks(chunk); ++index) {
      const std::uint64_t offset = index * kBlockSize;
      fingerprints[index] =
          compute_fingerprint(buffer.subspan(offset, std::min(kBlockSize, chunk.length - offset)));
    }
    if (copy_ != nullptr)
      TRY(write_changed_blocks(chunk.offset, buffer, fingerprints, stored_buffer));
    const std::scoped_lock lock(mutex_);
    map_.set_image_size(std::max(map_.get_image_size(), chunk.get_end()));
    for (std::uint64_t index = 0; index < kBlocksPerChunk; ++index) {
      map_.set_fingerprint(chunk.offset / kBlockSize + index, fingerprints[index]);
    }
    return true;
  }

  // Returns what the copy had at the start of `range`. An unreadable range counts as absent.
  ByteSpan read_initial_content(ByteRange range, MutableByteSpan buffer) {
    if (range.offset >= initial_copy_size_ || range.length == 0) return {};
    buffer = buffer.first(std::min(range.length, initial_copy_size_ - range.offset));
    const Status status = gate_.run_io(IoDirection::kRead, buffer.size(), [&] {
      return copy_->read_exactly_at(range.offset, buffer);
    });
    return status ? buffer : ByteSpan();
  }

  // Writes whole blocks, as direct I/O requires, and adjacent ones in one call.
  Status write_changed_blocks(std::uint64_t offset, ByteSpan buffer,
                              const ChunkFingerprints& fingerprints,
                              MutableByteSpan stored_buffer) {
    std::size_t block_count = kBlocksPerChunk;
    while (block_count > 0 && fingerprints[block_count - 1].is_zero()) --block_count;
    const std::string_view stored =
        to_text(read_initial_content({offset, block_count * kBlockSize}, stored_buffer));
    const auto needs_write = [&](std::size_t index) {
      const std::size_t start = index * kBlockSize;
      return !fingerprints[index].is_zero() &&
             (start >= stored.size() ||
              stored.substr(start, kBlockSize) != to_text(buffer).substr(start, kBlockSize));
    };
    std::size_t begin = 0;
    for (std::size_t end = 0; end <= block_count; ++end) {
      if (end < block_count && needs_write(end)) continue;
      const ByteSpan blocks = buffer.subspan(begin * kBlockSize, (end - begin) * kBlockSize);
      if (!blocks.empty()) TRY(write_blocks(offset + begin * kBlockSize, blocks));
      begin = end + 1;
    }
    return {};
  }

  Status write_blocks(std::uint64_t offset, ByteSpan blocks) {
    // To overwrite a shared extent, XFS would allocate 128 KiB.
    if (offset < initial_copy_size_) TRY(copy_->punch_hole(offset, blocks.size()));
    return gate_.write_through(*copy_, offset, blocks);
  }

  Status finish_copy() {
    for (const ByteRange& range : map_.list_zero_ranges()) {
      if (range.offset >= initial_copy_size_) break;
      TRY(gate_.run_io(IoDirection::kWrite, kBlockSize,
                       [&] { return copy_->punch_hole(range.offset, range.length); }));
    }
    // This also removes the padding of a short last block.
    return copy_->set_size(map_.get_image_size());
  }

  ChunkReader read_chunk_;
  File* copy_;
  IoGate& gate_;
  std::uint64_t initial_copy_size_ = 0;

  std::mutex mutex_;  // Guards the members below.
  MapBuilder map_;
  Status status_;
};

}  // namespace

Result<MapBuilder> hash_image(ImageSource& source, File* copy, const HashOptions& options) {
  ChunkQueue chunks(TRY(source.list_data_extents()), source.get_size());
  const auto read_chunk = [&](MutableByteSpan buffer) -> Result<ByteRange> {
    const ByteRange chunk = chunks.take_chunk(options.report_progress);
    if (chunk.length == 0) return chunk;
    TRY(options.gate->run_io(IoDirection::kRead, chunk.length, [&] {
      return source.read_bytes(chunk.offset, buffer.first(chunk.length));
    }));
    return chunk;
  };
  return ImageHasher(read_chunk, source.get_size(), copy, *options.gate)
      .hash_chunks(options.thread_count);
}

Result<MapBuilder> hash_image(ByteStream& stream, File* copy, const HashOptions& options) {
  std::mutex mutex;
  Result<ByteRange> last_chunk = ByteRange{};  // After an error, the stream is not read again.
  const auto read_next_chunk = [&](MutableByteSpan buffer) -> Result<ByteRange> {
    const ByteRange chunk{TRY(last_chunk).get_end(), TRY(stream.read_bytes(buffer))};
    TRY(validate_image_size(chunk.get_end()));
    return chunk;
  };
  const auto read_chunk = [&](MutableByteSpan buffer) {
    const std::scoped_lock lock(mutex);
    last_chunk = read_next_chunk(buffer);
    return last_chunk;
  };
  return ImageHasher(read_chunk, /*size_bytes=*/0, copy, *options.gate)
      .hash_chunks(options.thread_count);
}

Status validate_image_size(std::uint64_t size_bytes) {
  if (size_bytes > 0 && size_bytes <= kMaxImageSize) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "the source has {} bytes, but an image must have 1 byte to {}", size_bytes,
                    format_size(kMaxImageSize));
}

}  // namespace bootcache
