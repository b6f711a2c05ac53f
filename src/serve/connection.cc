#include "serve/connection.h"

#include <boost/asio/write.hpp>
#include <boost/beast/http.hpp>

#include "base/error.h"
#include "serve/errors.h"
#include "serve/limits.h"

namespace tidecp::serve {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;

constexpr size_t kReadBytes = size_t{64} << 10;

class SocketExchange final : public Exchange {
 public:
  SocketExchange(Socket& socket, boost::beast::flat_buffer& input, bool may_keep_alive)
      : socket_(socket), input_(input), keep_alive_(may_keep_alive) {
    parser_.header_limit(kMaxHeaderBytes);
    parser_.body_limit(kMaxBodyBytes);
  }

  void read_header() {
    socket_.expire_after(kPatience);
    Socket::ErrorCode error;
    http::read_header(socket_, input_, parser_, error);
    reject_on(error);
    reply_.version(parser_.get().version());
  }

  std::string_view method() const override { return parser_.get().method_string(); }
  std::string_view target() const override { return parser_.get().target(); }
  std::string_view header(std::string_view name) const override { return parser_.get()[name]; }

  Bytes read_body(Budget::Lease& memory) override {
    memory.grow_to(parser_.content_length().value_or(0));
    if (!parser_.is_done() && boost::beast::iequals(header("Expect"), "100-continue")) {
      socket_.expire_after(kPatience);
      asio::write(socket_, asio::buffer(std::string_view("HTTP/1.1 100 Continue\r\n\r\n")));
    }
    input_.reserve(kReadBytes);
    Bytes& body = parser_.get().body();
    const Time start = std::chrono::steady_clock::now();
    while (!parser_.is_done()) {
      socket_.expire_at(start + kPatience + 1s * (body.size() / kSlowestBytesPerSecond));
      Socket::ErrorCode error;
      http::read_some(socket_, input_, parser_, error);
      reject_on(error);
      memory.grow_to(body.size());
    }
    return std::move(body);
  }

  void set_header(std::string_view name, std::string_view value) override {
    reply_.set(name, value);
  }

  void reply(int status, std::string_view content_type, BytesView body) override {
    reply_.content_length(body.size());
    if (parser_.get().method() != http::verb::head) reply_.body() = {body.data(), body.size()};
    begin(status, content_type);
    http::write(socket_, reply_);
    complete_ = true;
  }

  void begin_stream(std::string_view content_type) override {
    // HTTP/1.0 has no chunks, and ends a body by closing.
    reply_.chunked(reply_.version() > 10);
    keep_alive_ = keep_alive_ && reply_.chunked();
    begin(200, content_type);
    http::response_serializer<Body> serializer(reply_);
    http::write_header(socket_, serializer);
  }

  void write(BytesView piece) override {
    if (piece.empty()) return;
    socket_.expire_after(kPatience);
    if (reply_.chunked()) {
      asio::write(socket_, http::make_chunk(asio::buffer(piece)));
    } else {
      asio::write(socket_, asio::buffer(piece));
    }
  }

  void end_stream() override {
    socket_.expire_after(kPatience);
    if (reply_.chunked()) asio::write(socket_, http::make_chunk_last());
    complete_ = true;
  }

  int status() const override { return status_; }

  bool leaves_connection_usable() const { return complete_ && keep_alive_; }

 private:
  using Body = http::span_body<const char>;

  void begin(int status, std::string_view content_type) {
    status_ = status;
    // The rest of an unread body would be taken for the next request.
    keep_alive_ = keep_alive_ && parser_.is_done() && parser_.keep_alive();
    reply_.result(status);
    reply_.keep_alive(keep_alive_);
    reply_.set(http::field::content_type, content_type);
    reply_.set(http::field::cache_control, "no-store");
    reply_.set("X-Content-Type-Options", "nosniff");
    socket_.expire_after(kPatience + 1s * (reply_.body().size() / kSlowestBytesPerSecond));
  }

  void reject_on(const Socket::ErrorCode& error) {
    if (!error) return;
    keep_alive_ = false;
    if (error == http::error::body_limit) {
      throw Rejection(413, fmt::format("a body may hold at most {} bytes", kMaxBodyBytes));
    }
    if (error == http::error::header_limit) {
      throw Rejection(431, fmt::format("a header may hold at most {} bytes", kMaxHeaderBytes));
    }
    if (error == asio::error::timed_out) throw Rejection(408, "the request came too slowly");
    if (error.category() == make_error_code(http::error::bad_method).category()) {
      throw Rejection(400, "the request is not valid HTTP: " + error.message());
    }
    throw boost::system::system_error(error);
  }

  Socket& socket_;
  boost::beast::flat_buffer& input_;
  http::request_parser<http::string_body> parser_;
  http::response<Body> reply_;
  int status_ = 0;
  bool keep_alive_;
  bool complete_ = false;
};

}  // namespace

bool Connection::serve_one(const Handler& handler, bool may_keep_alive) {
  if (input_.size() == 0) {
    socket_.expire_after(kIdleTimeout);
    Socket::ErrorCode error;
    input_.commit(socket_.read_some(input_.prepare(4096), error));
    if (error) return false;
  }
  SocketExchange exchange(socket_, input_, may_keep_alive);
  reporting_errors(exchange, [&] {
    exchange.read_header();
    handler(exchange);
  });
  return exchange.leaves_connection_usable();
}

}  // namespace tidecp::serve
