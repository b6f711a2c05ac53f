#include "env/os/listener.h"

#include <spdlog/spdlog.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/redirect_error.hpp>

#include "base/wire.h"

namespace tidecp::os {
namespace {

using asio::use_awaitable;

constexpr int kBacklog = kMaxNodes * kLanes;

// It is for the caller to give up early, since it knows what it has sent.
constexpr Duration kCallerSilence = 60s;

// While too many strangers call, each has this long for its preamble, which a member sends at once,
// and then this long to greet.
constexpr Duration kPreambleGrace = 20ms;
constexpr Duration kGreetingGrace = 250ms;

// Why this node will not talk to the caller, or nothing.
std::string refusal(const Hello& hello, const Identity& identity) {
  if (hello.cluster != identity.cluster) return "its address belongs to another cluster";
  if (hello.to != identity.self && identity.self != kUnknownNode) {
    return fmt::format("its address belongs to node {}", identity.self);
  }
  if (hello.from == identity.self || hello.from >= kMaxNodes) return "the caller's id is not valid";
  return "";
}

// A peer that listens on every interface is reached where it called from.
std::string address_of(const Hello& hello, const tcp::socket& socket) {
  const HostPort given = HostPort::parse(hello.address);
  if (given.host != "0.0.0.0" && given.host != "::") return hello.address;
  return to_address({socket.remote_endpoint().address(), given.port});
}

}  // namespace

Listener::Listener(LaneContexts& contexts, const Identity& identity, const std::string& address)
    : contexts_(contexts), identity_(identity), acceptor_(contexts.front()) {
  const HostPort local = HostPort::parse(address);
  try {
    const tcp::endpoint endpoint =
        *tcp::resolver(contexts.front()).resolve(local.host, std::to_string(local.port)).begin();
    acceptor_.open(endpoint.protocol());
    acceptor_.set_option(tcp::acceptor::reuse_address(true));
    acceptor_.bind(endpoint);
    acceptor_.listen(kBacklog);
  } catch (const boost::system::system_error& error) {
    throw Error(Code::kIo, "cannot listen on {}: {}", address, error.code().message());
  }
}

void Listener::start(Handlers handlers) {
  handlers_ = std::move(handlers);
  asio::co_spawn(contexts_.front(), accept(), asio::detached);
}

awaitable<void> Listener::accept() {
  asio::steady_timer pause(contexts_.front());
  for (;;) {
    if (!strangers_.make_room()) {
      pause.expires_after(kPreambleGrace / 2);
      co_await pause.async_wait(use_awaitable);
      continue;
    }
    boost::system::error_code error;
    tcp::socket socket =
        co_await acceptor_.async_accept(asio::redirect_error(use_awaitable, error));
    if (error) {
      complain(error.message());
      pause.expires_after(100ms);
      co_await pause.async_wait(use_awaitable);
      continue;
    }
    const auto connection = std::make_shared<Connection>(std::move(socket));
    asio::co_spawn(contexts_.front(),
                   pass_to_lane(connection, strangers_.add(connection, kPreambleGrace)),
                   asio::detached);
  }
}

// A caller that just hangs up, such as a port probe, ends this by an exception.
awaitable<void> Listener::pass_to_lane(std::shared_ptr<Connection> connection,
                                       Strangers::Ticket ticket) {
  tcp::socket& socket = connection->socket();
  connection->close_after(kHandshakeTimeout);
  Preamble preamble;
  co_await asio::async_read(socket, asio::buffer(&preamble, sizeof preamble), use_awaitable);
  if (preamble.magic != Preamble().magic || preamble.lane >= kLanes) {
    complain("the caller is not a tidecp node");
  } else if (!kProtocol.meets(preamble.level)) {
    complain(
        fmt::format("the caller speaks protocol {} and this node {}: "
                    "stop every node and upgrade them all, or upgrade through each release in turn",
                    preamble.level, kProtocol.newest));
  } else if ((preamble.uses_tls != 0) != (identity_.tls != nullptr)) {
    complain("only one of the two nodes has credentials");
  } else {
    asio::io_context& context = contexts_[preamble.lane];
    const tcp protocol = socket.local_endpoint().protocol();
    auto moved = std::make_shared<Connection>(tcp::socket(context, protocol, socket.release()));
    ticket = strangers_.add(moved, kGreetingGrace);
    asio::co_spawn(context, serve(std::move(moved), Lane(preamble.lane), std::move(ticket)),
                   asio::detached);
  }
}

// A caller sends nothing until it is welcomed, and has given up its older connection before it
// dials. So if only the last one welcomed delivers, the lane keeps its order.
awaitable<void> Listener::serve(std::shared_ptr<Connection> connection, Lane lane,
                                Strangers::Ticket ticket) {
  Hello hello;
  try {
    hello = co_await greet(*connection);
  } catch (const std::exception& error) {
    complain(cause_of(error));
    co_return;
  }
  if (hello.from == kUnknownNode) {
    if (handlers_.called_nameless) handlers_.called_nameless(hello);
    connection->close();
    co_return;
  }
  ticket.reset();
  strangers_.note_member(kGreetingGrace);
  const NodeId peer = hello.from;
  if (const auto older = std::exchange(newest_[size_t(lane)][peer], connection).lock()) {
    older->close();
  }
  co_await connection->write_frame("");
  connection->keep_open();
  connection->start_receiving();
  for (;;) {
    std::vector<Bytes> messages = co_await connection->read_frames(kMaxMessageBytes);
    if (!connection->socket().is_open() || !handlers_.objection(hello).empty()) co_return;
    handlers_.received(peer, lane, std::move(messages));
  }
}

awaitable<Hello> Listener::greet(Connection& connection) {
  connection.tune(kCallerSilence);
  connection.close_after(2 * kHandshakeTimeout);
  if (identity_.tls)
    co_await connection.start_tls(identity_.tls->for_peers(), asio::ssl::stream_base::server);
  const auto hello = wire::decode_message<Hello>(co_await connection.read_greeting());
  if (hello.from == kUnknownNode) co_return hello;
  std::string cause = refusal(hello, identity_);
  if (cause.empty()) cause = handlers_.objection(hello);
  if (!cause.empty()) {
    co_await connection.write_frame(cause);
    throw Error(Code::kInvalid, "node {} called for node {}, but {}", hello.from, hello.to, cause);
  }
  handlers_.greeted(hello, address_of(hello, connection.socket()));
  co_return hello;
}

// Callers redial twice a second, and must not flood the log.
void Listener::complain(std::string_view cause) {
  const Time now = std::chrono::steady_clock::now();
  if (now < quiet_until_.load()) return;
  quiet_until_ = now + 10s;
  spdlog::warn("refused a connection: {}", cause);
}

}  // namespace tidecp::os
