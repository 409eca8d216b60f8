#include "hypervisor/libvirt_files.h"

#include <gtest/gtest.h>

#include <fstream>

#include "support/test_helpers.h"

namespace bootcache {
namespace {

TEST(LibvirtLogTest, OnlyTheStopOfTheLastQemuCounts) {
  const std::string start = "2020-01-01 00:00:00.000+0000: starting up libvirt version: 9.0.0\n";
  const auto format_stop = [](const std::string& reason) {
    return "2020-01-01 00:00:01.025+0000: shutting down, reason=" + reason + "\n";
  };
  const LoggedStop stop = parse_logged_stop(start + format_stop("destroyed") + start +
                                            format_stop("saved") + format_stop("failed"))
                              .value_or(LoggedStop{});
  EXPECT_EQ(stop.reason, "saved");
  EXPECT_EQ(stop.time_ms, 1'577'836'801'025U);
  EXPECT_FALSE(parse_logged_stop(start + format_stop("saved") + start));
  EXPECT_FALSE(parse_logged_stop(format_stop("failed")));
  EXPECT_FALSE(parse_logged_stop(start + "2020-01-01 00:00:01.025+0000: shutting down, reason=sa"));
  EXPECT_FALSE(parse_logged_stop(""));
}

TEST(LibvirtLogTest, RotatedLogProvesOnlyASaveAndOnlyUntilTheNextStart) {
  const std::string start = "2020-01-01 00:00:00.000+0000: starting up libvirt version: 9.0.0\n";
  const std::string stop = "2020-01-01 00:00:01.025+0000: shutting down, reason=";
  for (const char* suffix : {".0", ".1"}) {
    const TemporaryDirectory directory;
    const std::string path = directory.get_path() + "/guest.log";
    std::ofstream(path + suffix) << start << stop << "shutdown\n";
    EXPECT_FALSE(read_stop_from_log(path));
    std::ofstream(path + suffix) << start << stop << "saved\n";
    EXPECT_EQ(read_stop_from_log(path).value_or(LoggedStop{}).reason, "saved");
    std::ofstream(path) << stop << "failed\n";  // A power-on that the hook has refused.
    EXPECT_EQ(read_stop_from_log(path).value_or(LoggedStop{}).reason, "saved");
    std::ofstream(path) << start;
    EXPECT_FALSE(read_stop_from_log(path));
  }
}

}  // namespace
}  // namespace bootcache
