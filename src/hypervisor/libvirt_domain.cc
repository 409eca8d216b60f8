#include "hypervisor/libvirt_domain.h"

#include <sys/utsname.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/erase.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <filesystem>
#include <pugixml.hpp>
#include <sstream>

#include "agent/desktop/desktop_ownership.h"
#include "common/names.h"
#include "common/os/file_system.h"
#include "common/os/text_file.h"
#include "common/text.h"
#include "hypervisor/disk_settings.h"
#include "hypervisor/placeholder_disk.h"
#include "hypervisor/qemu_arguments.h"

namespace bootcache {
namespace {

using pugi::xml_node;
using Attributes = std::initializer_list<std::pair<const char*, std::string>>;

constexpr std::size_t kMaxXmlSizeBytes = 4 * kMiB;
constexpr int kMaxXmlDepth = 64;
// Lets QEMU's first connection outlast a restart of the agent. A refused open takes as long.
constexpr int kOpenTimeoutSeconds = 10;
constexpr const char* kMetadataNamespace = "urn:bootcache:desktop:1";
constexpr const char* kQemuNamespace = "http://libvirt.org/schemas/domain/qemu/1.0";
constexpr const char* kDiskAlias = "ua-bootcache";
constexpr const char* kDiskSocketsQuery =
    "devices/disk[@type='vhostuser']/source/@path | "
    "devices/disk/source[@protocol='nbd']/host/@socket";
constexpr const char* kLayeredSocketsQuery =
    "devices/disk//backingStore/source[@protocol='nbd']/host/@socket";

Result<pugi::xml_document> parse_domain(std::string_view text) {
  struct DepthChecker final : pugi::xml_tree_walker {
    bool for_each(xml_node& /*node*/) override { return depth() < kMaxXmlDepth; }
  } depth_checker;
  pugi::xml_document document;
  // libvirt compares blank values too, such as an SMBIOS entry's, when the hook edits a saved
  // guest.
  const pugi::xml_parse_result result = document.load_buffer(
      text.data(), text.size(), pugi::parse_default | pugi::parse_ws_pcdata_single);
  if (!result) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid domain XML at byte {}: {}; expected the output of 'virsh dumpxml'",
                      result.offset, result.description());
  }
  if (!document.child("domain") || !document.traverse(depth_checker)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid domain XML: expected a <domain> element with at most {} levels, as "
                      "'virsh dumpxml' prints",
                      kMaxXmlDepth);
  }
  return document;
}

std::string make_metadata_query(std::string_view namespace_uri) {
  return fmt::format("/domain/metadata/*[namespace-uri()='{}']", namespace_uri);
}

std::string make_blockdev_query() {
  return fmt::format("qemu:commandline/qemu:arg[contains(@value, ',node-name={},')]",
                     kQemuBackendId);
}

std::string format_document(const pugi::xml_document& document) {
  std::ostringstream text;
  document.save(text, "  ", pugi::format_indent | pugi::format_no_declaration);
  return text.str();
}

// Returns the UUID as libvirt prints it. libvirt accepts either case, and hyphens anywhere.
std::string get_domain_uuid(xml_node domain, const char* element_name = "uuid") {
  std::string uuid =
      boost::to_lower_copy(boost::trim_copy(std::string(domain.child_value(element_name))));
  boost::erase_all(uuid, "-");
  return insert_uuid_hyphens(uuid);
}

// libvirt implements a restart after a power-off as a reset of the same QEMU, with no hook call.
Status check_lifecycle_actions(xml_node domain) {
  const std::string action = boost::trim_copy(std::string(domain.child_value("on_poweroff")));
  if (!action.ends_with("restart")) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "the domain has <on_poweroff>{}</on_poweroff>, so the next user would get the "
                    "previous user's disk; set it to 'destroy', and run 'virsh start' after each "
                    "power-off",
                    action);
}

// Returns the paths of the Unix sockets that are the top layers of disks.
std::vector<std::filesystem::path> list_disk_sockets(xml_node domain) {
  std::vector<std::filesystem::path> paths;
  for (const pugi::xpath_node& match : domain.select_nodes(kDiskSocketsQuery)) {
    paths.emplace_back(match.attribute().value());
  }
  for (const pugi::xpath_node& match : domain.select_nodes("qemu:commandline/qemu:arg/@value")) {
    if (const auto path = find_nbd_socket_path(match.attribute().value()))
      paths.emplace_back(*path);
  }
  return paths;
}

