#include "tensor/cells/cells.h"

#include <gtest/gtest.h>

#include <atomic>
#include <set>

#include "tensor/labels/label_set.h"
#include "tensor/store/cell_store.h"
#include "tensor/test_data.h"

namespace tidecp::tensor {
namespace {

class CellsTest : public testing::Test {
 protected:
  CellsTest() {
    for (int batch = 0; batch < 5; ++batch) {
      const Entries entries = random_entries(random_, 4, 4000, 40);
      add_counts(counts_, entries);
      changes_.push_back(store_.apply(entries));
    }
  }

  std::mt19937_64 random_{1};
  CellStore store_{4, Values::kLog1p};
  Counts counts_;
  std::vector<Cells> changes_;
};

TEST_F(CellsTest, ChangesAddUpToTheStore) {
  const Cells sum = Cells::concat(changes_);
  EXPECT_EQ(sum.runs(), store_.cells().runs());
  EXPECT_EQ(counts_of(sum.entries()), counts_);
  EXPECT_EQ(sum.nonzeros(), counts_.size());
  EXPECT_EQ(sum.digest(), store_.digest());
  EXPECT_GT(sum.pieces(), counts_.size());
  EXPECT_EQ(sum.merged().pieces(), counts_.size());
  EXPECT_NEAR(sum.merged().energy(), sum.energy(), 1e-6);
}

TEST_F(CellsTest, ChangesWithUnrelatedLabelsAddUpToo) {
  changes_[1] = changes_[1].narrowed();
  changes_[3] = wire::decode<Cells>(wire::encode(changes_[3]));
  Cells sum;
  for (const Cells& part : changes_) sum.append(part);
  EXPECT_EQ(counts_of(sum.merged().entries()), counts_);
  EXPECT_NEAR(sum.energy(), store_.energy(), 1e-6);
}

TEST_F(CellsTest, NarrowingKeepsOnlyNamedLabels) {
  store_.apply(random_entries(random_, 4, 20'000, 1'000'000));
  for (const size_t size : {3, 3000}) {
    const Entries batch = random_entries(random_, 4, size, 1000);
    const Cells wide = store_.apply(batch);
    const Cells narrow = wide.narrowed();
    EXPECT_EQ(counts_of(narrow.entries()), counts_of(batch));
    for (int mode = 0; mode < 4; ++mode) {
      const std::vector<Index> named = wide.named(mode);
      EXPECT_EQ(wide.named()[mode], named);
      EXPECT_EQ(narrow.named()[mode], narrow.named(mode));
      ASSERT_EQ(named.size(), std::set(batch.keys[mode].begin(), batch.keys[mode].end()).size());
      ASSERT_EQ(narrow.labels(mode).size(), named.size());
      for (size_t i = 0; i < named.size(); ++i)
        EXPECT_EQ(narrow.labels(mode)[i], wide.labels(mode)[named[i]]);
    }
  }
}

TEST_F(CellsTest, AmongKeepsTheCellsOfListedLabels) {
  const Cells all = store_.cells();
  std::vector<std::vector<Index>> kept(4);
  std::vector<std::set<Key>> keys(4);
  for (int mode = 0; mode < 4; ++mode) {
    for (Index i = 0; i < all.labels(mode).size(); ++i) {
      if (mode == 0 ? i % 8 > 1 : mode < 3 && random_() % 3 == 0) continue;
      kept[mode].push_back(i);
      keys[mode].insert(all.labels(mode)[i]);
    }
  }
  std::erase_if(counts_, [&](const auto& cell) {
    return std::ranges::any_of(std::array{0, 1, 2},
                               [&](int mode) { return !keys[mode].contains(cell.first[mode]); });
  });
  ASSERT_FALSE(counts_.empty());
  std::vector<Subset> subsets;
  subsets.reserve(kept.size());
  for (size_t mode = 0; mode < kept.size(); ++mode)
    subsets.emplace_back(LabelSet::of(all.labels(mode).size(), kept[mode]));
  Subsets borrowed{};
  std::ranges::transform(subsets, borrowed.begin(), [](const Subset& it) { return &it; });
  const Cells some = all.among(borrowed);
  EXPECT_EQ(counts_of(some.entries()), counts_);
  EXPECT_EQ(some.labels(0).size(), kept[0].size());
}

TEST_F(CellsTest, ASampleHoldsWholeCells) {
  const Cells sample = store_.cells().sample(0.25, 7);
  EXPECT_NEAR(sample.pieces(), 0.25 * counts_.size(), 0.03 * counts_.size());
  for (const auto& [cell, count] : counts_of(sample.entries())) EXPECT_EQ(counts_.at(cell), count);
}

TEST_F(CellsTest, VisitsAllBlocks) {
  const Cells cells = store_.cells();
  std::atomic<size_t> seen = 0;
  const auto count = [&](const Block& block, int /*slot*/) { seen += block.size; };
  cells.visit(count);
  EXPECT_EQ(seen, cells.pieces());
}

TEST_F(CellsTest, RefusesDamagedBytes) {
  const Bytes bytes = wire::encode(Cells::of(random_entries(random_, 4, 300, 40), Values::kCount));
  EXPECT_GT(refusals_of_damage(bytes, [](BytesView in) { wire::decode<Cells>(in).entries(); }),
            1000);
}

TEST(Pieces, SortWhenTheirIndexesFillEveryBit) {
  std::mt19937_64 random(1);
  std::vector<Piece> pieces(1000, {{}, 0, 1});
  std::map<Tuple, double> expected;
  for (Piece& piece : pieces) {
    for (Index& index : piece.cell) index = ~Index{0} - random() % 3;
    ++expected[piece.cell];
  }
  const auto joined = sort_and_join(pieces);
  ASSERT_EQ(joined.size(), expected.size());
  for (size_t i = 0; const auto& [cell, count] : expected) {
    EXPECT_EQ(joined[i].cell, cell);
    EXPECT_EQ(joined[i++].after, count);
  }
}

}  // namespace
}  // namespace tidecp::tensor
