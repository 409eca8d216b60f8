#include "bench/io/nbd_address.h"

#include <gtest/gtest.h>

#include "support/test_helpers.h"

namespace bootcache::bench {
namespace {

TEST(NbdUriTest, SocketPathWithReservedCharactersRoundTrips) {
  const std::string socket_path = "/run/a b&c=%~\xC3\xA9/d_1-2.sock";
  const std::string text = format_nbd_unix_uri(socket_path, "d_1-2");
  EXPECT_EQ(text, "nbd+unix:///d_1-2?socket=/run/a%20b%26c%3D%25%7E%C3%A9/d_1-2.sock");
  const NbdUri uri = require_value(parse_nbd_uri(text));
  EXPECT_EQ(uri.socket_path, socket_path);
  EXPECT_EQ(uri.export_name, "d_1-2");
}

TEST(NbdUriTest, TcpUriRoundTripsWithAndWithoutExportName) {
  const NetworkAddress address{"::1", 10809};
  EXPECT_EQ(format_nbd_tcp_uri(address), "nbd://[::1]:10809");
  for (const char* export_name : {"", "image-0.v1"}) {
    const NbdUri uri = require_value(parse_nbd_uri(format_nbd_tcp_uri(address, export_name)));
    EXPECT_EQ(uri.tcp_address, address);
    EXPECT_EQ(uri.export_name, export_name);
  }
}

}  // namespace
}  // namespace bootcache::bench
