#include "common/assert.h"
#include "profile/profile_aggregator.h"
#include "profile/profile_file.h"
#include "profile/profile_protocol.h"
#include "support/boot_blocks.h"
#include "support/simulated_event_loop.h"

namespace bootcache {
namespace {

void check_sync_messages(std::string_view input) {
  if (const Result<ProfileSyncReply> reply = decode_sync_reply(input))
    BOOTCACHE_ASSERT(decode_sync_reply(encode_sync_reply(*reply)) == *reply);
  const Result<ProfileSyncRequest> request = decode_sync_request(input);
  if (!request) return;
  BOOTCACHE_ASSERT(decode_sync_request(encode_sync_request(*request)) == *request);
  SimulatedClock clock;
  SimulatedEventLoop loop(clock);
  const ProfileSyncReply reply = ProfileAggregator(loop).sync_profile(*request);
  BOOTCACHE_ASSERT(decode_sync_reply(encode_sync_reply(reply)) == reply);
}

void check_exchange_messages(std::string_view input) {
  if (const Result<ProfileRequest> request = decode_profile_request(input)) {
    const auto decoded_again = decode_profile_request(encode_profile_request(*request));
    BOOTCACHE_ASSERT(decoded_again && decoded_again->new_blocks == request->new_blocks);
  }
  if (const Result<ProfileReply> reply = decode_profile_reply(input)) {
    const auto decoded_again = decode_profile_reply(encode_profile_reply(*reply));
    BOOTCACHE_ASSERT(decoded_again && decoded_again->new_blocks == reply->new_blocks);
  }
}

// `body` follows a valid header of each format version.
void check_profile_file(ByteSpan body) {
  for (const std::uint64_t format_version : {1, 2}) {
    Bytes bytes;
    ByteWriter writer(bytes);
    writer.write_bytes(to_bytes("BCLEARN\n"));
    writer.write_value(format_version);
    writer.write_value(compute_checksum(body));
    writer.write_bytes(body);
    if (const auto profiles = decode_profile_file(bytes))
      BOOTCACHE_ASSERT(decode_profile_file(encode_profile_file(*profiles)) == *profiles);
  }
}

void fuzz_profiles(ByteSpan input) {
  check_sync_messages(to_text(input));
  check_exchange_messages(to_text(input));
  check_profile_file(input);

  // Random bytes hardly ever form a zstd frame, so the input also modifies a valid request.
  static const std::string valid_request = encode_sync_request(
      {.revision = 1,
       .profile = LearnedProfile{2, make_scattered_blocks(0, 40), make_scattered_blocks(1, 4)},
       .recordings = {{.blocks = make_scattered_blocks(8, 40)}}});
  std::string request = valid_request;
  for (std::size_t offset = 0; offset + 1 < std::min<std::size_t>(input.size(), 8); offset += 2) {
    const auto position = static_cast<std::size_t>(input[offset]) * request.size() / 256;
    request[position] = static_cast<char>(input[offset + 1]);
  }
  check_sync_messages(request);
}

}  // namespace
}  // namespace bootcache

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  bootcache::fuzz_profiles(std::as_bytes(std::span(data, size)));
  return 0;
}
