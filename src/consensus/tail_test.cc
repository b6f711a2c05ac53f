#include "consensus/tail.h"

#include <gtest/gtest.h>

namespace tidecp::consensus {
namespace {

// One entry of each of these terms.
Replica replica_of(const std::vector<Term>& terms, Index commit = 0) {
  Replica replica{.self = 0, .boot = 0, .log = Log({}, {{0}, {1}}), .commit = commit};
  for (const Term term : terms) replica.log.append({term});
  return replica;
}

std::optional<Tail> tail_for(const Replica& asker, const Replica& owner) {
  return tail_of(owner.log, {asker.log.last(), asker.commit});
}

TEST(Tail, HasOnlyWhatAShorterLogLacks) {
  Replica asker = replica_of({1, 1});
  const Tail tail = tail_for(asker, replica_of({1, 1, 1, 2})).value();
  EXPECT_EQ(tail.entries.size(), 2);
  ASSERT_TRUE(improves(tail, asker));
  adopt(tail, asker);
  EXPECT_EQ(asker.log.last(), (EntryId{2, 4}));
  EXPECT_EQ(asker.commit, 0);
}

TEST(Tail, ReplacesEntriesOfAnOlderTermUnlessTheyAreCommitted) {
  Replica asker = replica_of({1, 2, 2}, 1);
  const Tail tail = tail_for(asker, replica_of({1, 3})).value();
  EXPECT_FALSE(improves(tail, replica_of({1, 2, 2}, 2)));
  ASSERT_TRUE(improves(tail, asker));
  adopt(tail, asker);
  EXPECT_EQ(asker.log.last(), (EntryId{3, 2}));
}

TEST(Tail, IsNotTakenByALogThatHasSinceBecomeTheBetter) {
  const Replica owner = replica_of({1, 2, 2});
  EXPECT_FALSE(improves(tail_for(replica_of({1}), owner).value(), replica_of({1, 3})));
  EXPECT_FALSE(tail_for(replica_of({1, 3}), owner));
}

TEST(Tail, BringsTheSnapshotToALogThatEndsBeforeIt) {
  Replica owner = replica_of({});
  owner.log.adopt({{2, 10}, {{0}, {1}}, "state"});
  owner.log.append({3});
  Replica asker = replica_of({1});
  const Tail tail = tail_for(asker, owner).value();
  ASSERT_TRUE(improves(tail, asker));
  adopt(tail, asker);
  EXPECT_EQ(asker.log.last(), (EntryId{3, 11}));
  EXPECT_EQ(asker.log.snapshot()->state, "state");
  EXPECT_EQ(asker.commit, 10);
}

}  // namespace
}  // namespace tidecp::consensus