// Sets the members of `desktop` that describe the domain's disks. It needs `other_runs`.
void find_disks(xml_node domain, DomainDesktop& desktop) {
  std::vector<std::filesystem::path> sockets = list_disk_sockets(domain);
  const auto top_layer_count = std::ssize(sockets);
  for (const pugi::xpath_node& match : domain.select_nodes(kLayeredSocketsQuery)) {
    sockets.emplace_back(match.attribute().value());
  }
  const auto socket = std::ranges::find_if(
      sockets, [&](const auto& path) { return path.filename() == desktop.id + ".sock"; });
  desktop.is_attached_directly = socket - sockets.begin() < top_layer_count;
  if (socket != sockets.end()) desktop.socket_directory = socket->parent_path();
  for (std::ptrdiff_t index = 0; index < std::ssize(sockets); ++index) {
    const std::filesystem::path& path = sockets[index];
    const std::string id = path.stem();
    if (index >= top_layer_count && socket != sockets.end() && path == *socket)
      desktop.is_attached_directly = false;
    if (id == desktop.id || path.extension() != ".sock" || !validate_name("desktop ID", id))
      continue;
    if (std::error_code error;
        desktop.other_runs.contains(id) || path.parent_path() == desktop.socket_directory ||
        std::filesystem::equivalent(path.parent_path(), desktop.socket_directory, error)) {
      (index < top_layer_count ? desktop.other_disk_ids : desktop.layered_disk_ids).insert(id);
    }
  }
}

xml_node set_attributes(xml_node element, Attributes attributes) {
  for (const auto& [name, value] : attributes) {
    element.remove_attribute(name);
    element.append_attribute(name) = value.c_str();
  }
  return element;
}

xml_node append_element(xml_node parent, const char* name, Attributes attributes = {}) {
  return set_attributes(parent.append_child(name), attributes);
}

void write_settings(xml_node element, const DesktopInfo& desktop) {
  const DesktopSettings& settings = desktop.settings;
  const std::string protocol(kProtocolNames.at(static_cast<std::size_t>(settings.protocol)));
  set_attributes(element, {{"frontend", protocol},
                           {"initial-image", settings.image.to_string()},
                           {"initial-label", settings.label},
                           {"order-serial", std::to_string(settings.order_serial.value_or(0))},
                           {"change-time", std::to_string(settings.get_change_time_ms())},
                           {"image-time", std::to_string(settings.image_time_ms)},
                           {"label-time", std::to_string(settings.label_time_ms)},
                           {"creation-id", std::to_string(settings.creation_id)}});
  if (settings.has_volatile_writes) element.append_attribute("volatile-writes") = true;
}

Result<DesktopSettings> parse_settings(xml_node element) {
  // Releases up to 0.4.0 have only this time, and ignore an empty label.
  const std::uint64_t change_time_ms = element.attribute("change-time").as_ullong();
  DesktopSettings settings{
      .label = element.attribute("initial-label").value(),
      .order_serial = element.attribute("order-serial").as_uint(),
      .image_time_ms = element.attribute("image-time").as_ullong(change_time_ms),
      .label_time_ms = element.attribute("label-time").as_ullong(),
      .creation_id = element.attribute("creation-id").as_uint(),
      .domain_uuid = get_domain_uuid(element.root().child("domain")),
      .has_volatile_writes = element.attribute("volatile-writes").as_bool()};
  if (settings.label_time_ms == 0 && !settings.label.empty())
    settings.label_time_ms = change_time_ms;
  settings.image = TRY(parse_image_reference(element.attribute("initial-image").value()));
  settings.protocol = static_cast<FrontendProtocol>(
      TRY(parse_choice(element.attribute("frontend").value(), kProtocolNames)));
  return settings;
}

void write_runs(xml_node element, const GuestRun& run, const DesktopRuns& other_runs) {
  const auto write_run = [](xml_node target, const GuestRun& value) {
    set_attributes(target, {{"boot-id", std::to_string(value.boot_id)},
                            {"epoch", std::to_string(value.epoch)}});
  };
  write_run(element, run);
  for (const auto& [id, other_run] : other_runs) {
    write_run(append_element(element, element.name(), {{"id", id}}), other_run);
  }
}

GuestRun parse_run(xml_node element) {
  return {element.attribute("boot-id").as_ullong(), element.attribute("epoch").as_ullong()};
}

