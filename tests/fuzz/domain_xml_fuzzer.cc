// Edits a libvirt domain's XML, and checks that the hook finds each desktop that was attached to
// it.

#include "common/assert.h"
#include "hypervisor/libvirt_domain.h"
#include "support/fuzzed_edits.h"
#include "support/test_helpers.h"

namespace bootcache {
namespace {

constexpr const char* kDomainXml = R"(<domain><name>a</name>
<uuid>11111111-2222-3333-4444-555555555555</uuid><hwuuid>11111111222233334444666666666666</hwuuid>
<metadata><r:run xmlns:r='urn:bootcache:run:1' boot-id='1' epoch='2'/></metadata>
<on_poweroff>destroy</on_poweroff><devices>
<disk type='file' device='disk'><driver name='qemu' type='qcow2' cache='none' queues='2'/>
<source file='/a.qcow2'/><target dev='vda' bus='virtio'/><boot order='1'/></disk>
<disk type='network'><source protocol='nbd'><host transport='unix' socket='/run/b.sock'/></source>
</disk></devices></domain>)";

void fuzz_domain_xml(FuzzedDataProvider input) {
  const DesktopInfo desktop{
      .id = "a",
      .settings = {.image = {.name = "image"},
                   .protocol =
                       input.ConsumeBool() ? FrontendProtocol::kVhostUser : FrontendProtocol::kNbd},
      .socket_path = "/run/a.sock"};
  AttachOptions options{.has_nbd_reconnect = input.ConsumeBool()};
  std::string xml = kDomainXml;
  if (input.ConsumeBool()) xml = require_value(attach_desktop(xml, desktop, options)).xml;
  if (input.ConsumeBool()) options.sector_size = 4096;
  xml = apply_fuzzed_edits(xml, input);

  std::ignore = find_domain_desktop(xml);
  std::ignore = set_domain_run(xml, {});
  std::ignore = set_domain_refusal(xml, "reason");
  const Result<AttachedDomain> attached = attach_desktop(xml, desktop, options);
  if (!attached) return;
  const std::optional<DomainDesktop> found = require_value(find_domain_desktop(attached->xml));
  BOOTCACHE_ASSERT(found && found->id == desktop.id && found->is_attached_directly && !found->run);
}

}  // namespace
}  // namespace bootcache

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  bootcache::fuzz_domain_xml(FuzzedDataProvider(data, size));
  return 0;
}
