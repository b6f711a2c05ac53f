#pragma once

#include <boost/asio/io_context.hpp>
#include <condition_variable>
#include <list>
#include <mutex>
#include <thread>

#include "serve/connection.h"

namespace tidecp::serve {

// Gives each connection a thread, because a request blocks: a batch waits for its round. Past
// kMaxConnections, new clients wait in the kernel's backlog.
class Listener {
 public:
  // Binds, or throws kIo. `tls` may be null, and is borrowed.
  Listener(const std::string& host, uint16_t port, boost::asio::ssl::context* tls);

  // Cuts every connection, and waits for the handlers that are running.
  ~Listener();

  const boost::asio::ip::tcp::endpoint& endpoint() const { return endpoint_; }

  // The handler is called from many threads at once.
  void start(Handler handler);

  size_t connections() const;

 private:
  using Client = std::list<TimedStream::Tcp>::iterator;

  void accept_all();
  void serve(Client client);

  boost::asio::io_context io_;
  boost::asio::ip::tcp::acceptor acceptor_{io_};
  boost::asio::ip::tcp::endpoint endpoint_;
  boost::asio::ssl::context* const tls_;
  Handler handler_;
  std::thread accepting_;

  mutable std::mutex mutex_;
  std::condition_variable changed_;
  std::list<TimedStream::Tcp> clients_;
  bool stopping_ = false;
};

}  // namespace tidecp::serve
