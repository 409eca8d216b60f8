#include "common/os/subprocess.h"

#include <fcntl.h>
#include <grp.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <filesystem>

#include "common/os/file_descriptor.h"
#include "common/os/memory_file.h"

namespace bootcache {
namespace {

bool drop_privileges(const ProcessCredentials& credentials) {
  const std::vector<gid_t>& groups = credentials.supplementary_groups;
  return ::setsid() >= 0 && ::dup2(::open("/dev/null", O_RDONLY | O_CLOEXEC), STDIN_FILENO) >= 0 &&
         ::setgroups(groups.size(), groups.data()) == 0 && ::setgid(credentials.group) == 0 &&
         ::setuid(credentials.user) == 0;
}

// Runs between fork and exec, so it must not allocate. Reports errno through `failure_descriptor`.
[[noreturn]] void execute_child(const SubprocessOptions& options, char* const* arguments,
                                pid_t parent_pid, int failure_descriptor) {
  // A change of credentials clears the parent-death signal, so it comes first.
  const bool can_execute = !options.credentials || drop_privileges(*options.credentials);
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (::getppid() != parent_pid) ::_exit(1);
  sigset_t no_signals;
  sigemptyset(&no_signals);
  ::sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  if (options.output_descriptor >= 0) ::dup2(options.output_descriptor, STDOUT_FILENO);
  if (options.error_descriptor >= 0) ::dup2(options.error_descriptor, STDERR_FILENO);
  // Asio opens sockets without close-on-exec.
  ::close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
  for (const int descriptor : options.inherited_descriptors) ::fcntl(descriptor, F_SETFD, 0);
  if (can_execute) ::execvp(arguments[0], arguments);
  const int error_number = errno;
  std::ignore = ::write(failure_descriptor, &error_number, sizeof(error_number));
  ::_exit(127);
}

Result<std::string> read_captured_output(const FileDescriptor& file) {
  std::string text(::lseek(file.get(), 0, SEEK_END), '\0');
  if (::pread(file.get(), text.data(), text.size(), 0) != std::ssize(text)) {
    return make_errno_error("cannot read the output of a child process");
  }
  return text;
}

}  // namespace

Result<Subprocess> Subprocess::start_process(const SubprocessOptions& options) {
  const std::string& program = options.arguments.at(0);
  std::vector<char*> arguments;
  arguments.reserve(options.arguments.size() + 1);
  for (const std::string& argument : options.arguments)
    arguments.push_back(const_cast<char*>(argument.c_str()));
  arguments.push_back(nullptr);

  std::array<int, 2> pipe_ends{};
  if (::pipe2(pipe_ends.data(), O_CLOEXEC) != 0)
    return make_errno_error("cannot run '{}'", program);
  const FileDescriptor failure_reader(pipe_ends[0]);
  FileDescriptor failure_writer(pipe_ends[1]);

  const pid_t parent_pid = ::getpid();
  const pid_t pid = ::fork();
  if (pid < 0) return make_errno_error("cannot run '{}'", program);
  if (pid == 0) execute_child(options, arguments.data(), parent_pid, failure_writer.get());

  Subprocess process(pid);
  failure_writer.reset();
  int error_number = 0;
  if (TEMP_FAILURE_RETRY(::read(failure_reader.get(), &error_number, sizeof(error_number))) > 0) {
    return make_system_error(error_number, fmt::format("cannot run '{}'", program));
  }
  return process;
}

Result<Subprocess> Subprocess::start_logged_process(std::vector<std::string> arguments,
                                                    const std::string& log_path) {
  const FileDescriptor log_file(
      ::open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  if (!log_file) return make_errno_error("cannot create '{}'", log_path);
  return start_process({.arguments = std::move(arguments),
                        .output_descriptor = log_file.get(),
                        .error_descriptor = log_file.get()});
}

Subprocess::Subprocess(Subprocess&& other) noexcept
    : pid_(std::exchange(other.pid_, -1)), exit_code_(other.exit_code_) {}

Subprocess& Subprocess::operator=(Subprocess&& other) noexcept {
  Subprocess replaced(std::move(other));
  std::swap(pid_, replaced.pid_);
  std::swap(exit_code_, replaced.exit_code_);
  return *this;
}

Subprocess::~Subprocess() {
  send_signal(SIGKILL);
  collect_exit_code(0);
}

void Subprocess::send_signal(int signal_number) const {
  if (pid_ > 0 && !exit_code_) ::kill(pid_, signal_number);
}

int Subprocess::wait_for_exit() {
  collect_exit_code(0);
  return exit_code_.value_or(-1);
}

std::optional<int> Subprocess::poll_exit_code() {
  collect_exit_code(WNOHANG);
  return exit_code_;
}

void Subprocess::collect_exit_code(int wait_flags) {
  if (pid_ <= 0 || exit_code_) return;
  int status = 0;
  if (TEMP_FAILURE_RETRY(::waitpid(pid_, &status, wait_flags)) != pid_) return;
  exit_code_ = WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
}

Result<CommandOutput> run_command(const std::vector<std::string>& arguments) {
  const FileDescriptor output_file = TRY(create_memory_file());
  const FileDescriptor error_file = TRY(create_memory_file());
  Subprocess process = TRY(Subprocess::start_process({.arguments = arguments,
                                                      .output_descriptor = output_file.get(),
                                                      .error_descriptor = error_file.get()}));
  CommandOutput output{.exit_code = process.wait_for_exit()};
  output.standard_output = TRY(read_captured_output(output_file));
  output.standard_error = TRY(read_captured_output(error_file));
  return output;
}

Result<std::string> run_checked_command(const std::vector<std::string>& arguments) {
  CommandOutput output = TRY(run_command(arguments));
  if (output.exit_code == 0) return std::move(output.standard_output);
  while (output.standard_error.ends_with('\n')) output.standard_error.pop_back();
  return make_error(ErrorCode::kIoError, "'{}' exited with code {}: {}", arguments[0],
                    output.exit_code, output.standard_error);
}

std::string get_executable_path() { return std::filesystem::read_symlink("/proc/self/exe"); }

}  // namespace bootcache
