#include "storm_simulation/parallel_network.h"

#include "common/assert.h"

namespace bootcache {
namespace {

constexpr Duration kLoopbackLatency = 20us;
constexpr int kHandshakeRoundTripCount = 2;  // TCP and TLS.

// A message, or std::nullopt for a connection reset.
using Packet = std::optional<Message>;

bool has_block(const Packet& packet) {
  return packet && std::holds_alternative<BlockReply>(packet->body);
}

// Blocks have no content to compress. As in ReplyCompressor, the first reply with a block is raw if
// it is urgent; this takes every reply that waited for the array as the first.
Duration compute_link_time(const Packet& packet, const StormCosts& costs) {
  if (!has_block(packet)) return 0s;
  const auto& reply = std::get<BlockReply>(packet->body);
  return costs.get_block_link_time(!reply.is_urgent || reply.fetched.origin != BlockOrigin::kArray);
}

}  // namespace

struct ParallelNetwork::Host final : Network {
  // One end of a connection. Only the partition of `host` modifies it.
  struct End {
    Host* host = nullptr;
    End* remote_end = nullptr;
    ChannelHandler* handler = nullptr;  // Null before it is accepted and after it has closed.
    std::string listener_name;          // Set on a server's end until its first packet arrives.
    bool is_server = false;
    // These two keep the packets of each direction in order.
    TimePoint last_remote_arrival_time;
    TimePoint last_delivery_time;
  };
  using EndPointer = std::shared_ptr<End>;  // It owns both ends.

  struct EndChannel final : Channel {
    explicit EndChannel(EndPointer local_end) : end(std::move(local_end)) {}
    ~EndChannel() override {
      end->handler = nullptr;
      end->host->send_packet(end, std::nullopt);
    }

    std::size_t send_message(Message message) override {
      end->host->send_packet(end, std::move(message));
      return 0;
    }
    std::size_t get_unsent_message_count() override { return 0; }
    void promote_reply(std::uint64_t /*request_id*/) override {}
    ChannelActivity poll_activity() override {
      return std::exchange(polled_delivery_time, end->last_delivery_time) == end->last_delivery_time
                 ? ChannelActivity::kSilent
                 : ChannelActivity::kReceived;
    }
    bool is_acknowledged() override { return true; }

    EndPointer end;
    TimePoint polled_delivery_time;
  };

  struct Listener final : ChannelListener {
    Listener(Host& owner, std::string listener_name)
        : host(owner), name(std::move(listener_name)) {}
    ~Listener() override { host.accept_functions.erase(name); }

    Host& host;
    std::string name;
  };

  Host(ParallelNetwork& owner, ParallelClock::Partition& host_partition, HostCores& host_cores,
       HostLink& host_link)
      : network(owner),
        partition(host_partition),
        cores(host_cores),
        link(host_link),
        random(owner.hosts_.size()) {}

  std::unique_ptr<Channel> open_channel(const Endpoint& endpoint,
                                        ChannelHandler& handler) override {
    const auto* address = std::get_if<NetworkAddress>(&endpoint);
    const auto ends = std::make_shared<std::pair<End, End>>();
    auto& [client, server] = *ends;
    server = {.host = address != nullptr ? network.hosts_.at(address->host).get() : this,
              .remote_end = &client,
              .listener_name = to_string(endpoint),
              .is_server = true};
    client = {.host = this, .remote_end = &server, .handler = &handler};
    if (server.host != this) {
      client.last_remote_arrival_time =
          get_time() + kHandshakeRoundTripCount * costs.round_trip_time + costs.round_trip_time / 2;
    }
    const Duration network_delay = kHandshakeRoundTripCount * costs.round_trip_time;
    partition.get_loop().post_delayed_callback(network_delay,
                                               [end = EndPointer(ends, &client), network_delay] {
                                                 if (end->handler != nullptr)
                                                   end->handler->handle_open(network_delay);
                                               });
    return std::make_unique<EndChannel>(EndPointer(ends, &client));
  }

  Result<std::unique_ptr<ChannelListener>> start_listener(const Endpoint& endpoint,
                                                          AcceptFunction on_accept) override {
    BOOTCACHE_ASSERT(accept_functions.emplace(to_string(endpoint), std::move(on_accept)).second);
    return std::make_unique<Listener>(*this, to_string(endpoint));
  }

  std::vector<std::string> get_key_ids() override { return {}; }

  void send_packet(const EndPointer& end, Packet packet) {
    Host& destination = *end->remote_end->host;
    const TimePoint now = get_time();
    TimePoint arrival_time =
        now + (&destination == this ? kLoopbackLatency : costs.draw_latency(random));
    if (&destination != this) arrival_time += link.enqueue_send(compute_link_time(packet, costs));
    if (&destination != this && end->is_server) arrival_time += link.get_reply_delay();
    if (has_block(packet)) arrival_time += cores.enqueue_work(costs.block_send_time);
    end->last_remote_arrival_time = std::max(end->last_remote_arrival_time, arrival_time);
    partition.send_callback(
        destination.partition, end->last_remote_arrival_time - now,
        [remote_end = EndPointer(end, end->remote_end), packet = std::move(packet)]() mutable {
          remote_end->host->receive_packet(remote_end, std::move(packet));
        });
  }

  void receive_packet(const EndPointer& end, Packet packet) {
    const TimePoint now = get_time();
    TimePoint delivery_time = std::max(now, end->last_delivery_time + 1ns);
    if (end->remote_end->host != this)
      delivery_time =
          std::max(delivery_time, now + link.enqueue_receive(compute_link_time(packet, costs)));
    if (has_block(packet))
      delivery_time = std::max(delivery_time, now + cores.enqueue_work(costs.block_receive_time));
    end->last_delivery_time = delivery_time;
    if (delivery_time == now) return deliver_packet(end, std::move(packet));
    partition.get_loop().post_delayed_callback(delivery_time - now,
                                               [this, end, packet = std::move(packet)]() mutable {
                                                 deliver_packet(end, std::move(packet));
                                               });
  }

  void deliver_packet(const EndPointer& end, Packet packet) {
    if (!end->listener_name.empty()) {
      const auto listener = accept_functions.find(std::exchange(end->listener_name, {}));
      if (listener == accept_functions.end()) return send_packet(end, std::nullopt);
      end->handler = &listener->second(std::make_unique<EndChannel>(end));
    }
    if (end->handler == nullptr) return;
    if (packet) return end->handler->handle_message(std::move(*packet));
    std::exchange(end->handler, nullptr)
        ->handle_close({ErrorCode::kUnavailable, "connection reset"});
  }

  [[nodiscard]] TimePoint get_time() const { return partition.get_clock().get_time(); }

  ParallelNetwork& network;
  const StormCosts& costs = network.costs_;
  ParallelClock::Partition& partition;
  HostCores& cores;
  HostLink& link;
  bench::WorkloadRandom random;
  std::map<std::string, AcceptFunction> accept_functions;
};

ParallelNetwork::ParallelNetwork(const StormCosts& costs) : costs_(costs) {}

ParallelNetwork::~ParallelNetwork() = default;

Network& ParallelNetwork::add_host(const std::string& name, ParallelClock::Partition& partition,
                                   HostCores& cores, HostLink& link) {
  return *hosts_.emplace(name, std::make_unique<Host>(*this, partition, cores, link)).first->second;
}

}  // namespace bootcache
