#include "env/os/connection.h"

#include <netinet/tcp.h>
#include <openssl/err.h>

#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>
#include <charconv>

#include "base/error.h"

namespace tidecp::os {
namespace {

using asio::use_awaitable;

constexpr size_t kHeaderBytes = sizeof(FrameHeader);
constexpr size_t kGreetingBytes = 1024;
constexpr size_t kLeastBufferBytes = 2048;
constexpr size_t kMostBufferBytes = 32 << 10;
constexpr size_t kReadAheadBytes = 128 << 10;  // Held only while they are unread.
constexpr size_t kTrustedBytes = 2 << 20;

// Tunnels, firewalls and neighbour caches may forget a peer after half a minute, and are slow to
// find it again.
constexpr int kKeepAliveSeconds = 20;

}  // namespace

HostPort HostPort::parse(const std::string& address) {
  const size_t colon = address.rfind(':');
  HostPort parsed{address.substr(0, colon)};
  const char* end = address.data() + address.size();
  const auto [stop, error] = std::from_chars(address.data() + (colon + 1), end, parsed.port);
  if (colon == std::string::npos || colon == 0 || error != std::errc() || stop != end) {
    throw Error(Code::kInvalid, "the address '{}' is not host:port", address);
  }
  if (parsed.host.starts_with('[') && parsed.host.ends_with(']')) {
    parsed.host = parsed.host.substr(1, parsed.host.size() - 2);
  }
  return parsed;
}

std::string to_address(const tcp::endpoint& endpoint) {
  const std::string host = endpoint.address().to_string();
  return fmt::format("{}:{}", endpoint.address().is_v6() ? "[" + host + "]" : host,
                     endpoint.port());
}

std::string cause_of(const std::exception& error) {
  const auto* system = dynamic_cast<const boost::system::system_error*>(&error);
  return system != nullptr ? system->code().message() : error.what();
}

void Connection::close() {
  const std::lock_guard lock(closing_);
  boost::system::error_code ignored;
  std::ignore = socket_.close(ignored);
}

void Connection::close_after(Duration timeout) {
  deadline_.expires_after(timeout);
  deadline_.async_wait([weak = weak_from_this()](boost::system::error_code cancelled) {
    if (const auto self = weak.lock(); self && !cancelled) self->close();
  });
}

void Connection::set(int level, int option, int value) {
  setsockopt(socket_.native_handle(), level, option, &value, sizeof value);
}

void Connection::tune(Duration unacknowledged) {
  set(IPPROTO_TCP, TCP_USER_TIMEOUT, static_cast<int>(unacknowledged / 1ms));
  set(IPPROTO_TCP, TCP_NODELAY, 1);
  set(SOL_SOCKET, SO_KEEPALIVE, 1);
  set(IPPROTO_TCP, TCP_KEEPIDLE, kKeepAliveSeconds);
  set(IPPROTO_TCP, TCP_KEEPINTVL, 5);
  // So that a local port left in TIME_WAIT does not keep a node from listening there.
  set(SOL_SOCKET, SO_REUSEADDR, 1);
}

awaitable<void> Connection::start_tls(std::shared_ptr<asio::ssl::context> context,
                                      asio::ssl::stream_base::handshake_type role) {
  co_await tls_.emplace(socket_, *context).async_handshake(role, use_awaitable);
}

awaitable<void> Connection::write_frame(BytesView message) {
  const Bytes frame = Bytes(frame_header(message.size()).data(), kHeaderBytes).append(message);
  co_await (tls_ ? asio::async_write(*tls_, asio::buffer(frame), use_awaitable)
                 : asio::async_write(socket_, asio::buffer(frame), use_awaitable));
}

// Asio's stream would make a system call and a packet for each record of 16 KiB.
void Connection::start_sending() {
  if (tls_) SSL_set0_wbio(tls_->native_handle(), BIO_new(BIO_s_mem()));
}

void Connection::seal(std::vector<Bytes>& segments) {
  if (!tls_) return;
  SSL* const ssl = tls_->native_handle();
  BIO* const records = SSL_get_wbio(ssl);
  for (Bytes& segment : segments) {
    Bytes sealed;
    sealed.reserve(segment.size() + (segment.size() / SSL3_RT_MAX_PLAIN_LENGTH + 1) * 32);
    for (size_t done = 0, taken = 0; done < segment.size(); done += taken) {
      check(SSL_write_ex(ssl, &segment[done], segment.size() - done, &taken) == 1,
            "TLS can write to memory");
      char* record = nullptr;
      const size_t size = BIO_get_mem_data(records, &record);
      sealed.append(record, size);
      BIO_reset(records);
    }
    segment = std::move(sealed);
  }
}

// A failure shows when the rest is written.
void Connection::try_write(std::vector<Bytes>& sealed) {
  std::vector<iovec> parts;
  parts.reserve(sealed.size());
  for (Bytes& segment : sealed) parts.push_back({segment.data(), segment.size()});
  const msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
  const std::lock_guard lock(closing_);
  size_t sent =
      std::max<ssize_t>(0, sendmsg(socket_.native_handle(), &message, MSG_DONTWAIT | MSG_NOSIGNAL));
  auto rest = sealed.begin();
  for (; rest != sealed.end() && rest->size() <= sent; ++rest) sent -= rest->size();
  if (rest != sealed.end()) rest->erase(0, sent);
  sealed.erase(sealed.begin(), rest);
}

awaitable<void> Connection::write(const std::vector<Bytes>& sealed) {
  std::vector<asio::const_buffer> buffers;
  buffers.reserve(sealed.size());
  for (const Bytes& segment : sealed) buffers.push_back(asio::buffer(segment));
  // The default condition writes only 64 KiB in each system call.
  const auto all = [](boost::system::error_code error, size_t) { return error ? 0 : SIZE_MAX; };
  co_await asio::async_write(socket_, buffers, all, use_awaitable);
}

// Asio's stream would make a system call and a copy for each record.
void Connection::start_receiving() {
  if (!tls_) return;
  SSL* const ssl = tls_->native_handle();
  socket_.native_non_blocking(true);
  SSL_set0_rbio(ssl, BIO_new_socket(socket_.native_handle(), BIO_NOCLOSE));
  SSL_set_read_ahead(ssl, 1);
  SSL_set_default_read_buffer_len(ssl, kReadAheadBytes);
  receiving_ = true;
}

awaitable<size_t> Connection::read_some(asio::mutable_buffer into) {
  if (receiving_) return read_records(into);
  return tls_ ? tls_->async_read_some(into, use_awaitable)
              : socket_.async_read_some(into, use_awaitable);
}

// Having used up what it read ahead, it waits before it reads again.
awaitable<size_t> Connection::read_records(asio::mutable_buffer into) {
  SSL* const ssl = tls_->native_handle();
  for (bool waits = SSL_has_pending(ssl) == 0;; waits = true) {
    if (waits) co_await socket_.async_wait(tcp::socket::wait_read, use_awaitable);
    // Another connection may have the number of a closed descriptor.
    if (!socket_.is_open()) throw Error(Code::kUnavailable, "the connection is closed");
    ERR_clear_error();
    size_t bytes = 0;
    const int succeeded = SSL_read_ex(ssl, into.data(), into.size(), &bytes);
    if (succeeded == 1) co_return bytes;
    if (SSL_get_error(ssl, succeeded) != SSL_ERROR_WANT_READ) {
      throw Error(Code::kUnavailable, "the connection has ended");
    }
  }
}

// The buffer starts small, since a node may have thousands, and grows only if reads fill it.
awaitable<std::vector<Bytes>> Connection::read_frames(size_t limit_bytes) {
  std::vector<Bytes> messages;
  while (messages.empty()) {
    if (buffer_.empty()) buffer_.resize(kLeastBufferBytes);
    filled_ += co_await read_some(asio::buffer(buffer_) + filled_);
    const bool full = filled_ == buffer_.size();
    BytesView unread(buffer_.data(), filled_);
    while (unread.size() >= kHeaderBytes) {
      uint32_t size = 0;
      std::memcpy(&size, unread.data(), kHeaderBytes);
      if (size > limit_bytes) throw Error(Code::kCorrupt, "a message has {} bytes", size);
      if (kHeaderBytes + size <= unread.size()) {
        messages.emplace_back(unread.substr(kHeaderBytes, size));
        unread.remove_prefix(kHeaderBytes + size);
        continue;
      }
      if (kHeaderBytes + size > buffer_.size() && messages.empty()) {
        messages.push_back(co_await read_large(unread.substr(kHeaderBytes), size));
        unread.remove_prefix(unread.size());
      }
      break;
    }
    std::memmove(buffer_.data(), unread.data(), unread.size());
    filled_ = unread.size();
    if (full && buffer_.size() < kMostBufferBytes) buffer_.resize(2 * buffer_.size());
  }
  co_return messages;
}

// Reads straight into the message, which grows only as its bytes really come.
awaitable<Bytes> Connection::read_large(BytesView start, size_t size) {
  Bytes message(start);
  for (size_t done = message.size(); done < size;) {
    if (done == message.size()) message.resize(std::min(size, std::max(kTrustedBytes, 8 * done)));
    done += co_await read_some(asio::buffer(message) + done);
  }
  co_return message;
}

awaitable<Bytes> Connection::read_greeting() {
  std::vector<Bytes> messages = co_await read_frames(kGreetingBytes);
  co_return std::move(messages.front());
}

}  // namespace tidecp::os
