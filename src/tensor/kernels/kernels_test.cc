#include "tensor/kernels/kernels.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <atomic>

#include "tensor/runs/run_builder.h"
#include "tensor/store/cell_store.h"
#include "tensor/test_data.h"

namespace tidecp::tensor {
namespace {

// The first half has a mix of zero, sparse and dense rows. The second has no dense ones.
Matrix random_matrix(std::mt19937_64& random, size_t rows, size_t cols) {
  Matrix matrix(rows, cols);
  for (size_t i = 0; i < rows; ++i) {
    const size_t kind = random() % (i <= rows / 2 ? 4 : 2);
    for (size_t filled = 0; filled < (kind < 2 ? kind : cols); ++filled) {
      matrix(i, random() % cols) = static_cast<float>(random() % 2001) / 1000 - 1;
    }
  }
  return matrix;
}

Eigen::MatrixXd widened(const Matrix& matrix) {
  return Eigen::MatrixXd::NullaryExpr(matrix.rows(), matrix.cols(),
                                      [&](auto i, auto j) { return matrix(i, j); });
}

void expect_close(const Eigen::MatrixXd& actual, const Eigen::MatrixXd& expected,
                  double tolerance) {
  ASSERT_EQ(actual.rows(), expected.rows());
  ASSERT_EQ(actual.cols(), expected.cols());
  EXPECT_LE((actual - expected).norm(), tolerance * (expected.norm() + 1));
}

// A tensor in several runs, the same as a plain list, and factors with some spare rows.
struct Problem {
  Problem(int modes, size_t entries, size_t rank)
      : Problem(modes, entries, rank, [](Entries&) {}) {}

  Problem(int modes, size_t entries, size_t rank, absl::FunctionRef<void(Entries&)> shape) {
    std::mt19937_64 random(entries + rank);
    CellStore store(modes, Values::kLog1p);
    Counts counts;
    for (int batch = 0; batch < 3; ++batch) {
      Entries added = random_entries(random, modes, entries / 3, entries);
      shape(added);
      if (batch == 2) added.counts[0] = 0.5;
      add_counts(counts, added);
      store.apply(added);
    }
    cells = store.cells();
    std::vector<std::map<Key, Index>> indexes(modes);
    for (int mode = 0; mode < modes; ++mode) {
      for (Index index = 0; const Key key : cells.labels(mode).to_vector())
        indexes[mode][key] = index++;
      factors.push_back(random_matrix(random, indexes[mode].size() + 2, rank));
    }
    for (const auto& [keys, count] : counts) {
      Tuple cell{};
      for (int mode = 0; mode < modes; ++mode) cell[mode] = indexes[mode][keys[mode]];
      list.emplace_back(cell, std::log1p(count));
    }
  }

  double product(const Tuple& cell, size_t r, int without = -1) const {
    double result = 1;
    for (int mode = 0; mode < cells.modes(); ++mode)
      result *= mode == without ? 1 : factors[mode](cell[mode], r);
    return result;
  }

  Eigen::MatrixXd naive_mttkrp(int mode) const {
    Eigen::MatrixXd sums = Eigen::MatrixXd::Zero(factors[mode].rows(), factors[mode].cols());
    for (const auto& [cell, value] : list) {
      for (Eigen::Index r = 0; r < sums.cols(); ++r)
        sums(cell[mode], r) += value * product(cell, r, mode);
    }
    return sums;
  }

