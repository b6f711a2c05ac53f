#include "history/merge_plan.h"

#include <gtest/gtest.h>

#include "history/pack_writer.h"

namespace tidecp::history {
namespace {

using ledger::Pack;

// One block's packs, in which no two have the same cell.
class Block {
 public:
  void add(const CellsByTime& cells, bool then_quiet) {
    added_ += total(cells);
    write(cells);
    for (int merges = 0;; ++merges) {
      ASSERT_LT(merges, 100);
      const std::vector<Pack> chosen = choose_merge(packs_, then_quiet ? bins_.size() : 0, {});
      if (chosen.empty()) return;
      CellsByTime sum;
      for (const Pack& pack : chosen) {
        for (const auto& [time, count] : bins_[pack.serial - 1]) sum[time] += count;
        std::erase_if(packs_, [&](const Pack& it) { return it.serial == pack.serial; });
      }
      write(sum);
    }
  }

  size_t packs() const { return packs_.size(); }
  double writes_per_cell() const { return written_ / added_; }

 private:
  void write(const CellsByTime& cells) {
    written_ += total(cells);
    for (const CellsByTime& bins : cut_into_packs(cells, 24, {})) {
      bins_.push_back(bins);
      packs_.push_back({bins_.size(), times_of(bins), total(bins)});
    }
  }

  std::vector<Pack> packs_;
  std::vector<CellsByTime> bins_;  // By serial.
  double added_ = 0;
  double written_ = 0;
};

TEST(MergePlan, JoinsSmallHours) {
  Block block;
  for (uint64_t hour = 0; hour < 24; ++hour) block.add({{{0, hour}, 100'000}}, true);
  EXPECT_LE(block.packs(), 3);
  EXPECT_LT(block.writes_per_cell(), 5);
}

TEST(MergePlan, JoinsTheSmallFilesOfManyWorkers) {
  const auto is_rewritten = [](uint32_t files) {
    return !choose_merge({{.cells = 40'000'000, .files = files}}, 0, {}).empty();
  };
  EXPECT_TRUE(is_rewritten(100));
  EXPECT_FALSE(is_rewritten(6));
}

TEST(MergePlan, RewritesNoLargeHourForATrickleOfLateRows) {
  Block block;
  CellsByTime trickle;
  for (uint64_t hour = 0; hour < 24; ++hour) {
    block.add({{{0, hour}, 40'000'000}}, true);
    trickle[{0, hour}] = 100;
  }
  for (int fold = 0; fold < 2000; ++fold) block.add(trickle, false);
  EXPECT_LE(block.packs(), 24 + 20);
  EXPECT_LT(block.writes_per_cell(), 1.05);
}

TEST(MergePlan, RewritesABackfillOnlyAFewTimes) {
  Block block;
  for (int fold = 1; fold <= 60; ++fold) block.add({{{0, 0}, 4'000'000}}, fold == 60);
  EXPECT_LE(block.packs(), 4);
  EXPECT_LT(block.writes_per_cell(), 4);
}

}  // namespace
}  // namespace tidecp::history
