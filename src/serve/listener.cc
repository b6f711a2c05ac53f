#include "serve/listener.h"

#include <spdlog/spdlog.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/redirect_error.hpp>

#include "base/error.h"

namespace tidecp::serve {

namespace asio = boost::asio;
using Tcp = asio::ip::tcp;

Listener::Listener(const std::string& host, uint16_t port, SSL_CTX* tls,
                   const ConnectionPolicy& policy, void (*prepare_batch_thread)())
    : policy_(policy), tls_(tls), workers_(policy_, prepare_batch_thread) {
  try {
    const auto flags = Tcp::resolver::passive | Tcp::resolver::numeric_service;
    const Tcp::endpoint wanted = *Tcp::resolver(io_).resolve(host, std::to_string(port), flags);
    acceptor_.open(wanted.protocol());
    acceptor_.set_option(Tcp::acceptor::reuse_address(true));
    acceptor_.bind(wanted);
    acceptor_.listen();
    acceptor_.non_blocking(true);
    endpoint_ = acceptor_.local_endpoint();
  } catch (const boost::system::system_error& error) {
    throw Error(Code::kIo, "cannot listen on {}:{}: {}", host, port, error.code().message());
  }
}

Listener::~Listener() {
  if (!loop_.joinable()) return;
  asio::post(io_, [this] {
    acceptor_.close();
    tick_.cancel();
    for (Socket& client : clients_) client.cut();
    workers_.dismiss_waiters();
  });
  loop_.join();
}

void Listener::start(Router router) {
  router_ = std::move(router);
  asio::co_spawn(io_, accept_all(), asio::detached);
  asio::co_spawn(io_, watch_times(), asio::detached);
  loop_ = std::thread([this] {
    pthread_setname_np(pthread_self(), "http");
    io_.run();
  });
}

void Listener::finish(Duration patience) {
  asio::post(io_, [this] {
    acceptor_.close();
    workers_.finishing = true;
  });
  Time moved_at = std::chrono::steady_clock::now();
  const Time deadline = moved_at + ConnectionPolicy::kLongestFinish;
  for (size_t sent = workers_.sent_bytes;;) {
    std::this_thread::sleep_for(5ms);
    const Time now = std::chrono::steady_clock::now();
    if (const size_t before = std::exchange(sent, workers_.sent_bytes); sent > before)
      moved_at = now;
    if (workers_.requests == 0 || now > std::min(moved_at + patience, deadline)) return;
  }
}

awaitable<void> Listener::accept_all() {
  boost::system::error_code error;
  auto noting_error = asio::redirect_error(asio::use_awaitable, error);
  asio::steady_timer pause(io_);
  while (acceptor_.is_open()) {
    co_await acceptor_.async_wait(Tcp::acceptor::wait_read, noting_error);
    // Each turn of a busy loop takes long, so one client a turn would leave a long backlog.
    for (int taken = 0; taken < ConnectionPolicy::kAcceptsInARow && !error; ++taken) {
      if (is_full()) {
        if (taken > 0) break;  // Nobody is closed until a client is known to be waiting.
        pause.expires_after(close_most_silent() ? 0ms : ConnectionPolicy::kTick);
        co_await pause.async_wait(noting_error);
        break;
      }
      Tcp::socket accepted = acceptor_.accept(error);
      if (!error) asio::co_spawn(io_, serve(std::move(accepted)), asio::detached);
      connections_ += error ? 0 : 1;
    }
    if (error && error != asio::error::would_block && acceptor_.is_open()) {
      spdlog::warn("cannot accept an HTTP connection: {}", error.message());
      pause.expires_after(ConnectionPolicy::kTick);
      co_await pause.async_wait(noting_error);
    }
  }
}

awaitable<void> Listener::serve(Tcp::socket tcp) {
  auto client = clients_.end();
  try {
    client = clients_.emplace(clients_.end(), std::move(tcp), tls_);
    Connection connection(*client, router_, workers_, policy_);
    if (acceptor_.is_open()) co_await connection.serve();
  } catch (const std::exception& error) {
    spdlog::debug("an HTTP connection ended: {}", error.what());
  }
  if (client != clients_.end()) clients_.erase(client);
  --connections_;
}

// One pass over all clients costs less than a timer that each of their calls would have to move.
awaitable<void> Listener::watch_times() {
  while (acceptor_.is_open()) {
    const Time now = std::chrono::steady_clock::now();
    for (Socket& client : clients_) {
      if (client.is_overdue(now)) client.expire();
    }
    workers_.review(now);
    tick_.expires_after(ConnectionPolicy::kTick);
    co_await tick_.async_wait(asio::use_awaitable);
  }
}

// Clients must leave descriptors for the node's files and peers. The kernel hands out the lowest
// free number, so a high one shows that few are left.
bool Listener::is_full() {
  if (connections_ >= policy_.connections) return true;
  const int lowest_free = fcntl(acceptor_.native_handle(), F_DUPFD_CLOEXEC, 0);
  if (lowest_free < 0) return true;
  close(lowest_free);
  const long limit = sysconf(_SC_OPEN_MAX);
  return lowest_free >= limit - ConnectionPolicy::kSpareDescriptors &&
         std::cmp_greater_equal(connections_.load(),
                                limit / ConnectionPolicy::kSureDescriptorsOneIn);
}

// Closes a hundredth of the connections, so that the search is shared among many new clients.
// Returns false if none has been silent for long enough.
bool Listener::close_most_silent() {
  const Time now = std::chrono::steady_clock::now();
  std::vector<std::pair<Duration, Socket*>> silent;
  for (Socket& client : clients_) {
    const Duration silence = client.silence(now);
    if (silence > policy_.slow_after) silent.emplace_back(silence, &client);
  }
  const size_t count = std::min(silent.size(), clients_.size() / 100 + 1);
  std::ranges::nth_element(silent, silent.begin() + count, std::greater());
  for (const auto& [silence, client] : std::span(silent).first(count)) client->cut();
  return count > 0;
}

}  // namespace tidecp::serve
