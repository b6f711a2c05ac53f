#include "factors/cancellation.h"

#include <algorithm>
#include <numeric>

namespace tidecp::factors {

bool Cancellation::is_cancelled(size_t column, std::span<const Key> cell) {
  constexpr double kLeastLeft = 0.5;
  std::vector<double> terms = weights_;
  for (int mode = 0; mode < cell.size(); ++mode) {
    std::vector<float>& row = rows_[{mode, cell[mode]}];
    if (row.empty()) row = read_row_(mode, cell[mode]).value_or(std::vector<float>(terms.size()));
    std::ranges::transform(terms, row, terms.begin(), std::multiplies());
  }
  return std::reduce(terms.begin(), terms.end()) / terms[column] < kLeastLeft;
}

}  // namespace tidecp::factors
