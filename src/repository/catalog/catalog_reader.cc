#include "repository/catalog/catalog_reader.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include "common/async/async.h"
#include "common/log.h"
#include "image/fingerprint_map.h"
#include "repository/catalog/catalog_file.h"
#include "repository/catalog/shared_read.h"

namespace bootcache {
namespace {

constexpr Duration kMinPollInterval = 1s;
constexpr double kClusterPollsPerSecond = 100;
// The polls that read a healthy repository. The others ask a peer.
constexpr double kClusterReadsPerSecond = 20;
// How long a daemon that has a local copy waits for the array before it starts from the copy.
constexpr Duration kStartupTimeout = 1s;
constexpr Duration kStartupRetryInterval = 250ms;
// Once a quorum of peers has answered, a refresh waits this long for its own read.
constexpr Duration kSlowReadDuration = 1s;
// Limits a cluster to 20,000 reads per second in a burst of boots, up to kMaxReadInterval.
constexpr Duration kReadIntervalPerDaemon = 50us;
constexpr Duration kMaxReadInterval = 50ms;
constexpr Duration kPeerRetryInterval = 1s;
// A boot gives a refresh this long before each vote, except the first in a known outage.
constexpr Duration kVoteInterval = 1s;
constexpr Duration kRefreshPollInterval = 100ms;
constexpr Duration kCopyRetryInterval = 5s;
// While the repository is readable, polls ask a random peer only to detect that it is stale.
constexpr std::uint64_t kPollsPerRandomPeer = 10;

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

bool has_succeeded(const Future<Status>& read) { return read.is_ready() && read.get_value(); }

Failure make_restored_error() {
  return make_error(ErrorCode::kFailedPrecondition,
                    "the repository was restored from a backup; restart this process");
}

class PollingCatalogReader final : public CatalogReader {
 public:
  PollingCatalogReader(Runtime runtime, Array& array, std::optional<LocalStorage> local_storage,
                       ArrayReaders array_readers)
      : runtime_(runtime),
        array_(array),
        local_storage_(std::move(local_storage)),
        array_readers_(array_readers) {}

  Task<Status> load_catalog() {
    co_await load_local_copies();
    index_catalog();
    const bool has_local_copy = get_catalog().sequence_number > 0;
    const Future<Status> first_read = repository_reads_.request_read();
    if (!has_local_copy) {
      CO_TRY(co_await wait_for_array(first_read));
    } else if (co_await first_read.wait_until_ready(kStartupTimeout) && is_other_cluster_) {
      co_return first_read.get_value();
    }
    is_starting_ = false;
    if (!has_read_array_)
      log_warning("catalog_local_copy_used", "sequence_number={}", get_catalog().sequence_number);
    tasks_.spawn_task(poll_catalog());
    co_return {};
  }

  [[nodiscard]] const CatalogLog& get_log() const override { return log_; }

  [[nodiscard]] const CatalogLog& get_newest_log() const override {
    return restored_log_ ? *restored_log_ : log_;
  }

  [[nodiscard]] const std::vector<CatalogLog>& get_superseded_logs() const override {
    return superseded_logs_;
  }

  [[nodiscard]] CatalogPosition get_repository_position() const override {
    return repository_position_ == first_repository_position_ ? CatalogPosition()
                                                              : repository_position_;
  }

  Task<bool> wait_for_local_copy(Duration timeout) override {
    const std::size_t length = log_.get_bytes().size();
    const TimePoint deadline = runtime_.loop.get_time() + timeout;
    while (is_maintaining_copy_ && attempted_copy_length_ < length &&
           runtime_.loop.get_time() < deadline)
      co_await copy_waiters_.wait_for_notification(deadline - runtime_.loop.get_time());
    co_return attempted_copy_length_ >= length&& is_copy_saved_ && !restored_log_;
  }

  Task<Status> refresh_from_repository() override {
    co_return co_await repository_reads_.request_read();
  }

