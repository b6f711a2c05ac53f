#include "cp/layout.h"

#include <algorithm>

#include "cp/algebra.h"
#include "cp/row_ops.h"

namespace tidecp::cp {

using tensor::LabelSet;
using tensor::Matrix;

Layout::Layout(Context context, tensor::Cells cells)
    : team_(context.team), cells_(std::move(cells)) {
  if (cells_.empty()) cells_ = tensor::Cells(context.settings.modes, cells_.values());
  check(modes() == context.settings.modes, "the cells have the model's modes");
  for (int mode = 0; mode < modes(); ++mode) named_.push_back(cells_.named(mode));
  if (alone()) return;
  std::vector<Junction::Wanted> wanted;
  wanted.reserve(modes());
  for (int mode = 0; mode < modes(); ++mode) wanted.push_back({cells_.labels(mode), named_[mode]});
  for (const Hop& hop : team_.hops()) {
    junctions_.emplace_back(team_, hop, context.placement, wanted);
    for (int mode = 0; mode < modes(); ++mode) wanted[mode] = {junctions_.back().keys(mode)};
  }
}

Matrix Layout::read(const model::Rows& stored, int mode) const {
  Matrix own;
  stored.gather(mode, keys(mode), own);
  return own;
}

Matrix Layout::read(const Model& model, int mode) const {
  Matrix own = read(model.rows, mode);
  scale_columns(own, as_vector(model.summary.scales[mode]));
  return own;
}

Spread Layout::read(const Model& model) const {
  Spread rows;
  for (int mode = 0; mode < modes(); ++mode) rows.own.push_back(read(model, mode));
  return rows;
}

model::Rows Layout::written(const model::Rows& stored, int mode, const Matrix& own) const {
  const Indexes& named = named_[mode];
  if (!alone() || named.size() == own.rows()) return stored.with(mode, keys(mode), own);

  // A store's labels include some that no cell names. They get no row.
  const std::span<const Key> labels = keys(mode);
  std::vector<Key> kept(named.size());
  Matrix rows(named.size(), own.cols());
  for_each_row(named.size(), [&](size_t i) {
    kept[i] = labels[named[i]];
    std::ranges::copy(own.row(named[i]), rows.row(i).begin());
  });
  return stored.with(mode, kept, rows);
}

// Every member names much of mode 1, and mostly rows of zeros. Dense copies of those would cost
// more than the cells do.
bool Layout::wants_subset() const {
  constexpr size_t kLeastLabels = 1024;
  constexpr size_t kMostPiecesPerLabel = 32;
  const size_t labels = cells_.labels(1).size();
  return !alone() && modes() > kMinModes && labels >= kLeastLabels &&
         cells_.pieces() <= kMostPiecesPerLabel * labels;
}

void Layout::share(Spread& rows, int mode) const { share(rows, mode, mode + 1); }

void Layout::share(Spread& rows) const { share(rows, 0, modes()); }

void Layout::share(Spread& rows, int first_mode, int end_mode) const {
  if (alone()) return;
  rows.copies.resize(modes());
  if (!wants_subset()) rows.subset.reset();
  std::vector<Matrix> relayed(modes());
  for (size_t hop = junctions_.size(); hop-- > 0;) {
    junctions_[hop].share(hop + 1 == junctions_.size() ? rows.own : relayed,
                          hop == 0 ? rows.copies : relayed, first_mode, end_mode,
                          hop == 0 && wants_subset() ? &rows.subset : nullptr);
  }
}

void Layout::mttkrp(Spread& rows, int mode, Matrix& out, tensor::Sweep* sweep,
                    const Trim& trim) const {
  const bool some = mode == 1 && wants_subset();
  if (some) rows.subset.emplace(LabelSet::reached(cells_, LabelSet::nonzero(rows.copies[0])));
  Matrix& partial = alone() ? out : rows.copies[mode];
  if (sweep != nullptr) {
    sweep->mttkrp(cells_, for_cells(rows), mode, partial);
  } else {
    tensor::mttkrp(cells_, for_cells(rows), mode, partial);
  }
  if (trim && !alone()) trim(partial);
  for (size_t hop = 0; hop < junctions_.size(); ++hop) {
    junctions_[hop].sum(hop == 0 ? partial : out, out, mode,
                        hop == 0 && some ? &*rows.subset : nullptr);
  }
}

}  // namespace tidecp::cp
