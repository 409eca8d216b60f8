#include "cluster/peer/peer_client.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include "cluster/peer/peer.h"
#include "common/async/async.h"
#include "common/token_bucket.h"

namespace bootcache {
namespace {

// When a whole site starts, some agents precede some nodes.
constexpr Duration kMinConnectRetryDelay = 1s;
constexpr Duration kMaxConnectRetryDelay = 16s;
constexpr Duration kConnectRetryDuration = 1min;

// A longer time between two health checks was a pause of this process.
constexpr Duration kMaxHealthCheckGap = 500ms;

// Limits probe_members, because the overload that makes one heartbeat late would otherwise grow
// with the square of the cluster's size.
constexpr double kProbeHeartbeatsPerSecond = 500;
constexpr int kMaxProbeBurstCount = 3;

struct AddressHash {
  std::size_t operator()(const NetworkAddress& address) const {
    return compute_checksum(to_bytes(address.host), address.port);
  }
};

class MonitoredPeerClient final : public PeerClient {
 public:
  MonitoredPeerClient(Runtime runtime, Network& network)
      : loop_(runtime.loop),
        context_{
            .runtime = runtime,
            .network = network,
            .monitor_peer = [this](Peer& peer) { monitor_peer(peer); },
            .is_last_healthy_member =
                [this](const Peer& peer) { return is_last_healthy_member(peer); },
            .unhealthy_peer_count = runtime.metrics.add_gauge(
                "bootcache_peer_unhealthy_nodes", "Nodes that this daemon currently avoids."),
            .failure_count = runtime.metrics.add_counter(
                "bootcache_peer_failures_total",
                "Times that a node became unhealthy: it crashed, paused, hung or was cut off."),
            .heartbeat_count = runtime.metrics.add_counter("bootcache_peer_heartbeats_total",
                                                           "Heartbeats sent to nodes."),
            .corrupt_block_count = runtime.metrics.add_counter(
                "bootcache_peer_corrupt_blocks_total",
                "Blocks from nodes that did not match their fingerprint. Suspect faulty memory.")} {
  }

  Task<Result<FetchedBlock>> fetch_block(NetworkAddress address, BlockRequest request,
                                         Demand& demand) override {
    return get_peer(address).fetch_block(FetchRequest{.block = request}, request, demand);
  }

  Task<Result<FetchedBlock>> fetch_cached_block(NetworkAddress address, Fingerprint fingerprint,
                                                ReadClass read_class) override {
    Demand demand({.read_class = read_class});
    co_return co_await get_peer(address).fetch_block(CacheOnlyRequest{fingerprint, read_class},
                                                     {.fingerprint = fingerprint}, demand);
  }

  Task<Result<std::string>> call_method(NetworkAddress address, MethodCall call) override {
    return get_peer(address).call_method(std::move(call));
  }

  [[nodiscard]] PeerHealth get_health(const NetworkAddress& address) const override {
    const auto entry = peers_.find(address);
    return entry == peers_.end() ? PeerHealth::kHealthy : entry->second->get_health();
  }

  [[nodiscard]] bool may_answer_late(const NetworkAddress& address) const override {
    const auto entry = peers_.find(address);
    return entry != peers_.end() && entry->second->may_answer_late();
  }

  [[nodiscard]] bool has_backlog(const NetworkAddress& address) const override {
    const auto entry = peers_.find(address);
    return entry != peers_.end() && entry->second->has_backlog();
  }

  void set_members(std::vector<NetworkAddress> addresses) override {
    for (Peer* peer : std::exchange(members_, {})) peer->set_membership(false);
    for (const NetworkAddress& address : addresses) {
      members_.emplace_back(&get_peer(address))->set_membership(true);
    }
    // Processes must not all connect to the same node at the same time.
    std::ranges::shuffle(members_, context_.runtime.random);
  }

  void connect_members() override {
    connect_scope_.cancel_tasks();
    connect_scope_.spawn_task(connect_with_retries());
  }

