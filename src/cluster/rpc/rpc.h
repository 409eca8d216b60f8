#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "cluster/transport/network.h"
#include "common/async/runtime.h"
#include "common/os/socket.h"
#include "image/block_source.h"

namespace bootcache {

// Everything but block transfer is a named method with an opaque argument and result, which are
// JSON for administrative methods. A method runs on the main loop. By default it runs to completion
// even if its caller disconnects.
class Method {
 public:
  using Handler = Function<Task<Result<std::string>>(std::string argument)>;

  Method() = default;
  // `handler` returns a task like a Handler, or the result itself.
  template <typename Callable>
  Method(Callable handler) {  // NOLINT(*-explicit-constructor)
    if constexpr (std::is_invocable_r_v<Result<std::string>, Callable&, std::string>) {
      handler_ = [handler = std::move(handler)](std::string&& argument) mutable {
        return make_ready_task<Result<std::string>>(handler(std::move(argument)));
      };
    } else {
      handler_ = std::move(handler);
    }
  }

  // For a method that can wait for long and is safe to cancel. Its calls end with their channel, so
  // that those of a reconnecting caller do not accumulate.
  static Method make_cancellable(Handler handler) {
    Method method(std::move(handler));
    method.is_cancellable_ = true;
    return method;
  }

  Task<Result<std::string>> operator()(std::string argument) {
    return handler_(std::move(argument));
  }
  [[nodiscard]] bool is_cancellable() const { return is_cancellable_; }

 private:
  Handler handler_;
  bool is_cancellable_ = false;
};
using MethodTable = std::map<std::string, Method>;

// The one method that is as frequent and as short as a miss. A server defers it like one, instead
// of waking the main loop.
inline constexpr const char* kHintMethod = "hint_blocks_v1";

// How a node answers block requests.
class BlockService : public BlockSource {
 public:
  // The memory hit path, which a connection's own thread may call. Thread-safe. The block may be
  // compressed.
  virtual std::optional<Block> find_block_in_memory(const Fingerprint& fingerprint,
                                                    Retention retention) = 0;

  // Called on a connection's thread for each block that it is about to send. Thread-safe.
  virtual void compress_block(Block& /*block*/, bool /*is_urgent*/) {}

  // For cache-only requests: searches memory and disk, and never reads the array or another node.
  virtual Task<std::optional<FetchedBlock>> find_cached_block(Fingerprint fingerprint) = 0;
  // Returns true if a block that is not cached will be soon.
  [[nodiscard]] virtual bool is_reading_block(const Fingerprint& /*fingerprint*/) const {
    return false;
  }
  // For heartbeats: see ArraySource::find_stalled_read. Thread-safe.
  [[nodiscard]] virtual std::optional<std::pair<BlockRequest, TimePoint>> find_stalled_read()
      const {
    return std::nullopt;
  }
};

// Serves until it is destroyed.
class RpcServer {
 public:
  virtual ~RpcServer() = default;

  // Disconnects the clients with the most unsent replies until at most `max_reply_count` remain in
  // total, and returns the number that remain. A live client then resends its requests.
  virtual std::size_t limit_unsent_replies(std::size_t max_reply_count) = 0;

  // Stops listening, tells the clients that the stop is orderly, and briefly waits for them to
  // disconnect.
  virtual Task<> announce_stop() = 0;
};

// `methods` and `block_service`, which may be null, outlive the server. `shared_miss_slot_count`
// limits the concurrent calls of BlockService::fetch_block, as MissQueue describes.
Result<std::unique_ptr<RpcServer>> start_rpc_server(
    Runtime runtime, Network& network, const Endpoint& endpoint, MethodTable& methods,
    BlockService* block_service, std::size_t shared_miss_slot_count = kMaxOutstandingRequests);

// Returns kInvalidArgument if `length` exceeds kMaxMethodArgumentBytes.
Status check_argument_length(std::size_t length);

// Reads the rest of an argument as a sequence of T. Fails if any field of `reader` is truncated.
template <Encodable T>
Result<std::vector<T>> read_argument_list(ByteReader& reader, std::string_view method) {
  std::vector<T> values;
  while (!reader.get_remaining_bytes().empty()) values.push_back(reader.read_value<T>());
  if (!reader.is_truncated()) return values;
  return make_error(ErrorCode::kInvalidArgument, "truncated argument: method={}", method);
}

struct MethodCall {
  std::string method;
  std::string argument;
  Duration timeout = 5s;
  // Orders the caller's requests and handshakes. Not transmitted.
  ReadClass read_class = ReadClass::kDemand;
};

// For commands: calls one method over a new channel. Returns the method's own result or Error, or
// kUnavailable, kTimeout, kPermissionDenied (wrong key) or kUnsupported (unknown method).
Task<Result<std::string>> call_method(EventLoop& loop, Network& network, Endpoint endpoint,
                                      MethodCall call);

}  // namespace bootcache
