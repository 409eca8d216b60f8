#pragma once

#include <boost/intrusive/set.hpp>
#include <list>

#include "array/array_source.h"
#include "cluster/fetch/reader_table.h"

namespace bootcache {

// A node's method. Its argument is a block, and its result the ReadState of that block as a u8.
inline constexpr const char* kReadStateMethod = "get_read_state_v1";

// The failover policy for the array: it decides who reads one block. See
// journal/failover-policy.md.
//
// The first reader is the owner's own array path or, for a client, the owner. Another reader gets
// the block's request in two cases:
//
// - Every pending attempt has been late for a grace period, and that reader then answers a probe of
//   the same block, or has just delivered another block of the file. Latency alone is no reason,
//   because a pause of the array or a bad sector delays every reader.
// - Every attempt has returned an error, and that reader answers a probe.
//
// An owner's grace period is shorter than its clients', so normally only the owner acts.
class BlockFetch : public boost::intrusive::set_base_hook<
                       boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  using Read = Task<Result<FetchedBlock>>;
  using LocalRead = Function<Read(const BlockRequest&)>;

  // What the fetches of one source share.
  class Context {
   public:
    // `array_source` is an owner's own path, and null for a client.
    Context(Runtime runtime, PeerClient& peers, CatalogReader& catalog, Array& array,
            std::string host_name, bool includes_own_node, ArraySource* array_source = nullptr)
        : table(runtime, peers, catalog, array, std::move(host_name), includes_own_node),
          array_source(array_source) {}

    // Returns the state of a fetch of `fingerprint` that waits for another node.
    [[nodiscard]] std::optional<ReadState> find_remote_state(const Fingerprint& fingerprint) const;

    ReaderTable table;
    ArraySource* const array_source;

   private:
    friend class BlockFetch;
    struct GetFingerprint {
      using type = Fingerprint;
      const Fingerprint& operator()(const BlockFetch& fetch) const {
        return fetch.request_.fingerprint;
      }
    };
    boost::intrusive::multiset<BlockFetch, boost::intrusive::key_of_value<GetFingerprint>,
                               boost::intrusive::constant_time_size<false>>
        fetches_;
  };

  struct Attempt {
    [[nodiscard]] bool is_pending() const { return !read.is_empty(); }
    [[nodiscard]] bool is_late() const {
      return state == ReadState::kSlowPath || state == ReadState::kOverdue;
    }

    Reader reader;
    TimePoint start_time;
    std::optional<Error> error;
    ReadState state = ReadState::kNormal;
    bool has_reply = false;  // The node has answered a query of its state.
    // How long the node has had the block, or has left its state unreported, while a desktop waits.
    Duration transfer_duration{};
    // When the node last replied that the block's --no-copy source is unavailable.
    std::optional<TimePoint> refusal_time;
    TimePoint event_time;                         // Of its latest query, or of its error.
    std::shared_ptr<ReaderHealth> repeat_health;  // It counts in repeat_count of this row.
    TaskScope query;
    TaskScope read;
  };

  BlockFetch(Context& context, const BlockRequest& request, Demand& demand, LocalRead read_locally);
  ~BlockFetch();

  [[nodiscard]] bool has_failed(const Reader& reader) const;
  // A hit is a block of `reader` that another node's cache has delivered, usually because another
  // client has replaced that reader. It says nothing about the array, and so moves no read.
  [[nodiscard]] bool has_recent_lookup_hit(const Reader& reader) const;
  void record_lookup_hit(const Reader& reader);
  // Returns another reader if `reader` has failed for this file, and its next trial is not due.
  std::optional<Reader> find_replacement(const Reader& reader);

  // Makes `reader` the first reader, and cancels the attempt of the previous one if that is a node.
  // At most `max_error_count` readers are asked while each returns an error.
  void start_round(const Reader& reader, int max_error_count);
  // Asks `reader` without any evidence. `read`, which depends on that reader, replaces the plain
  // request. A pending attempt of this process continues instead.
  Attempt& start_attempt(const Reader& reader, std::optional<Read> read = std::nullopt);
  Attempt* find_attempt(const Reader& reader);
  void cancel_attempt(const Reader& reader);
  // Takes the block from `lookup` too, which reads no array. Its error is ignored.
  void add_lookup(Read lookup);

  // Awaiting the result returns after any event, or when update_attempts is due.
  [[nodiscard]] auto wait_for_event() { return events_.wait_for_notification(get_interval()); }
  void update_clock();
  // Applies the policy. Returns false once there is a result, or no attempt or reader is left.
  bool update_attempts();

  // Returns the error of this process's own attempt, if any, or else that of the first reader.
  [[nodiscard]] Error get_error() const;
  // Returns how long the most readers that one block may occupy have all been late.
  [[nodiscard]] Duration get_hang_duration() const;
  // Returns the request for a reader, with the current wait_duration.
  [[nodiscard]] BlockRequest make_request() const;
  // Returns how long the desktop's read has waited, for this block and for its map.
  [[nodiscard]] Duration get_wait_duration() const;
  // Returns the part of this block's wait that counts against the deadline of the read's next one.
  [[nodiscard]] Duration get_failover_duration() const;

  // The block, or kDeclined.
  std::optional<Result<FetchedBlock>> result;
  bool may_read_locally = true;

 private:
  // Whether a candidate would deliver the block sooner than the late readers.
  enum class Evidence { kExcluded, kMissing, kSlow, kSufficient };

  [[nodiscard]] Duration get_interval() const;
  void stop_attempt(Attempt& attempt);
  void finish_attempt(Attempt* attempt, Result<FetchedBlock> fetched);
  void record_delivery(const Attempt& winner, const FetchedBlock& fetched);
  void update_state(Attempt& attempt);
  void query_state(Attempt& attempt);
  [[nodiscard]] bool is_issued(const Attempt& attempt) const;
  [[nodiscard]] bool is_suspect(const Attempt& attempt) const;
  void list_candidates(std::size_t max_count);
  [[nodiscard]] Duration get_grace_period() const;
  // A probe counts if it has started at or after `evidence_time`.
  Evidence check_evidence(const ReaderProbe& candidate, std::ptrdiff_t issued_count,
                          TimePoint evidence_time);
  void replace_late_readers();
  void start_replacement(const ReaderProbe& candidate, bool is_repeated);
  bool replace_failed_readers();
  void end_search();

  Context& context_;
  EventLoop& loop_ = context_.table.loop;
  const BlockRequest& request_;
  Demand& demand_;
  LocalRead read_locally_;
  Reader first_reader_;
  int remaining_error_count_ = 0;
  TimePoint clock_time_ = loop_.get_time();
  Duration wait_duration_{};  // It excludes time in which this process did not run.
  int attempt_count_ = 0;
  bool was_late_ = false;
  WaitQueue events_{loop_};
  // Since when every attempt has been late or has failed, and the readers that are being probed.
  std::optional<TimePoint> search_time_;
  TimePoint candidate_time_;
  std::list<ReaderProbe> candidates_;
  std::list<Attempt> attempts_;
  TaskScope lookups_;
};

}  // namespace bootcache