  Future<Status> request_recent_read(Duration max_age) override {
    return repository_reads_.request_recent_read(max_age);
  }

  Task<Status> refresh_catalog() override {
    min_peer_read_time_ = runtime_.loop.get_time();
    co_return co_await run_checks(std::nullopt);
  }

  Task<Result<CatalogProof>> refresh_for_boot() override {
    TaskScope scope;
    const Future<Status> refresh =
        start_task(runtime_.loop, scope, run_checks(find_leased_check()));
    for (Duration delay = is_in_outage_ ? 0s : kVoteInterval;; delay = kVoteInterval) {
      const bool has_ended = co_await refresh.wait_until_ready(delay);
      if (!has_succeeded(refresh) && peers_ != nullptr && get_catalog().has_outage_boots) {
        const Future<Status> votes = peers_->request_votes();
        while (!votes.is_ready() && !has_succeeded(refresh))
          co_await votes.wait_until_ready(kRefreshPollInterval);
        if (has_succeeded(votes) && !has_succeeded(refresh) && !may_be_restored()) {
          is_in_outage_ = true;
          co_return CatalogProof::kAgentMajority;
        }
      }
      if (has_ended) break;
    }
    CO_TRY(refresh.get_value());
    co_return CatalogProof::kRepository;
  }

  void discard_lease() override {
    if (check_) check_->is_lease = false;
    min_peer_read_time_ = runtime_.loop.get_time();
  }

  // A read from before this process's start can lack a record that the previous one has confirmed,
  // and must therefore not enable its vote.
  [[nodiscard]] Duration get_max_peer_read_age() const override {
    if (!get_catalog().has_leases() || !has_fresh_read_) return {};
    return std::min(kMaxPeerReadAge, runtime_.loop.get_time() - min_peer_read_time_);
  }

  [[nodiscard]] bool can_vote() const override { return has_fresh_read_ && !may_be_restored(); }

  void set_peers(CatalogPeers* peers) override { peers_ = peers; }
  [[nodiscard]] CatalogPeers* get_peers() const override { return peers_; }

  Status merge_peer_frames(std::size_t offset, ByteSpan frames, bool is_fresh) override {
    if (CatalogLog log; log.append_frames(frames).empty() &&
                        log.get_catalog().cluster_id == get_catalog().cluster_id) {
      record_restored_log(std::move(log));
      return {};
    }
    const Result<ByteSpan> remainder = log_.merge_frames(offset, frames);
    if (get_catalog().sequence_number != indexed_sequence_number_) {
      if (!is_fresh) ++late_merge_count_;
      finish_read(/*is_successful=*/true);
      if (!is_fresh) repository_reads_.request_read();  // It shows whether the mount is stale.
    }
    if (remainder && remainder->empty()) {
      if (is_fresh) record_fresh_read();
      return {};
    }
    return make_error(ErrorCode::kCorruption, "a peer sent an invalid catalog frame: offset={}",
                      log_.get_bytes().size());
  }

  [[nodiscard]] Status get_repository_status() const override {
    if (restored_log_) return make_restored_error();
    if (!is_repository_hung()) return repository_reads_.get_last_status();
    return make_error(ErrorCode::kTimeout, "a read of the catalog has been pending for {} s",
                      repository_reads_.get_pending_duration() / 1s);
  }

  [[nodiscard]] bool is_repository_hung() const override {
    return repository_reads_.get_pending_duration() >= kRepositoryTimeout;
  }

  [[nodiscard]] Duration get_read_duration() const override {
    return repository_reads_.get_recent_duration();
  }

  Task<> wait_for_change(std::uint64_t sequence_number) override {
    while (get_catalog().sequence_number <= sequence_number) {
      co_await change_waiters_.wait_for_notification();
    }
  }

