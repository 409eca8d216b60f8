#include "cli/daemon/http_server.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>

#include "common/async/async.h"

namespace bootcache {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using boost::asio::ip::tcp;
using boost::system::error_code;

constexpr long kMaxConnectionCount = 64;
constexpr Duration kConnectionTimeout = 10s;
constexpr Duration kAcceptRetryDelay = 100ms;

// Serves one request. An error, a timeout and the destruction of the loop end the coroutine.
asio::awaitable<void> serve_request(tcp::socket socket, std::shared_ptr<HttpHandler> handler) {
  boost::beast::tcp_stream stream(std::move(socket));
  stream.expires_after(kConnectionTimeout);
  boost::beast::flat_buffer buffer(/*limit=*/16 * kKiB);
  http::request<http::empty_body> request;
  co_await http::async_read(stream, buffer, request, asio::use_awaitable);
  const std::string_view target = request.target();
  HttpResponse result = request.method() == http::verb::get || request.method() == http::verb::head
                            ? (*handler)(target.substr(0, target.find('?')))
                            : HttpResponse{405, "only GET and HEAD are supported\n"};
  http::response<http::string_body> response;
  response.result(result.status_code);
  response.set(http::field::allow, "GET, HEAD");
  response.set(http::field::content_type, "text/plain; version=0.0.4; charset=utf-8");
  response.keep_alive(false);
  response.content_length(result.body.size());
  if (request.method() != http::verb::head) response.body() = std::move(result.body);
  co_await http::async_write(stream, response, asio::use_awaitable);
}

}  // namespace

Task<> serve_http(AsioEventLoop& loop, FileDescriptor listener, HttpHandler handler) {
  // Asio uses the protocol only to label accepted sockets, so an IPv6 listener works too.
  tcp::acceptor acceptor(loop.get_io_context(), tcp::v4(), listener.release());
  const auto shared_handler = std::make_shared<HttpHandler>(
      [&loop, handler = std::move(handler)](std::string_view path) mutable {
        const auto lock = loop.lock_loop();
        return handler(path);
      });
  while (true) {
    const Future<tcp::socket> socket(loop);
    acceptor.async_accept([&loop, socket](error_code, tcp::socket accepted) {
      const auto lock = loop.lock_loop();
      socket.set_value(std::move(accepted));
    });
    co_await socket.wait_until_ready();
    if (!socket.get_value().is_open()) {
      co_await sleep_for(loop, kAcceptRetryDelay);
    } else if (shared_handler.use_count() <= kMaxConnectionCount) {
      asio::co_spawn(loop.get_io_context(),
                     serve_request(std::move(socket.get_value()), shared_handler), asio::detached);
    }
  }
}

}  // namespace bootcache
