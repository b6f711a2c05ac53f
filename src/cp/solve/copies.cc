#include "cp/solve/copies.h"

namespace tidecp::cp {

using tensor::LabelSet;

tensor::Subsets Core::subsets() const {
  tensor::Subsets borrowed;
  std::ranges::transform(*this, borrowed.begin(), [](const auto& subset) { return subset.get(); });
  return borrowed;
}

void Core::set(int mode, LabelSet labels) {
  (*this)[mode] = std::make_shared<const tensor::Subset>(std::move(labels));
}

void Copies::keep(int mode, PackedRows rows, bool whole) {
  core_[mode].reset();
  if (mode == 1) packed_.reset();
  if (whole) return rows.unpack(nullptr, dense_[mode]);
  LabelSet named = rows.named();
  if (mode == 1) {
    packed_ = {std::move(rows), std::move(named)};
    return;
  }
  core_.set(mode, std::move(named));
  rows.unpack(core_[mode].get(), dense_[mode]);
}

tensor::Factors Copies::factors() const {
  if (packed_) factors(packed_->labels);
  packed_.reset();
  return {dense_, core_.subsets()};
}

tensor::Factors Copies::factors(LabelSet labels) const {
  check(packed_.has_value(), "a slab is of packed rows");
  core_.set(1, std::move(labels));
  packed_->rows.unpack(core_[1].get(), dense_[1]);
  return {dense_, core_.subsets()};
}

LabelSet Copies::forget(int mode) {
  LabelSet had = core_[mode] ? core_[mode]->labels() : LabelSet();
  if (mode == 1 && packed_) had = std::exchange(packed_, {})->labels;
  core_[mode].reset();
  dense_[mode] = tensor::Matrix(0, dense_[mode].cols());
  return had;
}

}  // namespace tidecp::cp
