#include <algorithm>
#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>

#include "cluster/rpc/failover_timing.h"
#include "cluster/rpc/miss_queue.h"
#include "cluster/rpc/rpc.h"
#include "common/async/async.h"
#include "common/async/callback_scope.h"
#include "common/log.h"

namespace bootcache {
namespace {

constexpr Duration kBackpressurePollInterval = 5ms;
// Memory hits can keep a send queue long, and must not starve the connection's queued misses.
constexpr Duration kBackpressureTimeout = 100ms;

// Heartbeats are answered on connection threads, so they would hide a main loop that hangs.
class MainLoopWatchdog {
 public:
  explicit MainLoopWatchdog(EventLoop& loop) : loop_(loop), callbacks_(loop) {}

  // Returns how long the callback of an earlier call has been waiting to run. Thread-safe.
  Duration measure_delay() {
    const TimePoint now = loop_.get_time();
    TimePoint post_time{};
    if (!post_time_.compare_exchange_strong(post_time, now)) return now - post_time;
    callbacks_.post_callback([this] { post_time_ = TimePoint{}; });
    return {};
  }

 private:
  EventLoop& loop_;
  std::atomic<TimePoint> post_time_;
  CallbackScope callbacks_;
};

class Session;

struct Server final : RpcServer {
  Server(EventLoop& loop, MethodTable& methods, BlockService* block_service)
      : loop(loop), methods(methods), block_service(block_service), watchdog(loop) {}

  std::size_t limit_unsent_replies(std::size_t max_reply_count) override;
  Task<> announce_stop() override;
  Task<Result<std::string>> run_method(MethodRequest request);
  void add_node_metrics(Metrics& metrics);

  EventLoop& loop;
  MethodTable& methods;
  BlockService* block_service;
  Counter* sent_bytes = nullptr;
  Counter* saved_bytes = nullptr;
  MainLoopWatchdog watchdog;
  MissBudget miss_budget;
  std::uint64_t next_session_id = 0;
  std::map<std::uint64_t, std::unique_ptr<Session>> sessions;
  TaskScope method_tasks;
  std::unique_ptr<Metrics::Collector> collector;
  std::unique_ptr<ChannelListener> listener;
};

// The server's end of one channel. The handle_ functions run on the channel's thread, and pass
// whatever is not a memory hit or a heartbeat to the main loop.
class Session final : public ChannelHandler {
 public:
  Session(Server& server, std::uint64_t id, std::unique_ptr<Channel> channel)
      : server_(server),
        id_(id),
        miss_queue_(server.miss_budget),
        main_loop_(server.loop),
        channel_(std::move(channel)) {}

  void handle_message(Message message) override {
    if (is_closing_) return;
    std::visit([&](auto& body) { handle_body(message.request_id, std::move(body)); }, message.body);
  }

  void prepare_reply(BlockReply& reply) override {
    Block& block = reply.fetched.block;
    if (reply.crosses_link) {
      block.compress_for_link();
    } else {
      server_.block_service->compress_block(block, reply.is_urgent);
    }
    server_.saved_bytes->Increment(block.get_size() - block.get_encoded_bytes().size());
  }

  void handle_close(Error error) override {
    if (error.code == ErrorCode::kPermissionDenied || error.code == ErrorCode::kUnsupported) {
      log_warning("rpc_client_rejected", "error=\"{}\"", error.message);
    }
    if (is_closing_.exchange(true)) return;
    main_loop_.post_callback([&server = server_, id = id_] { server.sessions.erase(id); });
  }

  [[nodiscard]] std::size_t get_queued_miss_count() const { return miss_queue_.get_queued_count(); }

  void announce_stop() {
    send_reply(/*request_id=*/0, ErrorReply{{ErrorCode::kUnavailable, "the node is stopping"}});
  }

  std::size_t get_unsent_reply_count() {
    return is_closing_ ? 0 : channel_->get_unsent_message_count();
  }

 private:
  void handle_body(std::uint64_t request_id, HeartbeatRequest /*request*/) {
    HeartbeatReply reply{server_.watchdog.measure_delay()};
    if (server_.block_service != nullptr && reply.stall_duration < kFailoverTarget) {
      const auto read = server_.block_service->find_stalled_read();
      const Duration age = read ? server_.loop.get_time() - read->second : 0s;
      if (age >= kFailoverTarget) reply.stalled_read.emplace(read->first, age);
    }
    send_reply(request_id, reply);
  }

  void handle_body(std::uint64_t request_id, const FetchRequest& request) {
    handle_block_request(request_id, request, request.block, request.priority);
  }

  void handle_body(std::uint64_t request_id, const CacheOnlyRequest& request) {
    handle_block_request(request_id, request, {.fingerprint = request.fingerprint},
                         {.read_class = request.read_class});
  }

  void handle_body(std::uint64_t request_id, const Promotion& promotion) {
    main_loop_.defer_callback([this, request_id, increase = promotion.increase] {
      if (const auto entry = demands_.find(request_id); entry != demands_.end()) {
        entry->second->add_priority(increase);
      } else if (miss_queue_.promote_miss(request_id, increase)) {
        start_queued_misses();
      } else if (increase.is_awaited()) {
        channel_->promote_reply(request_id);
      }
    });
  }

