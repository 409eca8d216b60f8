#pragma once

#include <string>

#include "cluster/rpc/rpc.h"
#include "common/json.h"

// Methods whose argument and result are JSON. Include this file only from .cc files, because
// json.hpp compiles slowly.
//
// An exception inside a task terminates the process, so describe arguments and results as structs,
// with NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT, instead of reading fields from a Json
// value. Malformed text and wrong types are then Errors, and releases may add fields.

namespace bootcache {

// Decodes a result of call_method or call_daemons. Reply may be void.
template <typename Reply = Json>
Result<Reply> decode_json_reply(const Result<std::string>& reply) {
  if (!reply) return Failure(reply.error());
  if constexpr (std::is_void_v<Reply>) {
    return {};
  } else {
    return decode_json<Reply>(*reply);
  }
}

namespace detail {

template <typename Argument, typename Handler>
Task<Result<std::string>> run_json_method(Handler& handler, std::string text) {
  Argument argument = CO_TRY(decode_json<Argument>(text));
  auto reply = co_await handler(std::move(argument));
  if (!reply) co_return Failure(std::move(reply.error()));
  if constexpr (std::is_same_v<decltype(reply), Status>) {
    co_return "{}";
  } else {
    co_return encode_json(*reply);
  }
}

}  // namespace detail

// `handler` takes an Argument and returns Task<Result<Reply>> or Task<Status>.
template <typename Argument = Json, typename Handler>
Method make_json_method(Handler handler) {
  return [handler = std::move(handler)](std::string text) mutable {
    return detail::run_json_method<Argument>(handler, std::move(text));
  };
}

// Like call_method. Reply may be void.
template <typename Reply = Json, typename Argument>
Task<Result<Reply>> call_json_method(EventLoop& loop, Network& network, Endpoint endpoint,
                                     std::string method, Argument argument,
                                     Duration timeout = MethodCall{}.timeout) {
  co_return decode_json_reply<Reply>(co_await call_method(
      loop, network, std::move(endpoint),
      {.method = std::move(method), .argument = encode_json(argument), .timeout = timeout}));
}

}  // namespace bootcache
