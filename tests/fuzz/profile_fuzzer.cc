#include "common/assert.h"
#include "profile/plan_file.h"
#include "profile/plan_service.h"
#include "support/boot_blocks.h"
#include "support/simulated_event_loop.h"

namespace bootcache {
namespace {

void check_sync_messages(std::string_view input) {
  if (const Result<PlanSyncReply> reply = decode_sync_reply(input))
    BOOTCACHE_ASSERT(decode_sync_reply(encode_sync_reply(*reply)) == *reply);
  const Result<PlanSyncRequest> request = decode_sync_request(input);
  if (!request) return;
  BOOTCACHE_ASSERT(decode_sync_request(encode_sync_request(*request)) == *request);
  SimulatedClock clock;
  SimulatedProcess process(clock);
  const PlanSyncReply reply = PlanService(process.get_runtime()).sync_plan(*request);
  BOOTCACHE_ASSERT(decode_sync_reply(encode_sync_reply(reply)) == reply);
}

// `body` follows a valid header of each format version.
void check_plan_file(ByteSpan body) {
  for (const std::uint64_t format_version : {1, 2, 3}) {
    Bytes bytes;
    ByteWriter writer(bytes);
    writer.write_bytes(to_bytes("BCLEARN\n"));
    writer.write_value(format_version);
    writer.write_value(compute_checksum(body));
    writer.write_bytes(body);
    if (const auto plans = decode_plan_file(bytes))
      BOOTCACHE_ASSERT(decode_plan_file(encode_plan_file(*plans)) == *plans);
  }
}

void fuzz_profiles(ByteSpan input) {
  check_sync_messages(to_text(input));
  check_plan_file(input);
  std::ignore = decode_stored_profile(
      to_bytes(std::string("BCPROFL\n\2\0\0\0", 12) + std::string(to_text(input))));

  // Random bytes hardly ever form a zstd frame, so the input also modifies a valid request.
  static const std::string valid_request = encode_sync_request(
      {.plan = {2, {{PlanBranch::kMinBootId, 40, 4, make_scattered_blocks(0, 40)}}},
       .append = {1, PlanBranch::kMinBootId, make_scattered_blocks(1, 4)},
       .unlisted_reads = {.blocks = make_scattered_blocks(8, 40)}});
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