  // Only hints are deferred, because a slow method would stall this thread's heartbeat replies.
  void handle_body(std::uint64_t request_id, MethodRequest request) {
    check_request_count(++active_request_count_);
    const bool is_hint = request.method == kHintMethod;
    auto callback = [this, request_id, request = std::move(request)]() mutable {
      const auto method = server_.methods.find(request.method);
      const bool is_cancellable =
          method != server_.methods.end() && method->second.is_cancellable();
      (is_cancellable ? tasks_ : server_.method_tasks)
          .spawn_task(server_.run_method(std::move(request)),
                      [&server = server_, id = id_, request_id](Result<std::string> result) {
                        const auto entry = server.sessions.find(id);
                        if (entry == server.sessions.end()) return;
                        entry->second->finish_method(request_id, std::move(result));
                      });
    };
    if (is_hint) return main_loop_.defer_callback(std::move(callback));
    main_loop_.post_callback(std::move(callback));
  }

  template <typename Reply>
  void handle_body(std::uint64_t /*request_id*/, const Reply& /*reply*/) {
    handle_close({ErrorCode::kUnsupported, "the client sent a reply instead of a request"});
  }

  template <typename Request>
  void handle_block_request(std::uint64_t request_id, const Request& request,
                            const BlockRequest& block_request, const Priority& priority) {
    if (server_.block_service == nullptr) {
      send_reply(request_id, ErrorReply{{ErrorCode::kUnsupported, "this daemon is not a node"}});
    } else if (auto block = server_.block_service->find_block_in_memory(block_request.fingerprint,
                                                                        priority.retention)) {
      send_block(request_id, FetchedBlock{std::move(*block), BlockOrigin::kNodeMemory}, priority,
                 block_request.crosses_link);
    } else {
      check_request_count(++active_request_count_);
      main_loop_.defer_callback([this, request_id, request] { submit_miss(request_id, request); });
    }
  }

  void submit_miss(std::uint64_t request_id, const FetchRequest& request) {
    miss_queue_.push_miss({request_id, request});
    start_queued_misses();
  }

  // It is not queued behind array reads, because a late reply makes its client reread the array.
  void submit_miss(std::uint64_t request_id, const CacheOnlyRequest& request) {
    tasks_.spawn_task(serve_miss(request_id, request));
  }

  void start_queued_misses() {
    // A miss that completes without suspending reenters this function.
    if (is_closing_ || std::exchange(is_starting_misses_, true)) return;
    while (const auto miss = miss_queue_.admit_miss()) {
      tasks_.spawn_task(serve_miss(miss->request_id, miss->request));
    }
    is_starting_misses_ = false;
  }

  // Keeps queued misses from becoming replies faster than the client reads them.
  Task<> wait_for_send_queue() {
    const TimePoint deadline = server_.loop.get_time() + kBackpressureTimeout;
    while (get_unsent_reply_count() > miss_queue_.get_reserved_slot_count() &&
           server_.loop.get_time() < deadline) {
      co_await sleep_for(server_.loop, kBackpressurePollInterval);
    }
  }

  Task<> serve_miss(std::uint64_t request_id, FetchRequest request) {
    Demand demand(request.priority);
    demands_[request_id] = &demand;
    Result<FetchedBlock> result =
        co_await server_.block_service->fetch_block(request.block, demand);
    demands_.erase(request_id);
    --active_request_count_;
    send_block(request_id, std::move(result), demand.get_priority(), request.block.crosses_link);
    if (get_queued_miss_count() > 0) co_await wait_for_send_queue();
    miss_queue_.release_slot(request);
    start_queued_misses();
  }

  Task<> serve_miss(std::uint64_t request_id, CacheOnlyRequest request) {
    auto fetched = co_await server_.block_service->find_cached_block(request.fingerprint);
    --active_request_count_;
    if (fetched) {
      send_block(request_id, std::move(*fetched), {request.read_class});
    } else if (request.read_class == ReadClass::kDemand &&
               server_.block_service->is_reading_block(request.fingerprint)) {
      send_reply(request_id, ErrorReply{{ErrorCode::kAlreadyExists, "a read is in progress"}});
    } else {
      send_reply(request_id, ErrorReply{{ErrorCode::kNotFound, "not cached"}});
    }
  }

  void finish_method(std::uint64_t request_id, Result<std::string> result) {
    --active_request_count_;
    if (!result) return send_reply(request_id, ErrorReply{std::move(result.error())});
    send_reply(request_id, MethodReply{result.take_value()});
  }

  void send_block(std::uint64_t request_id, Result<FetchedBlock> result, const Priority& priority,
                  bool crosses_link = false) {
    if (!result) return send_reply(request_id, ErrorReply{std::move(result.error())});
    server_.sent_bytes->Increment(result->block.get_size());
    send_reply(request_id, BlockReply{.fetched = result.take_value(),
                                      .is_background = !priority.is_awaited(),
                                      .is_urgent = priority.is_urgent(),
                                      .crosses_link = crosses_link});
  }

