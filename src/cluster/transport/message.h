#pragma once

#include <cstdint>
#include <string>
#include <variant>

#include "image/block_source.h"

// The messages of the RPC protocol; docs/formats/rpc.md has their encoding.

namespace bootcache {

// A client has at most this many unanswered requests on a channel, which bounds the server's
// memory.
inline constexpr std::size_t kMaxOutstandingRequests = 256;
// The largest valid argument, the IDs of an agent's 10,000 desktops, has 670,000 bytes.
inline constexpr std::size_t kMaxMethodArgumentBytes = 1 * kMiB;
inline constexpr std::size_t kMaxMethodResultBytes = 64 * kMiB;

struct FetchRequest {
  BlockRequest block;
  Priority priority;
};

struct CacheOnlyRequest {
  Fingerprint fingerprint;
  ReadClass read_class = ReadClass::kDemand;
};

// An argument of Demand::add_priority for an earlier FetchRequest. It has no reply.
struct Promotion {
  Priority increase;
};

struct MethodRequest {
  std::string method;
  std::string argument;
  // Not transmitted. If it is nonzero, the receiver has discarded a request of that many bytes.
  std::size_t discarded_length = 0;
};

struct HeartbeatRequest {};

struct BlockReply {
  FetchedBlock fetched;
  // Other messages may overtake this one in the sender's queue. Not transmitted.
  bool is_background = false;
  // A booting desktop awaits the block. Not transmitted.
  bool is_urgent = false;
  // Of the request. Not transmitted.
  bool crosses_link = false;
};

struct MethodReply {
  std::string result;
};

struct ErrorReply {
  Error error;
};

struct HeartbeatReply {
  Duration stall_duration{};  // How long the main loop has made no progress.
  // A late array read and its age, which replaces stall_duration in the frame. Only release 0.4.0
  // decodes it. Without it, those agents would each read the array while no node can.
  std::optional<std::pair<BlockRequest, Duration>> stalled_read = std::nullopt;
};

using MessageBody =
    std::variant<HeartbeatRequest, FetchRequest, CacheOnlyRequest, Promotion, MethodRequest,
                 HeartbeatReply, BlockReply, MethodReply, ErrorReply>;

struct Message {
  // Chosen by the client and repeated in the reply. Zero in heartbeats.
  std::uint64_t request_id = 0;
  MessageBody body;
};

}  // namespace bootcache
