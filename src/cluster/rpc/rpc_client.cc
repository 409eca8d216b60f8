#include "cluster/rpc/rpc_client.h"

#include <algorithm>

#include "common/log.h"

namespace bootcache {
namespace {

constexpr std::size_t kMaxBackgroundRequests = kMaxOutstandingRequests / 2;
constexpr std::size_t kMaxFetchSlotCount = kMaxOutstandingRequests - 8;
static_assert(kMaxBackgroundRequests < kSharedRequestSlotCount &&
              kSharedRequestSlotCount < kMaxFetchSlotCount);
constexpr std::size_t kReservedSlotsPerVersion = 2;
// A call keeps its slot after its timeout, so a method that hangs would otherwise take them all.
constexpr std::size_t kMaxSlotsPerMethod = 64;
constexpr std::size_t kReservedSlotsPerMethod = 2;
constexpr std::size_t kMaxMethodSlotCount = kMaxOutstandingRequests - 2;

}  // namespace

RpcClient::Call::Call(RpcClient& client, MessageBody request, Demand& demand)
    : client(client),
      request(std::move(request)),
      demand(demand),
      start_time(client.loop_.get_time()),
      completion(client.loop_) {}

RpcClient::Call::~Call() {
  if (is_linked()) client.detach_call(*this);
}

RpcClient::RpcClient(EventLoop& loop, Network& network, Endpoint endpoint, Observer* observer)
    : loop_(loop),
      network_(network),
      endpoint_(std::move(endpoint)),
      observer_(observer),
      callbacks_(loop) {}

Task<Result<MessageBody>> RpcClient::send_request(MessageBody request, Demand& demand,
                                                  std::optional<Duration> timeout) {
  Call call(*this, std::move(request), demand);
  const Demand::Observer observer(demand, [&](const Priority&) { promote_call(call); });
  queue_call(call);
  co_await call.completion.wait_for_notification(timeout);
  if (call.result) co_return std::move(*call.result);
  co_return make_error(ErrorCode::kTimeout, "{}: no reply within {:.4g} s", to_string(endpoint_),
                       to_seconds(*timeout));
}

Task<Result<std::string>> RpcClient::call_method(MethodCall call) {
  CO_TRY(check_argument_length(call.argument.size()));
  Demand demand({.read_class = call.read_class});
  MethodRequest request{std::move(call.method), std::move(call.argument)};
  MessageBody body = CO_TRY(co_await send_request(std::move(request), demand, call.timeout));
  MethodReply reply = CO_TRY(take_reply<MethodReply>(std::move(body)));
  co_return std::move(reply.result);
}

void RpcClient::send_heartbeat() {
  if (std::exchange(is_heartbeat_pending_, true)) return;
  if (channel_) channel_->send_message({.body = HeartbeatRequest{}});
}

void RpcClient::fail_requests(const Error& error, ReadClass last_class) {
  for (auto* calls : {&sent_calls_, &queued_demand_calls_, &queued_background_calls_}) {
    for (auto next = calls->begin(); next != calls->end();) {
      Call& call = *next++;
      if (call.demand.get_priority().read_class <= last_class) complete_call(call, Failure(error));
    }
  }
}

void RpcClient::close_channel(const Error& error) {
  channel_.reset();
  callbacks_.cancel_callbacks();
  fail_requests(error);
  slots_.clear();
  version_slot_counts_.clear();
  method_slot_counts_.clear();
  background_slot_count_ = 0;
  is_heartbeat_pending_ = false;
}

bool RpcClient::has_requests() const {
  return find_oldest_start_time(ReadClass::kPreload).has_value();
}

bool RpcClient::has_boot_block_request() const {
  const auto is_boot_block_request = [](const Call& call) {
    return !std::holds_alternative<MethodRequest>(call.request) &&
           !call.demand.get_priority().is_preload();
  };
  return std::ranges::any_of(sent_calls_, is_boot_block_request) ||
         std::ranges::any_of(queued_demand_calls_, is_boot_block_request) ||
         std::ranges::any_of(queued_background_calls_, is_boot_block_request);
}

std::optional<TimePoint> RpcClient::find_oldest_start_time(ReadClass last_class) const {
  for (const auto* calls : {&sent_calls_, &queued_demand_calls_, &queued_background_calls_}) {
    for (const Call& call : *calls) {
      if (call.demand.get_priority().read_class <= last_class) return call.start_time;
    }
  }
  return std::nullopt;
}

bool RpcClient::has_direct_fetch_before(TimePoint time) const {
  return std::ranges::any_of(sent_calls_, [time](const Call& call) {
    const auto* fetch = std::get_if<FetchRequest>(&call.request);
    return fetch != nullptr && !fetch->block.is_relayed && call.start_time < time &&
           call.demand.get_priority().is_awaited();
  });
}

ChannelActivity RpcClient::poll_activity() {
  return channel_ ? channel_->poll_activity() : ChannelActivity::kLocalBacklog;
}

void RpcClient::handle_open(Duration network_delay) {
  if (observer_ == nullptr) return;
  callbacks_.post_callback([this, network_delay] { observer_->handle_connect(network_delay); });
}

void RpcClient::handle_message(Message message) {
  // The caller of a method may do slow work with the reply, which must not stall a connection
  // thread. Only a fetch can be declined.
  const auto* error_reply = std::get_if<ErrorReply>(&message.body);
  const bool is_method_reply =
      std::holds_alternative<MethodReply>(message.body) ||
      (error_reply != nullptr && error_reply->error.code != ErrorCode::kDeclined);
  auto callback = [this, message = std::move(message)]() mutable {
    receive_reply(std::move(message));
  };
  if (is_method_reply) return callbacks_.post_callback(std::move(callback));
  callbacks_.defer_callback(std::move(callback));
}

void RpcClient::handle_close(Error error) {
  if (const std::string name = to_string(endpoint_);
      error.message.find(name) == std::string::npos) {
    error.message = fmt::format("{}: {}", name, error.message);
  }
  callbacks_.post_callback([this, error = std::move(error)] {
    close_channel(error);
    if (observer_ != nullptr) observer_->handle_disconnect(error);
  });
}

void RpcClient::receive_reply(Message message) {
  if (const auto* heartbeat = std::get_if<HeartbeatReply>(&message.body)) {
    is_heartbeat_pending_ = false;
    if (observer_ != nullptr) observer_->handle_heartbeat(*heartbeat);
    return;
  }
  if (auto* stop = std::get_if<ErrorReply>(&message.body);
      stop != nullptr && message.request_id == 0 && observer_ != nullptr) {
    observer_->handle_server_stop();
    return handle_close(std::move(stop->error));
  }
  const auto entry = slots_.find(message.request_id);
  if (entry == slots_.end()) return;
  const Slot slot = entry->second;
  slots_.erase(entry);
  if (slot.is_background) --background_slot_count_;
  if (slot.digest && --version_slot_counts_[*slot.digest] == 0) {
    version_slot_counts_.erase(*slot.digest);
  }
  if (slot.method_slot_count != nullptr) --*slot.method_slot_count;
  if (slot.call != nullptr) complete_call(*slot.call, std::move(message.body));
  send_queued_calls();
}

void RpcClient::queue_call(Call& call) {
  const bool is_demand = call.demand.get_priority().is_awaited();
  (is_demand ? queued_demand_calls_ : queued_background_calls_).push_back(call);
  call.reported_priority = call.demand.get_priority();
  if (channel_) return send_queued_calls();
  if (observer_ == nullptr) return open_channel();
  observer_->request_channel(call.reported_priority.read_class);
}

bool RpcClient::has_slot_for(const Call& call) {
  const bool has_shared_slot = slots_.size() < kSharedRequestSlotCount;
  if (const auto* request = std::get_if<MethodRequest>(&call.request)) {
    return slots_.size() < kMaxMethodSlotCount &&
           method_slot_counts_[request->method] <
               (has_shared_slot ? kMaxSlotsPerMethod : kReservedSlotsPerMethod);
  }
  const auto* fetch = std::get_if<FetchRequest>(&call.request);
  if (has_shared_slot || fetch == nullptr) return true;
  if (slots_.size() >= kMaxFetchSlotCount) return false;
  const auto entry = version_slot_counts_.find(fetch->block.address.digest);
  return entry == version_slot_counts_.end() || entry->second < kReservedSlotsPerVersion;
}

RpcClient::Call* RpcClient::find_sendable_call() {
  if (slots_.size() == kMaxOutstandingRequests) return nullptr;
  for (Call& call : queued_demand_calls_) {
    if (has_slot_for(call)) return &call;
  }
  if (slots_.size() >= kSharedRequestSlotCount || background_slot_count_ >= kMaxBackgroundRequests)
    return nullptr;
  for (Call& call : queued_background_calls_) {
    if (has_slot_for(call)) return &call;
  }
  return nullptr;
}

void RpcClient::send_queued_calls() {
  while (Call* const next_call = find_sendable_call()) {
    Call& call = *next_call;
    Slot slot{.call = &call, .is_background = !call.reported_priority.is_awaited()};
    call.unlink();
    sent_calls_.push_back(call);
    call.request_id = ++last_request_id_;
    call.reported_priority = call.demand.get_priority();
    if (auto* fetch = std::get_if<FetchRequest>(&call.request)) {
      fetch->priority = call.reported_priority;
      slot.digest = fetch->block.address.digest;
      ++version_slot_counts_[*slot.digest];
    } else if (const auto* request = std::get_if<MethodRequest>(&call.request)) {
      slot.method_slot_count = &method_slot_counts_[request->method];
      ++*slot.method_slot_count;
    }
    slots_[call.request_id] = slot;
    if (slot.is_background) ++background_slot_count_;
    channel_->send_message({call.request_id, std::move(call.request)});
  }
}

void RpcClient::promote_call(Call& call) {
  if (call.result) return;
  const Priority& priority = call.demand.get_priority();
  if (call.request_id == 0) {
    if (channel_ && !priority.is_awaited() == !call.reported_priority.is_awaited()) {
      return;
    }
    call.unlink();
    return queue_call(call);
  }
  // Waiter counts are reported when they double, so 40 desktops cost 5 messages instead of 39.
  Priority increase = priority;
  increase.waiter_count -= std::min(priority.waiter_count, call.reported_priority.waiter_count);
  if (priority.get_rank() == call.reported_priority.get_rank() &&
      increase.waiter_count < std::max(call.reported_priority.waiter_count, 1U)) {
    return;
  }
  call.reported_priority = priority;
  channel_->send_message({call.request_id, Promotion{increase}});
}

void RpcClient::complete_call(Call& call, Result<MessageBody> result) {
  detach_call(call);
  call.result.emplace(std::move(result));
  call.completion.notify_all();
}

void RpcClient::detach_call(Call& call) {
  call.unlink();
  const auto entry = slots_.find(call.request_id);
  if (entry != slots_.end()) entry->second.call = nullptr;
}

void RpcClient::open_channel() {
  log_debug("peer_connecting", "peer={}", to_string(endpoint_));
  channel_ = network_.open_channel(endpoint_, *this);
  if (is_heartbeat_pending_) channel_->send_message({.body = HeartbeatRequest{}});
  send_queued_calls();
}

Task<Result<std::string>> call_method(EventLoop& loop, Network& network, Endpoint endpoint,
                                      MethodCall call) {
  RpcClient client(loop, network, std::move(endpoint));
  co_return co_await client.call_method(std::move(call));
}

}  // namespace bootcache
