#include "cp/update/own_rows.h"

#include "cp/solve/row_ops.h"

namespace tidecp::cp {

using tensor::LabelSet;

constexpr size_t kAhead = 16;  // Rows are fetched so many before their use.

OwnRows::OwnRows(const Layout& layout, const Model& model, int mode)
    : mode_(mode),
      keys_(layout.keys(mode)),
      named_(layout.team().size() == 1 ? layout.named()[mode] : LabelSet::all(keys_.size())),
      scales_(as_vector(model.summary.scales[mode])),
      packed_(keys_.size()),
      sizes_(keys_.size()) {
  update(model, named_);
}

void OwnRows::update(const Model& model, const LabelSet& changed) {
  const bool has_others = !stored_.empty();
  const factors::Rows& stored = stored_.emplace_back(model.rows);
  const PerMode grams = unflattened(model.summary.grams, scales_.size());
  const Eigen::VectorXd squares = scales_.cwiseAbs2();
  const Eigen::VectorXd energies = hadamard(grams, mode_).diagonal().cwiseProduct(squares);
  const Eigen::VectorXd shares = inverse_diagonal(grams[mode_]).cwiseProduct(squares);
  const auto weigh = [&](size_t place, const factors::Word* row) {
    double energy = 0;
    double loudness = 0;
    factors::for_each_entry(row, stored.width(), [&](size_t r, factors::Word word) {
      const double value = std::bit_cast<float>(word);
      energy += value * value * energies[r];
      loudness += value * value * shares[r];
    });
    packed_[place] = row;
    sizes_[place] = {static_cast<float>(energy), static_cast<float>(loudness)};
  };
  stored.locate(mode_, keys_, [&](size_t i) { return changed.contains(i); }, weigh);
  if (!has_others) return;
  for_each_row(keys_.size(), [&](size_t i) {
    __builtin_prefetch(packed_[std::min(i + kAhead, keys_.size() - 1)]);
    if (packed_[i] != nullptr) weigh(i, packed_[i]);
  });
}

void OwnRows::read_into(Shards& rows, std::optional<double> least) const {
  const bool has_core = mode_ + 2 < stored_[0].modes() && (least || named_.size() < keys_.size());
  LabelSet labels = has_core ? named_ : LabelSet::all(keys_.size());
  if (has_core && least)
    labels = LabelSet::where(keys_.size(), [&](size_t i) { return energy(i) > *least; });
  const Indexes places = labels.indexes();
  rows.own.resize(stored_[0].modes());
  tensor::Matrix& dense = rows.own[mode_];
  dense.reset(places.size() + has_core, stored_[0].width());
  for_each_row(places.size(), [&](size_t i) {
    __builtin_prefetch(packed_[places[std::min(i + kAhead, places.size() - 1)]]);
    const factors::Word* row = packed_[places[i]];
    if (row != nullptr) factors::unpack_row(row, dense.cols(), dense.row(i).data());
  });
  scale_columns(dense, scales_);
  if (has_core) rows.core.set(mode_, std::move(labels));
}

}  // namespace tidecp::cp
