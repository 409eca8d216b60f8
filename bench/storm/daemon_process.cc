#include "bench/storm/daemon_process.h"

#include <algorithm>
#include <csignal>
#include <fstream>

#include "bench/io/clock.h"
#include "bench/io/interrupt.h"
#include "common/os/file_system.h"

namespace bootcache::bench {
namespace {

constexpr Duration kReadyTimeout = 2min;
constexpr std::size_t kQuotedLogBytes = 2000;

}  // namespace

DaemonProcess::DaemonProcess(DaemonOptions options)
    : options_(std::move(options)),
      monitor_({.name = options_.name,
                .role = options_.role,
                .memory_limit_bytes = options_.memory_limit_bytes},
               options_.metrics_address) {}

std::string DaemonProcess::get_log_path() const {
  return fmt::format("{}/{}-{}.log", options_.log_directory, options_.role, options_.name);
}

Status DaemonProcess::start_process() {
  process_.reset();  // Waits until the previous process has released its ports and locks.
  process_ = TRY(Subprocess::start_logged_process(options_.arguments, get_log_path()));
  is_killed_ = false;
  return {};
}

void DaemonProcess::kill_process() {
  monitor_.end_interval();
  send_signal(SIGKILL);
  is_killed_ = true;
}

Status DaemonProcess::wait_for_exit() {
  if (TRY(wait_until([&] { return process_->poll_exit_code().has_value(); },
                     get_steady_time() + kReadyTimeout))) {
    return process_->poll_exit_code() == 0 ? Status() : check_running();
  }
  return make_error(ErrorCode::kTimeout, "{} {} has not exited after {} s; see {}", options_.role,
                    options_.name, to_seconds(kReadyTimeout), get_log_path());
}

void DaemonProcess::send_signal(int signal_number) const {
  if (process_) process_->send_signal(signal_number);
}

Status DaemonProcess::check_running() {
  const std::optional<int> exit_code = process_->poll_exit_code();
  if (!exit_code) return {};
  const Bytes log = TRY(get_posix_file_system().read_file(get_log_path()));
  return make_error(ErrorCode::kUnavailable, "{} {} exited with code {}:\n{}", options_.role,
                    options_.name, *exit_code,
                    to_text(ByteSpan(log).last(std::min(log.size(), kQuotedLogBytes))));
}

Status DaemonProcess::wait_until_ready(const std::function<bool()>& is_ready) {
  if (TRY(wait_until([&] { return !check_running() || is_ready(); },
                     get_steady_time() + kReadyTimeout))) {
    return check_running();
  }
  return make_error(ErrorCode::kTimeout, "{} {} is not ready after {} s; see {}", options_.role,
                    options_.name, to_seconds(kReadyTimeout), get_log_path());
}

void DaemonProcess::add_pid(DaemonPids& pids) const {
  if (!process_) return;
  if (options_.role == "agent") pids.agents.push_back(process_->get_pid());
  if (options_.role == "node") pids.nodes.push_back(process_->get_pid());
}

bool DaemonProcess::has_thread(std::string_view thread_name) const {
  if (!process_) return false;
  const std::string directory = fmt::format("/proc/{}/task", process_->get_pid());
  const auto thread_ids = get_posix_file_system().list_directory(directory);
  return thread_ids && std::ranges::any_of(*thread_ids, [&](const std::string& thread_id) {
           std::string name;
           std::ifstream(fmt::format("{}/{}/comm", directory, thread_id)) >> name;
           return name == thread_name;
         });
}

void DaemonProcess::begin_measurement() {
  if (!is_killed_) monitor_.begin_interval(process_->get_pid());
}

const DaemonUsage& DaemonProcess::end_measurement() {
  monitor_.end_interval();
  return monitor_.get_usage();
}

}  // namespace bootcache::bench
