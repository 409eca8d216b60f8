#include "frontend/fuse/thread_status.h"

#include <fmt/core.h>

#include <csignal>
#include <fstream>
#include <string>

namespace bootcache {
namespace {

// Returns 0 if the field is unknown.
std::uint64_t read_status_field(std::int32_t thread_id, std::string_view label, int base) {
  std::ifstream status(fmt::format("/proc/{}/status", thread_id));
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(label)) return std::strtoull(&line[label.size()], nullptr, base);
  }
  return 0;
}

}  // namespace

std::int32_t get_process_id(std::int32_t thread_id) {
  const auto pid = static_cast<std::int32_t>(read_status_field(thread_id, "Tgid:", 10));
  return pid == 0 ? thread_id : pid;
}

bool is_process_killed(std::int32_t thread_id) {
  const std::uint64_t pending_signals =
      read_status_field(thread_id, "SigPnd:", 16) | read_status_field(thread_id, "ShdPnd:", 16);
  return (pending_signals >> (SIGKILL - 1) & 1) != 0;
}

}  // namespace bootcache
