#include "cluster/leader/limits.h"

#include <gtest/gtest.h>

#include "cluster/leader/removal.h"
#include "cluster/ledger/refusals.h"
#include "cluster/ledger/safety.h"

namespace tidecp::leader {
namespace {

constexpr uint64_t kGiB = 1ULL << 30;

// Five voters have booted, and all of them work.
class LimitsTest : public testing::Test {
 protected:
  LimitsTest() {
    state_.set_members({{0, "a"}, {1, "b"}, {2, "c"}, {3, "d"}, {4, "e"}});
    apply(ledger::Found{});
    for (NodeId node = 0; node < 5; ++node) {
      apply(ledger::Boot{node, 100 + node});
      reports_[node] = {};
    }
    apply(ledger::Attempt{{0, 1, 2, 3, 4}});
  }

  void apply(const ledger::Record& record) { state_.apply(++index_, record); }

  // Every worker stores a whole copy.
  void write(uint64_t bytes) {
    const ledger::StripeNumber before = state_.catalog.last();
    const fragments::NodeSet holders(*state_.work.workers);
    ledger::Offer offer{
        {.id = {index_}, .era = index_, .k = 1, .bytes = bytes, .holders = holders}};
    offer.batches.push_back({{"p", index_}, index_, 1});
    apply(ledger::Advance{.admit = {offer}});
    ASSERT_EQ(state_.catalog.last(), before + 1);
  }

  // Every text must also tell its cause to a cluster below level 8.
  std::string refusal() const {
    const ledger::RefuseFor refuse = leader::refusal(state_, reports_);
    EXPECT_EQ(ledger::cause_in_text(refuse.text), refuse.cause) << refuse.text;
    return refuse.text;
  }

