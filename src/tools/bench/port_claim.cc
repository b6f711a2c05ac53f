#include "tools/bench/port_claim.h"

#include <boost/asio/ip/tcp.hpp>

#include "base/error.h"

namespace tidecp::bench {
namespace {

namespace ip = boost::asio::ip;

constexpr int kFirstPort = 7000;
constexpr int kEndPort = 32768;
constexpr int kBlockPorts = 20;

}  // namespace

PortClaim::PortClaim(int count) : first_(kFirstPort) {
  for (int block = first_; block < first_ + count; block += kBlockPorts) {
    if (block + kBlockPorts > kEndPort) {
      throw Error(Code::kUnavailable, "no {} ports in a row are free", count);
    }
    if (claim_block(block)) continue;
    marks_.clear();
    first_ = block + kBlockPorts;
  }
}

// The nodes must bind the TCP ports themselves, so the claim is the UDP port of the same number.
bool PortClaim::claim_block(int first) {
  const ip::address loopback = ip::address_v4::loopback();
  try {
    marks_.emplace_back(io_, ip::udp::endpoint(loopback, first));
    for (int port = first; port < first + kBlockPorts; ++port) {
      const ip::tcp::acceptor probe(io_, ip::tcp::endpoint(loopback, port));
    }
    return true;
  } catch (const boost::system::system_error&) {
    return false;
  }
}

}  // namespace tidecp::bench
