#include "repository/catalog/catalog_reader.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include "common/async/async.h"
#include "common/log.h"
#include "image/fingerprint_map.h"
#include "repository/catalog/catalog_log.h"
#include "repository/object_names.h"

namespace bootcache {
namespace {

constexpr Duration kMinPollInterval = 1s;
constexpr double kClusterPollsPerSecond = 100;
// How long a daemon that has a local copy waits for the array before it starts from the copy.
constexpr Duration kStartupTimeout = 1s;
constexpr Duration kStartupRetryInterval = 250ms;

// Extends `log` with the records that the array has after it.
Task<Status> read_new_records(Array& array, CatalogLog& log) {
  const Bytes tail = CO_TRY(co_await array.read_tail(kCatalogObject, log.get_bytes().size()));
  ByteSpan remainder = log.append_frames(tail);
  while (!remainder.empty()) {
    // The frame is torn, damaged or being written. Its claim file was durable before its first
    // byte.
    const std::string claim_object = get_claim_object(log.get_catalog().sequence_number + 1);
    const Result<Bytes> frame = co_await array.read_tail(claim_object, 0);
    if (!frame) {
      co_return make_error(
          ErrorCode::kUnavailable,
          "the catalog is invalid at offset={} and its copy '{}' is unreadable: {}",
          log.get_bytes().size(), claim_object, frame.error().message);
    }
    const std::size_t frame_length = CO_TRY(log.append_frame(*frame));
    remainder = log.append_frames(remainder.subspan(std::min(frame_length, remainder.size())));
  }
  co_return {};
}

Task<Result<CatalogLog>> read_whole_log(Array& array) {
  CatalogLog log;
  const Status status = co_await read_new_records(array, log);
  if (!status && status.error().code != ErrorCode::kNotFound) co_return Failure(status.error());
  if (log.get_catalog().sequence_number > 0) co_return log;
  co_return make_error(
      ErrorCode::kNotFound,
      "the repository has no catalog ({}); check --repository, or run `bootcache cluster init`",
      status ? "the file is empty" : status.error().message);
}

Result<ArrayExtent> get_block_extent(const std::string& object, const ImageGeometry& geometry,
                                     const BlockAddress& address) {
  if (address.index >= geometry.get_block_count()) {
    return make_error(ErrorCode::kNotFound, "block index out of range: {} block_count={}",
                      address.to_string(), geometry.get_block_count());
  }
  return ArrayExtent{
      .object = object,
      .offset = address.index * kBlockSize,
      .length = static_cast<std::uint32_t>(geometry.get_block_length(address.index))};
}

// Replaces the local copy if `offset` is 0, and otherwise appends `tail` to it.
Status write_local_copy(const LocalStorage& storage, std::size_t offset, ByteSpan tail) {
  const std::string path = storage.get_path(kCatalogObject);
  if (offset == 0) return storage.file_system.replace_file(path, tail);
  const auto file = TRY(storage.file_system.open_file(path, OpenMode::kReadWrite));
  if (TRY(file->get_size()) != offset)
    return make_error(ErrorCode::kCorruption, "'{}' does not have {} bytes", path, offset);
  TRY(file->write_at(offset, tail));
  return file->sync_data();
}

class PollingCatalogReader final : public CatalogReader {
 public:
  PollingCatalogReader(Runtime runtime, Array& array, std::optional<LocalStorage> local_storage)
      : runtime_(runtime), array_(array), local_storage_(std::move(local_storage)) {}

  Task<Status> load_catalog() {
    const CatalogLog local_copy = co_await read_local_copy();
    local_cluster_id_ = local_copy.get_catalog().cluster_id;
    const Future<Status> first_read = request_read();
    if (local_cluster_id_.empty()) {
      CO_TRY(co_await wait_for_array(first_read));
    } else if (co_await first_read.wait_until_ready(kStartupTimeout)) {
      const Status& status = first_read.get_value();
      if (!status && status.error().code == ErrorCode::kFailedPrecondition) co_return status;
    }
    if (!has_read_array_) {
      log_ = local_copy;
      index_catalog();
      log_warning("catalog_local_copy_used", "sequence_number={}", get_catalog().sequence_number);
    }
    tasks_.spawn_task(poll_catalog());
    co_return {};
  }

  [[nodiscard]] const Catalog& get_catalog() const override { return log_.get_catalog(); }

  Task<Status> refresh_catalog() override { co_return co_await request_read(); }

