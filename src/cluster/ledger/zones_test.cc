#include "cluster/ledger/zones.h"

#include <gtest/gtest.h>

namespace tidecp::ledger {
namespace {

// Node 2i is in the zone that letter i names.
Roster roster_of(std::string_view zones) {
  Roster roster;
  for (NodeId i = 0; i < zones.size(); ++i) {
    roster.members[2 * i] = {.voter = true,
                             .zone = zones[i] == ' ' ? "" : std::string(1, zones[i])};
  }
  return roster;
}

TEST(Zones, EachWorkerBacksUpOneOfAnotherZone) {
  for (const auto* zones : {"ab", "abc", "aaabbbccc", "abcabcabc", "aabbc", "abacad", "a  bb"}) {
    const Roster roster = roster_of(zones);
    const std::vector<NodeId> workers = roster.voters().list();
    const std::vector<NodeId> backups = backups_across_zones(roster, workers);
    ASSERT_EQ(fragments::NodeSet(backups).list(), workers) << zones;
    for (size_t i = 0; i < workers.size(); ++i) {
      EXPECT_NE(roster.find(workers[i])->zone, roster.find(backups[i])->zone) << zones;
    }
  }
}

TEST(Zones, OneZoneKeepsTheRing) {
  for (const auto* zones : {"", "a", "aaa", "   "}) {
    const Roster roster = roster_of(zones);
    EXPECT_TRUE(backups_across_zones(roster, roster.voters().list()).empty());
  }
}

TEST(Zones, OneThatIsNoMinorityIsNamed) {
  EXPECT_EQ(zone_warning(roster_of("aabbc")), "");
  EXPECT_EQ(zone_warning(roster_of("   ")), "");
  EXPECT_EQ(zone_warning(roster_of("abbc")),
            "zone b has 2 of the 4 nodes, so the cluster would stop without it");
}

}  // namespace
}  // namespace tidecp::ledger
