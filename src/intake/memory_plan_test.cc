#include "intake/memory_plan.h"

#include <gtest/gtest.h>

#include "intake/batch.h"

namespace tidecp::intake {
namespace {

constexpr MemoryPolicy kUsual;

double sum(const MemoryBudget& budget) {
  return budget.refresh + budget.flush + budget.survey + budget.save + budget.old_versions;
}

TEST(MemoryPlan, AShareAndAllBudgetsFitTheLimitHoweverFullTheRoomIs) {
  for (const uint64_t limit : {64ULL << 20, 1ULL << 30, 256ULL << 30}) {
    const uint64_t clients = limit / 20;
    const MemoryPlan plan(kUsual, limit, clients);
    for (const double filled : {0.0, 0.5, 1.0}) {
      const double price = filled * plan.room();
      const double dense = price / 3;
      const double total = price - dense + sum(plan.budget(price, dense)) + clients;
      EXPECT_LE(total + kUsual.empty_node_bytes, plan.most_resident());
      EXPECT_GT(total + kUsual.empty_node_bytes, 0.85 * limit);
    }
  }
}

// These are about a day of the standard stream, whose heap peaked at 1,270 MB.
TEST(Prices, OfALargeTensorAreNearWhatItTakes) {
  const Holdings day{200'000'000, 190'000'000, 2'700'000, 2'700'000, 300'000'000};
  const double price = Prices(kUsual, 32, 32, /*is_in_team=*/false).of(day);
  EXPECT_GT(price, 1270e6);
  EXPECT_LT(price, 1.25 * 1270e6);
}

class ClusterRoom : public testing::Test {
 protected:
  void found(const std::vector<uint64_t>& rooms) {
    std::vector<consensus::Member> members(rooms.size());
    for (NodeId node = 0; node < rooms.size(); ++node) members[node] = {node, "a"};
    state_.set_members(members);
    apply(ledger::Found{});
    for (NodeId node = 0; node < rooms.size(); ++node) {
      apply(ledger::Boot{node, 100 + node});
      apply(ledger::Locate{node, 100 + node, "", rooms[node]});
    }
    apply(ledger::Attempt{{0}});
    const auto edits = partition::Placement().edits_to(partition::Placement::even({{0}}, 2));
    apply(ledger::Advance{{{state_.work.attempt, state_.next_version(), 0, edits}}});
  }

  double room_of(std::vector<NodeId> workers, const fragments::NodeSet& spared = {}) {
    apply(ledger::SparingAttempt{{std::move(workers)}, spared});
    return cluster_room(state_, 50, 0);
  }

  void apply(const ledger::Record& record) { state_.apply(++index_, record); }

  ledger::State state_;
  uint64_t index_ = 0;
};

TEST_F(ClusterRoom, IsThatOfTheLeastMajority) {
  found({100, 100, 100, 100, 100});
  EXPECT_EQ(room_of({0, 1, 2, 3, 4}), 300);
  EXPECT_EQ(room_of({0, 1, 2}), 300);
}

TEST_F(ClusterRoom, TheDisksTakeTheExcessOfAFailureButOfNoBatch) {
  found({100, 100, 100, 100, 100});
  apply(ledger::Attempt{{0, 1, 2, 3, 4}});
  EXPECT_EQ(cluster_room(state_, 0, 0.5), 450);
  apply(ledger::Attempt{{0, 1, 2, 3}});
  EXPECT_EQ(cluster_room(state_, 0, 0.5), 400);
}

TEST_F(ClusterRoom, AMidSizedNodeBoundsItEvenWhileAway) {
  found({600, 600, 315});
  EXPECT_EQ(room_of({0, 1, 2}), 630);
  EXPECT_EQ(room_of({0, 1}), 630);
}

TEST_F(ClusterRoom, FarSmallerNodesAddNothingWhetherAwayOrSpared) {
  found({600, 600, 600, 130, 130});
  EXPECT_EQ(room_of({0, 1, 2, 3, 4}), 600);
  EXPECT_EQ(room_of({0, 1, 2}), 600);
  EXPECT_EQ(room_of({0, 1, 2, 3, 4}, {3, 4}), 600);
}

TEST_F(ClusterRoom, ATinyNodeBoundsItUntilItIsSpared) {
  found({600, 600, 20});
  EXPECT_EQ(room_of({0, 1, 2}), 60);
  EXPECT_EQ(room_of({0, 1, 2}, {2}), 600);
}

TEST_F(ClusterRoom, SmallNodesThatMayBeLeftAloneBoundItUnlessTheyWereSpared) {
  found({4000, 100, 100});
  EXPECT_EQ(room_of({0, 1, 2}), 200);
  EXPECT_EQ(room_of({0, 1, 2}, {1, 2}), 4000);
}

TEST(KnownLabels, AreThoseAdmittedWithinTheWindow) {
  KnownLabels known(0x9e3779b97f4a7c15);
  const auto sample_of = [&](uint64_t first, uint64_t end) {
    tensor::Entries entries(3);
    for (uint64_t i = first; i < end; ++i) entries.append({{0, i}, {0, 1}, {0, 1}}, 1);
    TimeCounts times;
    LabelSample sample{known};
    make_batch({}, std::nullopt, entries, times, std::nullopt, &sample);
    return sample.hashes;
  };
  EXPECT_EQ(known.known_share(sample_of(0, 40'000), 0), 0);
  known.note_admitted(sample_of(0, 40'000), 7);
  EXPECT_GT(known.known_share(sample_of(0, 40'000), 7), 0.99);
  EXPECT_NEAR(known.known_share(sample_of(20'000, 60'000), 7), 0.5, 0.1);
  EXPECT_EQ(known.known_share(sample_of(0, 40'000), 8), 0);
}

}  // namespace
}  // namespace tidecp::intake
