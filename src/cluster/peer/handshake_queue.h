#pragma once

#include <array>
#include <optional>
#include <vector>

#include "common/async/event_loop.h"
#include "common/async/wait_queue.h"
#include "common/intrusive_list.h"

namespace bootcache {

// Why a channel is opened, from most to least urgent.
enum class HandshakePriority {
  kDemand,  // A desktop or a command waits for a request.
  kPrefetch,
  kProbe,
  kPreconnect,  // PeerClient::connect_members.
  kWarmUp,
  kRetry,  // The peer has failed, and no request waits for it.
};

// Decides when each outgoing handshake of a process starts, and never ends one. All obey one limit.
// All but kDemand are also paced by the queueing delay of the last handshake, so overloaded hosts
// get fewer of them. See journal/mass-restart.md.
class HandshakeQueue {
 public:
  // The tag lets an Entry be in an IntrusiveList as well.
  using Hook =
      boost::intrusive::list_base_hook<boost::intrusive::tag<HandshakeQueue>,
                                       boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

  // A peer, as the queue sees it. No loop callback may run between its destruction and the queue's.
  class Entry : public Hook {
   public:
    virtual ~Entry() = default;

   private:
    friend class HandshakeQueue;

    // Opens the channel. The peer later calls finish_handshake.
    virtual void start_handshake() = 0;
    // See Channel::is_acknowledged.
    virtual bool is_acknowledged() = 0;

    HandshakePriority priority_{};
  };

  explicit HandshakeQueue(EventLoop& loop) : loop_(loop), preconnect_end_(loop) {}

  // Queues `entry`, or raises its priority. Its handshake may start within this call.
  void request_handshake(Entry& entry, HandshakePriority priority);

  // `queueing_delay` is the handshake's duration outside the network, or nullopt after a failure.
  void finish_handshake(Entry& entry, std::optional<Duration> queueing_delay);

  // While this is true, background work waits for get_preconnect_end().
  [[nodiscard]] bool is_preconnecting() const;
  WaitQueue& get_preconnect_end() { return preconnect_end_; }

 private:
  using EntryList = boost::intrusive::list<Entry, boost::intrusive::base_hook<Hook>,
                                           boost::intrusive::constant_time_size<false>>;

  struct Slot {
    Entry* entry;
    TimePoint start_time;
  };

  void start_handshakes();
  // Returns when a handshake of `priority` may start, unless another one finishes earlier.
  TimePoint compute_start_time(HandshakePriority priority);

  EventLoop& loop_;
  std::array<EntryList, static_cast<std::size_t>(HandshakePriority::kRetry) + 1> queues_;
  std::vector<Slot> slots_;  // Oldest first.
  Duration queueing_delay_{};
  TimePoint last_start_time_;
  TimePoint retry_failure_time_;
  WaitQueue preconnect_end_;
  Timer timer_;
};

}  // namespace bootcache