// Creates the element only if it is missing.
xml_node update_element(xml_node parent, const char* name, Attributes attributes = {}) {
  const xml_node element = parent.child(name);
  return element ? set_attributes(element, attributes) : append_element(parent, name, attributes);
}

void remove_elements(xml_node context, const std::string& query) {
  for (const pugi::xpath_node& match : context.select_nodes(query.c_str())) {
    match.parent().remove_child(match.node());
  }
}

// Also removes the defaults of attach_nbd_disk, which vhost-user would refuse.
void remove_earlier_attachment(xml_node domain, xml_node disk) {
  const std::string argument = make_blockdev_query();
  if (domain.select_node(argument.c_str())) {
    remove_elements(disk, fmt::format("readonly | shareable | alias[@name='{}']", kDiskAlias));
    disk.select_node("driver[@cache='writeback']").node().remove_attribute("cache");
  }
  if (xml_node driver =
          disk.select_node("driver[@error_policy='stop' and @rerror_policy='stop']").node();
      domain.select_node(make_metadata_query(kMetadataNamespace).c_str())) {
    driver.remove_attribute("error_policy");
    driver.remove_attribute("rerror_policy");
  }
  remove_elements(domain, fmt::format("{0} | {0}/preceding-sibling::qemu:arg[1]", argument));
  remove_elements(
      domain, fmt::format("qemu:override/*/*/*[@name='drive' and @value='{}']", kQemuBackendId));
  remove_elements(domain, "qemu:override/*[not(*/*)]");
  remove_elements(domain, "qemu:commandline[not(*)] | qemu:override[not(*)]");
  remove_elements(domain, make_metadata_query(kMetadataNamespace));
  remove_elements(domain, make_metadata_query(kRunNamespace));
}

// Returns the disk of desktop `id` or of an earlier attachment, the first disk, or a new disk.
xml_node select_disk(xml_node domain, const std::string& id) {
  xml_node devices = update_element(domain, "devices");
  const std::string query = fmt::format("disk[contains(source/@file, '{}')]", kPlaceholderName);
  xml_node disk = devices.select_node(query.c_str()).node();
  const xml_node metadata =
      domain.select_node(make_metadata_query(kMetadataNamespace).c_str()).node();
  const std::string sockets_query = fmt::format("{} | {}", kDiskSocketsQuery, kLayeredSocketsQuery);
  for (const std::string& attached_id : {id, std::string(metadata.attribute("id").value())}) {
    for (const pugi::xpath_node& match : domain.select_nodes(sockets_query.c_str())) {
      if (!disk &&
          std::string_view(match.attribute().value()).ends_with("/" + attached_id + ".sock")) {
        disk = match.parent().select_node("ancestor::disk").node();
      }
    }
  }
  if (!disk) disk = devices.select_node("disk[not(@device='cdrom' or @device='floppy')]").node();
  if (!disk) disk = devices.append_child("disk");
  if (!disk.child("target")) append_element(disk, "target", {{"dev", "vda"}});
  // libvirt derives a missing bus from the device's name.
  for (const auto& [prefix, bus] : {std::pair{"vd", "virtio"}, {"sd", "scsi"}, {"hd", "ide"}}) {
    const std::string target = fmt::format("target[not(@bus)][starts-with(@dev, '{}')]", prefix);
    set_attributes(disk.select_node(target.c_str()).node(), {{"bus", bus}});
  }
  return disk;
}

// libvirt reports ACPI hibernation as a power-off, after which the next start discards the disk. It
// supports this setting only on x86.
void disable_hibernation(xml_node domain) {
  utsname host{};
  ::uname(&host);
  const std::string_view architecture =
      domain.child("os").child("type").attribute("arch").as_string(host.machine);
  if (domain.select_node("features/acpi") && (architecture == "x86_64" || architecture == "i686"))
    update_element(update_element(domain, "pm"), "suspend-to-disk", {{"enabled", "no"}});
}

void attach_vhost_user_disk(xml_node domain, xml_node disk, const DesktopInfo& desktop) {
  set_attributes(disk, {{"type", "vhostuser"}});
  disk.child("driver").remove_attribute("discard");  // The agent always accepts discards.
  const xml_node source =
      append_element(disk, "source", {{"type", "unix"}, {"path", desktop.socket_path}});
  append_element(source, "reconnect", {{"enabled", "yes"}, {"timeout", "1"}});
  const xml_node memory = update_element(domain, "memoryBacking");
  if (!memory.child("source")) append_element(memory, "source", {{"type", "memfd"}});
  update_element(memory, "access", {{"mode", "shared"}});
}

