#include "findings/rules/report.h"

#include <gtest/gtest.h>

#include "tools/study/thread_team.h"

namespace tidecp::findings {
namespace {

// Counts the items that each thread encodes and decodes.
struct Items {
  static inline thread_local size_t coded = 0;

  std::vector<uint64_t> values;

  void add(const Items& other) {
    values.insert(values.end(), other.values.begin(), other.values.end());
  }
  void write(wire::Writer& writer) const {
    coded += values.size();
    writer.put(values);
  }
  static Items read(wire::Reader& reader) {
    Items items{reader.get<std::vector<uint64_t>>()};
    coded += items.values.size();
    return items;
  }
};

TEST(Report, TheRootReadsEachMembersPartOfASumOnce) {
  for (const size_t members : {1, 2, 9}) {
    study::run_team(members, [&](Team& team) {
      Items::coded = 0;
      const Items all = sum(team, Items{{team.seat()}});
      if (!team.is_root()) return;
      EXPECT_TRUE(std::ranges::equal(all.values, team.members()));
      EXPECT_EQ(Items::coded, members + 1);  // It also writes its own.
    });
  }
}

}  // namespace
}  // namespace tidecp::findings
