#include "repository/verify.h"

#include "common/async/async.h"

namespace bootcache {
namespace {

// Enough for an array with a latency of several milliseconds. The scheduler allows fewer if needed.
constexpr std::size_t kMaxConcurrentReads = 64;
constexpr std::size_t kMaxErrorCount = 10;

class VersionVerifier {
 public:
  VersionVerifier(BackgroundScheduler& scheduler, Array& array, const ImageVersion& version,
                  const ProgressCallback& report_progress)
      : scheduler_(scheduler),
        array_(array),
        version_(version),
        report_progress_(report_progress) {}

  Task<Result<VerificationReport>> verify_manifest() {
    if (const auto block =
            co_await read_block(VersionFile::kMap, kManifestFileIndex, version_.digest)) {
      const Manifest manifest = CO_TRY(decode_manifest(block->get_bytes()));
      for (std::size_t index = 0; index < manifest.directory_fingerprints.size(); ++index) {
        co_await verify_directory_page(index, manifest.directory_fingerprints[index]);
      }
    }
    CO_TRY(array_status_);
    co_return report_;
  }

 private:
  Task<> verify_directory_page(std::uint64_t directory_index, Fingerprint fingerprint) {
    const std::optional<Block> page = co_await read_block(
        VersionFile::kMap, ImageGeometry::get_directory_file_index(directory_index), fingerprint);
    for (std::size_t index = 0; page && index < kFingerprintsPerPage; ++index) {
      co_await verify_map_page(directory_index * kFingerprintsPerPage + index,
                               get_page_entry(*page, index));
    }
  }

  Task<> verify_map_page(std::uint64_t page_index, Fingerprint fingerprint) {
    const std::optional<Block> page = co_await read_block(
        VersionFile::kMap, geometry_.get_page_file_index(page_index), fingerprint);
    if (!page) co_return;
    const std::uint64_t first_block_index = page_index * kFingerprintsPerPage;
    co_await run_concurrently(loop_, kFingerprintsPerPage, kMaxConcurrentReads, [&](auto index) {
      return verify_data_block(first_block_index + index, get_page_entry(*page, index));
    });
    if (report_progress_) {
      const std::uint64_t end_offset = (first_block_index + kFingerprintsPerPage) * kBlockSize;
      report_progress_(std::min(end_offset, version_.size_bytes), version_.size_bytes);
    }
  }

  Task<> verify_data_block(std::uint64_t block_index, Fingerprint fingerprint) {
    co_await read_block(VersionFile::kData, block_index, fingerprint);
  }

  // Returns std::nullopt for the zero fingerprint and after recording an error.
  Task<std::optional<Block>> read_block(VersionFile file, std::uint64_t index,
                                        Fingerprint fingerprint) {
    if (fingerprint.is_zero() || !array_status_) co_return std::nullopt;
    ArrayExtent extent{version_.map_object, index * kBlockSize, kBlockSize};
    if (file == VersionFile::kData) {
      extent.object = version_.data_object;
      extent.length = geometry_.get_block_length(index);
    }
    const Result<Block> block = co_await read_extent(extent);
    const BlockRequest request{fingerprint, {version_.digest, file, index}};
    const Status status =
        block ? verify_block(request, *block, extent.object) : Failure(block.error());
    if (status) {
      ++report_.intact_block_count;
      co_return *block;
    }
    record_error(request.address, status.error());
    co_return std::nullopt;
  }

  Task<Result<Block>> read_extent(ArrayExtent extent) {
    const auto permit = co_await scheduler_.acquire_permit(IoDirection::kRead, extent.length);
    const TimePoint issue_time = loop_.get_time();
    Result<Block> block = co_await array_.read_block(std::move(extent));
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
  const ProgressCallback& report_progress_;
  const ImageGeometry geometry_{version_.size_bytes};
  VerificationReport report_;
  Status array_status_;
};

}  // namespace

Task<Result<VerificationReport>> verify_version(BackgroundScheduler& scheduler, Array& array,
                                                ImageVersion version,
                                                ProgressCallback report_progress) {
  VersionVerifier verifier(scheduler, array, version, report_progress);
  co_return co_await verifier.verify_manifest();
}

}  // namespace bootcache