// libvirt before 9.2 silently drops <reconnect>, so the device is redirected from a placeholder to
// a block node from the command line.
void attach_command_line_node(xml_node domain, xml_node disk, const DesktopInfo& desktop) {
  set_attributes(disk, {{"type", "file"}});
  append_element(disk, "source",
                 {{"file", get_placeholder_path(get_parent_directory(desktop.socket_path))}});
  // <readonly/> would let guests share it too, but libvirt would then allow snapshots of it.
  append_element(disk, "shareable");
  // A shareable disk defaults to cache='none', but tmpfs has no O_DIRECT before Linux 6.6.
  set_attributes(disk.select_node("driver[not(@cache)]").node(), {{"cache", "writeback"}});
  // libvirt ignores an alias without this prefix.
  if (!disk.select_node("alias[starts-with(@name, 'ua-')]"))
    update_element(disk, "alias", {{"name", kDiskAlias}});
  const char* alias = disk.child("alias").attribute("name").value();

  const xml_node driver = disk.child("driver");
  const std::string_view discard = driver.attribute("discard").value();
  std::string blockdev = fmt::format(
      "{},open-timeout={}", format_nbd_blockdev(desktop, discard == "unmap"), kOpenTimeoutSeconds);
  if (const std::string_view mode = driver.attribute("detect_zeroes").as_string("off");
      mode != "off") {
    blockdev +=
        mode == "unmap" && discard == "unmap" ? ",detect-zeroes=unmap" : ",detect-zeroes=on";
  }
  set_attributes(domain, {{"xmlns:qemu", kQemuNamespace}});
  const xml_node command_line = update_element(domain, "qemu:commandline");
  append_element(command_line, "qemu:arg", {{"value", "-blockdev"}});
  append_element(command_line, "qemu:arg", {{"value", blockdev}});
  const xml_node overrides = update_element(domain, "qemu:override");
  xml_node device = overrides.find_child_by_attribute("qemu:device", "alias", alias);
  if (!device) device = append_element(overrides, "qemu:device", {{"alias", alias}});
  append_element(update_element(device, "qemu:frontend"), "qemu:property",
                 {{"name", "drive"}, {"type", "string"}, {"value", kQemuBackendId}});
}

void attach_nbd_disk(xml_node domain, xml_node disk, const DesktopInfo& desktop,
                     bool has_nbd_reconnect) {
  const xml_node driver = disk.child("driver");
  if (!disk.attribute("snapshot")) set_attributes(disk, {{"snapshot", "no"}});
  if (!driver.attribute("discard")) set_attributes(driver, {{"discard", "unmap"}});
  if (!driver.attribute("error_policy")) {
    set_attributes(driver,
                   {{"error_policy", "stop"},
                    {"rerror_policy", driver.attribute("rerror_policy").as_string("stop")}});
  }
  if (!has_nbd_reconnect) {
    attach_command_line_node(domain, disk, desktop);
    return;
  }
  set_attributes(disk, {{"type", "network"}});
  const xml_node source =
      append_element(disk, "source", {{"protocol", "nbd"}, {"name", desktop.id}});
  append_element(source, "host", {{"transport", "unix"}, {"socket", desktop.socket_path}});
  append_element(source, "reconnect", {{"delay", std::to_string(kReconnectDelaySeconds)}});
}

}  // namespace

Result<std::string> read_domain_xml(const std::string& path) {
  return read_text_file(path == "-" ? "/dev/stdin" : path, "domain XML", kMaxXmlSizeBytes);
}

