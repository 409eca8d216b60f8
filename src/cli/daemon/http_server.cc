#include "cli/daemon/http_server.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>

#include "common/async/async.h"

namespace bootcache {
namespace {

namespace http = boost::beast::http;
using boost::asio::ip::tcp;
using boost::system::error_code;

constexpr long kMaxConnectionCount = 64;
constexpr Duration kConnectionTimeout = 10s;
constexpr Duration kAcceptRetryDelay = 100ms;

// Serves one request. Its pending operation owns it.
class HttpConnection : public std::enable_shared_from_this<HttpConnection> {
 public:
  HttpConnection(tcp::socket socket, std::shared_ptr<HttpHandler> handler)
      : stream_(std::move(socket)), handler_(std::move(handler)) {}

  void read_request() {
    stream_.expires_after(kConnectionTimeout);
    http::async_read(stream_, buffer_, request_,
                     [self = shared_from_this()](error_code error, std::size_t) {
                       if (!error) self->write_response();
                     });
  }

 private:
  HttpResponse handle_request() {
    if (request_.method() != http::verb::get && request_.method() != http::verb::head) {
      return {405, "only GET and HEAD are supported\n"};
    }
    const std::string_view target = request_.target();
    return (*handler_)(target.substr(0, target.find('?')));
  }

  void write_response() {
    HttpResponse result = handle_request();
    response_.result(result.status_code);
    response_.set(http::field::allow, "GET, HEAD");
    response_.set(http::field::content_type, "text/plain; version=0.0.4; charset=utf-8");
    response_.keep_alive(false);
    response_.content_length(result.body.size());
    if (request_.method() != http::verb::head) response_.body() = std::move(result.body);
    http::async_write(stream_, response_, [self = shared_from_this()](error_code, std::size_t) {});
  }

  boost::beast::tcp_stream stream_;
  std::shared_ptr<HttpHandler> handler_;
  boost::beast::flat_buffer buffer_{/*limit=*/16 * kKiB};
  http::request<http::empty_body> request_;
  http::response<http::string_body> response_;
};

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
      std::make_shared<HttpConnection>(std::move(socket.get_value()), shared_handler)
          ->read_request();
    }
  }
}

}  // namespace bootcache
