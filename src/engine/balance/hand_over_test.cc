#include "engine/balance/hand_over.h"

#include <gtest/gtest.h>

#include "engine/balance/rebalance.h"
#include "tensor/test_data.h"
#include "tools/study/thread_team.h"

namespace tidecp::engine {
namespace {

using partition::Placement;

constexpr int kModes = 3;
constexpr size_t kWorkers = 4;

// One worker, and beside it the whole tensor and model. All workers draw the same numbers.
class Member {
 public:
  Member(Team& team, uint64_t seed) : team_(team), random_(seed) {
    share.placement = Shared(Placement::even({{0, 1, 2}}, 2));
    share.store.recut(ranges_of(*share.placement, self()));
  }

  std::vector<tensor::PackedEntries> round() {
    const tensor::Entries all = tensor::random_entries(random_, kModes, 2000, 3000);
    tensor::add_counts(counts_, all);
    tensor::Matrix values(all.size(), rows_.width());
    for (size_t i = 0; i < all.size(); ++i) values(i, 0) = static_cast<float>(random_() % 1000);
    rows_ = rows_.with(0, all.keys[0], values);
    share.model.rows = rows_.within(ranges_of(*share.placement, self()));
    const std::vector mine = {tensor::PackedEntries(own_part(all))};
    share.store.apply(mine);
    return mine;
  }

  // Like the real ones, the piece lies inside a slice, so no row moves.
  partition::Edits spread_a_source() {
    const Range slice = slice_of({0, 1 + random_() % 4});
    const Range tile = share.placement->range(share.placement->tile_at(slice.last));
    const Position first = std::max(tile.first, slice.first + 1);
    partition::Edits edits = {{first + (slice.last - first) / 2, random_() % kWorkers}};
    if (slice.last < tile.last)
      edits.push_back({slice.last + 1, share.placement->owner_at(slice.last)});
    spread(team_, edits, share);
    return edits;
  }

  void expire() {
    const Key start{0, ++expired_ + 1};
    share.window_start = start;
    share.store.drop_before(start);
    std::erase_if(counts_, [&](const auto& cell) { return cell.first.back() < start; });
  }

  Rebalanced plan(std::span<const NodeId> hosts) const {
    const partition::Limits limits{static_cast<double>(counts_.size()) / 20, 1e9};
    return rebalance(team_, {.rebalance_cells = 1000}, limits, {{hosts.begin(), hosts.end()}, 1000},
                     run_in_turn, nullptr, share);
  }

  void expect_its_part() const {
    const std::vector<Range> owned = ranges_of(*share.placement, self());
    EXPECT_TRUE(std::ranges::equal(share.store.tiles(), owned, {}, &tensor::Tile::range));
    const tensor::Entries expected = own_part(tensor::entries_of(counts_, kModes));
    EXPECT_TRUE(tensor::counts_of(share.store.cells().entries()) == tensor::counts_of(expected));
    EXPECT_EQ(share.store.digest(), expected.digest());
    EXPECT_TRUE(wire::encode(share.model.rows) == wire::encode(rows_.within(owned)));
  }

  Share share{{.schema = flows::Schema::tensor(kModes), .rank = 2}, Atom::kFibre};

 private:
  NodeId self() const { return team_.members()[team_.seat()]; }

  tensor::Entries own_part(const tensor::Entries& all) const {
    return all.scatter(kWorkers, Atom::kFibre,
                       [&](Position at) { return share.placement->owner_at(at); })[self()];
  }

  Team& team_;
  std::mt19937_64 random_;
  tensor::Counts counts_;
  factors::Rows rows_{kModes, 2};
  uint64_t expired_ = 0;
};

// Node 3 joins and node 0 leaves, with `meanwhile` between the rounds that each rebalance misses.
void replace_a_node(absl::FunctionRef<void(Member&, HandOver&, int step)> meanwhile) {
  for (uint64_t seed = 0; seed < 3; ++seed) {
    study::run_team(kWorkers, [&](Team& team) {
      Member member(team, seed);
      member.round();
      for (int step = 0; step < 12; ++step) {
        HandOver hand_over(member.share);
        Rebalanced planned = member.plan({{1, 2, 3}});
        hand_over.note_round(member.round());
        meanwhile(member, hand_over, step);
        hand_over.note_round(member.round());
        hand_over.finish(team, std::move(planned.share), member.share);
        member.expect_its_part();
      }
      EXPECT_EQ(member.share.store.nonzeros() == 0, team.seat() == 0);
    });
  }
}

TEST(HandOver, MovedTilesHaveTheirRowsAndTheEntriesThatTheyMissed) {
  replace_a_node([](Member&, HandOver&, int) {});
}

TEST(HandOver, ASpreadMeanwhileWins) {
  replace_a_node([](Member& member, HandOver& hand_over, int step) {
    if (step < 6) hand_over.note_spread(member.spread_a_source());
  });
}

TEST(HandOver, CellsThatExpireMeanwhileStayGone) {
  replace_a_node([](Member& member, HandOver&, int step) {
    if (step < 3) member.expire();
  });
}

}  // namespace
}  // namespace tidecp::engine
