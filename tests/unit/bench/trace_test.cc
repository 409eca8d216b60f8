#include "image/trace.h"

#include <gmock/gmock.h>

#include "bench/replay/trace_schedule.h"
#include "bench/trace/trace_output.h"
#include "bench/workload/trace_files.h"
#include "common/os/file_system.h"
#include "support/test_helpers.h"

namespace bootcache::bench {
namespace {

TEST(TraceTest, ByteOrderMarkCarriageReturnsAndEmptyLinesAreIgnored) {
  const Trace trace =
      require_value(parse_trace("\xEF\xBB\xBFissue_us,complete_us,op,offset,length\r\n1, 2, read, "
                                "512, 4096\r\n\r\n3,4,flush,0,0"));
  EXPECT_EQ(format_trace(trace),
            "issue_us,complete_us,op,offset,length\n1,2,read,512,4096\n3,4,flush,0,0\n");
}

TEST(TraceTest, CarriageReturnAloneEndsALine) {
  const Trace trace = require_value(
      parse_trace("Boot\rissue_us,complete_us,op,offset,length\r1,2,read,0,512\r3,4,flush,0,0\r"));
  EXPECT_EQ(trace, require_value(parse_trace("1,2,read,0,512\n3,4,flush,0,0\n")));
}

TEST(TraceTest, UnknownOperationIsNamedWithTheAcceptedOnes) {
  EXPECT_TRUE(has_error(parse_trace("5,6,seek,0,1"), ErrorCode::kInvalidArgument,
                        "line 1: unknown op 'seek': expected one of read, write, flush"));
}

TEST(TraceTest, InvalidRecordIsRefusedWithItsLineNumber) {
  for (const std::string line :
       {"5,4,read,0,1", "5,6,seek,0,1", "5,6,read,0,0", "5,6,read,0", "5,6,read,0,1,2",
        "5,6,read,0,99999999", "0,6,read,0,1", "#REF!,6,read,0,1"}) {
    EXPECT_TRUE(
        has_error(parse_trace("1,2,read,0,512\n" + line), ErrorCode::kInvalidArgument, "line 2"))
        << line;
  }
}

TEST(TraceTest, TruncatedCompressedFileIsRefused) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() + "/boot.csv.zst";
  const Bytes content = require_value(get_posix_file_system().read_file(
      require_value(find_traces_directory()) + "/xfce/boot-1.csv.zst"));
  require_value(
      get_posix_file_system().replace_file(path, ByteSpan(content).first(content.size() / 2)));
  EXPECT_TRUE(has_error(load_trace(path), ErrorCode::kCorruption, path));
}

TEST(TraceScheduleTest, SerialRequestWaitsForLatencyPlusScaledGap) {
  const Trace trace =
      require_value(parse_trace("0,10,read,0,1\n110,120,read,0,1\n420,430,read,0,1"));
  TraceSchedule schedule(trace, 4s);
  const std::size_t first = schedule.issue_next_request();
  EXPECT_EQ(schedule.get_next_due_time(), std::nullopt);
  schedule.complete_request(first, 5ms);
  EXPECT_EQ(schedule.get_next_due_time(), 1005ms);
  schedule.complete_request(schedule.issue_next_request(), 7ms);
  schedule.complete_request(schedule.issue_next_request(), 1ms);
  EXPECT_TRUE(schedule.is_complete());
  EXPECT_EQ(schedule.get_end_time(), 4013ms);
}

TEST(TraceScheduleTest, ConcurrentRequestsStayConcurrentUnlessAWriteOverlaps) {
  const Trace trace =
      require_value(parse_trace("0,9,write,0,512\n1,9,read,512,512\n2,9,read,511,1"));
  TraceSchedule schedule(trace, 0s);
  const std::size_t write = schedule.issue_next_request();
  ASSERT_EQ(schedule.get_next_due_time(), 0s);
  schedule.issue_next_request();
  EXPECT_EQ(schedule.get_next_due_time(), std::nullopt);
  schedule.complete_request(write, 3ms);
  EXPECT_EQ(schedule.get_next_due_time(), 3ms);
}

TEST(TraceScheduleTest, LagDelaysLaterRequestsAndWaitsCountOnlyOnTheCriticalPath) {
  const Trace trace = require_value(
      parse_trace("0,9,read,0,1\n0,9,read,1,1\n10,11,write,0,1\n12,13,flush,0,0\n14,15,read,0,1"));
  TraceSchedule schedule(trace, 0s);
  schedule.issue_next_request(1ms);
  schedule.issue_next_request(2ms);
  schedule.complete_request(0, 3ms);
  schedule.complete_request(1, 10ms);
  EXPECT_EQ(schedule.get_next_due_time(), 12ms);
  schedule.complete_request(schedule.issue_next_request(20ms), 4ms);
  schedule.complete_request(schedule.issue_next_request(), 5ms);
  schedule.complete_request(schedule.issue_next_request(), 1ms);
  EXPECT_EQ(schedule.get_end_time(), 42ms);
  const auto [fast_reads, slow_reads, writes, flushes, timer_lag] = schedule.get_waits();
  EXPECT_THAT((std::array{fast_reads, slow_reads, writes, flushes, timer_lag}),
              testing::ElementsAre(1ms, 10ms, 4ms, 5ms, 22ms));
}

TEST(TraceScheduleTest, FullQueueDelaysTheNextRequestUntilACompletion) {
  const Trace trace(20, {.complete_us = 1, .length = 1});
  TraceSchedule schedule(trace, 0s);
  for (std::size_t index = 0; index < TraceSchedule::kMaxQueueDepth; ++index)
    schedule.issue_next_request();
  EXPECT_EQ(schedule.get_next_due_time(), std::nullopt);
  schedule.complete_request(3, 2ms);
  EXPECT_EQ(schedule.get_next_due_time(), 2ms);
}

}  // namespace
}  // namespace bootcache::bench
