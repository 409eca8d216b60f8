#include "support/simulated_network.h"

#include <list>
#include <map>
#include <set>

#include "common/async/callback_scope.h"

namespace bootcache {
namespace {

constexpr Duration kLoopbackLatency = 20us;
constexpr Duration kRetransmissionTimeout = 200ms;
// The TCP and TLS handshakes take two round trips.
constexpr int kHandshakeLatencyCount = 4;

struct HostLinks {
  std::uint64_t partition_id = 0;
  bool is_isolated = false;
  Duration send_delay{};
  SiteLink* site_link = nullptr;
  std::set<const HostLinks*> blocked_destinations;
  TimePoint send_link_idle_time;
  TimePoint receive_link_idle_time;
  TimePoint cpu_idle_time;

  [[nodiscard]] bool can_reach(const HostLinks& destination) const {
    return this == &destination ||
           (!is_isolated && !destination.is_isolated && partition_id == destination.partition_id &&
            !blocked_destinations.contains(&destination));
  }
};

// A message, or the error that closes the channel.
using Packet = Result<Message>;

// The request_id of the first packet in each direction, which stands for the handshake.
constexpr std::uint64_t kHandshakeRequestId = UINT64_MAX;

Packet make_handshake_packet() { return Message{kHandshakeRequestId, HeartbeatRequest{}}; }

// One end of a channel. It outlives its Channel while a partition holds back its packets.
struct ChannelEnd : IntrusiveListHook, std::enable_shared_from_this<ChannelEnd> {
  SimulatedEventLoop* loop = nullptr;  // Null once this end has closed.
  ChannelHandler* handler = nullptr;
  HostLinks* host = nullptr;
  HostLinks* remote_host = nullptr;
  std::weak_ptr<ChannelEnd> remote_end;
  std::string listener_name;  // Set until the connection request has left.
  std::list<Packet> held_packets;
  std::list<Packet> incoming_packets;
  std::size_t arrived_packet_count = 0;
  TimePoint last_arrival_time;
  bool has_received = false;
  Callback handle_handshake;  // Runs when the handshake packet is delivered.

  void schedule_arrival(Packet packet, Duration delay) {
    if (loop == nullptr) return;
    last_arrival_time = std::max(last_arrival_time, loop->get_time() + delay);
    incoming_packets.push_back(std::move(packet));
    loop->post_delayed_callback(last_arrival_time - loop->get_time(),
                                [weak_end = weak_from_this()] {
                                  if (const auto end = weak_end.lock()) {
                                    ++end->arrived_packet_count;
                                    end->deliver_packets();
                                  }
                                });
  }

  void deliver_packets() {
    for (; arrived_packet_count > 0 && handler != nullptr; --arrived_packet_count) {
      Packet packet = std::move(incoming_packets.front());
      incoming_packets.pop_front();
      has_received = true;
      if (packet && packet->request_id == kHandshakeRequestId) {
        handle_handshake();
      } else if (packet) {
        handler->handle_message(packet.take_value());
      } else {
        loop = nullptr;
        std::exchange(handler, nullptr)->handle_close(packet.error());
      }
    }
  }
};

Packet make_reset_packet() { return make_error(ErrorCode::kUnavailable, "connection reset"); }

class SimulatedListener;

}  // namespace

struct SimulatedNetwork::State {
  std::shared_ptr<ChannelEnd> create_end(SimulatedEventLoop& loop, HostLinks& host,
                                         HostLinks& remote_host) {
    auto end = std::make_shared<ChannelEnd>();
    end->loop = &loop;
    end->host = &host;
    end->remote_host = &remote_host;
    ends.push_back(*end);
    return end;
  }

  void send_packet(ChannelEnd& end, Packet packet) {
    if (end.host->can_reach(*end.remote_host)) return transmit_packet(end, std::move(packet));
    if (end.held_packets.empty()) blocked_ends.push_back(end.shared_from_this());
    end.held_packets.push_back(std::move(packet));
  }

  void release_held_packets() {
    for (const auto& end : std::exchange(blocked_ends, {})) {
      for (Packet& packet : std::exchange(end->held_packets, {})) {
        send_packet(*end, std::move(packet));
      }
    }
  }