  Task<> wait_for_change(std::uint64_t sequence_number) override {
    while (get_catalog().sequence_number <= sequence_number) {
      co_await change_waiters_.wait_for_notification();
    }
  }

  Task<Result<ArrayExtent>> locate_block(BlockRequest request) override {
    if (find_version(request) == nullptr) {
      if (const Status status = co_await refresh_catalog(); !status) {
        co_return make_error(ErrorCode::kUnavailable, "cannot read the catalog: {}",
                             status.error().message);
      }
    }
    const BlockAddress& address = request.address;
    if (const ImageVersion* version = find_version(request)) {
      const ImageGeometry geometry{version->size_bytes};
      switch (address.file) {
        case VersionFile::kData:
          co_return get_block_extent(version->data_object, geometry, address);
        case VersionFile::kMap:
          co_return get_block_extent(version->map_object,
                                     {geometry.get_map_file_block_count() * kBlockSize}, address);
        case VersionFile::kProfile:
          co_return get_block_extent(version->profile_object, {kBlockSize}, address);
      }
    }
    co_return make_error(ErrorCode::kNotFound, "the catalog has no such version: {}",
                         address.to_string());
  }

  [[nodiscard]] std::string describe_version(const VersionDigest& digest) const override {
    const auto entry = versions_by_digest_.find(digest);
    return entry == versions_by_digest_.end() ? digest.to_hex() : entry->second.to_string();
  }

  [[nodiscard]] ArrayCapacity get_array_capacity() const override {
    return {.reads_per_second = get_catalog().array_reads_per_second,
            .reader_count = std::max<std::size_t>(active_node_count_, 1)};
  }

 private:
  using VersionIndex = boost::unordered_flat_map<Fingerprint, ImageVersion>;

  [[nodiscard]] const ImageVersion* find_version(const BlockRequest& request) const {
    const bool is_profile = request.address.file == VersionFile::kProfile;
    const VersionIndex& index = is_profile ? versions_by_profile_ : versions_by_digest_;
    const auto entry = index.find(is_profile ? request.fingerprint : request.address.digest);
    return entry == index.end() ? nullptr : &entry->second;
  }

  // A command fails at once, but a daemon can start before its array is reachable.
  Task<Status> wait_for_array(Future<Status> first_read) {
    Status status = co_await first_read;
    const auto should_retry = [&] {
      return local_storage_ && !status && status.error().code == ErrorCode::kUnavailable;
    };
    if (should_retry()) log_warning("waiting_for_array", "reason=\"{}\"", status.error().message);
    while (should_retry()) {
      co_await sleep_for(runtime_.loop, kStartupRetryInterval);
      status = co_await request_read();
    }
    co_return status;
  }

  // Returns the result of the next read to start. At most one read is in progress.
  Future<Status> request_read() {
    if (!next_read_) next_read_.emplace(runtime_.loop);
    Future<Status> read = *next_read_;
    if (!is_reading_) tasks_.spawn_task(run_requested_reads());
    return read;
  }

  Task<> run_requested_reads() {
    is_reading_ = true;
    while (next_read_) {
      const Future<Status> read = *std::exchange(next_read_, std::nullopt);
      Task<Status> task = has_read_array_ ? read_new_records(array_, log_) : read_initial_log();
      const Status status = co_await task;
      refresh_count_.Increment();
      if (!status) refresh_failure_count_.Increment();
      if (get_catalog().sequence_number != indexed_sequence_number_) index_catalog();
      read.set_value(status);
    }
    is_reading_ = false;
  }

  Task<Status> read_initial_log() {
    CatalogLog log = CO_TRY(co_await read_whole_log(array_));
    if (!local_cluster_id_.empty() && log.get_catalog().cluster_id != local_cluster_id_) {
      co_return make_error(ErrorCode::kFailedPrecondition,
                           "the repository has cluster_id={}, but data directory '{}' belongs to "
                           "cluster_id={}; correct --repository, or use an empty --data-directory",
                           log.get_catalog().cluster_id, local_storage_->directory,
                           local_cluster_id_);
    }
    if (log.get_catalog().sequence_number >= get_catalog().sequence_number) log_ = std::move(log);
    has_read_array_ = true;
    index_catalog();
    if (local_storage_) tasks_.spawn_task(maintain_local_copy());
    co_return {};
  }

