#include <unistd.h>

#include <filesystem>
#include <pugixml.hpp>
#include <sstream>

#include "agent/control/image_file_messages.h"
#include "cli/admin/agent_queries.h"
#include "cli/commands/commands.h"
#include "cli/framework/output_file.h"
#include "common/os/memory_file.h"
#include "common/os/path.h"
#include "common/os/subprocess.h"
#include "frontend/fuse/fuse_mount.h"

namespace bootcache {
namespace {

struct ImageFileArguments {
  std::string image;
  std::string output_path;
};

Task<Result<ImageFileInfo>> find_visible_file(ControlClient& agent, std::string image) {
  ImageFileInfo file = CO_TRY(co_await agent.find_image_file({.image = std::move(image)}));
  if (is_on_image_mount(file.path)) co_return file;
  co_return make_error(
      ErrorCode::kFailedPrecondition,
      "the agent serves '{}', but this process cannot see it; if it was unmounted, "
      "close its files and restart the agent",
      file.path);
}

Task<Status> run_path_command(CommandContext& context, const ImageFileArguments& arguments) {
  ControlClient agent = make_local_client(context);
  const ImageFileInfo base = CO_TRY(co_await find_visible_file(agent, arguments.image));
  context.print_result(base, base.path + "\n");
  co_return {};
}

// With -u, qemu-img does not open the base, so only the overlay's own pin results.
Status write_empty_overlay(const ImageFileInfo& base, File& overlay) {
  const FileDescriptor content = TRY(create_memory_file());
  const std::string path = get_descriptor_path(content);
  const std::uint64_t size_bytes = divide_rounding_up(base.size_bytes, kSectorSize) * kSectorSize;
  TRY(run_checked_command({"qemu-img", "create", "-q", "-u", "-f", "qcow2", "-F", "raw", "-b",
                           base.path, path, std::to_string(size_bytes)}));
  return overlay.write_at(0, TRY(get_posix_file_system().read_file(path)));
}

// Without the backingStore, libvirt would trust the overlay at a migration's destination, which can
// name another version.
std::string format_disk_element(const std::string& overlay_path, const std::string& base_path,
                                std::uint64_t sector_size) {
  pugi::xml_document document;
  document.load_string(R"(
    <disk type="file" device="disk">
      <driver name="qemu" type="qcow2" cache="writeback" io="io_uring" discard="unmap"/>
      <source file=""/>
      <backingStore type="file"><format type="raw"/><source file=""/><backingStore/></backingStore>
      <target dev="vda" bus="virtio"/>
    </disk>)");
  pugi::xml_node disk = document.first_child();
  disk.child("source").attribute("file") = overlay_path.c_str();
  disk.child("backingStore").child("source").attribute("file") = base_path.c_str();
  if (sector_size != kSectorSize) {
    pugi::xml_node block_io = disk.append_child("blockio");
    block_io.append_attribute("logical_block_size") = sector_size;
    block_io.append_attribute("physical_block_size") = sector_size;
  }
  std::ostringstream text;
  disk.print(text, "  ");
  return text.str();
}

Task<Status> run_clone_command(CommandContext& context, const ImageFileArguments& arguments) {
  const std::string overlay_path = CO_TRY(make_absolute_path(arguments.output_path));
  OutputFile overlay(overlay_path);
  CO_TRY(overlay.create_file());
  ControlClient agent = make_local_client(context);
  const ImageFileInfo base = CO_TRY(co_await find_visible_file(agent, arguments.image));
  const ImageReference version{base.name, base.version};
  const std::optional<std::uint64_t> sector_size = co_await read_sector_size(agent, version);
  CO_TRY(write_empty_overlay(base, overlay.get_file()));
  // The pin precedes the overlay's name, and follows the steps that are likely to fail.
  CO_TRY(co_await agent.find_image_file({version.to_string(), overlay_path}));
  CO_TRY(overlay.commit_file());
  const std::string xml =
      format_disk_element(overlay_path, base.path, sector_size.value_or(kSectorSize));
  Json result = base;
  result.update({{"overlay", overlay_path}, {"xml", xml}});
  context.print_result(result, xml);
  co_return {};
}

Task<Status> run_link_command(CommandContext& context, const ImageFileArguments& arguments) {
  const std::string link_path = CO_TRY(make_absolute_path(arguments.output_path));
  ControlClient agent = make_local_client(context);
  const ImageFileInfo base = CO_TRY(co_await find_visible_file(agent, arguments.image));
  const std::string version = ImageReference{base.name, base.version}.to_string();
  const bool is_new = ::symlink(base.path.c_str(), link_path.c_str()) == 0;
  if (!is_new && errno != EEXIST) co_return make_errno_error("cannot create '{}'", link_path);
  if (std::error_code error; std::filesystem::read_symlink(link_path, error) != base.path) {
    co_return make_error(ErrorCode::kAlreadyExists,
                         "'{}' exists and is no link to {}; replacing it would corrupt the "
                         "overlays that name it",
                         link_path, version);
  }
  if (const auto file = co_await agent.find_image_file({version, link_path}); !file) {
    if (is_new) ::unlink(link_path.c_str());
    co_return Failure(file.error());
  }
  CO_TRY(get_posix_file_system().sync_directory(get_parent_directory(link_path)));
  fmt::print("Linked {} to {}\n", link_path, version);
  co_return {};
}

void add_path_command(CommandSet& commands) {
  auto [command, arguments] = commands.add_command(
      {.name = "image path",
       .summary = "Print the path of a version's file in the agent's mount",
       .example = "win11@3",
       .details = "The agent needs --mount. A path never changes its content. The first open of "
                  "the file pins the version."},
      run_path_command);
  command.add_positional("IMAGE", arguments.image, "NAME or NAME@VERSION");
  command.add_run_directory_option();
  command.add_json_flag();
}

void add_clone_command(CommandSet& commands) {
  auto [command, arguments] = commands.add_command(
      {.name = "image clone",
       .summary = "Create a qcow2 overlay on a version, and print its libvirt disk element",
       .example = "win11 /var/lib/libvirt/images/alice.qcow2",
       .details = "The agent needs --mount. The version stays pinned until 'image unpin'."},
      run_clone_command);
  command.add_positional("IMAGE", arguments.image, "NAME or NAME@VERSION");
  command.add_positional("OVERLAY", arguments.output_path, "A new file");
  command.add_run_directory_option();
  command.add_json_flag();
}

void add_link_command(CommandSet& commands) {
  auto [command, arguments] = commands.add_command(
      {.name = "image link",
       .summary = "Create a symbolic link to a version's file, as a VM manager's base image",
       .example = "win11@3 /var/lib/libvirt/images/win11-3.raw",
       .details = "The agent needs --mount. The version stays pinned until 'image unpin'. The "
                  "command never replaces a file or retargets a link."},
      run_link_command);
  command.add_positional("IMAGE", arguments.image, "NAME or NAME@VERSION");
  command.add_positional("LINK", arguments.output_path, "The link's path");
  command.add_run_directory_option();
}

}  // namespace

void add_image_file_commands(CommandSet& commands) {
  add_path_command(commands);
  add_clone_command(commands);
  add_link_command(commands);
}

}  // namespace bootcache
