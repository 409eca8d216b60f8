#include <gmock/gmock.h>

#include "cluster/transport/send_queue.h"
#include "support/message_bytes.h"
#include "support/test_helpers.h"

namespace bootcache {
namespace {

BlockReply make_block_reply(ByteSpan bytes, bool is_background = false) {
  return {{Block(Buffer::copy_bytes(bytes)), BlockOrigin::kArray, 3ms}, is_background};
}

Bytes encode_header(const FrameHeader& header, std::size_t body_length = 0) {
  Bytes stream = encode_stream({});
  ByteWriter(stream).write_value(header);
  stream.resize(stream.size() + body_length, std::byte{0xff});
  return stream;
}

TEST(MessageCodecTest, EveryMessageSurvivesAnySegmentation) {
  const Fingerprint fingerprint{{1, 2, 3, 4}};
  const BlockAddress address{{{5, 6, 7, 8}}, VersionFile::kMap, 9};
  const Priority priority{.read_class = ReadClass::kPrefetch,
                          .admission = Admission::kIdleOnly,
                          .retention = Retention::kCommon,
                          .waiter_count = 40,
                          .boot_age = 7s};
  const Bytes stream = encode_stream({{1, FetchRequest{{fingerprint, address}, priority}},
                                      {2, CacheOnlyRequest{fingerprint, ReadClass::kPreload}},
                                      {1, Promotion{priority}},
                                      {3, MethodRequest{"status", std::string(200'000, 'x')}},
                                      {0, HeartbeatRequest{}},
                                      {0, HeartbeatReply{2s}},
                                      {1, make_block_reply(make_random_bytes(kBlockSize, 1))},
                                      {3, MethodReply{"{}"}},
                                      {2, ErrorReply{{ErrorCode::kNotFound, "not cached"}}}});
  for (const std::size_t chunk_size : {1, 7, 4096, 1 << 20}) {
    const auto messages = require_value(decode_stream(stream, chunk_size));
    EXPECT_EQ(encode_stream(messages), stream);
    EXPECT_EQ(std::get<FetchRequest>(messages.at(0).body).block.address, address);
    EXPECT_EQ(std::get<FetchRequest>(messages.at(0).body).priority, priority);
  }
}

TEST(MessageCodecTest, RelayedRequestIsACacheOnlyRequestWithAppendedFields) {
  const FetchRequest request{{.fingerprint = {{1, 2, 3, 4}},
                              .address = {{{5, 6, 7, 8}}, VersionFile::kMap, 9},
                              .is_relayed = true},
                             {.is_scan = true, .waiter_count = 3, .boot_age = 7s}};
  Bytes stream = encode_stream({{1, request}});
  const auto actual = std::get<FetchRequest>(require_value(decode_stream(stream)).at(0).body);
  EXPECT_TRUE(actual.block.is_relayed);
  EXPECT_EQ(actual.block.address, request.block.address);
  EXPECT_EQ(actual.priority, request.priority);

  // Release 0.1 reads only the first field of the body.
  const std::size_t header_offset = encode_stream({}).size();
  stream.resize(header_offset + sizeof(FrameHeader) + sizeof(Fingerprint));
  stream[header_offset] = std::byte{sizeof(Fingerprint)};
  const auto prefix = std::get<CacheOnlyRequest>(require_value(decode_stream(stream)).at(0).body);
  EXPECT_EQ(prefix.fingerprint, request.block.fingerprint);
}

TEST(MessageCodecTest, DelegatedRequestCarriesTheWaitOfItsRead) {
  const Bytes stream =
      encode_stream({{1, FetchRequest{{.is_delegated = true, .wait_duration = 3250ms}, {}}},
                     {2, FetchRequest{{.wait_duration = 1h}, {}}}});
  const auto messages = require_value(decode_stream(stream));
  const BlockRequest& first = std::get<FetchRequest>(messages.at(0).body).block;
  EXPECT_TRUE(first.is_delegated);
  EXPECT_EQ(first.wait_duration, 3250ms);
  const BlockRequest& second = std::get<FetchRequest>(messages.at(1).body).block;
  EXPECT_FALSE(second.is_delegated);
  EXPECT_EQ(second.wait_duration, 65535ms);
}

TEST(MessageCodecTest, PriorityWithoutOptionalFieldsHasTheDefaultsOfItsReadClass) {
  using namespace std::string_view_literals;
  const ByteSpan promotion = to_bytes(
      "BCRP\1\0\1\0"
      "\4\0\0\0\4\2\0\0\7\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\3\0\0\0"sv);
  const auto messages = require_value(decode_stream(Bytes(promotion.begin(), promotion.end())));
  EXPECT_EQ(
      std::get<Promotion>(messages.at(0).body).increase,
      (Priority{
          .read_class = ReadClass::kPrefetch, .retention = Retention::kCommon, .waiter_count = 3}));
}

TEST(MessageCodecTest, EncodingMatchesTheSpecification) {
  using namespace std::string_view_literals;
  EXPECT_EQ(to_text(encode_stream({{7, ErrorReply{{ErrorCode::kNotFound, "no"}}}})),
            "BCRP\1\0\1\0"
            "\6\0\0\0\12\2\0\0\7\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\2\0\0\0no"sv);
}

TEST(MessageCodecTest, OnlyCompressibleBlocksAreCompressed) {
  for (const std::size_t size : {kBlockSize, 1000UL}) {
    const std::vector<Message> messages = {{1, make_block_reply(Bytes(size, std::byte{1}))}};
    const Bytes stream = encode_stream(messages, /*compress_blocks=*/true);
    EXPECT_LT(stream.size(), size / 10);
    EXPECT_EQ(encode_stream(require_value(decode_stream(stream))), encode_stream(messages));
  }
  const std::vector<Message> messages = {{1, make_block_reply(make_random_bytes(kBlockSize, 1))}};
  EXPECT_EQ(encode_stream(messages, /*compress_blocks=*/true), encode_stream(messages));
}

TEST(MessageCodecTest, VersionRangesMustOverlap) {
  Bytes newer_preamble;
  encode_preamble(newer_preamble, {.min_version = 1, .max_version = 2});
  EXPECT_TRUE(decode_stream(newer_preamble));
  Bytes incompatible_preamble;
  encode_preamble(incompatible_preamble, {.min_version = 2, .max_version = 3});
  EXPECT_TRUE(has_error(decode_stream(incompatible_preamble), ErrorCode::kUnsupported, "2 to 3"));
  EXPECT_TRUE(has_error(decode_stream(to_bytes("GET / HTTP/1.1")), ErrorCode::kUnsupported));
}

TEST(MessageCodecTest, AppendedFieldsAreIgnored) {
  EXPECT_EQ(require_value(decode_stream(encode_header({.body_length = 9, .type = 1}, 9))).size(),
            1);
}

TEST(MessageCodecTest, InvalidFramesAreErrors) {
  for (const Bytes& stream :
       {encode_header({.type = 99}), encode_header({.body_length = 3, .type = 2}, 3),
        encode_header({.body_length = 4, .type = 4, .code = 200}, 4),
        encode_header({.body_length = kBlockSize + 1, .type = 7}),
        encode_header({.body_length = 5, .type = 8}, 5), encode_header({.type = 8}),
        encode_header({.body_length = kBlockSize + 1, .type = 8}),
        encode_header({.body_length = UINT32_MAX, .type = 5})}) {
    EXPECT_TRUE(has_error(decode_stream(stream), ErrorCode::kUnavailable, "RPC frame"));
  }
}

TEST(SendQueueTest, UrgentMessagesOvertakeBackgroundBlocks) {
  SendQueue queue;
  for (const std::uint64_t request_id : {1, 2, 3}) {
    queue.push_message({request_id, make_block_reply(to_bytes("x"), /*is_background=*/true)});
  }
  queue.push_message({4, make_block_reply(to_bytes("x"))});
  queue.push_message({0, HeartbeatReply{}});
  queue.promote_reply(3);
  std::vector<std::uint64_t> order;
  while (const auto message = queue.pop_message()) order.push_back(message->request_id);
  EXPECT_THAT(order, testing::ElementsAre(0, 4, 3, 1, 2));
}

}  // namespace
}  // namespace bootcache
