#include "tensor/columns/table.h"

#include <gtest/gtest.h>
#include <hwy/highway.h>

#include <map>
#include <random>

#include "tensor/runs/lookup.h"
#include "tensor/runs/merge.h"
#include "tensor/runs/run_builder.h"

namespace tidecp::tensor {
namespace {

// Each mode has few indexes that lie far apart, so cells need more bits than a word has, and tie.
Table random_table(std::mt19937_64& random, size_t size) {
  Table table(kMaxModes);
  table.resize(size);
  for (int mode = 0; mode < kMaxModes; ++mode) {
    const uint64_t choices = uint64_t{1} << random() % 6;
    for (Index& index : table.index[mode]) index = mix(random() % choices + 1) >> 33;
  }
  std::ranges::fill(table.before, 0);
  for (double& count : table.after) count = 1 + random() % 9;
  return table;
}

void add(const Table& table, std::map<Tuple, double>& counts) {
  for (size_t row = 0; row < table.size(); ++row) counts[table.cell(row)] += table.after[row];
}

void check_runs_against_a_map(std::mt19937_64& random) {
  std::map<Tuple, double> counts;
  Runs runs;
  for (size_t left = 1 + random() % 12; left > 0; --left) {
    const Table table = random_table(random, 1 + random() % (2 << random() % 13));
    Table sorted(kMaxModes);
    const Buffer<uint32_t> rows = sort_and_join(table, sorted);
    look_up(runs, {}, sorted);
    for (size_t i = 0; i < sorted.size(); ++i) {
      ASSERT_EQ(sorted.cell(i), table.cell(rows[i]));
      ASSERT_EQ(sorted.before[i], counts[sorted.cell(i)]);
      sorted.after[i] += sorted.before[i];
    }
    add(table, counts);
    const auto role = static_cast<Run::Role>(random() % 4);
    runs.push_back(build_run({kMaxModes, Values::kCount, role}, sorted));
  }

  const auto first = std::next(counts.begin(), random() % counts.size() / 2);
  const auto last = std::prev(counts.end(), 1 + random() % counts.size() / 2);
  Merger merger(runs, first->first, last->first);
  Piece piece;
  for (auto expected = first; expected != last; ++expected) {
    ASSERT_TRUE(merger.next(piece));
    ASSERT_EQ(std::tuple(piece.cell, piece.before, piece.after),
              std::tuple(expected->first, 0.0, expected->second));
  }
  EXPECT_FALSE(merger.next(piece));
}

TEST(Table, SortsLooksUpAndMergesWideCellsInEveryInstructionSet) {
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    std::mt19937_64 random(1);
    for (int trial = 0; trial < 20; ++trial) {
      ASSERT_NO_FATAL_FAILURE(check_runs_against_a_map(random)) << hwy::TargetName(target);
    }
  }
  hwy::SetSupportedTargetsForTest(0);
}

}  // namespace
}  // namespace tidecp::tensor
