#include <fmt/ranges.h>

#include <nlohmann/json.hpp>
#include <sstream>

#include "cli/admin/agent_queries.h"
#include "cli/commands/commands.h"
#include "common/os/subprocess.h"
#include "hypervisor/libvirt_daemon.h"
#include "hypervisor/qemu_arguments.h"

namespace bootcache {
namespace {

enum class ConfigFormat { kLibvirt, kQemu };
constexpr auto kFormatNames = std::to_array<std::string_view>({"libvirt", "qemu"});

using ReleaseNumber = std::pair<int, int>;

constexpr ReleaseNumber kLibvirtWithNbdReconnect = {9, 2};
constexpr ReleaseNumber kQemuWithReconnectMs = {9, 2};

Result<ReleaseNumber> parse_release_number(std::string_view text) {
  std::istringstream stream{std::string(text)};
  ReleaseNumber release;
  char separator = 0;
  if (stream >> release.first >> separator >> release.second && separator == '.') return release;
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid value '{}': expected MAJOR.MINOR, such as 9.2", text);
}

// Returns the release of the first of `programs` that reports one.
std::optional<ReleaseNumber> find_installed_release(std::initializer_list<const char*> programs) {
  for (const char* program : programs) {
    std::istringstream words(run_checked_command({program, "--version"}).value_or(""));
    for (std::string word; words >> word;) {
      if (const auto release = parse_release_number(word)) return *release;
    }
  }
  return std::nullopt;
}

const ValueType<ReleaseNumber> kReleaseValue = {
    "MAJOR.MINOR", parse_release_number, [](const ReleaseNumber& release) {
      return fmt::format("{}.{}", release.first, release.second);
    }};

struct ConfigArguments {
  std::string id;
  ConfigFormat format = ConfigFormat::kLibvirt;
  std::optional<std::string> domain_file;
  std::optional<ReleaseNumber> target_version;
  std::uint64_t guest_memory_bytes = 4 * kGiB;
};

// Returns those of `desktops` that are disks of `domain`, each with that domain's settings.
// `original_xml` is the domain's XML before attach_desktop.
Task<Result<std::vector<DesktopInfo>>> configure_desktops(ControlClient& agent,
                                                          std::vector<DesktopInfo> desktops,
                                                          DomainDesktop domain,
                                                          std::string original_xml,
                                                          std::string run_directory) {
  std::erase_if(desktops, [&](const DesktopInfo& desktop) {
    return desktop.id != domain.id && !domain.other_disk_ids.contains(desktop.id);
  });
  const auto original = find_domain_desktop(original_xml).value_or(std::nullopt);
  // A copy of a domain has the metadata of its original.
  const bool has_own_metadata = original && (original->configured_uuid.empty() ||
                                             original->configured_uuid == domain.domain_uuid);
  for (DesktopInfo& desktop : desktops) {
    ConfigureDomainRequest request{.id = desktop.id, .domain_uuid = domain.domain_uuid};
    if (has_own_metadata) request.configured_settings = original->find_settings(desktop.id);
    for (const auto& [id, settings] : find_defined_domains({desktop.id}, run_directory))
      request.defined_domain_uuid = settings.domain_uuid;
    const Result<DesktopInfo> reply = co_await agent.configure_domain(request);
    // Agents up to release 0.4.0 lack the method.
    if (reply || reply.error().code != ErrorCode::kUnsupported) desktop = CO_TRY(reply);
  }
  co_return desktops;
}

Task<Status> print_libvirt_config(CommandContext& context, ControlClient& agent,
                                  DesktopInfo desktop, const ConfigArguments& arguments) {
  std::string domain_xml = "<domain/>";
  if (arguments.domain_file) domain_xml = CO_TRY(read_domain_xml(*arguments.domain_file));
  const std::optional<ReleaseNumber> release =
      arguments.target_version ? arguments.target_version : find_installed_release({"virsh"});
  AttachOptions options{.has_nbd_reconnect = release >= kLibvirtWithNbdReconnect};
  // This attempt finds the domain's disks, and refuses unsuitable XML before a desktop changes.
  const AttachedDomain draft = CO_TRY(attach_desktop(domain_xml, desktop, options));
  const DomainDesktop domain = CO_TRY(find_domain_desktop(draft.xml)).value_or(DomainDesktop{});
  const std::vector<DesktopInfo> host_desktops = CO_TRY(co_await agent.list_desktops());
  options.host_desktops = CO_TRY(co_await configure_desktops(
      agent, host_desktops, domain, domain_xml, context.get_options().run_directory));
  for (const DesktopInfo& configured : options.host_desktops) {
    if (configured.id == desktop.id) desktop = configured;
  }
  options.sector_size =
      co_await read_sector_size(agent, desktop.next_image.value_or(desktop.settings.image));
  const auto [xml, removed_settings] = CO_TRY(attach_desktop(domain_xml, desktop, options));
  if (!removed_settings.empty()) {
    fmt::print(stderr, "Removed the settings that apply only to the disk's former source: {}\n",
               fmt::join(removed_settings, ", "));
  }
  context.print_result({{"xml", xml}}, xml);
  co_return {};
}

Status print_qemu_config(CommandContext& context, const DesktopInfo& desktop,
                         std::uint64_t sector_size, const ConfigArguments& arguments) {
  if (arguments.domain_file)
    return make_error(ErrorCode::kInvalidArgument, "--domain requires --format libvirt");
  std::optional<ReleaseNumber> release = arguments.target_version;
  if (desktop.settings.protocol == FrontendProtocol::kVhostUser) {
    if (sector_size != kSectorSize) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the image's partition table has {}-byte sectors, which need a desktop "
                        "with --frontend nbd",
                        sector_size);
    }
    // qemu-img, which the package requires, stands in for an emulator that has another name.
    if (!release) release = find_installed_release({"qemu-system-x86_64", "qemu-img"});
  }
  const std::vector<std::string> qemu_arguments =
      make_qemu_arguments(desktop, {.sector_size = sector_size,
                                    .guest_memory_bytes = arguments.guest_memory_bytes,
                                    .has_reconnect_ms = release >= kQemuWithReconnectMs});
  context.print_result({{"arguments", qemu_arguments}},
                       fmt::format("{}\n", fmt::join(qemu_arguments, "\n")));
  return {};
}