  void connect_end(ChannelEnd& end);

  void transmit_packet(ChannelEnd& end, Packet packet) {
    if (!end.listener_name.empty() && end.loop != nullptr) connect_end(end);
    const auto remote_end = end.remote_end.lock();
    if (!remote_end) return;
    if (end.host == end.remote_host) {
      return remote_end->schedule_arrival(std::move(packet), kLoopbackLatency);
    }
    if (draw_fault(conditions.reset_probability, statistics.reset_count)) {
      end.schedule_arrival(make_reset_packet(), conditions.latency);
      packet = make_reset_packet();
    }
    Duration delay = draw_delay() + end.host->send_delay + reserve_cpu(end, packet);
    if (end.host->site_link != end.remote_host->site_link) delay += reserve_site_links(end, packet);
    if (auto* reply = packet ? std::get_if<BlockReply>(&packet->body) : nullptr) {
      Block& block = reply->fetched.block;
      delay += reserve_links(end, block.get_bytes().size());
      if (draw_fault(conditions.corruption_probability, statistics.corruption_count)) {
        Buffer buffer = Buffer::copy_bytes(block.get_bytes());
        buffer.get_mutable_bytes()[random() % block.get_bytes().size()] ^= std::byte{1};
        block = Block(std::move(buffer));
      }
    }
    remote_end->schedule_arrival(std::move(packet), delay);
  }

  bool draw_fault(double probability, std::uint64_t& fault_count) {
    if (probability == 0 || !std::bernoulli_distribution(probability)(random)) return false;
    ++fault_count;
    return true;
  }

  Duration draw_delay() {
    Duration delay = conditions.latency;
    if (conditions.jitter > 0s) delay += Duration(random() % conditions.jitter.count());
    for (Duration timeout = kRetransmissionTimeout;
         timeout < 1min && draw_fault(conditions.loss_probability, statistics.loss_count);
         timeout *= 2) {
      delay += timeout;
    }
    return delay;
  }

  // Returns the time until the links of both hosts have carried `size_bytes`.
  Duration reserve_links(const ChannelEnd& end, std::size_t size_bytes) const {
    const TimePoint now = clock.get_time();
    const auto reserve_link = [&](TimePoint& idle_time) {
      idle_time = std::max(idle_time, now) + from_seconds(size_bytes / conditions.bytes_per_second);
      return idle_time - now;
    };
    return std::max(reserve_link(end.host->send_link_idle_time),
                    reserve_link(end.remote_host->receive_link_idle_time));
  }

  // Returns the time until the links between the sites of both hosts have carried `packet`.
  Duration reserve_site_links(const ChannelEnd& end, const Packet& packet) const {
    const int block_count = packet && std::holds_alternative<BlockReply>(packet->body) ? 1 : 0;
    Duration delay{};
    if (SiteLink* link = end.host->site_link) {
      link->sent_block_count += block_count;
      delay += link->latency;
    }
    if (SiteLink* link = end.remote_host->site_link) {
      link->received_block_count += block_count;
      link->idle_time = std::max(link->idle_time, clock.get_time()) +
                        from_seconds(block_count * kBlockSize / link->bytes_per_second);
      delay += link->idle_time - clock.get_time() + link->latency;
    }
    return delay;
  }

  // Returns the time until the receiver's CPU gets to `packet`.
  Duration reserve_cpu(const ChannelEnd& end, const Packet& packet) const {
    const TimePoint now = clock.get_time();
    TimePoint& idle_time = end.remote_host->cpu_idle_time;
    idle_time = std::max(idle_time, now) + conditions.message_cpu_time;
    if (packet && packet->request_id == kHandshakeRequestId)
      idle_time += conditions.handshake_cpu_time;
    return idle_time - now;
  }

