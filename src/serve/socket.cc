#include "serve/socket.h"

#include <netinet/tcp.h>
#include <openssl/err.h>
#include <poll.h>

#include <boost/asio/post.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <csignal>

#include "serve/limits.h"

namespace tidecp::serve {
namespace {

namespace asio = boost::asio;
using boost::system::system_error;
using Clock = std::chrono::steady_clock;

std::span<char> shared_buffer() {
  thread_local std::vector<char> buffer(ConnectionPolicy::kStepBytes);
  return buffer;
}

// OpenSSL needs this thread's queue of errors empty, and its writes to a client that has gone would
// raise SIGPIPE.
void prepare_for_tls() {
  ERR_clear_error();
  thread_local bool is_blocked = false;
  if (std::exchange(is_blocked, true)) return;
  sigset_t broken_pipe;
  sigemptyset(&broken_pipe);
  sigaddset(&broken_pipe, SIGPIPE);
  pthread_sigmask(SIG_BLOCK, &broken_pipe, nullptr);
}

}  // namespace

Socket::Socket(Tcp tcp, SSL_CTX* tls) : tcp_(std::move(tcp)) {
  tcp_.non_blocking(true);
  tcp_.set_option(asio::ip::tcp::no_delay(true));
  // Without this the kernel would hold up to 4 MB for each client that does not read.
  const int unsent = ConnectionPolicy::kUnsentBytes;
  setsockopt(tcp_.native_handle(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &unsent, sizeof unsent);
  if (tls == nullptr) return;
  tls_.reset(SSL_new(tls));
  if (!tls_ || SSL_set_fd(tls_.get(), tcp_.native_handle()) != 1) {
    throw system_error(asio::error::no_memory);
  }
  SSL_set_accept_state(tls_.get());
  SSL_set_read_ahead(tls_.get(), 1);
  SSL_set_mode(tls_.get(), SSL_MODE_RELEASE_BUFFERS);
  // HTTP's own framing shows whether a request was cut short.
  SSL_set_options(tls_.get(), SSL_OP_IGNORE_UNEXPECTED_EOF);
}

awaitable<void> Socket::shake_hands(Offload offload) {
  if (!tls_) co_return;
  for (Outcome outcome{.needs = Tcp::wait_read}; outcome.needs;) {
    co_await wait(*outcome.needs);
    co_await offload([&] {
      prepare_for_tls();
      outcome = tls_outcome(SSL_accept(tls_.get()), 0);
    });
  }
}

awaitable<BytesView> Socket::read(size_t most) {
  if (++calls_in_a_row_ > ConnectionPolicy::kCallsInARow) co_await let_others_run();
  const std::span<char> into = shared_buffer().first(std::min(most, shared_buffer().size()));
  for (;;) {
    const Outcome outcome = try_read(into);
    if (!outcome.needs) co_return BytesView(into.data(), outcome.bytes);
    co_await wait(*outcome.needs);
  }
}

BytesView Socket::read_at_hand(size_t most) {
  const std::span<char> into = shared_buffer().first(std::min(most, shared_buffer().size()));
  size_t filled = 0;
  for (size_t more = 1; more > 0 && filled < into.size(); filled += more)
    more = try_read(into.subspan(filled)).bytes;
  return {into.data(), filled};
}

awaitable<size_t> Socket::write_some(BytesView bytes) {
  if (++calls_in_a_row_ > ConnectionPolicy::kCallsInARow) co_await let_others_run();
  for (;;) {
    const Outcome outcome = try_write(bytes.substr(0, ConnectionPolicy::kStepBytes));
    if (!outcome.needs) {
      if (outcome.bytes == 0) throw system_error(asio::error::broken_pipe);
      co_return outcome.bytes;
    }
    co_await wait(*outcome.needs);
  }
}

awaitable<void> Socket::finish(Duration linger) {
  throw_if_cut();
  if (tls_) SSL_shutdown(tls_.get());  // Sends the closing alert, and waits for none.
  tls_.reset();
  tcp_.shutdown(Tcp::shutdown_send);
  allow(linger);
  for (const Time end = Clock::now() + linger; Clock::now() < end;) {
    if ((co_await read(SIZE_MAX)).empty()) break;
  }
}

std::string Socket::origin() const {
  const asio::ip::address address = tcp_.remote_endpoint().address();
  if (address.is_v4() || address.to_v6().is_v4_mapped()) return address.to_string();
  const auto bytes = address.to_v6().to_bytes();
  return {bytes.begin(), bytes.begin() + 8};
}

size_t Socket::available() const { return tcp_.available(); }

void Socket::allow(Duration span) {
  waited_ = {};
  allowed_ = span;
}

void Socket::expire() {
  boost::system::error_code ignored;
  ignored = tcp_.cancel(ignored);
}

std::function<bool()> Socket::hangup_watch() {
  return [descriptor = tcp_.native_handle()] {
    pollfd wanted{.fd = descriptor, .events = POLLRDHUP};
    return poll(&wanted, 1, 0) > 0;
  };
}

void Socket::cut() {
  is_cut_ = true;
  expire();
}

void Socket::throw_if_cut() const {
  if (is_cut_) throw system_error(asio::error::connection_aborted);
}

Socket::Outcome Socket::try_read(std::span<char> into) {
  throw_if_cut();
  size_t bytes = 0;
  if (tls_) {
    prepare_for_tls();
    const int succeeded = SSL_read_ex(tls_.get(), into.data(), into.size(), &bytes);
    return tls_outcome(succeeded, bytes);
  }
  boost::system::error_code error;
  bytes = tcp_.read_some(asio::buffer(into.data(), into.size()), error);
  if (error == asio::error::would_block) return {.needs = Tcp::wait_read};
  if (error && error != asio::error::eof) throw system_error(error);
  return {bytes};
}

Socket::Outcome Socket::try_write(BytesView bytes) {
  throw_if_cut();
  size_t sent = 0;
  if (tls_) {
    prepare_for_tls();
    const int succeeded = SSL_write_ex(tls_.get(), bytes.data(), bytes.size(), &sent);
    return tls_outcome(succeeded, sent);
  }
  boost::system::error_code error;
  sent = tcp_.write_some(asio::buffer(bytes), error);
  if (error == asio::error::would_block) return {.needs = Tcp::wait_write};
  if (error) throw system_error(error);
  return {sent};
}

Socket::Outcome Socket::tls_outcome(int succeeded, size_t bytes) {
  switch (SSL_get_error(tls_.get(), succeeded)) {
    case SSL_ERROR_NONE:
      return {bytes};
    case SSL_ERROR_ZERO_RETURN:
      return {};
    case SSL_ERROR_WANT_READ:
      return {.needs = Tcp::wait_read};
    case SSL_ERROR_WANT_WRITE:
      return {.needs = Tcp::wait_write};
    default:
      throw system_error(asio::error::connection_reset, "TLS failed");
  }
}

awaitable<void> Socket::wait(Tcp::wait_type event) {
  if (waited_ > allowed_) throw system_error(asio::error::timed_out);
  calls_in_a_row_ = 0;
  waiting_since_ = Clock::now();
  boost::system::error_code error;
  co_await tcp_.async_wait(event, asio::redirect_error(asio::use_awaitable, error));
  waited_ += Clock::now() - *waiting_since_;
  waiting_since_.reset();
  throw_if_cut();
  if (error) throw system_error(asio::error::timed_out);
}

// A client that is never short of bytes would otherwise keep the loop to itself.
awaitable<void> Socket::let_others_run() {
  calls_in_a_row_ = 0;
  co_await asio::post(tcp_.get_executor(), asio::use_awaitable);
}

}  // namespace tidecp::serve
