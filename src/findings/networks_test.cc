#include "findings/networks.h"

#include <gtest/gtest.h>

#include "base/error.h"
#include "flows/address.h"

namespace tidecp::findings {
namespace {

TEST(Networks, HoldAddressesAndPrefixesOfBothFamilies) {
  const Networks networks({{"10.1.0.0/16", "192.0.2.7", "2001:db8::/33", "fd00::100/120"}});
  for (const char* inside : {"10.1.255.3", "192.0.2.7", "2001:db8:7fff::1", "fd00::1ff"}) {
    EXPECT_TRUE(networks.contains(*flows::parse_address(inside))) << inside;
  }
  for (const char* outside : {"10.2.0.0", "192.0.2.6", "2001:db8:8000::1", "fd00::200"}) {
    EXPECT_FALSE(networks.contains(*flows::parse_address(outside))) << outside;
  }
  EXPECT_FALSE(Networks({{"0.0.0.0/0"}}).contains(*flows::parse_address("::1")));
  for (const char* bad : {"10.0.0.0/33", "::/129", "10.0.0.0/", "10.0.0.0/-1", "example.org"}) {
    EXPECT_THROW(Networks({{bad}}), Error) << bad;
  }
}

TEST(Networks, KnowAHostThatAWideSweepDoesNotList) {
  const Finding sweep{.networks = {flows::ipv4(0x0a010200)}, .destinations = 1000};
  const auto names = [&](const std::string& host) {
    return Networks({&host, 1}).is_named_by(sweep);
  };
  EXPECT_TRUE(names("10.1.2.77"));
  EXPECT_TRUE(names("10.0.0.0/8"));
  EXPECT_FALSE(names("10.1.3.0/24"));
}

}  // namespace
}  // namespace tidecp::findings
