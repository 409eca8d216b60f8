#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "common/os/file_descriptor.h"
#include "common/result.h"

namespace bootcache::bench {

// A blocking client of the QEMU Machine Protocol.
class QmpClient {
 public:
  // Returns when the monitor accepts commands.
  static Result<QmpClient> connect_to_monitor(const std::string& socket_path);

  // Waits for the reply to `command`, and returns QEMU's description of a failure.
  Status execute_command(std::string_view command, const nlohmann::json& arguments);

 private:
  explicit QmpClient(FileDescriptor socket) : socket_(std::move(socket)) {}

  Result<std::string> read_line();

  FileDescriptor socket_;
  std::string unread_input_;
};

}  // namespace bootcache::bench
