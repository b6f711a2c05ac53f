#include "cp/update/own_rows.h"

#include "cp/solve/row_ops.h"

namespace tidecp::cp {

using tensor::LabelSet;

constexpr size_t kAhead = 16;  // Rows are fetched so many before their use.

OwnRows::OwnRows(const Layout& layout, const Model& model, int mode)
    : mode_(mode),
      stored_(model.rows),
      keys_(layout.keys(mode)),
      named_(layout.team().size() == 1 ? layout.named()[mode] : LabelSet::all(keys_.size())),
      scales_(as_vector(model.summary.scales[mode])),
      packed_(stored_.locate(mode, keys_, [&](size_t i) { return named_.contains(i); })),
      energies_(keys_.size()) {
  const PerMode grams = unflattened(model.summary.grams, scales_.size());
  loudness_weights_ = inverse_diagonal(grams[mode]).cwiseProduct(scales_.cwiseAbs2());
  const Eigen::VectorXd weights =
      hadamard(grams, mode).diagonal().cwiseProduct(scales_.cwiseAbs2());
  for_each_row(packed_.size(), [&](size_t place) {
    __builtin_prefetch(packed_[std::min(place + kAhead, packed_.size() - 1)]);
    energies_[place] = static_cast<float>(weighed(place, weights));
  });
}

double OwnRows::weighed(size_t place, const Eigen::VectorXd& weights_of_stored) const {
  if (packed_[place] == nullptr) return 0;
  double sum = 0;
  factors::for_each_entry(packed_[place], stored_.width(), [&](size_t r, factors::Word word) {
    const double value = std::bit_cast<float>(word);
    sum += value * value * weights_of_stored[r];
  });
  return sum;
}

void OwnRows::read_into(Shards& rows, std::optional<double> least) const {
  const bool has_core = least && mode_ + 2 < stored_.modes();
  LabelSet labels =
      has_core ? LabelSet::where(keys_.size(), [&](size_t i) { return energies_[i] > *least; })
               : LabelSet::all(keys_.size());
  const Indexes places = labels.indexes();
  rows.own.resize(stored_.modes());
  tensor::Matrix& dense = rows.own[mode_];
  dense.reset(places.size() + has_core, stored_.width());
  for_each_row(places.size(), [&](size_t i) {
    __builtin_prefetch(packed_[places[std::min(i + kAhead, places.size() - 1)]]);
    const factors::Word* row = packed_[places[i]];
    if (row != nullptr) factors::unpack_row(row, dense.cols(), dense.row(i).data());
  });
  scale_columns(dense, scales_);
  if (has_core) rows.core.set(mode_, std::move(labels));
}

}  // namespace tidecp::cp
