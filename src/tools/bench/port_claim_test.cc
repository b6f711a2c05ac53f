#include "tools/bench/port_claim.h"

#include <gtest/gtest.h>

#include <boost/asio/ip/tcp.hpp>

namespace tidecp::bench {
namespace {

TEST(PortClaim, TwoNeverShareAPortThoughNobodyListensYet) {
  const PortClaim one(50);
  const PortClaim other(6);
  EXPECT_TRUE(other.first() >= one.first() + 50 || one.first() >= other.first() + 6);
}

TEST(PortClaim, PassesOverAPortThatIsInUse) {
  namespace ip = boost::asio::ip;
  boost::asio::io_context io;
  std::optional<PortClaim> claim(6);
  const int used = claim->first() + 5;
  const ip::tcp::acceptor listener(io, ip::tcp::endpoint(ip::address_v4::loopback(), used));
  claim.emplace(6);
  EXPECT_TRUE(used < claim->first() || used >= claim->first() + 6);
}

}  // namespace
}  // namespace tidecp::bench
