#include "engine/attempt/cell_totals.h"

#include <gtest/gtest.h>

#include <random>

#include "intake/batch.h"
#include "tensor/cells/imprint.h"

namespace tidecp::engine {
namespace {

// Twenty batches over a few hundred cells, whose counts are drawn from `counts`.
class Replay {
 public:
  Replay(flows::Schema schema, const std::vector<double>& counts)
      : settings_{schema, tensor::Values::kCount} {
    std::mt19937_64 random(1);
    tensor::Entries all;
    for (tensor::Entries& batch : batches_) {
      for (int i = 0; i < 100; ++i) {
        batch.append({{0, random() % 4}, {0, random() % 4}, {0, random() % 4}, {0, random() % 4}},
                     counts[random() % counts.size()]);
      }
      all.append(batch);
    }
    intake::TimeCounts times;
    kinds_ = intake::make_batch({}, std::nullopt, all, times, std::nullopt).stub.counts;
  }

  // Whether the check passes for a replay of these batches in reverse.
  bool passes(std::vector<tensor::Entries> replayed) const {
    std::ranges::reverse(replayed);
    const tensor::CellStore published = store_of(batches_);
    const tensor::CellStore found = store_of(replayed);
    return have_same_cells(CellTotals::of(published), CellTotals::of(found), settings_, kinds_) &&
           have_same_imprint(imprint_of(published.cells()), imprint_of(found.cells()),
                             published.energy(), kinds_);
  }
  void forget_kinds() { kinds_ = {.unknown = true}; }
  const std::vector<tensor::Entries>& batches() const { return batches_; }

 private:
  tensor::CellStore store_of(const std::vector<tensor::Entries>& batches) const {
    tensor::CellStore store(4, settings_.values);
    for (const tensor::Entries& batch : batches) store.apply(batch);
    return store;
  }

  ledger::Settings settings_;
  std::vector<tensor::Entries> batches_{20};
  ledger::CountKinds kinds_;
};

TEST(Recovery, TheCheckIgnoresOrderAndSeesABatchLostOrDoubled) {
  const auto generic = flows::Schema::tensor(4);
  for (const Replay& replay :
       {Replay(flows::Schema::flows(), {1, 2}), Replay(flows::Schema::flows(), {0.1, 0.7}),
        Replay(generic, {1, 2, -1}), Replay(generic, {0.1, 0.7}),
        Replay(generic, {0.1, 0.2, -0.3})}) {
    std::vector<tensor::Entries> batches = replay.batches();
    EXPECT_TRUE(replay.passes(batches));
    batches.push_back(batches.front());
    EXPECT_FALSE(replay.passes(batches));
    batches.resize(batches.size() - 2);
    EXPECT_FALSE(replay.passes(batches));
  }
}

TEST(Recovery, FlowsThatAnEarlierReleaseAdmittedMayHaveFractions) {
  Replay replay(flows::Schema::flows(), {0.1, 0.7});
  replay.forget_kinds();
  std::vector<tensor::Entries> batches = replay.batches();
  EXPECT_TRUE(replay.passes(batches));
  batches.pop_back();
  EXPECT_FALSE(replay.passes(batches));
}

TEST(Recovery, WholeCountsOfAnyTensorAreCheckedToTheLastOne) {
  const Replay replay(flows::Schema::tensor(4), {1e6, 2e6});
  std::vector<tensor::Entries> batches = replay.batches();
  ++batches[3].counts[5];
  EXPECT_FALSE(replay.passes(batches));
}

TEST(Recovery, FractionsUnderOtherLabelsDoNotPass) {
  const Replay replay(flows::Schema::flows(), {0.1, 0.7});
  std::vector<tensor::Entries> batches = replay.batches();
  for (tensor::Entries& batch : batches) std::swap(batch.keys[0], batch.keys[1]);
  EXPECT_FALSE(replay.passes(batches));
}

TEST(Recovery, TheKeptImprintFollowsRoundsAndOtherChanges) {
  const Replay replay(flows::Schema::flows(), {0.1, 0.7});
  tensor::CellStore store(4, tensor::Values::kLog1p);
  tensor::ImprintKeeper keeper;
  for (int round = 0; const tensor::Entries& batch : replay.batches()) {
    if (++round % 5 == 0) store.drop_before({0, 2});
    keeper.note(store.apply(batch));
    if (round % 7 == 0) store.drop_before({0, 1});
    store.compact(1000);
    EXPECT_NEAR(keeper.of(store), imprint_of(store.cells()), 1e-9);
  }
}

TEST(Recovery, OnlyAHugeCellOrHugeNegativeCountsExcuseTheDigest) {
  tensor::CellStore store(4, tensor::Values::kLog1p);
  tensor::Entries batch;
  for (int i = 0; i < 3000; ++i) batch.append({{0, 1}, {0, 1}, {0, 1}, {0, 1}}, 1e12);
  store.apply(batch);
  EXPECT_FALSE(may_have_rounded(store, {}));
  EXPECT_TRUE(may_have_rounded(store, {.negative_squares = 1e24}));
  store.apply(batch);
  EXPECT_TRUE(may_have_rounded(store, {}));
}

}  // namespace
}  // namespace tidecp::engine
