#pragma once

// For tests only.

#include <atomic>
#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <functional>
#include <list>
#include <mutex>
#include <thread>

namespace tidecp::client {

// An HTTP server on a free loopback port. It calls the handler for one request at a time. Its
// clients must disconnect before it is destroyed.
class FakeNode {
 public:
  using Request = boost::beast::http::request<boost::beast::http::string_body>;
  struct Reply {
    int status = 0;  // Zero sends nothing.
    std::string body;
    bool then_close = false;
  };
  using Handler = std::function<Reply(const Request&)>;

  explicit FakeNode(Handler handler) : handler_(std::move(handler)) {
    listener_ = std::jthread([this](const std::stop_token& stop) {
      std::list<std::jthread> sessions;
      for (Tcp::socket socket = acceptor_.accept(); !stop.stop_requested();
           socket = acceptor_.accept()) {
        ++connections_;
        sessions.emplace_back([this](Tcp::socket accepted) { serve(accepted); }, std::move(socket));
      }
    });
  }

  ~FakeNode() {
    listener_.request_stop();
    Tcp::socket(io_).connect(acceptor_.local_endpoint());
  }

  std::string url() const {
    return "http://127.0.0.1:" + std::to_string(acceptor_.local_endpoint().port());
  }
  int connections() const { return connections_; }

 private:
  using Tcp = boost::asio::ip::tcp;

  void serve(Tcp::socket& socket) {
    namespace http = boost::beast::http;
    boost::beast::flat_buffer buffer;
    for (boost::beast::error_code error; !error;) {
      http::request_parser<http::string_body> parser;
      parser.body_limit(64 << 20);
      http::read(socket, buffer, parser, error);
      if (error) return;
      const Reply reply = (std::lock_guard(mutex_), handler_(parser.get()));
      http::response<http::string_body> response(http::status(reply.status), 11, reply.body);
      response.set(http::field::retry_after, "0");
      response.prepare_payload();
      if (reply.status != 0) http::write(socket, response, error);
      if (reply.then_close) return;
    }
  }

  Handler handler_;
  std::mutex mutex_;
  std::atomic<int> connections_ = 0;
  boost::asio::io_context io_;
  Tcp::acceptor acceptor_{io_, {boost::asio::ip::address_v4::loopback(), 0}};
  std::jthread listener_;
};

}  // namespace tidecp::client
