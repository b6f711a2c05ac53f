#pragma once

// A connection carries one lane from one node to another. The caller sends a preamble in the clear,
// both start TLS if they have credentials, the caller sends a Hello, and the other answers with a
// refusal or an empty frame. Then only the caller sends: each message is a frame.

#include <array>
#include <bit>
#include <mutex>
#include <utility>
// Asio 1.81 uses std::exchange without including it.
#include <boost/asio/awaitable.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/steady_timer.hpp>

#include "base/bytes.h"
#include "base/lineage.h"
#include "base/protocol.h"
#include "base/wire.h"
#include "env/env.h"
#include "env/os/tls.h"

namespace tidecp::os {

namespace asio = boost::asio;
using asio::awaitable;
using asio::ip::tcp;

inline constexpr Duration kHandshakeTimeout = 10s;

struct Preamble {
  std::array<char, 6> magic = {'t', 'i', 'd', 'e', 'c', 'p'};
  uint8_t level = kProtocol.newest;
  uint8_t uses_tls = 0;
  uint8_t lane = 0;
};

// Where a control log has a member. See Network::set_home().
struct Home {
  uint64_t address = 0;  // Its checksum, since a greeting is short.
  uint64_t as_of = 0;
  BootId last_boot = 0;           // See Network::set_last_boot().
  std::vector<BootId> own_boots;  // See Network::set_own_boots().

  bool is_at(std::string_view place) const { return as_of != 0 && address == checksum(place); }
  bool knows(BootId boot) const {
    return boot == last_boot || std::ranges::count(own_boots, boot) > 0;
  }
};

struct Hello {
  std::string cluster;
  NodeId from = 0;
  NodeId to = 0;
  std::string address;
  Badge badge;
  wire::Added<Lineage> lineage;
  wire::Added<Home> home;  // By the caller's own log.
};

inline constexpr NodeId kUnknownNode = kMaxNodes;

// Who this node is. `tls` is null without credentials.
struct Identity {
  std::string cluster;
  NodeId self = 0;
  std::string address;
  std::shared_ptr<const Tls> tls;
  std::function<Badge()> badge = [] { return Badge(); };  // Any thread may call these.
  std::function<Lineage()> lineage = [] { return Lineage(); };
  std::function<Home()> home = [] { return Home(); };
};

struct HostPort {
  std::string host;
  uint16_t port = 0;

  // From "host:port" or "[v6]:port". Throws kInvalid.
  static HostPort parse(const std::string& address);
};

std::string to_address(const tcp::endpoint& endpoint);

// For the log: what() without Boost's source location.
std::string cause_of(const std::exception& error);

// A frame is its size in four little-endian bytes, and then the message.
using FrameHeader = std::array<char, 4>;
static_assert(std::endian::native == std::endian::little);
inline FrameHeader frame_header(uint32_t size) { return std::bit_cast<FrameHeader>(size); }

// Used on its executor's one thread. Calls throw when the connection fails or is closed.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  explicit Connection(tcp::socket socket)
      : socket_(std::move(socket)), deadline_(socket_.get_executor()) {}

  tcp::socket& socket() { return socket_; }
  void close();

  // Each call replaces the last deadline.
  void close_after(Duration timeout);
  void keep_open() { deadline_.cancel(); }

  // Sets a connected socket up for small messages, and to fail if data stays unacknowledged.
  void tune(Duration unacknowledged);

  awaitable<void> start_tls(std::shared_ptr<asio::ssl::context> context,
                            asio::ssl::stream_base::handshake_type role);

  awaitable<void> write_frame(BytesView message);

  // After the handshake the caller only sends, with the three calls below. Any one thread at a time
  // may use the first two. Sealing gives the bytes for the socket, which must all go, in order.
  void start_sending();
  void seal(std::vector<Bytes>& segments);
  void try_write(std::vector<Bytes>& sealed);  // Leaves what the socket does not take at once.
  awaitable<void> write(const std::vector<Bytes>& sealed);

  // After the handshake the other end only receives.
  void start_receiving();

  // One message, or more if they have arrived. Throws kCorrupt if one is over the limit.
  awaitable<std::vector<Bytes>> read_frames(size_t limit_bytes);

  // The one short frame of a handshake.
  awaitable<Bytes> read_greeting();

 private:
  void set(int level, int option, int value);
  awaitable<size_t> read_some(asio::mutable_buffer into);
  awaitable<size_t> read_records(asio::mutable_buffer into);
  awaitable<Bytes> read_large(BytesView start, size_t size);

  std::mutex closing_;  // Keeps the descriptor open during try_write().
  tcp::socket socket_;
  asio::steady_timer deadline_;
  std::optional<asio::ssl::stream<tcp::socket&>> tls_;
  bool receiving_ = false;
  Bytes buffer_;
  size_t filled_ = 0;
};

}  // namespace tidecp::os