  Cells cells;
  std::vector<std::pair<Tuple, double>> list;
  std::vector<Matrix> factors;
};

// Runs a test once for each instruction set that this processor has.
class Kernels : public testing::TestWithParam<int64_t> {
 protected:
  Kernels() { hwy::SetSupportedTargetsForTest(GetParam()); }
  ~Kernels() override { hwy::SetSupportedTargetsForTest(0); }
};

INSTANTIATE_TEST_SUITE_P(All, Kernels, testing::ValuesIn(hwy::SupportedAndGeneratedTargets()),
                         [](const auto& info) { return hwy::TargetName(info.param); });

TEST_P(Kernels, MttkrpMatchesTheNaiveSum) {
  const std::vector<std::pair<size_t, size_t>> shapes{
      {3, 1}, {600, 7}, {600, 16}, {600, 32}, {600, 33}, {600, 129}, {600, 256}, {45'000, 19}};
  for (int modes = kMinModes; modes <= kMaxModes; ++modes) {
    for (const auto& [entries, rank] : shapes) {
      const Problem problem(modes, entries, rank);
      for (int mode = 0; mode < modes; ++mode) {
        SCOPED_TRACE(fmt::format("mode {} of {}, {} entries, rank {}", mode, modes, entries, rank));
        Matrix out;
        mttkrp(problem.cells, problem.factors, mode, out);
        expect_close(widened(out), problem.naive_mttkrp(mode), 1e-5);

        std::vector<Matrix> factors = problem.factors;
        mttkrp(problem.cells, factors, mode, factors[mode]);
        EXPECT_TRUE(factors[mode] == out);
      }
    }
  }
}

// Counts on both sides of those that shuffles serve, for every width of vector.
TEST_P(Kernels, MttkrpMatchesTheNaiveSumForLargerCounts) {
  const Problem problem(4, 3000, 3, [](Entries& entries) {
    for (size_t i = 0; i < entries.size(); ++i) entries.counts[i] = 1 + mix(i) % 70;
  });
  Matrix out;
  mttkrp(problem.cells, problem.factors, 0, out);
  expect_close(widened(out), problem.naive_mttkrp(0), 1e-6);
}

// Large enough to sift cells, and to give threads ranges of mode 0. One cell in `rare_one_in` keeps
// its port, the mode before the last: a sweep unpacks few such cells one by one, and many by the
// block.
Problem flow_like_problem(int modes, size_t rare_one_in) {
  Problem problem(modes, 240'000, 5, [&](Entries& entries) {
    for (size_t i = 0; i < entries.size(); ++i) {
      entries.keys[0][i] = {0, mix(i) % 5000};
      entries.keys[modes - 1][i] = {0, mix(i + 1) % 7};
      entries.keys[modes - 2][i] = {0, i < 50 || i % rare_one_in > 0 ? i % 11 : mix(i) >> 52};
    }
  });
  Matrix& sparse = problem.factors[0];
  for (size_t i = 0; i < sparse.rows(); i += 2) std::ranges::fill(sparse.row(i), 0.0F);
  return problem;
}

TEST(Mttkrp, ASweepMatchesTheNaiveSumsWhileFactorsChange) {
  for (const auto [modes, rare_one_in] : {std::array{3, 20}, {4, 20}, {4, 2}, {5, 20}}) {
    Problem problem = flow_like_problem(modes, rare_one_in);
    std::mt19937_64 random(1);
    Sweep sweep;
    for (int mode = modes; mode-- > 0;) {
      SCOPED_TRACE(fmt::format("mode {} of {}, one port in {} rare", mode, modes, rare_one_in));
      const Eigen::MatrixXd expected = problem.naive_mttkrp(mode);
      Matrix& factor = problem.factors[mode];
      sweep.mttkrp(problem.cells, problem.factors, mode, factor);
      expect_close(widened(factor), expected, 1e-5);
      factor = random_matrix(random, factor.rows(), factor.cols());
    }
  }
}

// Most cells are in long fibers, and there are enough for many waves of posts.
TEST(Mttkrp, RepeatsBitForBitOnManyThreads) {
  const Problem problem(4, 1'500'000, 5, [](Entries& entries) {
    for (size_t i = 0; i < entries.size(); ++i) {
      const uint64_t fiber = mix(i < entries.size() / 3 ? i : i / 12);
      entries.keys[0][i] = {0, fiber % 3000 + (i < entries.size() / 3 ? 3000 : 0)};
      entries.keys[1][i] = {0, (fiber >> 16) % 100'000};
      entries.keys[2][i] = {0, fiber >> 61};
      entries.keys[3][i].low %= 40;
      entries.keys[3][i].high = 0;
    }
  });
  for (int mode = 0; mode < 4; ++mode) {
    Matrix out;
    Matrix again;
    mttkrp(problem.cells, problem.factors, mode, out);
    mttkrp(problem.cells, problem.factors, mode, again);
    expect_close(widened(out), problem.naive_mttkrp(mode), 1e-5);
    EXPECT_TRUE(out == again);
  }
}

TEST_P(Kernels, SiftedMttkrpMatchesTheNaiveSum) {
  static const Problem problem = flow_like_problem(4, 20);
  Matrix out;
  Sweep().mttkrp(problem.cells, problem.factors, 3, out);
  expect_close(widened(out), problem.naive_mttkrp(3), 1e-5);
}

TEST(Mttkrp, SkipsOnlyBlocksWhoseFirstRowsAreAllZeros) {
  Problem problem = flow_like_problem(4, 20);
  Matrix& sparse = problem.factors[0];
  for (size_t i = 0; i < sparse.rows(); ++i) {
    if (i % 200 > 30 && i % 97 != 0) std::ranges::fill(sparse.row(i), 0.0F);
  }
  for (int mode = 1; mode < 4; ++mode) {
    Matrix out;
    Sweep().mttkrp(problem.cells, problem.factors, mode, out);
    expect_close(widened(out), problem.naive_mttkrp(mode), 1e-5);
  }
}

Matrix rows_in(const Matrix& all, size_t labels, const Subset& subset) {
  Matrix some(subset.size() + 1, all.cols());
  for (Index i = 0; i < labels; ++i) {
    if (subset.labels().contains(i)) std::ranges::copy(all.row(i), some.row(subset[i]).begin());
  }
  return some;
}

Subset nonzero_in(const Problem& problem, int mode) {
  const Matrix& rows = problem.factors[mode];
  return Subset(LabelSet::nonzero(rows.data(), rows.stride(), problem.cells.labels(mode).size()));
}

TEST_P(Kernels, RowsForSubsetsOfTheLabelsGiveTheSameSums) {
  static const Problem problem = flow_like_problem(4, 20);
  const Cells& cells = problem.cells;
  const std::array nonzero{nonzero_in(problem, 0), nonzero_in(problem, 1)};
  std::vector<Matrix> rows = problem.factors;
  for (const int mode : {0, 1}) {
    ASSERT_LT(nonzero[mode].size(), cells.labels(mode).size());
    rows[mode] = rows_in(rows[mode], cells.labels(mode).size(), nonzero[mode]);
  }
  const Factors factors(rows, {&nonzero[0], &nonzero[1]});
  Sweep sweep;
  Matrix out;
  for (const int mode : {3, 2}) {
    sweep.mttkrp(cells, factors, mode, out);
    expect_close(widened(out), problem.naive_mttkrp(mode), 1e-5);
  }
  const auto squares = [&](Factors given) {
    std::vector<double> sums(thread_count());
    predict(cells, given, [&](const Block& /*block*/, auto predicted, int slot) {
      for (const float value : predicted) sums[slot] += value * value;
    });
    return std::reduce(sums.begin(), sums.end());
  };
  EXPECT_NEAR(squares(factors) / squares(problem.factors), 1, 1e-6);

  for (const int mode : {0, 1}) {
    const size_t labels = cells.labels(mode).size();
    Matrix all;
    mttkrp(cells, problem.factors, mode, all);
    for (LabelSet& some : LabelSet::all(labels).split(labels / 3)) {
      const Subset slab(std::move(some));
      Factors for_slab = factors;
      for_slab.subsets[mode] = &slab;
      mttkrp(cells, for_slab, mode, out);
      expect_close(widened(out), widened(rows_in(all, labels, slab)), 1e-5);
    }
  }
}

TEST_P(Kernels, NoLabelThatIsNotReachedHasALargeSum) {
  static const Problem problem = flow_like_problem(4, 20);
  Sizes sizes;
  for (const int mode : {0, 2, 3}) {
    const Matrix& rows = problem.factors[mode];
    for (size_t i = 0; i < rows.rows(); ++i)
      sizes[mode].push_back(
          std::abs(std::ranges::max(rows.row(i), {}, [](float x) { return x * x; })));
  }
  const Eigen::VectorXd largest = problem.naive_mttkrp(1).cwiseAbs().rowwise().maxCoeff();
  size_t before = problem.cells.labels(1).size() + 1;
  for (const double least : {0.0, 1.0, 10.0}) {
    const LabelSet found = reached(problem.cells, problem.factors, 1, sizes, least);
    for (Index i = 0; i < problem.cells.labels(1).size(); ++i) {
      ASSERT_TRUE(found.contains(i) || largest[i] <= least) << i;
    }
    EXPECT_LT(found.size(), std::exchange(before, found.size()));
  }
}

TEST_P(Kernels, CountsOfAnySizeBecomeTheirValues) {
  const std::vector<double> whole{1, 2, 31, 32, 33, 16'383, 16'384, 1e9};
  const std::vector<double> any{1e-18, 1e-7, 0.3, -2.5, 7, -1e15, 1e19, 1e300};
  for (const Values values : {Values::kLog1p, Values::kCount, Values::kBinary}) {
    for (const auto& [counts, part] :
         {std::pair(whole, 0.0), {any, 0.0}, {whole, -0.5}, {any, -1.0}}) {
      std::vector<Piece> pieces;
      for (Index i = 0; i < 100; ++i) {
        const double count = counts[i % counts.size()];
        pieces.push_back({{i}, part * count + 0.0, count});
      }
      Block block;
      build_run({3, values}, pieces)->decode(0, block);
      for (size_t i = 0; i < pieces.size(); ++i) {
        const double value = value_of(values, pieces[i].after) - value_of(values, pieces[i].before);
        ASSERT_NEAR(block.value[i], value, 1e-6 * std::abs(value)) << pieces[i].after;
      }
    }
  }
}

TEST_P(Kernels, PredictionsMatchTheNaiveSum) {
  for (const int modes : {3, 4, 5}) {
    const size_t rank = 20 * modes - 53;
    const Problem problem(modes, 6000, rank);
    std::atomic<size_t> seen = 0;
    predict(problem.cells, problem.factors, [&](const Block& block, auto predicted, int /*slot*/) {
      for (size_t i = 0; i < predicted.size(); ++i, ++seen) {
        Tuple cell{};
        for (int mode = 0; mode < modes; ++mode) cell[mode] = block.index[mode][i];
        double expected = 0;
        for (size_t r = 0; r < rank; ++r) expected += problem.product(cell, r);
        EXPECT_NEAR(predicted[i], expected, 1e-5);
      }
    });
    EXPECT_EQ(seen, problem.cells.pieces());
    const Eigen::MatrixXd terms = problem.naive_mttkrp(0).cwiseProduct(widened(problem.factors[0]));
    expect_close(inner_products(problem.cells, problem.factors), terms.colwise().sum().transpose(),
                 1e-5);
  }
}

TEST_P(Kernels, DenseProductsMatchEigen) {
  std::mt19937_64 random(1);
  for (const auto [rows, left, right] :
       {std::array{0, 3, 3}, {1, 1, 1}, {37, 17, 5}, {4100, 32, 32}, {70, 100, 256}}) {
    Matrix a = random_matrix(random, rows, left);
    Matrix b = random_matrix(random, rows, right);
    const Eigen::MatrixXd wide_a = widened(a);
    const Eigen::MatrixXd wide_b = widened(b);
    expect_close(cross(a, b), wide_a.transpose() * wide_b, 1e-13);
    expect_close(gram(a), wide_a.transpose() * wide_a, 1e-13);

    const Eigen::MatrixXd small = widened(random_matrix(random, left, right));
    multiply_add(a, small, b);
    expect_close(widened(b), wide_b + wide_a * small, 1e-6);
    multiply(a, small, a);
    expect_close(widened(a), wide_a * small, 1e-6);
    EXPECT_TRUE(wire::decode<Matrix>(wire::encode(a)) == a);
  }
}

TEST_P(Kernels, ProductsDoNotFollowThePadding) {
  Matrix a(32, 3);
  a(0, 1) = 2;
  std::fill_n(a.data() + a.cols(), a.stride() - a.cols(), NAN);
  Matrix out;
  multiply(a, Eigen::MatrixXd::Ones(3, 2), out);
  EXPECT_EQ(out(0, 0), 2);
  EXPECT_EQ(out(0, 1), 2);
}

TEST_P(Kernels, SolvingInOnePassMatchesTheSeparateSteps) {
  std::mt19937_64 random(2);
  for (const auto [rows, cols] : {std::array{0, 3}, {37, 17}, {4100, 32}, {70, 100}}) {
    const Matrix sums = random_matrix(random, rows, cols);
    const Matrix before = random_matrix(random, rows, cols);
    const Eigen::MatrixXd inverse = widened(random_matrix(random, cols, cols));
    Negligible negligible{Matrix(1, cols), 0.3F, 0.1F, 0.5F};
    std::ranges::fill(negligible.norms.row(0), 2.0F);

    Matrix expected;
    multiply(sums, inverse, expected);
    Matrix out = sums;
    solve(out, inverse, nullptr, out);
    EXPECT_TRUE(out == expected);

    for (size_t i = 0; i < expected.rows(); ++i) {
      const float largest =
          std::abs(std::ranges::max(expected.row(i), {}, [](float x) { return std::abs(x); }));
      const float least = std::clamp(0.3F * 2 * largest, 0.1F, 0.5F);
      for (float& entry : expected.row(i)) entry = 2 * std::abs(entry) > least ? entry : 0;
    }
    sparsify(out, negligible);
    EXPECT_TRUE(out == expected);

    out = before;
    const Solved solved = solve(sums, inverse, &negligible, out);
    EXPECT_TRUE(out == expected);
    expect_close(solved.gram, widened(out).transpose() * widened(out), 1e-13);
    EXPECT_NEAR(solved.inner, widened(sums).cwiseProduct(widened(out)).sum(), 1e-8);
    EXPECT_NEAR(solved.inner_before, widened(sums).cwiseProduct(widened(before)).sum(), 1e-8);
  }
}

TEST_P(Kernels, PackedNumbersOfEveryWidthComeBack) {
  std::mt19937_64 random(1);
  for (int width = 0; width <= 32; ++width) {
    std::vector<uint32_t> numbers(300);
    for (uint32_t& number : numbers) number = ~(random() & ((uint64_t{1} << width) - 1));
    wire::Writer writer;
    write_numbers(writer, numbers);
    const Bytes bytes = writer.take();
    wire::Reader reader(bytes);
    std::vector<uint32_t> read(numbers.size());
    read_numbers(reader, read);
    EXPECT_EQ(read, numbers);
  }
}

// Summed in floats, this row would be 1% out.
TEST(Mttkrp, StaysAccurateOnARowWithMillionsOfTerms) {
  constexpr uint64_t kSide = 1800;
  CellStore store(3, Values::kLog1p);
  for (uint64_t i = 0; i < kSide; ++i) {
    Entries entries;
    for (uint64_t j = 0; j < kSide; ++j) entries.append({{0, i}, {0, j}, {0, 0}}, 1);
    store.apply(entries);
    store.compact(10 * kSide);
  }
  std::vector<Matrix> factors(3, Matrix(kSide, 1));
  for (Matrix& factor : factors) {
    for (size_t i = 0; i < kSide; ++i) factor(i, 0) = 1;
  }
  Matrix out;
  mttkrp(store.cells(), factors, 2, out);
  EXPECT_NEAR(out(0, 0) / (kSide * kSide * std::log(2)), 1, 5e-5);
}

}  // namespace
}  // namespace tidecp::tensor