Result<AttachedDomain> attach_desktop(std::string_view domain_xml, const DesktopInfo& desktop,
                                      const AttachOptions& options) {
  const pugi::xml_document document = TRY(parse_domain(domain_xml));
  const xml_node domain = document.child("domain");
  TRY(check_lifecycle_actions(domain));
  disable_hibernation(domain);
  const xml_node disk = select_disk(domain, desktop.id);
  remove_earlier_attachment(domain, disk);
  DiskBackend backend =
      options.has_nbd_reconnect ? DiskBackend::kNbd : DiskBackend::kCommandLineNbd;
  if (desktop.settings.protocol == FrontendProtocol::kVhostUser) backend = DiskBackend::kVhostUser;
  std::vector<std::string> removed_settings = TRY(remove_disk_source(disk, backend));
  if (options.sector_size) TRY(set_sector_size(disk, backend, *options.sector_size));
  set_attributes(disk, {{"device", "disk"}});
  update_element(disk, "driver", {{"name", "qemu"}, {"type", "raw"}});
  const xml_node metadata = append_element(update_element(domain, "metadata"), "bootcache:desktop",
                                           {{"xmlns:bootcache", kMetadataNamespace},
                                            {"id", desktop.id},
                                            {"domain-uuid", get_domain_uuid(domain)}});
  write_settings(metadata, desktop);
  if (backend == DiskBackend::kVhostUser) {
    attach_vhost_user_disk(domain, disk, desktop);
  } else {
    attach_nbd_disk(domain, disk, desktop, options.has_nbd_reconnect);
  }
  DomainDesktop disks{.id = desktop.id};
  find_disks(domain, disks);
  for (const DesktopInfo& other : options.host_desktops) {
    if (!disks.other_disk_ids.contains(other.id)) continue;
    write_settings(append_element(metadata, metadata.name(), {{"id", other.id}}), other);
  }
  return AttachedDomain{format_document(document), std::move(removed_settings)};
}

std::optional<DesktopSettings> DomainDesktop::find_settings(const std::string& desktop_id) const {
  if (desktop_id == id) return initial_settings;
  if (!other_initial_settings.contains(desktop_id)) return std::nullopt;
  return other_initial_settings.at(desktop_id);
}

Result<std::optional<DomainDesktop>> find_domain_desktop(std::string_view domain_xml) {
  const pugi::xml_document document = TRY(parse_domain(domain_xml));
  const xml_node element =
      document.select_node(make_metadata_query(kMetadataNamespace).c_str()).node();
  if (!element) return std::nullopt;
  DomainDesktop desktop{.id = element.attribute("id").value()};
  TRY(validate_name("desktop ID", desktop.id));
  desktop.initial_settings = TRY(parse_settings(element));
  for (const xml_node other : element.children(element.name())) {
    desktop.other_initial_settings[other.attribute("id").value()] = TRY(parse_settings(other));
  }
  const xml_node domain = document.child("domain");
  desktop.domain_uuid = get_domain_uuid(domain);
  desktop.configured_uuid = element.attribute("domain-uuid").value();
  desktop.refusal = element.attribute("refusal").value();
  desktop.saved_host = document.select_node(make_metadata_query(kSaveNamespace).c_str())
                           .node()
                           .attribute("host")
                           .value();
  desktop.domain_id = domain.attribute("id").as_int(-1);
  desktop.hardware_uuid = get_domain_uuid(domain, "hwuuid");
  desktop.lifecycle_status = check_lifecycle_actions(domain);
  if (const xml_node run =
          document.select_node(make_metadata_query(kRunNamespace).c_str()).node()) {
    desktop.run = parse_run(run);
    desktop.snapshot_count = run.attribute("snapshot-count").as_uint();
    for (const xml_node other : run.children()) {
      const std::string id = other.attribute("id").value();
      if (id != desktop.id && validate_name("desktop ID", id))
        desktop.other_runs[id] = parse_run(other);
    }
  }
  find_disks(domain, desktop);
  return desktop;
}

std::string format_run_element(const GuestRun& run, const DesktopRuns& other_runs,
                               std::uint32_t snapshot_count) {
  pugi::xml_document document;
  write_runs(document.append_child("run"), run, other_runs);
  if (snapshot_count > 0)
    set_attributes(document.child("run"), {{"snapshot-count", std::to_string(snapshot_count)}});
  return format_document(document);
}

Result<std::string> set_domain_run(std::string_view domain_xml, const GuestRun& run,
                                   const DesktopRuns& other_runs) {
  const pugi::xml_document document = TRY(parse_domain(domain_xml));
  const xml_node domain = document.child("domain");
  remove_elements(domain, make_metadata_query(kRunNamespace));
  write_runs(append_element(update_element(domain, "metadata"), "bootcache-run:run",
                            {{"xmlns:bootcache-run", kRunNamespace}}),
             run, other_runs);
  return format_document(document);
}

Result<std::string> set_domain_refusal(std::string_view domain_xml, const std::string& reason) {
  const pugi::xml_document document = TRY(parse_domain(domain_xml));
  set_attributes(document.select_node(make_metadata_query(kMetadataNamespace).c_str()).node(),
                 {{"refusal", reason}});
  return format_document(document);
}

}  // namespace bootcache