  Task<Result<ArrayExtent>> locate_block(BlockRequest request) override {
    if (find_version(request) == nullptr) {
      // Any source that has the version is sufficient, so a slow one delays no read.
      std::optional<Status> status;
      TaskScope scope;
      scope.spawn_task(refresh_catalog(), [&](Status result) {
        status = std::move(result);
        change_waiters_.notify_all();
      });
      while (!status && find_version(request) == nullptr)
        co_await change_waiters_.wait_for_notification();
      if (status && !*status && find_version(request) == nullptr) {
        co_return make_error(ErrorCode::kUnavailable, "cannot read the catalog: {}",
                             status->error().message);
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
            .reader_count = std::max<std::size_t>(reader_count_, 1)};
  }

 private:
  using VersionIndex = boost::unordered_flat_map<Fingerprint, ImageVersion>;

  // The reads that one refresh needs.
  struct Check {
    Future<Status> own_read;
    Future<Status> peer_read;
    LeaseStart start;
    std::uint64_t late_merge_count = 0;  // At the start.
    bool is_lease = true;
  };

  [[nodiscard]] std::optional<Check> find_leased_check() const {
    if (!get_catalog().has_leases() || !check_ || !check_->is_lease) return std::nullopt;
    return check_->start.get_age(runtime_.loop) < kCatalogLeaseDuration ? check_ : std::nullopt;
  }

  // Starts with `check`, if there is one.
  Task<Status> run_checks(std::optional<Check> check) {
    if (peers_ == nullptr) co_return co_await repository_reads_.request_read();
    for (; !restored_log_; check.reset()) {
      const bool is_leased = check.has_value();
      if (!is_leased) check = co_await join_next_check();
      const Status status = co_await wait_for_check(*check);
      // The peers may answer again, and be the only evidence that the own mount is stale.
      if (is_leased && status && !has_succeeded(check->peer_read)) continue;
      // A record that only a peer's memory supplies can make any of these reads a stale one.
      if (check->late_merge_count == late_merge_count_ && !restored_log_) co_return status;
    }
    co_return make_restored_error();
  }

  // Returns a check that started after this call. All callers that arrive during a check share the
  // next one. Own reads in between would serve no caller sooner, and delay the peers at the array.
  Task<Check> join_next_check() {
    const std::uint64_t check_count = check_count_;
    if (check_ && runtime_.loop.get_time() - check_->start.time < kMaxSharedReadAge) {
      const Future<Status> peer_read = check_->peer_read;
      std::ignore = co_await peer_read;
    }
    if (check_count == check_count_) {
      ++check_count_;
      const LeaseStart start(runtime_.loop);  // Before the reads: the process may pause after them.
      check_ = Check{.own_read = repository_reads_.request_read(),
                     .peer_read = peers_->request_read(),
                     .start = start,
                     .late_merge_count = late_merge_count_};
    }
    co_return *check_;
  }

  // Repeats the peers' reads while they fail and the own read is pending.
  Task<Status> wait_for_check(Check check) {
    Future<Status> own_read = check.own_read;
    Status peer_status = co_await check.peer_read;
    while (true) {
      // The mount may have recovered while the peers were failing.
      if (!peer_status && own_read.is_ready() && !own_read.get_value())
        own_read = repository_reads_.request_read();
      if (peer_status || restored_log_) break;
      if (co_await own_read.wait_until_ready(kPeerRetryInterval)) break;
      peer_status = co_await peers_->request_read();
    }
    if (peer_status) {
      co_await wait_unless_hung(own_read,
                                peers_->has_quorum() ? kSlowReadDuration : kRepositoryTimeout);
    }
    if (restored_log_) co_return make_restored_error();
    co_return peer_status ? peer_status : own_read.get_value();
  }

  // A command that changes a backup from before `--outage-boots` needs no majority.
  [[nodiscard]] bool may_be_restored() const {
    const Status& status = repository_reads_.get_last_status();
    return restored_log_ || (!status && status.error().code == ErrorCode::kFailedPrecondition);
  }

  // Through any host's mount.
  void record_fresh_read() {
    has_fresh_read_ = true;
    is_in_outage_ = false;
    can_vote_gauge_.Set(can_vote() ? 1 : 0);
  }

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
      status = co_await refresh_from_repository();
    }
    co_return status;
  }

