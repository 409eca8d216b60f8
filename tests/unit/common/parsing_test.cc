#include "common/names.h"
#include "common/os/socket.h"
#include "common/units.h"
#include "support/test_helpers.h"

namespace bootcache {
namespace {

TEST(ParseSizeTest, AcceptsDecimalAndBinaryUnitsInAnyCase) {
  EXPECT_EQ(require_value(parse_size("0")), 0);
  EXPECT_EQ(require_value(parse_size("4097")), 4097);
  EXPECT_EQ(require_value(parse_size("512MiB")), 536'870'912);
  EXPECT_EQ(require_value(parse_size("32GB")), 32'000'000'000);
  EXPECT_EQ(require_value(parse_size("1.5 gib")), 1'610'612'736);
  EXPECT_EQ(require_value(parse_size("8G")), 8'589'934'592);
}

TEST(ParseSizeTest, RejectsInvalidText) {
  for (const char* text :
       {"", "GiB", "-1", "1,5GiB", "1e3", "nan", "inf", "12 bytes", "99999999TiB"}) {
    EXPECT_TRUE(has_error(parse_size(text), ErrorCode::kInvalidArgument, text)) << text;
  }
}

TEST(ParseDurationTest, DefaultsToSeconds) {
  EXPECT_EQ(require_value(parse_duration("1.5")), 1500ms);
  EXPECT_EQ(require_value(parse_duration("250ms")), 250ms);
  EXPECT_EQ(require_value(parse_duration("2m")), 120s);
  EXPECT_TRUE(has_error(parse_duration("soon"), ErrorCode::kInvalidArgument));
}

TEST(FormatSizeTest, UsesTheLargestBinaryUnit) {
  EXPECT_EQ(format_size(1023), "1023 B");
  EXPECT_EQ(format_size(1024), "1.0 KiB");
  EXPECT_EQ(format_size(3 * kGiB / 2), "1.5 GiB");
}

TEST(ParseNetworkAddressTest, RoundTripsValidAddressesAndRejectsOthers) {
  for (const char* text : {"host-1:7100", "192.0.2.1:0", "[::1]:65535"}) {
    EXPECT_EQ(require_value(parse_network_address(text)).to_string(), text);
  }
  for (const char* text : {"host", ":7100", "host:", "host:65536", "::1:7100", "nbd://host:1"}) {
    EXPECT_TRUE(has_error(parse_network_address(text), ErrorCode::kInvalidArgument)) << text;
  }
}

TEST(ValidateNameTest, RejectsNamesThatAreUnsafeInAPathOrCommand) {
  EXPECT_TRUE(validate_name("desktop ID", "Lab-B12_07.a"));
  for (const std::string& name :
       std::vector<std::string>{"", "..", "a/b", "-a", "a b", "a\n", "é", std::string(65, 'a')}) {
    EXPECT_TRUE(
        has_error(validate_name("desktop ID", name), ErrorCode::kInvalidArgument, "desktop ID"))
        << name;
  }
}

}  // namespace
}  // namespace bootcache
