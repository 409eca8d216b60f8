#include "agent/files/file_opener.h"

#include <fstream>

#include "common/names.h"
#include "frontend/client_identity.h"
#include "frontend/fuse/thread_status.h"

namespace bootcache {

FileOpener inspect_opener(std::int32_t thread_id) {
  FileOpener opener{.pid = get_process_id(thread_id)};
  std::string program;
  std::getline(std::ifstream(fmt::format("/proc/{}/comm", opener.pid)), program);
  const auto machine = inspect_process({.pid = opener.pid}).value_or(std::nullopt);
  opener.is_emulator = machine.has_value();
  opener.is_qemu = opener.is_emulator || program.starts_with("qemu");
  const bool copies_disk = program == "qemu-img" || program == "qemu-nbd" || program == "bootcache";
  if (copies_disk || (machine && machine->loads_memory)) return opener;
  const bool has_name = machine && !machine->name.empty() && validate_label(machine->name);
  opener.desktop_name = has_name ? machine->name : fmt::format("pid-{}", opener.pid);
  return opener;
}

}  // namespace bootcache
