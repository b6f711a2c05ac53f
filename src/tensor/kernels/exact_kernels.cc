// The sums from which a fit is computed, in doubles. Near a fit of 1, the root of a small
// difference magnifies what floats lose of them.

#include <numeric>

#include "tensor/files/file_sieve.h"
#include "tensor/kernels/kernels.h"

namespace tidecp::tensor {
namespace {

// In a fixed number of parts, so that the sum does not depend on timing.
template <class Sum, class Term>
Sum sum_of(size_t work, size_t items, const Sum& zero, Term term) {
  std::vector<Sum> parts(std::min<size_t>(items, thread_count()), zero);
  parallel_if_large(work, parts.size(), [&](size_t part, int /*slot*/) {
    for (size_t i = part; i < items; i += parts.size()) parts[part] += term(i);
  });
  return std::accumulate(parts.begin(), parts.end(), zero);
}

// `products` is room for a number for each component.
double modelled(const Factors& factors, const Tuple& cell, Eigen::ArrayXd& products) {
  products.setOnes();
  for (size_t mode = 0; mode < factors.size(); ++mode) {
    const Subset* subset = factors.subsets[mode];
    if (subset != nullptr && !subset->labels().contains(cell[mode])) return 0;
    const auto row = factors[mode].row(subset != nullptr ? (*subset)[cell[mode]] : cell[mode]);
    products *= Eigen::ArrayXf::Map(row.data(), products.size()).cast<double>();
  }
  return products.sum();
}

}  // namespace

double exact_inner(const Cells& cells, Factors factors) {
  const ValueTable& value = ValueTable::of(cells.values());
  const std::vector<Stretch> stretches = stretches_of(cells);
  return sum_of(cells.pieces(), stretches.size(), 0.0, [&](size_t i) {
    Eigen::ArrayXd products(factors[0].cols());
    Run::Pieces pieces;
    double sum = 0;
    stretches[i].for_each_block([&](const Run& run, size_t block) {
      for (const Piece& piece : run.decode(block, pieces)) {
        sum += (value(piece.after) - value(piece.before)) * modelled(factors, piece.cell, products);
      }
    });
    return sum;
  });
}

Eigen::VectorXd sums_on_nonzeros(const Cells& cells, Factors factors) {
  const Wanted used = labels_with_rows(operands_of(cells, factors), cells.modes());
  const Eigen::ArrayXd zeros = Eigen::ArrayXd::Zero(factors[0].cols());
  // sift(run, number, block) returns the cells that are used, and decodes their indexes.
  const auto sum = [&](std::span<const Stretch> stretches, auto sift) {
    return sum_of(count_pieces(stretches), stretches.size(), zeros, [&](size_t s) {
      Eigen::ArrayXd products = zeros;
      Eigen::ArrayXd sums = zeros;
      Block block{};
      Run::Pieces pieces;
      stretches[s].for_each_block([&](const Run& run, size_t number) {
        const Marks marks = sift(run, number, block);
        run.decode_counts(number, marks, pieces);
        marks.for_each([&](size_t i) {
          const int added = int{pieces[i].after != 0} - int{pieces[i].before != 0};
          if (added != 0 && modelled(factors, cell_at(block, i), products) != 0)
            sums += added * products;
        });
      });
      return sums;
    });
  };
  Eigen::ArrayXd sums =
      sum(stretches_of(cells.unsealed_runs()), [&](const Run& run, size_t number, Block& block) {
        if (used[0]->next_block(run, number, number + 1) != number) return Marks();
        run.decode_indexes(number, block);
        Marks marks = Marks::first(block.size);
        for (int mode = 0; mode < cells.modes() && !marks.empty(); ++mode)
          marks &= cells_in(block, mode, used[mode]->words.data());
        return marks;
      });
  FileSieve::for_each(cells, used, [&](const FileSieve& sieve) {
    const FileSieve::Rows indexes = sieve.rows({});
    sums += sum(sieve.stretches(), [&](const Run& run, size_t number, Block& block) {
      return sieve.sift(run, number, indexes, block);
    });
  });
  return sums;
}

Eigen::MatrixXd exact_gram(const Matrix& a) {
  constexpr size_t kRowsAtOnce = 1024;
  const Eigen::MatrixXd zeros = Eigen::MatrixXd::Zero(a.cols(), a.cols());
  return sum_of(
      a.rows(), divide_up(a.rows(), kRowsAtOnce), zeros, [&](size_t i) -> Eigen::MatrixXd {
        const size_t first = i * kRowsAtOnce;
        const Eigen::MatrixXd rows = Eigen::MatrixXf::Map(a.row(first).data(), a.stride(),
                                                          std::min(kRowsAtOnce, a.rows() - first))
                                         .topRows(a.cols())
                                         .cast<double>();
        return rows * rows.transpose();
      });
}

}  // namespace tidecp::tensor
