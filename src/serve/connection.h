#pragma once

#include <boost/beast/core/flat_buffer.hpp>
#include <functional>

#include "serve/exchange.h"
#include "serve/socket.h"

namespace tidecp::serve {

// Replies to a request. If it throws instead, the client gets the error.
using Handler = std::function<void(Exchange&)>;

// Speaks HTTP/1.1 with one client. It borrows the socket.
class Connection {
 public:
  explicit Connection(Socket& socket) : socket_(socket) {}

  // Waits for a request and answers it. Returns whether another may follow, which it never does
  // without `may_keep_alive`. Throws boost::system::system_error if the client has gone.
  bool serve_one(const Handler& handler, bool may_keep_alive);

 private:
  Socket& socket_;
  boost::beast::flat_buffer input_{size_t{256} << 10};
};

}  // namespace tidecp::serve
