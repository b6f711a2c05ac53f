#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>
#include <vector>

namespace tidecp::bench {

// Loopback ports in a row that are free, and that no other claim gets while this one lives.
class PortClaim {
 public:
  // Throws kUnavailable if there are not that many.
  explicit PortClaim(int count);

  int first() const { return first_; }

 private:
  bool claim_block(int first);

  boost::asio::io_context io_;
  std::vector<boost::asio::ip::udp::socket> marks_;
  int first_ = 0;
};

}  // namespace tidecp::bench