  // Waits for `read` until the read in progress, which may precede it, is `timeout` old.
  Task<> wait_unless_hung(Future<Status> read, Duration timeout) const {
    while (!read.is_ready() && repository_reads_.get_pending_duration() < timeout)
      co_await read.wait_until_ready(timeout - repository_reads_.get_pending_duration());
  }

  Task<Status> read_repository() {
    if (restored_log_) co_return make_restored_error();
    Status status;
    if (has_read_array_) status = co_await read_new_records(array_, log_);
    // A file that does not extend log_ is stale or restored, or ends in a torn frame.
    if (!has_read_array_ || (!status && (status.error().code == ErrorCode::kCorruption ||
                                         status.error().code == ErrorCode::kFailedPrecondition)))
      status = co_await merge_whole_log();
    refresh_count_.Increment();
    if (status) {
      record_fresh_read();
      repository_position_ = get_catalog().get_position();
      if (first_repository_position_.sequence_number == 0)
        first_repository_position_ = repository_position_;
    } else {
      refresh_failure_count_.Increment();
    }
    finish_read(status.has_value());
    co_return status;
  }

  Task<Status> merge_whole_log() {
    // Until the file matches log_ again, an equal length does not imply equal content.
    has_read_array_ = false;
    CatalogLog log = CO_TRY(co_await read_whole_log(array_, get_catalog().sequence_number));
    const Catalog& known = get_catalog();
    const Catalog& found = log.get_catalog();
    is_other_cluster_ = known.sequence_number > 0 && found.cluster_id != known.cluster_id;
    if (is_other_cluster_) {
      co_return make_error(ErrorCode::kFailedPrecondition,
                           "the repository has cluster_id={}, but this process and its data "
                           "directory belong to cluster_id={}; correct --repository, or use an "
                           "empty --data-directory",
                           found.cluster_id, known.cluster_id);
    }
    const auto [own_end, file_end] = std::ranges::mismatch(log_.get_bytes(), log.get_bytes());
    if (own_end != log_.get_bytes().end()) {
      if (found.restore_time <= known.restore_time) {
        co_return make_error(ErrorCode::kFailedPrecondition,
                             "the repository is stale: sequence_number={} expected={} "
                             "common_bytes={}; check its mount or, if it was restored from a "
                             "backup, run 'bootcache cluster restore'",
                             found.sequence_number, known.sequence_number,
                             file_end - log.get_bytes().begin());
      }
      // Other components rely on a catalog that only moves forward.
      if (!is_starting_) {
        record_restored_log(std::move(log));
        co_return make_restored_error();
      }
      log_warning("catalog_rolled_back", "sequence_number={} previous_sequence_number={}",
                  found.sequence_number, known.sequence_number);
      superseded_logs_.push_back(log_);
    }
    log_ = std::move(log);
    index_catalog();
    has_read_array_ = true;
    co_return {};
  }

  void record_restored_log(CatalogLog log) {
    if (restored_log_ || log.get_catalog().restore_time <= get_catalog().restore_time) return;
    if (!log.contains_position(get_catalog().get_position())) superseded_logs_.push_back(log_);
    restored_log_ = std::move(log);
    change_waiters_.notify_all();
    finish_read(/*is_successful=*/true);
  }

  void finish_read(bool is_successful) {
    if (get_catalog().sequence_number != indexed_sequence_number_) index_catalog();
    if (is_successful && local_storage_ && !std::exchange(is_maintaining_copy_, true))
      tasks_.spawn_task(maintain_local_copy());
  }

