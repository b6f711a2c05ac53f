#pragma once

#include <poll.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <optional>

#include "base/types.h"

namespace tidecp::serve {

// Asio's blocking calls have no timeouts. This stream's calls fail with timed_out at a deadline.
class TimedStream {
 public:
  using Tcp = boost::asio::ip::tcp::socket;
  using ErrorCode = boost::system::error_code;
  using executor_type = Tcp::executor_type;
  using lowest_layer_type = Tcp::lowest_layer_type;

  explicit TimedStream(Tcp& tcp) : tcp_(tcp) {}

  void expire_at(Time deadline) { deadline_ = deadline; }

  template <class Buffers>
  size_t read_some(const Buffers& buffers, ErrorCode& error) {
    return when_ready(POLLIN, error, [&] { return tcp_.read_some(buffers, error); });
  }

  template <class Buffers>
  size_t write_some(const Buffers& buffers, ErrorCode& error) {
    return when_ready(POLLOUT, error, [&] { return tcp_.write_some(buffers, error); });
  }

  executor_type get_executor() { return tcp_.get_executor(); }
  lowest_layer_type& lowest_layer() { return tcp_.lowest_layer(); }

 private:
  template <class Attempt>
  size_t when_ready(short event, ErrorCode& error, Attempt attempt) {
    while (std::chrono::steady_clock::now() < deadline_) {
      const size_t bytes = attempt();
      if (error != boost::asio::error::would_block) return bytes;
      await(event);
    }
    error = boost::asio::error::timed_out;
    return 0;
  }

  void await(short event);

  Tcp& tcp_;
  Time deadline_;
};

// One client's connection, plain or TLS, as a stream for Beast. It borrows `tcp`. One thread at a
// time. Failures throw boost::system::system_error.
class Socket {
 public:
  using ErrorCode = TimedStream::ErrorCode;

  // Shakes hands, if there is a TLS context.
  Socket(TimedStream::Tcp& tcp, boost::asio::ssl::context* tls);

  void expire_after(Duration span) { expire_at(std::chrono::steady_clock::now() + span); }
  void expire_at(Time deadline) { plain_.expire_at(deadline); }

  // Ends the connection. Closing with input unread would reset it, and could destroy the last reply
  // on its way, so this first discards what the client still sends, for a short while.
  void finish();

  template <class Buffers>
  size_t read_some(const Buffers& buffers, ErrorCode& error) {
    return tls_ ? tls_->read_some(buffers, error) : plain_.read_some(buffers, error);
  }

  template <class Buffers>
  size_t write_some(const Buffers& buffers, ErrorCode& error) {
    return tls_ ? tls_->write_some(buffers, error) : plain_.write_some(buffers, error);
  }

  template <class Buffers>
  size_t read_some(const Buffers& buffers) {
    ErrorCode error;
    const size_t bytes = read_some(buffers, error);
    if (error) throw boost::system::system_error(error);
    return bytes;
  }

  template <class Buffers>
  size_t write_some(const Buffers& buffers) {
    ErrorCode error;
    const size_t bytes = write_some(buffers, error);
    if (error) throw boost::system::system_error(error);
    return bytes;
  }

 private:
  TimedStream plain_;
  std::optional<boost::asio::ssl::stream<TimedStream&>> tls_;
};

}  // namespace tidecp::serve
