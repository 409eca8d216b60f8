#include "hypervisor/libvirt_domain.h"

#include <gmock/gmock.h>

#include "hypervisor/qemu_arguments.h"

namespace bootcache {
namespace {

using testing::HasSubstr;

TEST(QemuArgumentsTest, CommaInSocketPathCannotAddAnOption) {
  EXPECT_THAT(format_nbd_blockdev({.id = "a", .socket_path = "/run/x,export=b"}),
              HasSubstr("path=/run/x,,export=b,export=a,"));
}

TEST(LibvirtDomainTest, InvalidXmlIsRefused) {
  std::string nested_xml;
  for (int depth = 0; depth < 100; ++depth)
    nested_xml = fmt::format("<domain>{}</domain>", nested_xml);
  for (const char* xml : {"", "<domain>", "<network/>", nested_xml.c_str()}) {
    const auto result = find_domain_desktop(xml);
    ASSERT_FALSE(result) << xml;
    EXPECT_THAT(result.error().message, HasSubstr("virsh dumpxml"));
  }
}

}  // namespace
}  // namespace bootcache
