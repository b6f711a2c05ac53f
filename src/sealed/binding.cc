#include "sealed/binding.h"

namespace tidecp::sealed {
namespace {

using tensor::Index;
using tensor::Matrix;

// Calls use(number, index) for each label, while it fetches the node's rows that come later.
template <class Use>
void for_each_row(std::span<const Index> indexes, const Matrix& by_index, Use use) {
  constexpr size_t kAhead = 24;
  for (size_t number = 0; number < indexes.size(); ++number) {
    const float* later =
        by_index.row(indexes[std::min(number + kAhead, indexes.size() - 1)]).data();
    for (size_t at = 0; at < by_index.stride(); at += Matrix::kPadding)
      __builtin_prefetch(later + at);
    check(indexes[number] < by_index.rows(), "a factor has a row for each label");
    use(number, indexes[number]);
  }
}

}  // namespace

Binding::Binding(const Reader& reader,
                 std::span<const std::shared_ptr<tensor::Dictionary>> dictionaries) {
  check(dictionaries.size() == reader.summary().modes, "there is a dictionary for each mode");
  for (size_t mode = 0; mode < dictionaries.size(); ++mode) {
    indexes_.push_back(dictionaries[mode]->add(reader.read_keys(mode)));
  }
}

size_t Binding::bytes() const {
  size_t sum = sizeof *this;
  for (const auto& indexes : indexes_) sum += indexes.size() * sizeof(Index);
  return sum;
}

void Binding::copy_rows(int mode, const Matrix& by_index, Matrix& by_number) const {
  by_number.reset(indexes_[mode].size(), by_index.cols());
  for_each_row(indexes_[mode], by_index, [&](size_t number, Index index) {
    std::ranges::copy(by_index.row(index), by_number.row(number).begin());
  });
}

void Binding::add_rows(int mode, const Matrix& by_number, Matrix& by_index) const {
  check(by_number.rows() == indexes_[mode].size() && by_number.cols() == by_index.cols(),
        "the rows to add are the file's");
  for_each_row(indexes_[mode], by_index, [&](size_t number, Index index) {
    const std::span<float> sum = by_index.row(index);
    std::ranges::transform(by_number.row(number), sum, sum.begin(), std::plus());
  });
}

}  // namespace tidecp::sealed