  void send_reply(std::uint64_t request_id, MessageBody body) {
    check_request_count(channel_->send_message({request_id, std::move(body)}));
  }

  // A client that follows the protocol has at most one heartbeat besides its requests.
  void check_request_count(std::size_t request_count) {
    if (request_count <= kMaxOutstandingRequests + 1) return;
    handle_close(
        {ErrorCode::kUnsupported,
         fmt::format("the client has more than {} unanswered requests", kMaxOutstandingRequests)});
  }

  Server& server_;
  std::uint64_t id_;
  std::atomic<bool> is_closing_ = false;
  std::atomic<std::size_t> active_request_count_ = 0;
  boost::unordered_flat_map<std::uint64_t, Demand*> demands_;
  MissQueue miss_queue_;
  bool is_starting_misses_ = false;
  TaskScope tasks_;
  CallbackScope main_loop_;
  std::unique_ptr<Channel> channel_;  // Destroyed first, which ends the handler calls.
};

std::size_t Server::limit_unsent_replies(std::size_t max_reply_count) {
  struct Backlog {
    std::size_t reply_count;
    Session* session;
  };
  std::vector<Backlog> backlogs;
  std::size_t total_count = 0;
  for (const auto& [id, session] : sessions) {
    const std::size_t reply_count = session->get_unsent_reply_count();
    if (reply_count > 0) backlogs.push_back({reply_count, session.get()});
    total_count += reply_count;
  }
  while (total_count > max_reply_count) {
    Backlog& largest = *std::ranges::max_element(backlogs, {}, &Backlog::reply_count);
    log_warning("slow_client_disconnected", "unsent_reply_count={} total_count={} limit={}",
                largest.reply_count, total_count, max_reply_count);
    largest.session->handle_close({ErrorCode::kUnavailable, "too many unsent replies"});
    total_count -= std::exchange(largest.reply_count, 0);
  }
  return total_count;
}

Task<> Server::announce_stop() {
  constexpr Duration kDisconnectTimeout = 100ms;
  listener.reset();
  for (const auto& [id, session] : sessions) session->announce_stop();
  const TimePoint deadline = loop.get_time() + kDisconnectTimeout;
  while (!sessions.empty() && loop.get_time() < deadline) co_await sleep_for(loop, 2ms);
}

Task<Result<std::string>> Server::run_method(MethodRequest request) {
  CO_TRY(check_argument_length(request.argument.size() + request.discarded_length));
  const auto entry = methods.find(request.method);
  if (entry == methods.end()) {
    co_return make_error(ErrorCode::kUnsupported, "the daemon (release {}) has no method '{}'",
                         BOOTCACHE_VERSION, request.method);
  }
  std::string result = CO_TRY(co_await entry->second(std::move(request.argument)));
  if (result.size() > kMaxMethodResultBytes) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "the result of method '{}' has {} bytes, and the limit is {}",
                         request.method, result.size(), kMaxMethodResultBytes);
  }
  co_return result;
}

void Server::add_node_metrics(Metrics& metrics) {
  sent_bytes = &metrics.add_counter("bootcache_node_sent_bytes_total",
                                    "Block bytes sent to peers, before any compression.");
  saved_bytes = &metrics.add_counter("bootcache_node_compression_saved_bytes_total",
                                     "Block bytes that compression kept off the network.");
  Gauge& queued_misses =
      metrics.add_gauge("bootcache_node_queued_misses",
                        "Misses that wait because --memory limits the number in progress.");
  collector = metrics.add_collector([this, &queued_misses] {
    std::size_t miss_count = 0;
    for (const auto& [id, session] : sessions) miss_count += session->get_queued_miss_count();
    queued_misses.Set(miss_count);
  });
}

}  // namespace

Status check_argument_length(std::size_t length) {
  if (length <= kMaxMethodArgumentBytes) return {};
  return make_error(ErrorCode::kInvalidArgument, "the request has {} bytes, and the limit is {}",
                    length, kMaxMethodArgumentBytes);
}

Result<std::unique_ptr<RpcServer>> start_rpc_server(Runtime runtime, Network& network,
                                                    const Endpoint& endpoint, MethodTable& methods,
                                                    BlockService* block_service,
                                                    std::size_t shared_miss_slot_count) {
  auto server = std::make_unique<Server>(runtime.loop, methods, block_service);
  server->miss_budget.shared_slot_count = shared_miss_slot_count;
  if (block_service != nullptr) server->add_node_metrics(runtime.metrics);
  auto on_accept = [&server = *server](std::unique_ptr<Channel> channel) -> ChannelHandler& {
    const std::uint64_t id = server.next_session_id++;
    return *(server.sessions[id] = std::make_unique<Session>(server, id, std::move(channel)));
  };
  server->listener = TRY(network.start_listener(endpoint, on_accept));
  return server;
}

}  // namespace bootcache
