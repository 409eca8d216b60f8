// Decodes the input as RPC frames, checks that they encode consistently, and sends them to a
// server.

#include "cluster/rpc/json_method.h"
#include "common/log.h"
#include "support/memory_block_service.h"
#include "support/message_bytes.h"
#include "support/simulated_network.h"

namespace bootcache {
namespace {

struct DiscardingHandler final : ChannelHandler {
  void handle_message(Message /*message*/) override {}
  void handle_close(Error /*error*/) override {}
};

Task<Result<std::vector<std::string>>> echo_names(std::vector<std::string> names) {
  co_return names;
}

void send_to_server(const std::vector<Message>& messages) {
  SimulatedClock clock;
  SimulatedNetwork simulated_network(clock);
  SimulatedProcess process(clock);
  const auto network = simulated_network.attach_process(process.loop, "host");
  const NetworkAddress address{"host", 1};
  MemoryBlockService service(process.loop);
  MethodTable methods;
  methods[""] = make_json_method<std::vector<std::string>>(echo_names);
  const auto server = start_rpc_server(process.get_runtime(), *network, address, methods, &service);
  DiscardingHandler handler;
  const auto channel = network->open_channel(address, handler);
  service.set_misses_paused(true);
  for (const Message& message : messages) channel->send_message(message);
  clock.advance_time(1s);
  service.set_misses_paused(false);
  clock.advance_time(1s);
}

}  // namespace
}  // namespace bootcache

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace bootcache;
  set_log_level(LogLevel::kOff);
  const ByteSpan input = std::as_bytes(std::span(data, size));
  std::ignore = decode_stream(input);  // The input as a preamble.

  Bytes stream = encode_stream({});
  ByteWriter(stream).write_bytes(input);
  const auto messages = decode_stream(stream, /*chunk_size=*/1 + size % 64);
  if (!messages || messages->empty()) return 0;
  const auto decoded_again = decode_stream(encode_stream(*messages, /*compress_blocks=*/true));
  BOOTCACHE_ASSERT(decoded_again && encode_stream(*decoded_again) == encode_stream(*messages));
  send_to_server(*messages);
  return 0;
}
