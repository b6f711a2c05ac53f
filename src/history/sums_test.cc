#include "history/sums.h"

#include <gtest/gtest.h>

#include <map>

#include "env/sim/random.h"
#include "flows/schema.h"

namespace tidecp::history {
namespace {

using Counts = std::map<std::vector<Key>, double>;

// Packs and late stripes of random times, whose counts may cancel.
struct Parts {
  explicit Parts(uint64_t seed) {
    sim::Random random(seed);
    for (ledger::Serial serial = 0; serial < seed % 7; ++serial) {
      const uint64_t first = random.below(12);
      const tensor::Times times{{0, first}, {0, first + random.below(5)}};
      Counts& cells = counts.emplace_back();
      for (uint64_t left = random.below(60); left > 0; --left) {
        const Key time{0, first + random.below(times.last.low - first + 1)};
        cells[{{0, random.below(6)}, {0, random.below(2)}, {}, time}] = random.chance(0.3) ? -1 : 1;
      }
      for (const auto& [cell, count] : cells) sums[cell] += count;
      random.chance(0.7) ? view.packs.push_back({serial, times, cells.size()})
                         : view.late.push_back({serial, times});
    }
    std::erase_if(sums, [](const auto& cell) { return cell.second == 0; });
  }

  bool operator()(const ledger::HistoryView& some, const sealed::Filter& filter,
                  Visitor visitor) const {
    const auto visit = [&](const auto& part) {
      tensor::Entries all(flows::kFlowModes);
      for (const auto& [cell, count] : counts[part.serial]) all.append(cell, count);
      all.keep_times(part.times.first, part.times.last);
      const auto part_at = [&](Position at) { return filter.range.contains(at) ? 0U : 1U; };
      return visitor(all.scatter(1, Atom::kFibre, part_at).front());
    };
    return std::ranges::all_of(some.packs, visit) && std::ranges::all_of(some.late, visit);
  }

  ledger::HistoryView view;
  std::vector<Counts> counts;  // By serial.
  Counts sums;
};

TEST(Sums, GiveEachNonzeroOnceHoweverFewFitInMemory) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    const Parts parts(seed);
    Counts found;
    const auto add = [&](const tensor::Entries& cells) {
      for (size_t i = 0; i < cells.size(); ++i) {
        const std::vector cell{cells.keys[0][i], cells.keys[1][i], cells.keys[2][i],
                               cells.keys[3][i]};
        EXPECT_TRUE(found.emplace(cell, cells.counts[i]).second);
      }
      return true;
    };
    EXPECT_TRUE(visit_sums(parts, parts.view, {}, seed % 2 == 0 ? 2 : 1000, add));
    EXPECT_EQ(found, parts.sums) << seed;
  }
}

// Halving alone takes 32 steps to reach a source, and as many to reach one of its fibres.
TEST(Sums, ReachABusySourceOrFibreInAFewScans) {
  for (const uint64_t fibres : {1, 8}) {
    Parts parts(0);
    Counts& cells = parts.counts.emplace_back();
    for (uint64_t i = 0; i < 8; ++i) cells[{{0, 1}, {0, i % fibres}, {}, {0, i}}] = 1;
    parts.view.late.push_back({0, {{0, 0}, {0, 7}}});
    int scans = 0;
    const auto scan = [&](const auto& some, const sealed::Filter& filter, Visitor visitor) {
      scans += !some.late.empty();
      return parts(some, filter, visitor);
    };
    size_t found = 0;
    const auto count = [&](const tensor::Entries& some) { return found += some.size(), true; };
    EXPECT_TRUE(visit_sums(scan, parts.view, {}, 4, count));
    EXPECT_EQ(found, cells.size());
    EXPECT_LE(scans, 10) << fibres;
  }
}

TEST(Sums, StopWhenTheVisitorSaysSo) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    const Parts parts(seed);
    if (parts.sums.empty()) continue;
    int visits = 0;
    EXPECT_FALSE(visit_sums(parts, parts.view, {}, 2, [&](const auto&) { return ++visits < 0; }));
    EXPECT_EQ(visits, 1);
  }
}

}  // namespace
}  // namespace tidecp::history