  SimulatedClock& clock;
  Random random;
  NetworkConditions conditions{};
  NetworkStatistics statistics{};
  std::uint64_t last_partition_id = 0;
  std::map<std::string, HostLinks> hosts{};
  std::map<std::string, SimulatedListener*> listeners{};
  IntrusiveList<ChannelEnd> ends{};
  std::vector<std::shared_ptr<ChannelEnd>> blocked_ends{};
};

namespace {

using State = SimulatedNetwork::State;

class SimulatedChannel final : public Channel {
 public:
  SimulatedChannel(State& state, std::shared_ptr<ChannelEnd> end)
      : state_(state), end_(std::move(end)) {}

  ~SimulatedChannel() override {
    end_->loop = nullptr;
    end_->handler = nullptr;
    state_.send_packet(*end_, make_reset_packet());
  }

  std::size_t send_message(Message message) override {
    ++state_.statistics.message_count;
    if (std::holds_alternative<HeartbeatRequest>(message.body)) ++state_.statistics.heartbeat_count;
    if (std::holds_alternative<MethodRequest>(message.body)) ++state_.statistics.method_call_count;
    state_.send_packet(*end_, std::move(message));
    return get_unsent_message_count();
  }

  std::size_t get_unsent_message_count() override { return end_->held_packets.size(); }

  void promote_reply(std::uint64_t /*request_id*/) override {}

  ChannelActivity poll_activity() override {
    if (std::exchange(end_->has_received, false)) return ChannelActivity::kReceived;
    return end_->host->cpu_idle_time > state_.clock.get_time() ? ChannelActivity::kLocalBacklog
                                                               : ChannelActivity::kSilent;
  }

  bool is_acknowledged() override {
    return !end_->remote_end.expired() && end_->host->can_reach(*end_->remote_host) &&
           end_->remote_host->can_reach(*end_->host);
  }

  ChannelEnd& get_end() { return *end_; }

 private:
  State& state_;
  std::shared_ptr<ChannelEnd> end_;
};

class SimulatedListener final : public ChannelListener {
 public:
  SimulatedListener(State& state, SimulatedEventLoop& loop, std::string name,
                    AcceptFunction on_accept)
      : state_(state),
        loop_(loop),
        name_(std::move(name)),
        on_accept_(std::move(on_accept)),
        callbacks_(loop) {
    state_.listeners[name_] = this;
  }

  ~SimulatedListener() override { state_.listeners.erase(name_); }

  void add_client(ChannelEnd& client_end) {
    const auto end = state_.create_end(loop_, *client_end.remote_host, *client_end.host);
    end->remote_end = client_end.weak_from_this();
    client_end.remote_end = end;
    end->handle_handshake = [&state = state_, &end = *end] {
      state.send_packet(end, make_handshake_packet());
    };
    if (end->host != end->remote_host) {
      end->last_arrival_time =
          loop_.get_time() + (kHandshakeLatencyCount + 1) * state_.conditions.latency;
    }
    backlog_.push_back(std::make_unique<SimulatedChannel>(state_, end));
    callbacks_.post_callback([this] { accept_channel(); });
  }

 private:
  void accept_channel() {
    ChannelEnd& end = backlog_.front()->get_end();
    end.handler = &on_accept_(std::move(backlog_.front()));
    backlog_.pop_front();
    end.deliver_packets();
  }

  State& state_;
  SimulatedEventLoop& loop_;
  std::string name_;
  AcceptFunction on_accept_;
  std::list<std::unique_ptr<SimulatedChannel>> backlog_;
  CallbackScope callbacks_;
};

class ProcessNetwork final : public Network {
 public:
  ProcessNetwork(State& state, SimulatedEventLoop& loop, std::string host)
      : state_(state), loop_(loop), host_(std::move(host)) {}

  std::unique_ptr<Channel> open_channel(const Endpoint& endpoint,
                                        ChannelHandler& handler) override {
    const auto* address = std::get_if<NetworkAddress>(&endpoint);
    auto end = state_.create_end(loop_, state_.hosts[host_],
                                 state_.hosts[address != nullptr ? address->host : host_]);
    end->handler = &handler;
    end->listener_name = get_listener_name(endpoint);
    ++state_.statistics.channel_count;
    ++state_.statistics.channel_counts_by_client[&loop_];
    end->handle_handshake = [&state = state_, &end = *end] {
      const bool is_local = end.host == end.remote_host;
      end.handler->handle_open(is_local ? 0s
                                        : (kHandshakeLatencyCount + 2) * state.conditions.latency);
    };
    state_.send_packet(*end, make_handshake_packet());
    return std::make_unique<SimulatedChannel>(state_, std::move(end));
  }

