#include "repository/verify.h"

#include "common/async/async.h"
#include "common/nbd_uri.h"
#include "repository/data_file_probe.h"

namespace bootcache {
namespace {

// Enough for an array with a latency of several milliseconds. The scheduler allows fewer if needed.
constexpr std::size_t kMaxConcurrentReads = 64;
constexpr std::size_t kMaxErrorCount = 10;
constexpr std::uint64_t kZeroBlocksPerProbe = 256;

class VersionVerifier {
 public:
  VersionVerifier(BackgroundScheduler& scheduler, Array& array, const ImageVersion& version,
                  const VerificationOptions& options)
      : scheduler_(scheduler), array_(array), version_(version), options_(options) {}

  Task<Result<VerificationReport>> verify_files() {
    const Status size_status = co_await open_probe();
    if (const auto block =
            co_await read_block(VersionFile::kMap, kManifestFileIndex, version_.digest)) {
      const Manifest manifest = CO_TRY(decode_manifest(block->get_bytes()));
      for (std::size_t index = 0; index < manifest.directory_fingerprints.size(); ++index) {
        co_await verify_directory_page(index, manifest.directory_fingerprints[index]);
      }
    }
    // A missing or truncated file has been reported if it lacks a nonzero block.
    if (!size_status && report_.damaged_block_count == 0) {
      record_error({version_.digest, VersionFile::kData, geometry_.get_block_count() - 1},
                   size_status.error());
    }
    if (!version_.profile_fingerprint.is_zero())
      co_await read_block(VersionFile::kProfile, 0, version_.profile_fingerprint);
    CO_TRY(array_status_);
    co_return report_;
  }

 private:
  // Returns an error unless the data file has the size of the version.
  Task<Status> open_probe() {
    if (!options_.data_location) co_return {};
    probe_ = std::make_unique<DataFileProbe>(loop_, *options_.data_location, options_.read_timeout);
    const Result<std::uint64_t> size_bytes = co_await probe_->open_file();
    if (!size_bytes) {
      probe_.reset();
      // Only the reads tell a missing NBD export from an unreachable server.
      if (size_bytes.error().code == ErrorCode::kUnavailable &&
          !is_nbd_uri(*options_.data_location))
        array_status_ = Failure(size_bytes.error());
      co_return Failure(size_bytes.error());
    }
    if (*size_bytes == version_.size_bytes) co_return {};
    co_return make_error(ErrorCode::kCorruption, "'{}' has actual_size={}, but expected_size={}",
                         *options_.data_location, *size_bytes, version_.size_bytes);
  }

  // Calls must have ascending blocks.
  Task<> verify_zero_blocks(std::uint64_t first_index, std::uint64_t block_count) {
    const std::uint64_t end_index =
        std::min(first_index + block_count, geometry_.get_block_count());
    while (probe_ && array_status_ && first_index < end_index) {
      if (next_data_index_ < first_index) {
        const auto permit = co_await scheduler_.acquire_permit(IoDirection::kRead, kBlockSize);
        const Result<std::uint64_t> offset =
            co_await probe_->find_data_offset(first_index * kBlockSize);
        if (!offset) array_status_ = Failure(offset.error());
        next_data_index_ = std::max(first_index, offset.value_or(UINT64_MAX) / kBlockSize);
      }
      if (next_data_index_ >= end_index) co_return;
      const std::uint64_t read_count = std::min(end_index - next_data_index_, kZeroBlocksPerProbe);
      co_await run_concurrently(loop_, read_count, kMaxConcurrentReads, [&](auto index) {
        return verify_data_block(next_data_index_ + index, Fingerprint{});
      });
      first_index = next_data_index_ + read_count;
    }
  }

  Task<> verify_directory_page(std::uint64_t directory_index, Fingerprint fingerprint) {
    if (fingerprint.is_zero()) {
      constexpr std::uint64_t kBlockCount = kFingerprintsPerPage * kFingerprintsPerPage;
      co_return co_await verify_zero_blocks(directory_index * kBlockCount, kBlockCount);
    }
    const std::optional<Block> page = co_await read_block(
        VersionFile::kMap, ImageGeometry::get_directory_file_index(directory_index), fingerprint);
    for (std::size_t index = 0; page && index < kFingerprintsPerPage; ++index) {
      co_await verify_map_page(directory_index * kFingerprintsPerPage + index,
                               get_page_entry(*page, index));
    }
  }

