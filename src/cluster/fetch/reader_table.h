#pragma once

#include <map>
#include <memory>
#include <optional>

#include "cluster/fetch/array_probe.h"
#include "cluster/membership/ownership.h"
#include "cluster/peer/peer_client.h"
#include "cluster/rpc/failover_timing.h"
#include "repository/catalog/catalog_reader.h"

namespace bootcache {

// A daemon that can read a block from the array: a node or, without an address, this process.
using Reader = std::optional<NetworkAddress>;

// What this process knows about one reader's path to one file.
struct ReaderHealth {
  // Returns true if other readers have replaced it since its last delivery.
  [[nodiscard]] bool is_suspect() const { return failure_count > 0; }
  // One late read is not enough, because it may be that of a bad sector.
  [[nodiscard]] bool has_failed() const { return failure_count > 1; }
  [[nodiscard]] bool has_failed_probe() const { return recovery_time < probe_failure_time; }
  // An owner also delivers the blocks that it has delegated, but then answers no probe.
  [[nodiscard]] bool is_working() const {
    return has_delivered && !is_suspect() && !unanswered_time;
  }
  [[nodiscard]] bool is_silent(TimePoint now) const {
    return silence_time && now - *silence_time >= kFailoverTarget;
  }

  // Of reads that each started after the previous one had been replaced.
  int failure_count = 0;
  TimePoint failure_time;
  TimePoint trial_time;  // While it has failed, the time of its next read.
  bool is_replaced_locally = false;
  bool has_delivered = false;  // A block from the array, since the creation of this row.
  TimePoint lookup_end_time;   // Until then, other nodes' caches probably have its blocks.

  TimePoint replacement_time;  // When it last delivered a block instead of another reader.
  TimePoint error_time;        // When it last returned an error instead, or was replaced itself.
  int repeat_count = 0;        // Its pending reads of blocks that another reader has issued.

  Duration latency{};  // Of its latest probe or replacement.
  TimePoint probe_time;
  std::optional<TimePoint> unanswered_time;  // Of the first probe since the last answer.
  TimePoint probe_failure_time;
  TimePoint recovery_time;  // Of the first answer after its probes had failed or paused.

  // The state of ReaderTable::monitor_reader.
  bool is_monitored = false;
  bool has_answered = false;  // Since it was last replaced.
  std::optional<TimePoint> silence_time;

  TimePoint use_time;
};

// The health of each reader for each file. It is empty until a read is late or fails.
class ReaderTable {
 public:
  // The node of `host_name` is a reader only if `includes_own_node`.
  ReaderTable(Runtime runtime, PeerClient& peers, CatalogReader& catalog, Array& array,
              std::string host_name, bool includes_own_node)
      : loop(runtime.loop),
        peers(peers),
        catalog_(catalog),
        host_name_(std::move(host_name)),
        includes_own_node_(includes_own_node),
        local_probe_(loop, array, catalog) {}

  // A row expires once it has neither been used nor held for 30 s.
  std::shared_ptr<ReaderHealth> get_health(const Reader& reader, const BlockAddress& address);
  ReaderHealth* find_health(const Reader& reader, const BlockAddress& address);

  // Returns up to `max_count` healthy nodes of this host's site, in the block's ranking. After the
  // first `fixed_count`, those that have recently failed for its file come last, so that every node
  // gets a turn.
  std::vector<Reader> list_nodes(const BlockRequest& request, std::size_t max_count,
                                 std::size_t fixed_count);

  Task<Result<Duration>> probe_block(Reader reader, BlockRequest request, Duration max_age);
  // Probes the block of `request` in the background until `reader` answers, for at most 20 s.
  void monitor_reader(const Reader& reader, const BlockRequest& request);

  EventLoop& loop;
  PeerClient& peers;

 private:
  using Key = std::pair<Reader, BlockAddress>;  // The address is that of the file's first block.

  Task<Status> wait_for_answer(Reader reader, BlockRequest request);

  CatalogReader& catalog_;
  std::string host_name_;
  bool includes_own_node_;
  ArrayProbe local_probe_;
  std::map<Key, std::shared_ptr<ReaderHealth>> rows_;
  TimePoint sweep_time_;
  std::optional<std::uint64_t> sequence_number_;
  Ownership nodes_;
  TaskScope tasks_;
};

// Probes one block through one reader, and records the results in that reader's row.
class ReaderProbe {
 public:
  // It notifies `completion`, if that is not null, after each probe.
  ReaderProbe(ReaderTable& table, Reader reader, const BlockRequest& request,
              WaitQueue* completion = nullptr)
      : reader(std::move(reader)),
        health(table.get_health(this->reader, request.address)),
        nodes_(this->reader ? table.get_health(NetworkAddress(), request.address) : nullptr),
        table_(table),
        request_(request),
        completion_(completion) {}
  ~ReaderProbe();

  // Starts a probe unless one is pending. All blocks of a file share a low rate of probes, which is
  // lifted if `is_urgent` and the reader answers.
  void request_probe(bool is_urgent = false);

  [[nodiscard]] bool is_pending() const { return !task_.is_empty(); }
  // Returns false if this block's probe or the reader's latest ones have failed or are late.
  [[nodiscard]] bool is_answering() const;
  // Returns when this reader, or the whole array, has last begun to answer again.
  [[nodiscard]] TimePoint get_recovery_time() const {
    return std::max(health->recovery_time, nodes_ ? nodes_->recovery_time : TimePoint());
  }

  const Reader reader;
  const std::shared_ptr<ReaderHealth> health;
  std::optional<TimePoint> success_time;  // The start of the latest probe, if that has succeeded.
  // A slow probe may have ended with a pause, so the older reads first get time to end as well.
  TimePoint settled_time;

 private:
  // Returns true if this reader is a node, and no node answers probes promptly.
  [[nodiscard]] bool is_array_suspect() const;
  void record_result(const Result<Duration>& latency);

  // The probes of all nodes together. While none answers, the whole array may be at fault.
  const std::shared_ptr<ReaderHealth> nodes_;
  ReaderTable& table_;
  const BlockRequest& request_;
  WaitQueue* completion_;
  TimePoint creation_time_ = table_.loop.get_time();
  TimePoint start_time_;
  TaskScope task_;
};

}  // namespace bootcache
