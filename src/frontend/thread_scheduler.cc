#include "frontend/thread_scheduler.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/resource.h>

#include <array>
#include <filesystem>
#include <thread>

#include "common/log.h"
#include "common/os/file_descriptor.h"
#include "common/os/thread_affinity.h"
#include "common/text.h"

namespace bootcache {
namespace {

// Indexes among the fields of proc_pid_stat(5) that follow the name, and those of schedstat.
constexpr std::size_t kStateIndex = 0;
constexpr std::size_t kCoreIndex = 36;
constexpr std::size_t kRealTimePriorityIndex = 37;
constexpr std::size_t kDelayIndex = 1;
constexpr std::size_t kRunCountIndex = 2;

// One of the files in /proc/PID/task/TID. It stays open while the same thread is read.
class ThreadFile {
 public:
  ThreadFile(pid_t pid, std::string_view name) : pid_(pid), name_(name) {}

  // Returns the fields after the thread's name, if the file has one, or nothing after an error.
  // The result is valid until the next call.
  std::string_view read_fields(pid_t thread_id) {
    if (std::exchange(thread_id_, thread_id) != thread_id) {
      const std::string path = fmt::format("/proc/{}/task/{}/{}", pid_, thread_id, name_);
      file_.reset(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
    }
    const ssize_t length = ::pread(file_.get(), buffer_.data(), buffer_.size(), /*offset=*/0);
    const std::string_view text(buffer_.data(), std::max<ssize_t>(length, 0));
    return trim_text(text.substr(text.rfind(')') + 1), " \n");
  }

 private:
  pid_t pid_;
  std::string_view name_;
  pid_t thread_id_ = 0;
  FileDescriptor file_;
  std::array<char, 1024> buffer_{};
};

std::string_view get_field(std::string_view fields, std::size_t index) {
  for (; index > 0; --index) fields.remove_prefix(fields.find(' ') + 1);
  return fields.substr(0, fields.find(' '));
}

template <typename Integer>
std::optional<Integer> parse_field(std::string_view fields, std::size_t index) {
  Integer value = 0;
  return parse_integer(get_field(fields, index), value) ? std::optional(value) : std::nullopt;
}

bool set_policy(int policy) {
  const sched_param parameters{};
  return ::sched_setscheduler(0, policy, &parameters) == 0;
}

struct IdlePolicyProbe {
  bool can_leave = false;
  int nice_value = 0;
};

// The probe has its own thread, which stays in SCHED_IDLE if it fails.
const IdlePolicyProbe& probe_idle_policy() {
  static const IdlePolicyProbe probe = [] {
    IdlePolicyProbe result;
    std::thread([&result] {
      result.nice_value = ::getpriority(PRIO_PROCESS, 0);
      result.can_leave = set_policy(SCHED_IDLE) && set_policy(SCHED_OTHER);
    }).join();
    return result;
  }();
  return probe;
}

class LinuxThreadScheduler final : public ThreadScheduler {
 public:
  LinuxThreadScheduler(pid_t server_thread_id, pid_t client_pid)
      : server_thread_id_(server_thread_id), client_pid_(client_pid) {}

  std::vector<pid_t> list_client_threads() override {
    std::vector<pid_t> thread_ids;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/task", client_pid_),
                                                   error);
         entry != std::filesystem::directory_iterator(); entry.increment(error)) {
      parse_integer(entry->path().filename().native(), thread_ids.emplace_back());
    }
    return thread_ids;
  }

  std::optional<ClientThreadState> read_client_state(pid_t thread_id) override {
    const std::string_view fields = client_status_.read_fields(thread_id);
    const std::optional<int> core = parse_field<int>(fields, kCoreIndex);
    if (!core) return std::nullopt;
    return ClientThreadState{.is_runnable = get_field(fields, kStateIndex) == "R",
                             .is_real_time = get_field(fields, kRealTimePriorityIndex) != "0",
                             .core = *core};
  }

  std::optional<std::uint64_t> read_client_run_count(pid_t thread_id) override {
    return parse_field<std::uint64_t>(client_statistics_.read_fields(thread_id), kRunCountIndex);
  }

  Duration read_server_delay() override {
    const std::string_view fields = server_statistics_.read_fields(server_thread_id_);
    return std::chrono::nanoseconds(parse_field<std::int64_t>(fields, kDelayIndex).value_or(0));
  }

  [[nodiscard]] bool is_on_server_thread() const override {
    thread_local const pid_t thread_id = ::gettid();
    return thread_id == server_thread_id_;
  }

  // The operator may have changed the thread's policy or nice value since the probe.
  bool pin_server(int core) override {
    const IdlePolicyProbe& probe = probe_idle_policy();
    policy_ = ::sched_getscheduler(server_thread_id_);
    return probe.can_leave && (policy_ & ~SCHED_RESET_ON_FORK) == SCHED_OTHER &&
           ::getpriority(PRIO_PROCESS, server_thread_id_) >= probe.nice_value &&
           pin_thread(server_thread_id_, core);
  }

  void unpin_server() override { unpin_thread(server_thread_id_); }

  void set_idle_policy(bool is_idle) override {
    if (set_policy(is_idle ? SCHED_IDLE | (policy_ & SCHED_RESET_ON_FORK) : policy_)) return;
    log_warning("scheduling_policy_change_failed", "is_idle={} errno={}", is_idle, errno);
  }

 private:
  pid_t server_thread_id_;
  pid_t client_pid_;
  int policy_ = SCHED_OTHER;
  ThreadFile client_status_{client_pid_, "stat"};
  ThreadFile client_statistics_{client_pid_, "schedstat"};
  ThreadFile server_statistics_{::getpid(), "schedstat"};
};

}  // namespace

bool can_leave_idle_policy() { return probe_idle_policy().can_leave; }

std::unique_ptr<ThreadScheduler> make_thread_scheduler(pid_t server_thread_id, pid_t client_pid) {
  return std::make_unique<LinuxThreadScheduler>(server_thread_id, client_pid);
}

}  // namespace bootcache
