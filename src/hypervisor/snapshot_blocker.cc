#include "hypervisor/snapshot_blocker.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace bootcache {

// With the capability dirty-bitmaps, QEMU cannot write its state while a bitmap's name is longer
// than 255 bytes. libvirt clears that capability before it saves, and snapshot-save does not.
std::vector<std::string> make_blocker_update(const std::string& uri,
                                             const std::string& domain_uuid) {
  using nlohmann::json;
  constexpr const char* kNodeName = "bootcache-snapshot-blocker";
  const std::string bitmap_name = fmt::format("{:.<256}", "a desktop cannot revert to a snapshot");
  const auto format_qmp_command = [&](const char* name, const json& arguments) {
    return fmt::format("qemu-monitor-command {} '{}';", domain_uuid,
                       json{{"execute", name}, {"arguments", arguments}}.dump());
  };
  const json capability = {{"capability", "dirty-bitmaps"}, {"state", true}};
  // QMP commands can run between the steps of a save. The bitmap is therefore absent from before
  // the capability is set until such a save has ended, which the metadata command waits for.
  const std::string commands =
      format_qmp_command("block-dirty-bitmap-remove",
                         {{"node", kNodeName}, {"name", bitmap_name}}) +
      format_qmp_command("migrate-set-capabilities",
                         {{"capabilities", json::array({capability})}}) +
      fmt::format("metadata {} --live --uri urn:bootcache:unused:1 --remove;", domain_uuid) +
      format_qmp_command("blockdev-add",
                         {{"driver", "null-co"}, {"node-name", kNodeName}, {"size", 512}}) +
      format_qmp_command("block-dirty-bitmap-add",
                         {{"node", kNodeName}, {"name", bitmap_name}, {"disabled", true}});
  return {"virsh", "--connect", uri, commands};
}

std::vector<std::string> make_blocker_check(const std::string& uri,
                                            const std::string& domain_uuid) {
  constexpr const char* kScript =
      R"(virsh --connect "$0" qemu-monitor-command "$1" --hmp info migrate_capabilities |)"
      " grep -q 'dirty-bitmaps: on'";
  return {"sh", "-c", kScript, uri, domain_uuid};
}

}  // namespace bootcache
