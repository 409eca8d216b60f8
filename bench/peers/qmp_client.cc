#include "bench/peers/qmp_client.h"

#include <sys/socket.h>

#include "common/json.h"
#include "common/os/socket.h"
#include "common/units.h"

namespace bootcache::bench {

Result<QmpClient> QmpClient::connect_to_monitor(const std::string& socket_path) {
  constexpr timeval kReplyTimeout = {.tv_sec = 120};
  QmpClient client(TRY(connect_to_unix(socket_path)));
  set_socket_option(client.socket_, SOL_SOCKET, SO_RCVTIMEO, kReplyTimeout);
  TRY(client.read_line());  // The greeting.
  TRY(client.execute_command("qmp_capabilities", Json::object()));
  return client;
}

Status QmpClient::execute_command(std::string_view command, const Json& arguments) {
  const std::string request = encode_json(Json{{"execute", command}, {"arguments", arguments}});
  if (::send(socket_.get(), request.data(), request.size(), MSG_NOSIGNAL) != std::ssize(request)) {
    return make_errno_error("cannot send QMP command {}", command);
  }
  while (true) {  // Skips events.
    const auto message = Json::parse(TRY(read_line()), nullptr, /*allow_exceptions=*/false);
    if (message.contains("return")) return {};
    if (message.contains("error")) {
      return make_error(ErrorCode::kFailedPrecondition, "QMP command {} failed: {}", command,
                        message["error"].value("desc", ""));
    }
  }
}

Result<std::string> QmpClient::read_line() {
  while (unread_input_.find('\n') == std::string::npos) {
    std::array<char, kKiB> buffer{};
    const ssize_t length = ::recv(socket_.get(), buffer.data(), buffer.size(), 0);
    if (length < 0) return make_errno_error("cannot read a QMP reply");
    if (length == 0) return make_error(ErrorCode::kUnavailable, "QEMU closed the QMP connection");
    unread_input_.append(buffer.data(), length);
  }
  std::string line = unread_input_.substr(0, unread_input_.find('\n'));
  unread_input_.erase(0, line.size() + 1);
  return line;
}

}  // namespace bootcache::bench
