#pragma once

#include "cluster/peer_client.h"
#include "cluster/rpc/rpc_client.h"
#include "cluster/silence_estimator.h"
#include "common/async/backoff.h"

namespace bootcache {

class Peer;

// The interval between calls of Peer::check_health.
inline constexpr Duration kHealthCheckInterval = 50ms;

// What the peers of one process share.
struct PeerContext {
  Runtime runtime;
  Network& network;
  ArrayCheck has_array_answered_since;
  // Arranges calls of check_health until the peer unlinks itself.
  Function<void(Peer&)> monitor_peer;
  Gauge& unhealthy_peer_count;
  Counter& failure_count;
  Counter& corrupt_block_count;
  CommonSilenceEstimator common_silence;
};

// The requests to one node, and that node's health. journal/peer-health.md explains the rules.
class Peer final : public IntrusiveListHook, private RpcClient::Observer {
 public:
  Peer(PeerContext& context, const NetworkAddress& address);

  // `request` is a FetchRequest or a CacheOnlyRequest for `expected_block`.
  Task<Result<FetchedBlock>> fetch_block(MessageBody request, BlockRequest expected_block,
                                         Demand& demand);
  Task<Result<std::string>> call_method(MethodCall call);

  [[nodiscard]] PeerHealth get_health() const;

  // Returns false, and does nothing, if the peer has a channel or has failed. Otherwise it also
  // sends a heartbeat without a timeout, whose reply shows the end of the handshake.
  bool try_open_channel();
  [[nodiscard]] bool is_heartbeat_pending() const { return client_.is_heartbeat_pending(); }

  // Sends a heartbeat to a healthy peer, so that a failure shows before a request depends on it.
  void probe_health();

  void expect_silence(Duration duration);

  // Sends a heartbeat if one is due, and applies the timeout. If the pending heartbeat is late
  // enough to suspect a failure, and a boot may be waiting, returns the time at which it was sent.
  std::optional<TimePoint> check_health();

  // Background probes of a failed peer that is not a member end a minute after its last request.
  void set_membership(bool is_member) { is_member_ = is_member; }

 private:
  enum class State {
    kHealthy,
    kDisconnected,  // It refuses or drops connections, or returns corrupt blocks.
    kSilent,        // A heartbeat timed out.
    kStalled,       // Its I/O hangs although the array answers others.
  };

  // What heartbeats have reported about the current stall. It outlives a connection.
  struct Stall {
    TimePoint first_report_time;
    TimePoint last_report_time;
    Duration duration{};
  };

  void handle_heartbeat(const HeartbeatReply& reply) override;
  void handle_disconnect(const Error& error) override;

  Status admit_request();
  Result<FetchedBlock> verify_reply(MessageBody body, const BlockRequest& expected_block);
  [[nodiscard]] bool is_heartbeat_due() const;
  void send_heartbeat();
  void end_silence();
  void record_stall(Duration stall_duration);
  // Returns true if it has marked the peer as kStalled.
  bool check_stall();
  void mark_failed(State state, const Error& error);
  void mark_disconnected(const Error& error);
  void mark_healthy();
  void schedule_probe(Duration delay);
  void probe_failed_peer();
  [[nodiscard]] TimePoint get_time() const { return context_.runtime.loop.get_time(); }
  [[nodiscard]] std::string get_name() const { return to_string(client_.get_endpoint()); }

  PeerContext& context_;
  State state_ = State::kHealthy;
  bool is_member_ = false;
  Error failure_{};  // Why the state is not kHealthy.
  TimePoint request_time_;

  TimePoint heartbeat_time_;
  Duration min_timeout_{};  // Of the pending heartbeat.
  // Grows by kHealthCheckInterval per check, so it excludes time in which this process did not run.
  Duration silence_{};
  SilenceEstimator usual_silence_;
  std::optional<Stall> stall_;

  int consecutive_corrupt_count_ = 0;
  int remaining_probe_attempts_ = 0;  // Like a request, probe_health gets two connections.
  int recent_failure_count_ = 0;
  TimePoint readmission_time_;
  TimePoint retry_time_;  // In kDisconnected, the earliest next connection attempt.
  Backoff probe_backoff_;
  Timer probe_timer_;
  RpcClient client_;
};

}  // namespace bootcache
