#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "common/result.h"

namespace bootcache {

struct ProcessCredentials {
  uid_t user = 0;
  gid_t group = 0;
  std::vector<gid_t> supplementary_groups;
};

struct SubprocessOptions {
  // The program, searched in PATH, and its arguments. No shell interprets them.
  std::vector<std::string> arguments;
  // Descriptors for the child's stdout and stderr; -1 inherits the parent's.
  int output_descriptor = -1;
  int error_descriptor = -1;
  std::vector<int> inherited_descriptors;  // They keep their numbers. -1 is ignored.
  // If present, the child has these credentials, no terminal and an empty stdin.
  std::optional<ProcessCredentials> credentials;
};

// A child process. It is killed when this object is destroyed, and when the thread that started it
// exits, so a crashed parent leaves no process behind.
class Subprocess {
 public:
  // Returns kNotFound if the program does not exist.
  static Result<Subprocess> start_process(const SubprocessOptions& options);
  // Like start_process, and appends the child's stdout and stderr to the file `log_path`.
  static Result<Subprocess> start_logged_process(std::vector<std::string> arguments,
                                                 const std::string& log_path);

  Subprocess(Subprocess&& other) noexcept;
  Subprocess& operator=(Subprocess&& other) noexcept;
  ~Subprocess();

  [[nodiscard]] pid_t get_pid() const { return pid_; }

  // Does nothing once the exit code has been collected.
  void send_signal(int signal_number) const;

  // Both return the exit code, or 128 plus the number of the fatal signal.
  int wait_for_exit();
  std::optional<int> poll_exit_code();

 private:
  explicit Subprocess(pid_t pid) : pid_(pid) {}
  void collect_exit_code(int wait_flags);

  pid_t pid_ = -1;
  std::optional<int> exit_code_;
};

struct CommandOutput {
  int exit_code = 0;
  std::string standard_output;
  std::string standard_error;
};

// Runs a program to completion and captures its output. A nonzero exit code is not an Error.
Result<CommandOutput> run_command(const std::vector<std::string>& arguments);

// Like run_command, but returns stdout, or an Error with stderr if the exit code is nonzero.
Result<std::string> run_checked_command(const std::vector<std::string>& arguments);

// Returns the absolute path of the running program.
std::string get_executable_path();

}  // namespace bootcache
