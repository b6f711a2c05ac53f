#include "cp/layout.h"

#include <algorithm>

#include "cp/algebra.h"
#include "cp/row_ops.h"

namespace tidecp::cp {

using tensor::LabelSet;
using tensor::Matrix;

namespace {

void run_kernel(const tensor::Cells& cells, tensor::Factors factors, int mode, Matrix& out,
                tensor::Sweep* sweep) {
  if (sweep != nullptr) return sweep->mttkrp(cells, factors, mode, out);
  tensor::mttkrp(cells, factors, mode, out);
}

}  // namespace

Layout::Layout(Context context, tensor::Cells cells, size_t slab_bytes)
    : team_(context.team),
      cells_(std::move(cells)),
      slab_bytes_(std::max(slab_bytes, cells_.pieces())) {
  if (cells_.empty()) cells_ = tensor::Cells(context.settings.modes, cells_.values());
  check(modes() == context.settings.modes, "the cells have the model's modes");
  const std::vector<Indexes> named = cells_.named();
  std::vector<Junction::Wanted> wanted;
  wanted.reserve(modes());
  for (int mode = 0; mode < modes(); ++mode) {
    wanted.push_back({cells_.labels(mode), named[mode]});
    named_.push_back(LabelSet::of(cells_.labels(mode).size(), named[mode]));
  }
  for (const Hop& hop : alone() ? std::vector<Hop>() : team_.hops()) {
    junctions_.emplace_back(team_, hop, context.placement, wanted);
    for (int mode = 0; mode < modes(); ++mode) wanted[mode] = {junctions_.back().keys(mode)};
  }
  for (const Junction::Wanted& own : wanted) keys_.push_back(own.keys.to_vector());
}

// A team of one reads every label's row. On a larger one, a label that no cell names costs only a
// row of zeros, and in mode 1 usually not even that.
bool Layout::pays_to_narrow(const Team& team, const tensor::Cells& cells) {
  constexpr size_t kPiecesForRow = 4;
  constexpr size_t kLabelsForZeros = 8;
  size_t rows = cells.label_count();
  if (team.size() == 1) return cells.pieces() <= kPiecesForRow * rows;
  if (cells.modes() > kMinModes) {
    rows -= cells.labels(1).size() - cells.labels(1).size() / kLabelsForZeros;
  }
  return cells.pieces() <= rows;
}

Settled::Pointer Layout::settled() const { return Settled::after_sweep(cells_, named_); }

tensor::Factors Layout::for_cells(const Spread& rows, const tensor::Cells& some) const {
  if (rows.copies.packed() == nullptr) return for_cells(rows);
  LabelSet labels(cells_.labels(1).size());
  for (const tensor::Index label : some.named(1)) labels.insert(label);
  return rows.copies.factors(std::move(labels));
}

Matrix Layout::read(const factors::Rows& stored, int mode) const {
  Matrix own;
  stored.gather(mode, keys(mode), own);
  if (!alone() || named_[mode].size() == own.rows()) return own;
  // A label that no cell names has no part in the work, as it has none on a larger team.
  for_each_row(own.rows(), [&](size_t i) {
    if (!named_[mode].contains(i)) std::ranges::fill(own.row(i), 0.0F);
  });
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

factors::Rows Layout::written(const factors::Rows& stored, int mode, const Matrix& own) const {
  if (!alone()) return stored.with(mode, keys(mode), own);
  // A store's labels include some that no cell names. They get no row.
  return stored.with(mode, keys(mode), own, [&](size_t i) { return named_[mode].contains(i); });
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
  rows.copies.dense().resize(modes());
  Copies relayed;
  relayed.dense().resize(modes());
  for (size_t hop = junctions_.size(); hop-- > 0;) {
    Copies& near = hop == 0 ? rows.copies : relayed;
    junctions_[hop].share(hop + 1 == junctions_.size() ? rows.own : relayed.factors(), near.dense(),
                          first_mode, end_mode, hop > 0 || wants_subset() ? &near : nullptr);
  }
}

std::vector<LabelSet> Layout::slabs_of(const LabelSet& labels, const Spread& rows) const {
  return labels.split(slab_bytes_ / (sizeof(float) * std::max<size_t>(rows.own[0].stride(), 1)));
}

// A cell whose row is in another slab counts as zero, so the slabs' MTTKRPs add up.
void Layout::local_mttkrp(const Spread& rows, int mode, Matrix& out, tensor::Sweep* sweep) const {
  const LabelSet* packed = rows.copies.packed();
  std::vector<LabelSet> slabs = packed ? slabs_of(*packed, rows) : std::vector<LabelSet>();
  if (slabs.size() < 2) return run_kernel(cells_, for_cells(rows), mode, out, sweep);
  Matrix sum(cells_.labels(mode).size(), rows.own[0].cols());
  for (LabelSet& slab : slabs) {
    tensor::mttkrp(cells_, rows.copies.factors(std::move(slab)), mode, out);
    for_each_row(sum.rows(), [&](size_t i) {
      std::ranges::transform(sum.row(i), out.row(i), sum.row(i).begin(), std::plus());
    });
  }
  out = std::move(sum);
}

Junction::Terms Layout::terms_in_mode_1(Spread& rows, tensor::Sweep* sweep,
                                        const Trim& trim) const {
  std::vector<Matrix>& dense = rows.copies.dense();
  const LabelSet reached = LabelSet::reached(cells_, LabelSet::nonzero(dense[0]));
  Junction::Terms terms;
  for (LabelSet& slab : slabs_of(reached, rows)) {
    const tensor::Factors factors = rows.copies.make_way(std::move(slab));
    run_kernel(cells_, factors, 1, dense[1], sweep);
    if (trim) trim(dense[1], reached.size() + 1);
    junctions_[0].pack(dense[1], 1, terms, factors.subset);
  }
  dense[1] = {};
  return terms;
}

void Layout::mttkrp(Spread& rows, int mode, Matrix& out, tensor::Sweep* sweep,
                    const Trim& trim) const {
  if (alone()) return run_kernel(cells_, rows.own, mode, out, sweep);
  Junction::Terms terms;
  if (mode == 1 && wants_subset()) {
    terms = terms_in_mode_1(rows, sweep, trim);
  } else {
    Matrix& part = rows.copies.dense()[mode];
    local_mttkrp(rows, mode, part, sweep);
    if (trim) trim(part, part.rows());
    junctions_[0].pack(part, mode, terms);
  }
  for (size_t hop = 1; hop < junctions_.size(); ++hop) {
    Matrix relayed;
    std::optional<tensor::Subset> subset;
    junctions_[hop - 1].sum(std::exchange(terms, {}), relayed, mode, &subset);
    junctions_[hop].pack(relayed, mode, terms, &*subset);
  }
  junctions_.back().sum(std::move(terms), out, mode);
}

}  // namespace tidecp::cp
