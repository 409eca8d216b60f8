#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>

#include "cluster/rpc/rpc.h"
#include "common/async/callback_scope.h"
#include "common/async/future.h"

namespace bootcache {

// Fetches beyond this number use reserved slots, so that those of a hung source delay no others.
inline constexpr std::size_t kSharedRequestSlotCount = kMaxOutstandingRequests - 32;

// Multiplexes requests to one endpoint over one channel, which its observer, if any, opens.
// Requests beyond kMaxOutstandingRequests wait here, and background requests may take only half of
// that limit. The last slots are for cache-only requests, and versions and methods that have few.
// It has no retries and no heartbeat timeout; see Peer. It must outlive its tasks.
class RpcClient final : private ChannelHandler {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;

    // A request of class `read_class` waits for a call of open_channel.
    virtual void request_channel(ReadClass read_class) = 0;
    // See ChannelHandler::handle_open.
    virtual void handle_connect(Duration network_delay) = 0;
    virtual void handle_heartbeat(const HeartbeatReply& reply) = 0;
    // The server has announced an orderly stop. handle_disconnect follows.
    virtual void handle_server_stop() {}
    // The channel has closed, and its requests have failed with `error`.
    virtual void handle_disconnect(const Error& error) = 0;
  };

  RpcClient(EventLoop& loop, Network& network, Endpoint endpoint, Observer* observer = nullptr);

  // Returns the reply, which may be an ErrorReply, or the error that prevented one. `demand` is the
  // priority of a FetchRequest, and its increases are forwarded to the server.
  Task<Result<MessageBody>> send_request(MessageBody request, Demand& demand,
                                         std::optional<Duration> timeout = std::nullopt);
  Task<Result<std::string>> call_method(MethodCall call);

  // Sends the requests and the heartbeat that have waited for it. Precondition: !has_channel().
  void open_channel();
  [[nodiscard]] bool has_channel() const { return channel_ != nullptr; }
  // See Channel::is_acknowledged.
  bool is_acknowledged() { return channel_ && channel_->is_acknowledged(); }

  // Does nothing while is_heartbeat_pending(). It does not request a channel.
  void send_heartbeat();
  [[nodiscard]] bool is_heartbeat_pending() const { return is_heartbeat_pending_; }

  // Sends a message without any effect or reply. Precondition: has_channel().
  void send_keepalive() { channel_->send_message({.body = Promotion{{ReadClass::kPreload}}}); }

  // Fails the requests whose class is `last_class` or more urgent, but keeps the channel. Their
  // replies will be discarded.
  void fail_requests(const Error& error, ReadClass last_class = ReadClass::kPreload);
  void close_channel(const Error& error);

  [[nodiscard]] bool has_requests() const;
  // Returns whether it has a block request that is no preload.
  [[nodiscard]] bool has_boot_block_request() const;
  // Returns the start of the oldest request whose class is `last_class` or more urgent.
  [[nodiscard]] std::optional<TimePoint> find_oldest_start_time(ReadClass last_class) const;
  // Returns whether a desktop awaits a fetch that started before `time` and is not relayed.
  [[nodiscard]] bool has_direct_fetch_before(TimePoint time) const;
  // Waiting for open_channel is kLocalBacklog.
  ChannelActivity poll_activity();

  [[nodiscard]] const Endpoint& get_endpoint() const { return endpoint_; }

 private:
  // Lives in the frame of send_request.
  struct Call : IntrusiveListHook {
    Call(RpcClient& client, MessageBody request, Demand& demand);
    ~Call();

    RpcClient& client;
    MessageBody request;
    Demand& demand;
    TimePoint start_time;
    std::uint64_t request_id = 0;  // Zero until it is sent.
    Priority reported_priority;    // As the server, or before that the queue, last saw it.
    std::optional<Result<MessageBody>> result;
    WaitQueue completion;
  };

  // A request that the server has not answered. It counts against the limit even after its task
  // has ended, when `call` is null.
  struct Slot {
    Call* call;
    bool is_background;
    std::optional<VersionDigest> digest;       // Of a fetch.
    std::size_t* method_slot_count = nullptr;  // Its entry in method_slot_counts_.
  };

  void handle_open(Duration network_delay) override;
  void handle_message(Message message) override;
  void handle_close(Error error) override;

  void receive_reply(Message message);
  void queue_call(Call& call);
  bool has_slot_for(const Call& call);
  Call* find_sendable_call();
  void send_queued_calls();
  void promote_call(Call& call);
  void complete_call(Call& call, Result<MessageBody> result);
  void detach_call(Call& call);

  EventLoop& loop_;
  Network& network_;
  Endpoint endpoint_;
  Observer* observer_;
  bool is_heartbeat_pending_ = false;
  std::uint64_t last_request_id_ = 0;
  std::size_t background_slot_count_ = 0;
  boost::unordered_flat_map<std::uint64_t, Slot> slots_;
  boost::unordered_flat_map<VersionDigest, std::size_t> version_slot_counts_;
  std::map<std::string, std::size_t> method_slot_counts_;
  IntrusiveList<Call> sent_calls_;
  IntrusiveList<Call> queued_demand_calls_;
  IntrusiveList<Call> queued_background_calls_;
  CallbackScope callbacks_;
  std::unique_ptr<Channel> channel_;  // Destroyed first, which ends the handler calls.
};

// Returns the `Reply` in `body`, or the error of an ErrorReply.
template <typename Reply>
Result<Reply> take_reply(MessageBody body) {
  if (auto* reply = std::get_if<Reply>(&body)) return std::move(*reply);
  if (auto* reply = std::get_if<ErrorReply>(&body)) return Failure(std::move(reply->error));
  return make_error(ErrorCode::kUnavailable, "the RPC reply's type does not match the request");
}

}  // namespace bootcache
