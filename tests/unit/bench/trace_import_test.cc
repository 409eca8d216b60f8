#include "bench/trace/trace_import.h"

#include "bench/trace/trace_output.h"
#include "support/test_helpers.h"

namespace bootcache::bench {
namespace {

void expect_trace(const Result<Trace>& trace, std::string_view expected_csv) {
  ASSERT_TRUE(trace) << trace.error().message;
  EXPECT_EQ(format_trace(*trace), format_trace(require_value(parse_trace(expected_csv))));
}

TEST(TraceImportTest, WaitsOfFioVersion2Accumulate) {
  expect_trace(import_trace("\xEF\xBB\xBF"
                            "fio version 2 iolog\r\n"
                            "1 disk add\r\n"
                            "1 disk open\r\n"
                            "1 disk read 512 4096\r\n\r\n"
                            "1 disk wait 300 0\r\n"
                            "1 disk\twrite\t0\t512\r\n"
                            "1 disk wait 200 0\r\n"
                            "1 disk datasync 4096 0\r\n"
                            "1 disk trim 8192 4096"),
               "0,0,read,512,4096\n300,300,write,0,512\n500,500,flush,0,0\n500,500,trim,8192,4096");
}

TEST(TraceImportTest, NbdkitRepliesMatchByConnectionAndIdAcrossMidnight) {
  expect_trace(import_trace(R"(
2026-12-31 23:59:59.999990 connection=1 Read id=1 offset=0x200 count=0x1000 ...
2026-12-31 23:59:59.999995 connection=2 Read id=1 offset=0x0 count=0x200 ...
2027-01-01 00:00:00.000000 connection=2 ...Read id=1 return=0
2027-01-01 00:00:00.000010 connection=1 ...Read id=1 return=0
2027-01-01 00:00:00.000020 connection=1 Flush id=2 ...)"),
               "0,20,read,512,4096\n5,10,read,0,512\n30,30,flush,0,0");
}

constexpr std::string_view kTwoDeviceLog = R"(
  8,0    0        1     0.000000000     0  C   R 800 + 8 [0]
253,1    1        1     1.000000000    96  Q   R 8 + 8 [Web Content]
  8,0    0        2     1.000001000    96  Q   R 2056 + 8 [Web Content]
  8,0    0        3     1.000002000    96  D   R 2056 + 8 [Web Content]
  8,0    0        4     1.000003000    96  R   R 2056 + 8 [0]
  8,0    0        5     1.000004000    96  D   R 2056 + 8 (    3000) [Web Content]
  8,0    0        6     1.000009000     0  C   R 2056 + 8 (    5000) [0]
253,1    1        2     1.000010000     0  C   R 8 + 8 [0])";

TEST(TraceImportTest, RequeuedRequestIsImportedOnce) {
  expect_trace(import_trace(kTwoDeviceLog, "8,0"), "0,5,read,1052672,4096");
}

TEST(TraceImportTest, DeviceWithoutIssueEventsUsesQueueEvents) {
  expect_trace(import_trace(kTwoDeviceLog, "253,1"), "0,10,read,4096,4096");
}

TEST(TraceImportTest, AmbiguousOrDamagedLogIsRefusedWithTheCause) {
  const std::initializer_list<std::pair<std::string_view, std::string>> cases = {
      {kTwoDeviceLog, "'253,1', '8,0'; select one with --device"},
      {"0,1,read,0,512", "expected a fio iolog"},
      {"\xFF\xFE", "UTF-16"},
      {"fio version 2 iolog\nf add", "no requests"},
      {"fio version 2 iolog\nf read 0", "line 2: expected FILE ACTION"},
      {"fio version 2 iolog\nf read 0 4294967808", "32 MiB"},
      {"fio version 3 iolog\nf read 0 512", "line 2: expected a timestamp"},
      {"fio version 3 iolog\n1 f read 0 512\nfio version 3 iolog", "line 3: expected one run"},
      {"8,0 0 1 0.000000000 96 D R 2056 + 1", "line 1: expected blkparse"},
      {"2027-01-01 00:00:00.000000 connection=1 Read id=1 offset=0x0 count=0x2", "line 1"}};
  for (const auto& [log_text, expected_message] : cases) {
    EXPECT_TRUE(has_error(import_trace(log_text), ErrorCode::kInvalidArgument, expected_message));
  }
}

TEST(TraceCsvTest, SpreadsheetExportsEqualTheCleanFile) {
  for (const std::string_view text :
       {"Monday's boot;;\n;;\nIssue_us;Complete_us;Op;Offset;Length;\n1;2;READ;512;4096;\n;;;;;",
        "\"issue_us\",\"complete_us\",\"op\",\"offset\",\"length\"\n# "
        "note\n1,2,\"read\",\"512\",4096",
        "pid\tlength\toffset\top\tcomplete_us\tissue_us\tnote\n7\t4096\t512\tread\t2\t1\t",
        ",issue_us,complete_us,op,offset,length\n0,1,2,read,512,4096"}) {
    expect_trace(parse_trace(text), "1,2,read,512,4096");
  }
}

}  // namespace
}  // namespace bootcache::bench
