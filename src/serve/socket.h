#pragma once

#include <openssl/ssl.h>

#include <boost/asio/awaitable.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <functional>
#include <memory>
#include <optional>
#include <span>

#include "base/types.h"

namespace tidecp::serve {

using boost::asio::awaitable;

// One client's connection, plain or TLS. It belongs to the thread of the event loop.
// Failures throw boost::system::system_error, with timed_out if the client has used
// up the time that it was allowed.
//
// OpenSSL works on the descriptor itself, because Asio's TLS stream keeps four buffers of 17 KB for
// every connection, idle or not (journal/http.md).
class Socket {
 public:
  using Tcp = boost::asio::ip::tcp::socket;

  // Runs a job on another thread, and waits for it.
  using Offload = std::function<awaitable<void>(std::function<void()>)>;

  // `tls` may be null.
  Socket(Tcp tcp, SSL_CTX* tls);

  // Call it first. It does nothing without TLS.
  awaitable<void> shake_hands(Offload offload);

  // Waits for at least one byte, and returns none at the end of the input. The bytes lie in a
  // buffer that all sockets share, so they must be used before the caller next waits.
  awaitable<BytesView> read(size_t most);

  // The same, but it never waits, and returns none if none have arrived.
  BytesView read_at_hand(size_t most);

  // Waits until it has sent at least one byte, and returns how many.
  awaitable<size_t> write_some(BytesView bytes);

  // Ends the connection. Closing with input unread would reset it, and could destroy the last reply
  // on its way, so this first discards what the client still sends, for up to `linger`.
  awaitable<void> finish(Duration linger);

  // While this is on, the client gets a reset in place of an orderly end, also if the process dies.
  void reset_if_closed(bool on) { tcp_.set_option(Tcp::linger(on, 0)); }

  // Gives a function, for any thread, that tells whether the client has ended its side.
  std::function<bool()> hangup_watch();

  // The client's address, or for IPv6 its /64, since one machine may use all of that.
  std::string origin() const;

  // How many bytes have arrived that are not read yet.
  size_t available() const;

  // Only time spent waiting for the client counts against it. allow() starts a new count, and
  // extend() changes the limit of the present one.
  void allow(Duration span);
  void extend(Duration span) { allowed_ = span; }
  Duration waited(Time now) const { return waited_ + silence(now); }
  Duration silence(Time now) const { return waiting_since_ ? now - *waiting_since_ : Duration{}; }
  bool is_overdue(Time now) const { return waiting_since_ && waited(now) > allowed_; }

  // Makes the present wait fail with timed_out. A reply may still follow.
  void expire();

  // Makes the present wait and every later call fail.
  void cut();
  void throw_if_cut() const;

 private:
  // Either the bytes that a call moved, or what it must wait for before it is tried again.
  struct Outcome {
    size_t bytes = 0;
    std::optional<Tcp::wait_type> needs;
  };

  Outcome try_read(std::span<char> into);
  Outcome try_write(BytesView bytes);
  Outcome tls_outcome(int succeeded, size_t bytes);
  awaitable<void> wait(Tcp::wait_type event);
  awaitable<void> let_others_run();

  Tcp tcp_;
  std::unique_ptr<SSL, void (*)(SSL*)> tls_{nullptr, SSL_free};
  std::optional<Time> waiting_since_;
  Duration waited_{};
  Duration allowed_{};
  int calls_in_a_row_ = 0;
  bool is_cut_ = false;
};

}  // namespace tidecp::serve