  void index_catalog() {
    const Catalog& catalog = get_catalog();
    versions_by_digest_.clear();
    versions_by_profile_.clear();
    for (const ImageVersion* version : catalog.list_versions()) {
      versions_by_digest_.emplace(version->digest, *catalog.find_version(version->digest));
      if (!version->profile_fingerprint.is_zero()) {
        versions_by_profile_.emplace(version->profile_fingerprint, *version);
      }
    }
    active_node_count_ = 0;
    daemon_count_ = 0;
    for (const auto& [name, host] : catalog.hosts) {
      if (host.node_address && !host.is_drained) ++active_node_count_;
      if (host.node_address) ++daemon_count_;
      if (host.agent_address) ++daemon_count_;
    }
    indexed_sequence_number_ = catalog.sequence_number;
    sequence_number_gauge_.Set(catalog.sequence_number);
    change_waiters_.notify_all();
  }

  Task<> poll_catalog() {
    while (true) {
      const double interval_seconds =
          std::max(to_seconds(kMinPollInterval), daemon_count_ / kClusterPollsPerSecond);
      const double jitter = std::uniform_real_distribution(0.5, 1.5)(runtime_.random);
      co_await sleep_for(runtime_.loop, from_seconds(interval_seconds * jitter));
      const Status status = co_await request_read();
      if (status.has_value() == is_available_) continue;
      is_available_ = status.has_value();
      if (is_available_) {
        log_info("catalog_available", "sequence_number={}", get_catalog().sequence_number);
      } else {
        log_warning("catalog_unavailable", "reason=\"{}\"", status.error().message);
      }
    }
  }

  // Returns an empty log if there is no copy, and the valid prefix of a damaged one.
  Task<CatalogLog> read_local_copy() {
    CatalogLog log;
    if (!local_storage_) co_return log;
    const Result<Bytes> bytes =
        co_await run_blocking(runtime_.loop, local_storage_->executor, [storage = *local_storage_] {
          return storage.file_system.read_file(storage.get_path(kCatalogObject));
        });
    if (bytes) log.append_frames(*bytes);
    co_return log;
  }

  // No refresh waits for this, so a slow or full local disk delays no boot.
  Task<> maintain_local_copy() {
    std::size_t saved_length = 0;
    while (true) {
      const std::uint64_t sequence_number = get_catalog().sequence_number;
      const std::size_t offset = std::exchange(saved_length, log_.get_bytes().size());
      const Status status = co_await run_blocking(
          runtime_.loop, local_storage_->executor,
          [storage = *local_storage_, offset,
           tail = Bytes(log_.get_bytes().begin() + offset, log_.get_bytes().end())] {
            return write_local_copy(storage, offset, tail);
          });
      if (!status) {
        saved_length = 0;
        if (offset > 0) continue;
        log_warning("catalog_copy_failed", "reason=\"{}\"", status.error().message);
      }
      co_await wait_for_change(sequence_number);
    }
  }

  Runtime runtime_;
  Array& array_;
  std::optional<LocalStorage> local_storage_;
  std::string local_cluster_id_;  // Empty if the process started without a local copy.
  CatalogLog log_;
  bool has_read_array_ = false;
  bool is_reading_ = false;
  bool is_available_ = true;
  std::optional<Future<Status>> next_read_;
  WaitQueue change_waiters_{runtime_.loop};

  std::uint64_t indexed_sequence_number_ = 0;
  VersionIndex versions_by_digest_;
  VersionIndex versions_by_profile_;
  std::size_t active_node_count_ = 0;
  std::size_t daemon_count_ = 0;

  Counter& refresh_count_ = runtime_.metrics.add_counter("bootcache_catalog_refreshes_total",
                                                         "Checks of the catalog for new records.");
  Counter& refresh_failure_count_ = runtime_.metrics.add_counter(
      "bootcache_catalog_refresh_failures_total",
      "Failed checks of the catalog. The array is unreachable or the repository was replaced.");
  Gauge& sequence_number_gauge_ = runtime_.metrics.add_gauge(
      "bootcache_catalog_sequence_number", "The number of catalog records that have been read.");
  TaskScope tasks_;
};

}  // namespace

Task<Result<std::unique_ptr<CatalogReader>>> open_catalog_reader(
    Runtime runtime, Array& array, std::optional<LocalStorage> local_storage) {
  auto reader = std::make_unique<PollingCatalogReader>(runtime, array, std::move(local_storage));
  CO_TRY(co_await reader->load_catalog());
  co_return std::move(reader);
}

}  // namespace bootcache