Task<Status> run_config_command(CommandContext& context, const ConfigArguments& arguments) {
  ControlClient agent = make_local_client(context);
  const std::vector<DesktopInfo> desktops = CO_TRY(co_await agent.list_desktops({arguments.id}));
  const DesktopInfo& desktop = desktops.at(0);
  if (arguments.format == ConfigFormat::kLibvirt)
    co_return co_await print_libvirt_config(context, agent, desktop, arguments);
  const std::optional<std::uint64_t> sector_size =
      co_await read_sector_size(agent, desktop.next_image.value_or(desktop.settings.image));
  co_return print_qemu_config(context, desktop, sector_size.value_or(kSectorSize), arguments);
}

}  // namespace

void add_desktop_config_command(CommandSet& commands) {
  auto [command, arguments] =
      commands.add_command({.name = "desktop config",
                            .summary = "Print the libvirt or QEMU settings that attach a desktop",
                            .example = "b12-01 --format libvirt --domain b12-01.xml",
                            .details = "With these settings, a running guest survives a restart of "
                                       "the agent. The qemu format is one argument per line."},
                           run_config_command);
  command.add_positional("ID", arguments.id, "An existing desktop");
  command.add_run_directory_option();
  command
      .add_option("format", kEnumValue<ConfigFormat, kFormatNames>, arguments.format,
                  "libvirt or qemu")
      .restrict_to_command();
  command
      .add_option("domain", kPathValue, arguments.domain_file,
                  "Print this domain XML with the desktop as its first disk's source; - is stdin")
      .restrict_to_command();
  command
      .add_option("target-version", kReleaseValue, arguments.target_version,
                  "Release of libvirt or QEMU")
      .default_description = "the installed one; libvirt 9.0 without virsh";
  command.add_option("guest-memory", kSizeValue, arguments.guest_memory_bytes,
                     "Guest RAM, for vhost-user with --format qemu");
  command.add_json_flag();
}

}  // namespace bootcache
