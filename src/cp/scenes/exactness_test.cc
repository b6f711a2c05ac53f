// A fit that is marked exact, against one that is computed here from the entries and the rows.

#include <map>

#include "cp/fixtures_test.h"

namespace tidecp::cp {
namespace {

using tensor::Entries;

// Of a tensor of raw counts, in long doubles.
double true_fit(const Replay& replay, const Entries& entries) {
  std::map<std::vector<Key>, long double> cells;
  for (size_t i = 0; i < entries.size(); ++i) {
    std::vector<Key> cell;
    cell.reserve(entries.modes());
    for (const auto& keys : entries.keys) cell.push_back(keys[i]);
    cells[cell] += entries.counts[i];
  }
  long double energy = 0;
  long double residual = 0;
  const factors::Rows rows = replay.rows();
  const std::vector<Component> components = describe(replay.summary()).components;
  for (const auto& [cell, count] : cells) {
    energy += count * count;
    residual += count * count;
    for (size_t r = 0; r < components.size(); ++r) {
      long double term = components[r].weight;
      for (int mode = 0; mode < rows.modes(); ++mode) {
        term *= rows.find(mode, cell[mode]).value()[r];
        term *= components[r].scales[mode];
      }
      residual -= 2 * count * term;
    }
  }
  std::vector<factors::Table> tables;
  tables.reserve(rows.modes());
  for (int mode = 0; mode < rows.modes(); ++mode) tables.push_back(rows.all(mode));
  for (size_t r = 0; r < components.size(); ++r) {
    for (size_t s = 0; s < components.size(); ++s) {
      long double product = components[r].weight * components[s].weight;
      for (int mode = 0; mode < rows.modes(); ++mode) {
        const tensor::Matrix& values = tables[mode].values;
        long double sum = 0;
        for (size_t i = 0; i < values.rows(); ++i) sum += double{values(i, r)} * values(i, s);
        product *= sum * components[r].scales[mode] * components[s].scales[mode];
      }
      residual += product;
    }
  }
  return fit(static_cast<double>(residual), static_cast<double>(energy));
}

class ExactnessTest : public testing::TestWithParam<size_t> {
 protected:
  void send(const Entries& batch) {
    replay_.ingest(batch);
    sent_.append(batch);
  }

  void expect_an_exact_fit() {
    ASSERT_TRUE(replay_.summary().exact);
    const double expected = true_fit(replay_, sent_);
    EXPECT_NEAR(fit(replay_.summary()), expected, 1e-4);
    const Verification found = replay_.verify({.random_starts = 0, .contests = 2});
    EXPECT_NEAR(found.fit, expected, 1e-4);
    EXPECT_GE(found.ratio(), kPromisedRatio);
  }

  Replay replay_{setup(2, GetParam())};
  Entries sent_{4};
};
INSTANTIATE_TEST_SUITE_P(Members, ExactnessTest, testing::Values(1, 3));

Entries repeated(double count, size_t times) {
  Entries entries(4);
  for (size_t i = 0; i < times; ++i) entries.append({key(1), key(1000), key(0), key(0)}, count);
  return entries;
}

TEST_P(ExactnessTest, AfterAHugeValueIsTakenBack) {
  send(ordinary_hour(0));
  for (const double count : {1e7, 1e12, 1e15}) {
    send(repeated(count, 1));
    send(repeated(-count, 1));
    expect_an_exact_fit();
  }
}

TEST_P(ExactnessTest, WhenManyLikeCellsAreFittedPerfectly) {
  Entries scan(4);
  for (uint64_t i = 0; i < 100'000; ++i) scan.append({key(1), key(i), key(445), key(0)}, 0.7);
  send(scan);
  expect_an_exact_fit();
}

TEST_P(ExactnessTest, WhileACellAddsUpPastTheRangeOfTheKernelsAndComesBack) {
  send(ordinary_hour(0));
  send(repeated(0x1p49, 9000));
  expect_an_exact_fit();
  for (const uint64_t other : {7, 8}) {
    Entries more = repeated(0x1p49, 40'000);
    for (const int mode : {0, 1}) std::ranges::fill(more.keys[mode], key(1000 + other));
    send(more);
    expect_an_exact_fit();
  }
  Entries back = sent_;
  for (double& count : back.counts) count = count == 0x1p49 ? -count : 0;
  send(back);
  expect_an_exact_fit();
  send(ordinary_hour(1));
  EXPECT_NEAR(fit(replay_.summary()), true_fit(replay_, sent_), 0.005);
}

}  // namespace
}  // namespace tidecp::cp
