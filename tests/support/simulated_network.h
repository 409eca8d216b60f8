#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "cluster/transport/network.h"
#include "support/simulated_event_loop.h"

namespace bootcache {

// They apply to messages between different hosts.
struct NetworkConditions {
  Duration latency = 100us;  // One way.
  Duration jitter{};         // A uniform extra delay of up to this much.
  // Of each host's link, in each direction. Blocks queue for it; small messages do not.
  double bytes_per_second = 1.25e9;
  // Per message. As in TCP, a loss delays the channel by a retransmission timeout.
  double loss_probability = 0;
  double reset_probability = 0;
  // Per block: one bit is flipped, as by faulty memory in the sender.
  double corruption_probability = 0;
  // What a handshake costs each of its hosts. A host does this work in order, even for a channel
  // that has closed, and receives no message until it is done.
  Duration handshake_cpu_time{};
  Duration message_cpu_time{};  // Likewise, what any message costs its receiver.
};

// The link of a remote site. Every message to the site from outside it waits in one queue.
struct SiteLink {
  Duration latency{};  // One way.
  double bytes_per_second = 25e6;
  TimePoint idle_time{};
  std::uint64_t received_block_count = 0;
  std::uint64_t sent_block_count = 0;
};

struct NetworkStatistics {
  std::uint64_t channel_count = 0;
  std::map<const EventLoop*, std::uint64_t> channel_counts_by_client;
  std::uint64_t message_count = 0;
  std::uint64_t heartbeat_count = 0;
  std::uint64_t method_call_count = 0;
  std::uint64_t loss_count = 0;
  std::uint64_t reset_count = 0;
  std::uint64_t corruption_count = 0;
};

// The network between simulated processes. It passes messages without encoding them, so a Block is
// neither copied nor hashed. Each channel is first in, first out. Deterministic for a given seed.
//
// To pause a process, pause its loop. To crash it, destroy its components, which resets their
// channels; isolate its host first to lose the resets too, as in a power loss.
class SimulatedNetwork {
 public:
  explicit SimulatedNetwork(SimulatedClock& clock, std::uint64_t seed = 1);
  ~SimulatedNetwork();

  // Returns the Network of a process on `host`, which is NetworkAddress::host of its listeners.
  // This object and `loop` outlive the result and its channels.
  std::unique_ptr<Network> attach_process(SimulatedEventLoop& loop, const std::string& host);

  void set_conditions(const NetworkConditions& conditions);
  // Adds `delay` to every message from `host` to another host.
  void set_send_delay(const std::string& host, Duration delay);

  // `link` outlives the network. Null is for the main site.
  void set_site_link(const std::string& host, SiteLink* link);

  // Holds back what `source_host` sends to `destination_host`, but not the reverse direction.
  // Held messages arrive once the path is open again.
  void set_path_blocked(const std::string& source_host, const std::string& destination_host,
                        bool is_blocked);
  // Blocks both directions between `host` and all other hosts.
  void set_host_isolated(const std::string& host, bool is_isolated);
  // Blocks both directions between `hosts` and all other hosts.
  void partition_hosts(const std::vector<std::string>& hosts);
  // Opens every path.
  void heal_partitions();

  // Both ends of every channel to or from `host` see a connection reset.
  void reset_channels(const std::string& host);

  [[nodiscard]] const NetworkStatistics& get_statistics() const;

  struct State;

 private:
  std::unique_ptr<State> state_;
};

}  // namespace bootcache
