#include "serve/listener.h"

#include <spdlog/spdlog.h>

#include "base/error.h"
#include "serve/limits.h"

namespace tidecp::serve {

using Tcp = boost::asio::ip::tcp;

Listener::Listener(const std::string& host, uint16_t port, boost::asio::ssl::context* tls)
    : tls_(tls) {
  try {
    const auto flags = Tcp::resolver::passive | Tcp::resolver::numeric_service;
    const Tcp::endpoint wanted = *Tcp::resolver(io_).resolve(host, std::to_string(port), flags);
    acceptor_.open(wanted.protocol());
    acceptor_.set_option(Tcp::acceptor::reuse_address(true));
    acceptor_.bind(wanted);
    acceptor_.listen();
    endpoint_ = acceptor_.local_endpoint();
  } catch (const boost::system::system_error& error) {
    throw Error(Code::kIo, "cannot listen on {}:{}: {}", host, port, error.code().message());
  }
}

Listener::~Listener() {
  std::unique_lock lock(mutex_);
  stopping_ = true;
  changed_.notify_all();
  ::shutdown(acceptor_.native_handle(), SHUT_RDWR);
  for (Tcp::socket& client : clients_) ::shutdown(client.native_handle(), SHUT_RDWR);
  changed_.wait(lock, [&] { return clients_.empty(); });
  lock.unlock();
  if (accepting_.joinable()) accepting_.join();
}

void Listener::start(Handler handler) {
  handler_ = std::move(handler);
  accepting_ = std::thread([this] { accept_all(); });
}

size_t Listener::connections() const {
  const std::lock_guard lock(mutex_);
  return clients_.size();
}

void Listener::accept_all() {
  while (true) {
    boost::system::error_code error;
    Tcp::socket accepted = acceptor_.accept(error);
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return stopping_ || clients_.size() < kMaxConnections; });
    if (stopping_) return;
    if (!error) {
      const auto client = clients_.insert(clients_.end(), std::move(accepted));
      try {
        std::thread([this, client] { serve(client); }).detach();
        continue;
      } catch (const std::system_error& failure) {
        clients_.erase(client);
        error = failure.code();
      }
    }
    spdlog::warn("cannot accept an HTTP connection: {}", error.message());
    changed_.wait_for(lock, 1s);
  }
}

void Listener::serve(Client client) {
  try {
    Socket socket(*client, tls_);
    Connection connection(socket);
    // When connections run short, idle ones must not keep new clients out.
    while (connection.serve_one(handler_, connections() < kMaxConnections * 3 / 4)) {
    }
    socket.finish();
  } catch (const std::exception& error) {
    spdlog::debug("an HTTP connection ended: {}", error.what());
  }
  const std::lock_guard lock(mutex_);
  clients_.erase(client);
  changed_.notify_all();
}

}  // namespace tidecp::serve
