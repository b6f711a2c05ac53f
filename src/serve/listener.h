#pragma once

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <list>
#include <thread>

#include "serve/connection.h"

namespace tidecp::serve {

// Accepts clients, and runs the event loop, which is the one thread that touches their sockets.
class Listener {
 public:
  // Binds, or throws kIo. `tls` may be null, and is borrowed. Workers describes
  // `prepare_batch_thread`.
  Listener(const std::string& host, uint16_t port, SSL_CTX* tls, const ConnectionPolicy& policy,
           void (*prepare_batch_thread)() = nullptr);

  // Cuts every connection, and waits for the handlers that are running.
  ~Listener();

  const boost::asio::ip::tcp::endpoint& endpoint() const { return endpoint_; }

  void start(Router router);

  // See Server::finish().
  void finish(Duration patience);

  size_t connections() const { return connections_; }

 private:
  awaitable<void> accept_all();
  awaitable<void> serve(Socket::Tcp tcp);
  awaitable<void> watch_times();
  bool is_full();
  bool close_most_silent();

  const ConnectionPolicy policy_;
  SSL_CTX* const tls_;
  Router router_;
  boost::asio::io_context io_{1};
  boost::asio::ip::tcp::acceptor acceptor_{io_};
  boost::asio::ip::tcp::endpoint endpoint_;
  boost::asio::steady_timer tick_{io_};
  Workers workers_;
  std::list<Socket> clients_;
  std::atomic<size_t> connections_ = 0;
  std::thread loop_;
};

}  // namespace tidecp::serve