  ledger::State state_;
  Reports reports_;
  uint64_t index_ = 0;
};

TEST_F(LimitsTest, OnlyAFullDiskEndsIngestInALongOutage) {
  apply(ledger::Attempt{{0, 1, 2}});
  for (int i = 0; i < 100; ++i) write(kGiB);
  EXPECT_EQ(refusal(), "");
  reports_[1].disk_full = true;
  EXPECT_EQ(refusal(), "the disk of node 1 is full");
}

TEST_F(LimitsTest, ARestartDoesNotEndARefusalForMemory) {
  reports_[2].memory = Memory::kUnknown;
  EXPECT_EQ(refusal(), "");
  reports_[2].memory = Memory::kFull;
  apply(ledger::Refuse{refusal()});
  reports_[2].memory = Memory::kUnknown;
  EXPECT_EQ(refusal(), "node 2 is near its memory limit");
  reports_[2].memory = Memory::kFree;
  EXPECT_EQ(refusal(), "");
}

TEST_F(LimitsTest, TheCauseDecidesAndNotTheText) {
  apply(ledger::RefuseFor{ledger::Refusal::kMemory, "the disk of node 1 is full"});
  EXPECT_EQ(state_.refusal(), ledger::Refusal::kMemory);
  apply(ledger::Refuse{too_few_nodes().text});
  EXPECT_EQ(state_.refusal(), too_few_nodes().cause);
  apply(ledger::RefuseFor{});
  EXPECT_EQ(state_.refusal(), ledger::Refusal::kNone);
}

TEST_F(LimitsTest, ALackOfRoomToRefreshComesFirstAndOutlastsARestart) {
  reports_[0].memory = reports_[2].memory = Memory::kFull;
  reports_[2].lacks_room_to_refresh.value = true;
  apply(ledger::Refuse{refusal()});
  reports_[2] = {.memory = Memory::kUnknown};
  EXPECT_TRUE(refusal().starts_with("node 2 needs a higher limit"));
  EXPECT_FALSE(ledger::is_for_room(state_.refusal()));
  reports_[2].memory = Memory::kFree;
  EXPECT_EQ(refusal(), "node 0 is near its memory limit");
}

TEST_F(LimitsTest, WhatWasWrittenInHealthDoesNotCount) {
  write(3 * kGiB);
  apply(ledger::Attempt{{0, 1, 2, 3}});
  write(3 * kGiB);
  apply(ledger::Attempt{{0, 1, 2}});
  write(1000);
  EXPECT_EQ(refusal(), "");
}

TEST_F(LimitsTest, NothingIsTakenWhileStoredDataCannotBeRead) {
  write(1000);
  for (NodeId node = 0; node < 5; ++node) apply(ledger::Boot{node, 200 + node});
  apply(ledger::Attempt{{0, 1, 2}});
  EXPECT_FALSE(ledger::Safety(state_).may_write());
  EXPECT_EQ(refusal(), "");
  for (NodeId node = 0; node < 3; ++node) apply(ledger::Audit{node, 200 + node, {}, true});
  EXPECT_FALSE(ledger::Safety(state_).may_write());
  EXPECT_TRUE(refusal().starts_with("some stored data is on too few"));

  apply(ledger::Boot{3, 303});
  apply(ledger::Audit{3, 303});
  EXPECT_TRUE(ledger::Safety(state_).may_write());
  EXPECT_EQ(refusal(), "");
}

TEST_F(LimitsTest, AWorkerThatCannotComputeStopsIngest) {
  reports_[2].failure.value = "why";
  EXPECT_EQ(refusal(), "node 2 cannot compute (why)");
}

TEST_F(LimitsTest, ANodeIsRemovedOnlyIfTheOthersHaveRoomForItsTiles) {
  const auto even = partition::Placement::even(*state_.work.workers, 2);
  apply(ledger::Advance{{{state_.work.attempt, 1, 0, partition::Placement().edits_to(even)}}});
  for (auto& [node, report] : reports_) report.footprint = {{.room_bytes = 100}};
  apply(ledger::Sizing{.tensor_bytes = 220, .planned_bytes = 300});
  EXPECT_TRUE(have_room_without(4, state_, reports_));
  apply(ledger::Leave{4});
  EXPECT_FALSE(have_room_without(3, state_, reports_));
  apply(ledger::Attempt{{0, 1, 2, 4}});
  EXPECT_FALSE(have_room_without(3, state_, reports_)) << "a later failure needs the room too";
}

class RetentionTest : public LimitsTest {
 protected:
  void wish(const std::vector<uint64_t>& bins) {
    reports_.clear();
    for (NodeId node = 0; node < bins.size(); ++node) {
      reports_[node] = {.boot = 100 + node, .applied_index = index_, .retain_bins = bins[node]};
    }
  }

  uint64_t kept() const { return retention(state_, reports_).bins; }
};

TEST_F(RetentionTest, ItStartsOnlyWithTheWordOfMembersThatDoNotWork) {
  apply(ledger::Attempt{{0, 1, 2}});
  wish({2, 2, 2, 2, 0});
  EXPECT_EQ(kept(), 0);
  wish({2, 2, 2, 2, 3});
  EXPECT_EQ(kept(), 0);
  wish({2, 2, 2, 2});
  EXPECT_EQ(kept(), 0);
  wish({2, 2, 2, 2, 2});
  EXPECT_EQ(kept(), 2);
}

TEST_F(RetentionTest, TheWordOfAnEarlierBootDoesNotCount) {
  wish({2, 2, 2, 2, 2});
  apply(ledger::Boot{4, 999});
  EXPECT_EQ(kept(), 0);
  reports_[4].boot = 999;
  EXPECT_EQ(kept(), 0);
  reports_[4].applied_index = index_;
  EXPECT_EQ(kept(), 2);
}

TEST_F(RetentionTest, AllMustAgreeToShortenItAndOneCanLengthenIt) {
  apply(ledger::Retain{8});
  wish({2, 2, 2, 2});
  EXPECT_EQ(kept(), 8);
  wish({2, 2, 2, 2, 4});
  EXPECT_EQ(kept(), 8);
  wish({2, 2, 2, 2, 2});
  EXPECT_EQ(kept(), 2);
  wish({8, 24, 8});
  EXPECT_EQ(kept(), 24);
  wish({8, 0, 24});
  EXPECT_EQ(kept(), 0);
}

}  // namespace
}  // namespace tidecp::leader
