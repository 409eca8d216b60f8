#include "bench/storm/daemon_monitor.h"

#include <sys/socket.h>

#include <array>
#include <fstream>
#include <sstream>

#include "bench/io/clock.h"
#include "common/log.h"

namespace bootcache::bench {
namespace {

// Returns zero for a process that has exited.
std::uint64_t read_memory_field(pid_t pid, std::string_view field_name) {
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  std::uint64_t size_kib = 0;
  for (std::string word; status >> word;) {
    if (word == field_name) status >> size_kib;
  }
  return size_kib * kKiB;
}

Result<std::string> fetch_metrics_response(const NetworkAddress& address) {
  constexpr std::string_view kRequest = "GET /metrics HTTP/1.0\r\n\r\n";
  constexpr timeval kTimeout = {.tv_sec = 10};
  const FileDescriptor socket = TRY(connect_to_tcp(address));
  set_socket_option(socket, SOL_SOCKET, SO_RCVTIMEO, kTimeout);
  ::send(socket.get(), kRequest.data(), kRequest.size(), MSG_NOSIGNAL);
  std::string response;
  std::array<char, 16 * kKiB> buffer{};
  while (const ssize_t length = ::recv(socket.get(), buffer.data(), buffer.size(), 0)) {
    if (length < 0) return make_errno_error("cannot read the metrics of {}", address.to_string());
    response.append(buffer.data(), length);
  }
  return response;
}

}  // namespace

void DaemonMonitor::begin_interval(pid_t pid) {
  pid_ = pid;
  if (usage_.initial_rss_bytes == 0) usage_.initial_rss_bytes = read_memory_field(pid, "VmRSS:");
  initial_counters_ = read_counters();
  initial_cpu_time_s_ = read_cpu_time(pid);
}

void DaemonMonitor::end_interval() {
  if (!pid_) return;
  const pid_t pid = *std::exchange(pid_, std::nullopt);
  const std::uint64_t peak_rss_bytes = read_memory_field(pid, "VmHWM:");
  if (peak_rss_bytes == 0) {
    log_error("daemon_crashed", "role={} name={} pid={}", usage_.role, usage_.name, pid);
    usage_.has_crashed = true;
    return;
  }
  usage_.peak_rss_bytes = std::max(usage_.peak_rss_bytes, peak_rss_bytes);
  usage_.cpu_time_s += read_cpu_time(pid) - initial_cpu_time_s_;
  for (const auto& [key, value] : read_counters()) {
    if (value > initial_counters_[key]) usage_.counters[key] += value - initial_counters_[key];
  }
}

std::map<std::string, double> DaemonMonitor::read_counters() const {
  if (!metrics_address_) return {};
  const Result<std::string> response = fetch_metrics_response(*metrics_address_);
  if (!response) {
    log_warning("metrics_unavailable", "role={} name={} error=\"{}\"", usage_.role, usage_.name,
                response.error().message);
    return {};
  }
  std::map<std::string, double> counters;
  std::istringstream lines(*response);
  for (std::string line; std::getline(lines, line);) {
    const std::size_t separator = line.rfind(' ');
    if (separator != std::string::npos &&
        line.substr(0, line.find_first_of("{ ")).ends_with("_total")) {
      counters[line.substr(0, separator)] = std::strtod(&line[separator], nullptr);
    }
  }
  return counters;
}

}  // namespace bootcache::bench
