#include "hypervisor/disk_settings.h"

#include <array>
#include <optional>

#include "common/units.h"

namespace bootcache {
namespace {

struct UnsupportedSettings {
  std::optional<DiskBackend> backend;  // nullopt matches every back end.
  const char* query;
  const char* cause;
};

constexpr auto kUnsupportedSettings = std::to_array<UnsupportedSettings>({
    {{}, "@device[.='lun']", "a desktop accepts no SCSI passthrough; set device='disk'"},
    {{}, "readonly | shareable", "a desktop is writable, and belongs to one guest"},
    {{}, "transient", "each power-on already discards a desktop's writes"},
    {{}, ".//encryption", "a desktop's image and writes are stored unencrypted"},
    {{}, "mirror", "a block job is running; use 'virsh dumpxml --inactive'"},
    {{}, "driver/@error_policy[.='ignore']", "the guest would not notice a lost write"},
    {{}, "driver/@rerror_policy[.='ignore']", "the guest would get wrong bytes from a failed read"},
    {DiskBackend::kCommandLineNbd, "throttlefilters | @snapshot[.!='no']",
     "it would apply only to the placeholder that libvirt before 9.2 needs"},
    {DiskBackend::kVhostUser,
     "target/@bus[.!='virtio'] | @snapshot[.!='no'] | serial | wwn | vendor | product | geometry | "
     "blockio | iotune | throttlefilters | driver/iothreads | driver/@iothread | "
     "driver/@ioeventfd | driver/@error_policy | driver/@rerror_policy | driver/@detect_zeroes | "
     "driver/@discard[.!='unmap'] | driver/@cache[.='writethrough' or .='directsync'] | "
     "driver/@packed[.='on'] | driver/@iommu[.='on'] | driver/@queues[.>256]",
     "vhost-user does not support it; use a desktop with --frontend nbd"},
});

// These tune QEMU's access to a file. Of the cache modes, the guest sees only write-through.
constexpr const char* kSourceSettingsQuery =
    "driver/@cache[.!='writethrough'] | driver/@io | driver/@copy_on_read | "
    "driver/@discard_no_unref | driver/metadata_cache";

std::string format_setting(const pugi::xpath_node& setting) {
  if (setting.node()) return fmt::format("<{}>", setting.node().name());
  return fmt::format("<{} {}='{}'>", setting.parent().name(), setting.attribute().name(),
                     setting.attribute().value());
}

}  // namespace

Result<std::vector<std::string>> remove_disk_source(pugi::xml_node disk, DiskBackend backend) {
  std::string refusals;
  for (const UnsupportedSettings& settings : kUnsupportedSettings) {
    if (settings.backend.value_or(backend) != backend) continue;
    for (const pugi::xpath_node& setting : disk.select_nodes(settings.query))
      refusals += fmt::format("\n  {}: {}", format_setting(setting), settings.cause);
  }
  if (!refusals.empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the desktop cannot keep these settings of disk '{}'; remove or change them "
                      "in the domain XML:{}",
                      disk.child("target").attribute("dev").value(), refusals);
  }
  pugi::xml_attribute cache = disk.child("driver").attribute("cache");
  if (std::string_view(cache.value()) == "directsync") cache = "writethrough";
  std::vector<std::string> names;
  for (const pugi::xpath_node& setting : disk.select_nodes(kSourceSettingsQuery)) {
    names.push_back(format_setting(setting));
    setting.parent().remove_attribute(setting.attribute());
    setting.parent().remove_child(setting.node());
  }
  for (const char* name : {"source", "backingStore", "auth"}) disk.remove_child(name);
  return names;
}

Status set_sector_size(pugi::xml_node disk, DiskBackend backend, std::uint64_t sector_size) {
  pugi::xml_node block_io = disk.child("blockio");
  if (const pugi::xml_attribute size = block_io.attribute("logical_block_size");
      size && size.as_ullong() != sector_size) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the disk has <blockio logical_block_size='{}'>, but the image's partition "
                      "table has {}-byte sectors; remove that attribute",
                      size.value(), sector_size);
  }
  if (sector_size == kSectorSize) return {};
  if (backend == DiskBackend::kVhostUser ||
      !disk.select_node("target[@bus='virtio' or @bus='scsi']")) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the image's partition table has {}-byte sectors, which need a desktop with "
                      "--frontend nbd, and <target bus='virtio'> or <target bus='scsi'>",
                      sector_size);
  }
  if (!block_io) block_io = disk.append_child("blockio");
  for (const char* name : {"logical_block_size", "physical_block_size"}) {
    if (!block_io.attribute(name)) block_io.append_attribute(name) = sector_size;
  }
  return {};
}

}  // namespace bootcache