  void index_catalog() {
    const Catalog& catalog = get_catalog();
    versions_by_digest_.clear();
    versions_by_profile_.clear();
    for (const ImageVersion* version : catalog.list_versions()) {
      const auto entry = versions_by_digest_.try_emplace(version->digest, *version).first;
      if (version->get_rank() > entry->second.get_rank()) entry->second = *version;
      if (!version->profile_fingerprint.is_zero()) {
        versions_by_profile_.emplace(version->profile_fingerprint, *version);
      }
    }
    reader_count_ = 0;
    daemon_count_ = 0;
    for (const auto& [name, host] : catalog.hosts) {
      if (array_readers_ == ArrayReaders::kAgents
              ? host.agent_address.has_value()
              : host.node_address && !host.is_drained && !catalog.is_remote_host(name)) {
        ++reader_count_;
      }
      if (host.node_address) ++daemon_count_;
      if (host.agent_address) ++daemon_count_;
    }
    repository_reads_.set_min_interval(
        std::min(static_cast<int>(daemon_count_) * kReadIntervalPerDaemon, kMaxReadInterval));
    indexed_sequence_number_ = catalog.sequence_number;
    sequence_number_gauge_.Set(catalog.sequence_number);
    change_waiters_.notify_all();
  }

  Task<> poll_catalog() {
    for (std::uint64_t poll_count = 1;; ++poll_count) {
      const double interval_seconds =
          std::max(to_seconds(kMinPollInterval), daemon_count_ / kClusterPollsPerSecond);
      const double jitter = std::uniform_real_distribution(0.5, 1.5)(runtime_.random);
      co_await sleep_for(runtime_.loop, from_seconds(interval_seconds * jitter));
      // Up to this age, the next poll is early enough for a read.
      const double max_age_seconds = daemon_count_ / kClusterReadsPerSecond - interval_seconds;
      const Future<Status> own_read =
          request_recent_read(peers_ == nullptr ? 0s : from_seconds(max_age_seconds));
      const bool is_reused = own_read.is_ready();
      co_await wait_unless_hung(own_read, kSlowReadDuration);
      if (peers_ != nullptr && !restored_log_) {
        if (!has_succeeded(own_read)) peers_->request_read();
        const bool is_random = !has_succeeded(own_read) || poll_count % kPollsPerRandomPeer == 0;
        if (is_random || is_reused) peers_->poll_peer(is_random);
      }
      report_repository_status();
    }
  }

  void report_repository_status() {
    const Status status = get_repository_status();
    can_vote_gauge_.Set(can_vote() ? 1 : 0);
    // No read completes in these states, so each poll counts instead.
    if (is_repository_hung() || restored_log_) refresh_failure_count_.Increment();
    if (std::exchange(is_available_, status.has_value()) == status.has_value()) return;
    if (status) {
      log_info("catalog_available", "sequence_number={}", get_catalog().sequence_number);
    } else {
      log_warning("catalog_unavailable", "reason=\"{}\"", status.error().message);
    }
  }

  Task<> load_local_copies() {
    if (!local_storage_) co_return;
    std::tie(log_, superseded_logs_) =
        co_await run_blocking(runtime_.loop, local_storage_->executor, [storage = *local_storage_] {
          return std::pair(read_local_copy(storage.file_system, storage.directory),
                           read_superseded_logs(storage));
        });
  }

