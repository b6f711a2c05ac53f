#include "findings/networks.h"

#include <gtest/gtest.h>

#include "base/error.h"
#include "flows/address.h"

namespace tidecp::findings {
namespace {

TEST(Networks, HoldAddressesAndPrefixesOfBothFamilies) {
  const Networks networks({{"10.1.0.0/16", "192.0.2.7", "2001:db8::/33", "fd00::100/120"}}, {});
  for (const char* inside : {"10.1.255.3", "192.0.2.7", "2001:db8:7fff::1", "fd00::1ff"}) {
    EXPECT_TRUE(networks.contains(*flows::parse_address(inside))) << inside;
  }
  for (const char* outside : {"10.2.0.0", "192.0.2.6", "2001:db8:8000::1", "fd00::200"}) {
    EXPECT_FALSE(networks.contains(*flows::parse_address(outside))) << outside;
  }
  EXPECT_FALSE(Networks({{"0.0.0.0/0"}}, {}).contains(*flows::parse_address("::1")));
  for (const char* bad : {"10.0.0.0/33", "::/129", "10.0.0.0/", "10.0.0.0/-1", "example.org"}) {
    EXPECT_THROW(Networks({{bad}}, {}), Error) << bad;
  }
}

TEST(Networks, LeaveThePartsOfRangesOutsideThem) {
  const auto range = [](uint64_t first, uint64_t last) { return KeyRange{{0, first}, {0, last}}; };
  const Networks networks = Networks::of({range(0, 3), range(6, 6), range(9, 20)});
  EXPECT_EQ(networks.left_of(std::array{range(2, 10), range(12, 20), range(20, 22), range(30, 30)}),
            (std::vector{range(4, 5), range(7, 8), range(21, 22), range(30, 30)}));
}

}  // namespace
}  // namespace tidecp::findings