  void probe_members() override {
    const TimePoint now = loop_.get_time();
    const double max_debt = (kMaxProbeBurstCount - 1.0) * members_.size();
    if (now - probe_time_ < kHealthCheckInterval || probe_bucket_.get_token_count(now) < -max_debt)
      return;
    probe_time_ = now;
    probe_bucket_.take_tokens(members_.size(), now);
    for (Peer* peer : members_) peer->probe_health();
  }

  void probe_node(const NetworkAddress& address) override { get_peer(address).probe_health(); }

  void expect_silence(const NetworkAddress& address, Duration duration) override {
    get_peer(address).expect_silence(duration);
  }

 private:
  Peer& get_peer(const NetworkAddress& address) {
    std::unique_ptr<Peer>& peer = peers_[address];
    if (!peer) peer = std::make_unique<Peer>(context_, address);
    return *peer;
  }

  Task<> connect_with_retries() {
    Backoff backoff(kMinConnectRetryDelay, kMaxConnectRetryDelay);
    const TimePoint deadline = loop_.get_time() + kConnectRetryDuration;
    while (preconnect_members() && loop_.get_time() < deadline)
      co_await sleep_for(loop_, backoff.take_next_delay(context_.runtime.random));
  }

  // Returns whether any channel was missing, or may still fail in its handshake.
  bool preconnect_members() {
    bool needs_retry = false;
    for (Peer* peer : members_) needs_retry |= peer->preconnect_channel();
    return needs_retry;
  }

  [[nodiscard]] bool is_last_healthy_member(const Peer& peer) const {
    return std::ranges::all_of(members_, [&](const Peer* member) {
      return member == &peer || member->get_health() != PeerHealth::kHealthy;
    });
  }

  void monitor_peer(Peer& peer) {
    monitored_peers_.push_back(peer);
    if (!check_timer_) schedule_check();
  }

  void schedule_check() {
    check_timer_ = loop_.start_timer(kHealthCheckInterval, [this, start_time = loop_.get_time()] {
      const Duration elapsed_time = loop_.get_time() - start_time;
      // A stalled host can lose packets, and TCP's backoff then prolongs the silence by up to the
      // stall's duration. This makes every timeout 1.5 times that duration.
      if (elapsed_time > kMaxHealthCheckGap && elapsed_time <= kMaxHeartbeatTimeout)
        context_.common_silence.add_local_sample(elapsed_time / 2, loop_.get_time());
      check_peers(std::min(elapsed_time, kMaxHealthCheckGap));
    });
  }

  void check_peers(Duration elapsed_time) {
    bool is_probe_needed = false;
    for (auto next = monitored_peers_.begin(); next != monitored_peers_.end();) {
      const std::optional<TimePoint> late_heartbeat_time = (next++)->check_health(elapsed_time);
      // A probe that is no older than the heartbeat covers whatever has delayed that heartbeat.
      if (late_heartbeat_time > probe_time_) is_probe_needed = true;
    }
    if (is_probe_needed) probe_members();
    check_timer_.reset();
    if (!monitored_peers_.empty()) schedule_check();
  }

  EventLoop& loop_;
  PeerContext context_;
  boost::unordered_flat_map<NetworkAddress, std::unique_ptr<Peer>, AddressHash> peers_;
  std::vector<Peer*> members_;
  // Those with a pending request or heartbeat. One timer serves all, and none runs while idle.
  IntrusiveList<Peer> monitored_peers_;
  TimePoint probe_time_;
  TokenBucket probe_bucket_{
      {.tokens_per_second = kProbeHeartbeatsPerSecond, .max_debt = TokenBucket::kUnlimitedDebt}};
  Timer check_timer_;
  TaskScope connect_scope_;
};

}  // namespace

std::unique_ptr<PeerClient> make_peer_client(Runtime runtime, Network& network) {
  return std::make_unique<MonitoredPeerClient>(runtime, network);
}

}  // namespace bootcache
