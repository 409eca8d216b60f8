#pragma once

#include "cluster/peer/connection_probe.h"
#include "cluster/peer/handshake_queue.h"
#include "cluster/peer/peer_client.h"
#include "cluster/peer/silence_estimator.h"
#include "cluster/rpc/failover_timing.h"
#include "cluster/rpc/rpc_client.h"
#include "common/async/backoff.h"

namespace bootcache {

class Peer;

// What the peers of one process share.
struct PeerContext {
  Runtime runtime;
  Network& network;
  // Arranges calls of check_health until the peer unlinks itself.
  Function<void(Peer&)> monitor_peer;
  Function<bool(const Peer&)> is_last_healthy_member;
  Gauge& unhealthy_peer_count;
  Counter& failure_count;
  Counter& heartbeat_count;
  Counter& corrupt_block_count;
  CommonSilenceEstimator common_silence;
  TimePoint partition_end_time{};  // Until then, timeouts are shorter: a peer has just timed out.
  HandshakeQueue handshakes{runtime.loop};
};

// The requests to one node, and that node's health. journal/peer-health.md explains the rules.
class Peer final : public IntrusiveListHook,
                   private RpcClient::Observer,
                   private HandshakeQueue::Entry {
 public:
  using IntrusiveListHook::is_linked;
  using IntrusiveListHook::unlink;

  Peer(PeerContext& context, const NetworkAddress& address);

  // `request` is a FetchRequest or a CacheOnlyRequest for `expected_block`.
  Task<Result<FetchedBlock>> fetch_block(MessageBody request, BlockRequest expected_block,
                                         Demand& demand);
  Task<Result<std::string>> call_method(MethodCall call);

  [[nodiscard]] PeerHealth get_health() const;
  [[nodiscard]] bool may_answer_late() const;
  [[nodiscard]] bool has_backlog() const {
    return client_.has_direct_fetch_before(get_time() - kFailoverTarget);
  }

  // Queues a handshake if the peer is healthy and has no channel. Returns false if the peer has
  // failed or its channel is open.
  bool preconnect_channel();

  // Sends a heartbeat to a healthy peer, so that a failure shows before a request depends on it.
  void probe_health();

  void expect_silence(Duration duration);

  // Sends a heartbeat if one is due, and applies the timeouts. If the pending heartbeat is late
  // enough to suspect a failure, and a boot may be waiting, returns the time at which it was sent.
  // `elapsed_time` is the time since the previous call, without pauses of this process.
  std::optional<TimePoint> check_health(Duration elapsed_time);

  // A minute after its last request, a peer that is not a member loses its channel and its probes.
  void set_membership(bool is_member) { is_member_ = is_member; }

 private:
  enum class State {
    kHealthy,
    kDisconnected,  // It refuses or drops connections, or returns corrupt blocks.
    kSilent,        // A heartbeat timed out.
    kStalled,       // Its main loop hangs, or it is quarantined.
  };

  void request_channel(ReadClass read_class) override;
  void handle_connect(Duration network_delay) override;
  void handle_heartbeat(const HeartbeatReply& reply) override;
  void handle_server_stop() override;
  void handle_disconnect(const Error& error) override;
  void start_handshake() override;
  bool is_acknowledged() override { return client_.is_acknowledged(); }

  void request_handshake(HandshakePriority priority);
  void cancel_queued_handshake() { HandshakeQueue::Hook::unlink(); }
  void finish_failed_handshake();
  void close_channel(const Error& error);
  void close_channel_if_idle();
  Task<> wait_for_preconnect(Demand& demand);
  void apply_reply_deadline(Duration elapsed_time);
  // Returns true if the node answers on a new connection, and the silent one has been closed.
  bool replace_lossy_channel();
  Status admit_request();
  Result<FetchedBlock> verify_reply(MessageBody body, const BlockRequest& expected_block);
  [[nodiscard]] bool is_heartbeat_due() const;
  void send_heartbeat(HandshakePriority priority);
  void end_silence();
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
  std::optional<TimePoint> handshake_start_time_;  // While a handshake is pending.
  bool has_handshake_failed_ = false;

  TimePoint heartbeat_time_;
  // Grows by kHealthCheckInterval per check, so it excludes time in which this process did not run.
  Duration silence_{};
  Duration unanswered_duration_{};  // Unlike silence_, it includes the backlog of this process.
  SilenceEstimator usual_silence_;

  std::optional<TimePoint> late_reply_time_;
  std::optional<ConnectionProbe> connection_probe_;  // During a silence.
  Duration probed_silence_{};  // The last silence_ before that probe succeeded.
  std::uint64_t replacement_count_ = 0;
  std::uint64_t replacement_count_at_block_ = 0;  // At the last intact block.
  TimePoint restart_deadline_;  // Until then, a node that refuses connections has not failed.
  TimePoint failure_time_;
  std::uint64_t connect_count_ = 0;
  std::optional<TimePoint> block_time_;  // Of the last intact block.
  std::uint64_t received_block_count_ = 0;
  int consecutive_corrupt_count_ = 0;
  int remaining_probe_attempts_ = 0;  // Like a request, probe_health gets two connections.
  int recent_failure_count_ = 0;
  TimePoint readmission_time_;
  TimePoint retry_time_;           // In kDisconnected, the earliest next connection attempt.
  TimePoint quarantine_end_time_;  // The earliest readmission.
  Backoff quarantine_backoff_;
  Backoff probe_backoff_;
  Backoff reconnect_backoff_;
  Timer timer_;  // Probes a failed peer, or closes the idle channel of a healthy one.
  RpcClient client_;
};

}  // namespace bootcache