  // No refresh waits for this, so a slow or full local disk delays no boot.
  Task<> maintain_local_copy() {
    std::size_t saved_length = 0;
    const Bytes* saved_bytes = nullptr;
    while (true) {
      const Bytes& bytes = get_newest_log().get_bytes();
      if (std::exchange(saved_bytes, &bytes) != &bytes) saved_length = 0;
      const std::size_t offset = std::exchange(saved_length, bytes.size());
      if (offset == bytes.size()) {
        co_await change_waiters_.wait_for_notification();
        continue;
      }
      const Status status = co_await run_blocking(
          runtime_.loop, local_storage_->executor,
          [storage = *local_storage_, offset, tail = Bytes(bytes.begin() + offset, bytes.end()),
           superseded_logs =
               offset == 0 ? superseded_logs_ : std::vector<CatalogLog>()]() -> Status {
            TRY(write_superseded_logs(storage, superseded_logs));
            return write_local_copy(storage, offset, tail);
          });
      attempted_copy_length_ = saved_length;
      is_copy_saved_ = status.has_value();
      copy_waiters_.notify_all();
      if (status) continue;
      saved_length = 0;
      if (offset > 0) continue;
      log_warning("catalog_copy_failed", "reason=\"{}\"", status.error().message);
      co_await change_waiters_.wait_for_notification(kCopyRetryInterval);
    }
  }

  Runtime runtime_;
  Array& array_;
  std::optional<LocalStorage> local_storage_;
  ArrayReaders array_readers_;
  CatalogPeers* peers_ = nullptr;
  std::optional<Check> check_;  // The last one.
  std::uint64_t check_count_ = 0;
  TimePoint min_peer_read_time_;  // Of the last refresh that may use no lease.
  CatalogLog log_;
  std::optional<CatalogLog> restored_log_;
  std::vector<CatalogLog> superseded_logs_;
  CatalogPosition first_repository_position_;
  CatalogPosition repository_position_;
  std::size_t attempted_copy_length_ = 0;  // Of the last write of the local copy that has ended.
  bool is_copy_saved_ = false;             // That write has succeeded.
  WaitQueue copy_waiters_{runtime_.loop};
  std::uint64_t late_merge_count_ = 0;  // Of peers' frames that were new but not fresh.
  bool is_starting_ = true;
  bool is_other_cluster_ = false;
  bool has_read_array_ = false;
  bool has_fresh_read_ = false;
  bool is_in_outage_ = false;  // A boot has needed votes since the last fresh read.
  bool is_maintaining_copy_ = false;
  bool is_available_ = true;
  WaitQueue change_waiters_{runtime_.loop};

  std::uint64_t indexed_sequence_number_ = 0;
  VersionIndex versions_by_digest_;
  VersionIndex versions_by_profile_;
  std::size_t reader_count_ = 0;
  std::size_t daemon_count_ = 0;

  Counter& refresh_count_ = runtime_.metrics.add_counter("bootcache_catalog_refreshes_total",
                                                         "Checks of the catalog for new records.");
  Counter& refresh_failure_count_ = runtime_.metrics.add_counter(
      "bootcache_catalog_refresh_failures_total",
      "Failed checks of the catalog. This host's repository is missing, hung, stale or replaced.");
  Gauge& sequence_number_gauge_ = runtime_.metrics.add_gauge(
      "bootcache_catalog_sequence_number", "The number of catalog records that have been read.");
  Gauge& can_vote_gauge_ =
      runtime_.metrics.add_gauge("bootcache_catalog_can_vote",
                                 "1 if the daemon has read the repository since its start, which "
                                 "an agent's vote on outage boots needs.");
  SharedRead repository_reads_{runtime_.loop, [this] { return read_repository(); }};
  TaskScope tasks_;
};

}  // namespace

Task<Status> CatalogReader::reach_position(CatalogPosition position) {
  if (!get_log().contains_position(position)) CO_TRY(co_await refresh_catalog());
  co_return get_log().check_position(position);
}

Task<Result<std::unique_ptr<CatalogReader>>> open_catalog_reader(
    Runtime runtime, Array& array, std::optional<LocalStorage> local_storage,
    ArrayReaders array_readers) {
  auto reader = std::make_unique<PollingCatalogReader>(runtime, array, std::move(local_storage),
                                                       array_readers);
  CO_TRY(co_await reader->load_catalog());
  co_return std::move(reader);
}

}  // namespace bootcache