  Task<> verify_map_page(std::uint64_t page_index, Fingerprint fingerprint) {
    const std::uint64_t first_block_index = page_index * kFingerprintsPerPage;
    if (fingerprint.is_zero())
      co_return co_await verify_zero_blocks(first_block_index, kFingerprintsPerPage);
    const std::optional<Block> page = co_await read_block(
        VersionFile::kMap, geometry_.get_page_file_index(page_index), fingerprint);
    if (!page) co_return;
    std::vector<std::size_t> data_indexes;
    std::size_t first_zero_index = 0;
    for (std::size_t index = 0; index <= kFingerprintsPerPage; ++index) {
      if (index < kFingerprintsPerPage && get_page_entry(*page, index).is_zero()) continue;
      co_await verify_zero_blocks(first_block_index + first_zero_index, index - first_zero_index);
      first_zero_index = index + 1;
      if (index < kFingerprintsPerPage) data_indexes.push_back(index);
    }
    co_await run_concurrently(
        loop_, data_indexes.size(), kMaxConcurrentReads, [&](auto task_index) {
          const std::size_t index = data_indexes[task_index];
          return verify_data_block(first_block_index + index, get_page_entry(*page, index));
        });
    if (options_.report_progress) {
      const std::uint64_t end_offset = (first_block_index + kFingerprintsPerPage) * kBlockSize;
      options_.report_progress(std::min(end_offset, version_.size_bytes), version_.size_bytes);
    }
  }

  Task<> verify_data_block(std::uint64_t block_index, Fingerprint fingerprint) {
    co_await read_block(VersionFile::kData, block_index, fingerprint);
  }

  // Returns std::nullopt after recording an error.
  Task<std::optional<Block>> read_block(VersionFile file, std::uint64_t index,
                                        Fingerprint fingerprint) {
    if (!array_status_) co_return std::nullopt;
    ArrayExtent extent{version_.map_object, index * kBlockSize, kBlockSize};
    if (file == VersionFile::kData) {
      extent.object = version_.data_object;
      extent.length = geometry_.get_block_length(index);
    }
    if (file == VersionFile::kProfile) extent.object = version_.profile_object;
    const Result<Block> block = co_await read_extent(extent);
    const BlockRequest request{fingerprint, {version_.digest, file, index}};
    const Status status =
        block ? verify_block(request, *block, extent.object) : Failure(block.error());
    if (status) {
      if (file != VersionFile::kProfile && !fingerprint.is_zero()) ++report_.intact_block_count;
      co_return *block;
    }
    record_error(request.address, status.error());
    co_return std::nullopt;
  }

  Task<Result<Block>> read_extent(ArrayExtent extent) {
    const auto permit = co_await scheduler_.acquire_permit(IoDirection::kRead, extent.length);
    const TimePoint issue_time = loop_.get_time();
    Result<Block> block =
        co_await apply_timeout(loop_, array_.read_block(extent), options_.read_timeout,
                               make_silent_object_error(extent.object, options_.read_timeout));
    if (block) permit->record_completion(issue_time);
    co_return block;
  }

  void record_error(const BlockAddress& address, const Error& error) {
    if (error.code == ErrorCode::kUnavailable) {
      array_status_ = Failure(error);
      return;
    }
    ++report_.damaged_block_count;
    auto& errors = report_.first_errors;
    errors[{address.file, address.index}] = error.message;
    if (errors.size() > kMaxErrorCount) errors.erase(std::prev(errors.end()));
  }

  BackgroundScheduler& scheduler_;
  EventLoop& loop_ = scheduler_.get_loop();
  Array& array_;
  const ImageVersion& version_;
  const VerificationOptions& options_;
  const ImageGeometry geometry_{version_.size_bytes};
  VerificationReport report_;
  Status array_status_;
  std::unique_ptr<DataFileProbe> probe_;
  std::uint64_t next_data_index_ = 0;  // The end of the last hole that probe_ has found.
};

}  // namespace

Task<Result<VerificationReport>> verify_version(BackgroundScheduler& scheduler, Array& array,
                                                ImageVersion version, VerificationOptions options) {
  VersionVerifier verifier(scheduler, array, version, options);
  co_return co_await verifier.verify_files();
}

}  // namespace bootcache