  Result<std::unique_ptr<ChannelListener>> start_listener(const Endpoint& endpoint,
                                                          AcceptFunction on_accept) override {
    std::string name = get_listener_name(endpoint);
    if (state_.listeners.contains(name)) {
      return make_system_error(EADDRINUSE, "cannot listen on " + name);
    }
    return std::make_unique<SimulatedListener>(state_, loop_, std::move(name),
                                               std::move(on_accept));
  }

  std::vector<std::string> get_key_ids() override { return {}; }

 private:
  [[nodiscard]] std::string get_listener_name(const Endpoint& endpoint) const {
    return (std::holds_alternative<LocalAddress>(endpoint) ? host_ + ":" : "") +
           to_string(endpoint);
  }

  State& state_;
  SimulatedEventLoop& loop_;
  std::string host_;
};

}  // namespace

void SimulatedNetwork::State::connect_end(ChannelEnd& end) {
  const auto listener = listeners.find(std::exchange(end.listener_name, {}));
  if (listener != listeners.end()) return listener->second->add_client(end);
  if (!end.remote_host->can_reach(*end.host)) return;
  end.schedule_arrival(make_system_error(ECONNREFUSED, "cannot connect"), 2 * conditions.latency);
}

SimulatedNetwork::SimulatedNetwork(SimulatedClock& clock, std::uint64_t seed)
    : state_(std::make_unique<State>(clock, Random(seed))) {}

SimulatedNetwork::~SimulatedNetwork() = default;

std::unique_ptr<Network> SimulatedNetwork::attach_process(SimulatedEventLoop& loop,
                                                          const std::string& host) {
  return std::make_unique<ProcessNetwork>(*state_, loop, host);
}

void SimulatedNetwork::set_conditions(const NetworkConditions& conditions) {
  state_->conditions = conditions;
}

void SimulatedNetwork::set_send_delay(const std::string& host, Duration delay) {
  state_->hosts[host].send_delay = delay;
}

void SimulatedNetwork::set_site_link(const std::string& host, SiteLink* link) {
  state_->hosts[host].site_link = link;
}

void SimulatedNetwork::set_path_blocked(const std::string& source_host,
                                        const std::string& destination_host, bool is_blocked) {
  auto& blocked_destinations = state_->hosts[source_host].blocked_destinations;
  if (is_blocked) {
    blocked_destinations.insert(&state_->hosts[destination_host]);
  } else {
    blocked_destinations.erase(&state_->hosts[destination_host]);
    state_->release_held_packets();
  }
}

void SimulatedNetwork::set_host_isolated(const std::string& host, bool is_isolated) {
  state_->hosts[host].is_isolated = is_isolated;
  if (!is_isolated) state_->release_held_packets();
}

void SimulatedNetwork::partition_hosts(const std::vector<std::string>& hosts) {
  ++state_->last_partition_id;
  for (const std::string& host : hosts)
    state_->hosts[host].partition_id = state_->last_partition_id;
  state_->release_held_packets();
}

void SimulatedNetwork::heal_partitions() {
  for (auto& [name, host] : state_->hosts) {
    host.partition_id = 0;
    host.is_isolated = false;
    host.blocked_destinations.clear();
  }
  state_->release_held_packets();
}

void SimulatedNetwork::reset_channels(const std::string& host) {
  const HostLinks* target = &state_->hosts[host];
  for (ChannelEnd& end : state_->ends) {
    if (end.host != target && end.remote_host != target) continue;
    ++state_->statistics.reset_count;
    end.schedule_arrival(make_reset_packet(), 0s);
  }
}

const NetworkStatistics& SimulatedNetwork::get_statistics() const { return state_->statistics; }

}  // namespace bootcache
