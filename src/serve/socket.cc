#include "serve/socket.h"

#include <array>

#include "serve/limits.h"

namespace tidecp::serve {
namespace {

constexpr Duration kLinger = 5s;

}  // namespace

void TimedStream::await(short event) {
  const Duration left = deadline_ - std::chrono::steady_clock::now();
  const int64_t milliseconds = std::chrono::ceil<std::chrono::milliseconds>(left).count();
  pollfd watched{.fd = tcp_.native_handle(), .events = event};
  ::poll(&watched, 1, static_cast<int>(std::max<int64_t>(milliseconds, 0)));
}

Socket::Socket(TimedStream::Tcp& tcp, boost::asio::ssl::context* tls) : plain_(tcp) {
  tcp.non_blocking(true);
  tcp.set_option(boost::asio::ip::tcp::no_delay(true));
  if (tls != nullptr) {
    expire_after(kPatience);
    tls_.emplace(plain_, *tls).handshake(boost::asio::ssl::stream_base::server);
  }
}

void Socket::finish() {
  expire_after(kLinger);
  ErrorCode error;
  if (tls_) {
    // Sends the closing alert without waiting for the client's.
    SSL_set_shutdown(tls_->native_handle(), SSL_RECEIVED_SHUTDOWN);
    error = tls_->shutdown(error);
  }
  error = plain_.lowest_layer().shutdown(TimedStream::Tcp::shutdown_send, error);
  std::array<char, 16 << 10> discarded;
  while (!error) plain_.read_some(boost::asio::buffer(discarded), error);
}

}  // namespace tidecp::serve
