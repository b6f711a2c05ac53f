#include "cp/copies.h"

#include "base/parallel.h"

namespace tidecp::cp {

using tensor::LabelSet;

void Copies::keep_packed(std::vector<Parcel> parcels, size_t labels, size_t cols) {
  LabelSet nonzero(labels);
  for (const Parcel& parcel : parcels) {
    for (const tensor::Index label : parcel.labels) nonzero.insert(label);
  }
  packed_ = {std::move(parcels), std::move(nonzero), cols};
}

tensor::Factors Copies::factors() const {
  if (packed_) unpack(packed_->labels);
  packed_.reset();
  return {dense_, subset_ ? &*subset_ : nullptr};
}

tensor::Factors Copies::factors(LabelSet labels) const {
  check(packed_.has_value(), "a slab is of packed rows");
  unpack(std::move(labels));
  return {dense_, &*subset_};
}

tensor::Factors Copies::make_way(LabelSet labels) {
  packed_.reset();
  subset_.emplace(std::move(labels));
  return factors();
}

void Copies::unpack(LabelSet labels) const {
  const tensor::Subset& subset = subset_.emplace(std::move(labels));
  const size_t cols = packed_->cols;
  tensor::Matrix& matrix = dense_[1];
  matrix.reset(subset.size() + 1, cols);
  parallel_for(packed_->parcels.size(), [&](size_t i, int /*slot*/) {
    const factors::Word* row = packed_->parcels[i].rows.data();
    for (const tensor::Index label : packed_->parcels[i].labels) {
      if (subset.labels().contains(label))
        factors::unpack_row(row, cols, matrix.row(subset[label]).data());
      row += factors::packed_words(row, cols);
    }
  });
}

}  // namespace tidecp::cp
