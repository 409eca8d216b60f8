// Feeds a client's byte stream to the NBD server. MemoryDisk asserts that each range is valid.

#include <fuzzer/FuzzedDataProvider.h>
#include <sys/socket.h>

#include <array>

#include "common/async/async.h"
#include "common/log.h"
#include "frontend/nbd/protocol.h"
#include "frontend/nbd/server.h"
#include "support/memory_block_device.h"

namespace bootcache::nbd {
namespace {

constexpr std::uint32_t kDiskBytes = 3 * kBlockSize + 100;

void write_option(ByteWriter& writer, std::uint32_t option, std::string_view payload) {
  writer.write_value(
      OptionHeader{.option = option, .length = static_cast<std::uint32_t>(payload.size())});
  writer.write_bytes(to_bytes(payload));
}

// Mixes arbitrary bytes with messages that have the right magic numbers.
Bytes generate_client_bytes(FuzzedDataProvider& input) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_value(ClientGreeting{.flags = input.ConsumeIntegralInRange(0U, 4U)});
  if (input.ConsumeBool()) {
    using namespace std::string_view_literals;
    write_option(writer, kOptionStructuredReply, "");
    write_option(writer, kOptionSetMetaContext, "\0\0\0\0\0\0\0\1\0\0\0\17base:allocation"sv);
  }
  if (input.ConsumeBool()) write_option(writer, kOptionExportName, "");
  while (input.remaining_bytes() > 0 && bytes.size() < 4 * kKiB) {
    const int kind = input.ConsumeIntegralInRange(0, 2);
    const std::string payload = input.ConsumeRandomLengthString(256);
    if (kind == 0) {
      write_option(writer, input.ConsumeIntegralInRange(0U, 12U), payload);
      continue;
    }
    if (kind == 1) {
      writer.write_value(RequestHeader{
          .flags = input.ConsumeIntegralInRange<std::uint16_t>(0, input.ConsumeBool() ? 32 : 0),
          .type = input.ConsumeIntegralInRange<std::uint16_t>(0, 8),
          .offset = static_cast<std::uint64_t>(
              input.ConsumeIntegralInRange<std::int64_t>(-4096, kDiskBytes)),
          .length = payload.empty() ? input.ConsumeIntegralInRange(0U, kDiskBytes)
                                    : static_cast<std::uint32_t>(payload.size())});
    }
    writer.write_bytes(to_bytes(payload));
  }
  return bytes;
}

void serve_client_bytes(const Bytes& bytes) {
  static AsioEventLoop loop;
  std::array<int, 2> sockets{};
  BOOTCACHE_ASSERT(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()) == 0);
  const FileDescriptor client(sockets[0]);
  BOOTCACHE_ASSERT(::write(client.get(), bytes.data(), bytes.size()) == std::ssize(bytes));
  const ReadinessWatcher reply_reader(loop, client.get(), [&client](Readiness) {
    static Bytes discarded(kBlockSize);
    while (::read(client.get(), discarded.data(), discarded.size()) > 0) {
    }
    ::shutdown(client.get(), SHUT_WR);
  });

  // An exhausted budget makes the server slice every request.
  SharedBufferBudget budget{.free_block_count = 0};
  MemoryDisk disk(loop, Bytes(kDiskBytes));
  SocketStream stream(loop, FileDescriptor(sockets[1]), budget);
  ConnectionGroup group(loop);
  std::ignore = run_until_complete(loop, serve_connection(stream, "a", disk, group));
  BOOTCACHE_ASSERT(budget.free_block_count == 0 && disk.handle_count == 0);
}

}  // namespace
}  // namespace bootcache::nbd

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  bootcache::set_log_level(bootcache::LogLevel::kOff);
  FuzzedDataProvider input(data, size);
  bootcache::nbd::serve_client_bytes(bootcache::nbd::generate_client_bytes(input));
  return 0;
}
