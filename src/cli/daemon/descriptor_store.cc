#include "cli/daemon/descriptor_store.h"

#include <systemd/sd-daemon.h>

#include <cstdlib>

#include "common/log.h"

namespace bootcache {

void store_descriptor(const std::string& name, const FileDescriptor& descriptor,
                      bool closes_on_hangup) {
  const int number = descriptor.get();
  const std::string message =
      fmt::format("FDSTORE=1\nFDPOLL={:d}\nFDNAME={}", closes_on_hangup, name);
  if (const int result = ::sd_pid_notify_with_fds(0, 0, message.c_str(), &number, 1); result < 0)
    log_warning("socket_store_failed", "name={} errno={}", name, -result);
}

void remove_stored_descriptor(const std::string& name) {
  ::sd_notify(0, ("FDSTOREREMOVE=1\nFDNAME=" + name).c_str());
}

std::map<std::string, FileDescriptor> take_stored_descriptors() {
  std::map<std::string, FileDescriptor> descriptors;
  char** names = nullptr;
  const int descriptor_count = ::sd_listen_fds_with_names(/*unset_environment=*/1, &names);
  for (int index = 0; index < descriptor_count; ++index) {
    descriptors[names[index]] = FileDescriptor(SD_LISTEN_FDS_START + index);
    std::free(names[index]);
  }
  std::free(static_cast<void*>(names));
  return descriptors;
}

}  // namespace bootcache
