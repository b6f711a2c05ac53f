#include "cp/solve/core.h"

#include <algorithm>

#include "cp/solve/row_ops.h"

namespace tidecp::cp {

tensor::LabelSet Sorter::add_strong(const tensor::Matrix& rows, const tensor::Subset* slab) {
  tensor::LabelSet kept = strong_rows(rows, weights_, least_);
  strong_.add(rows, slab, [&](size_t i) { return kept.contains(i); });
  return kept;
}

void Sorter::add(const tensor::Matrix& rows, const tensor::Subset* slab, const Small& gram) {
  const tensor::LabelSet kept = add_strong(rows, slab);
  faint_.rows.add(rows, slab, [&](size_t i) { return !kept.contains(i); });
  faint_.gram += gram;
}

void Sorter::widen(double least) {
  least = widened(faint_.rows.energies(weights_), least, strong_.named().size());
  strong_.add(faint_.rows.take_above(weights_, least));
}

Small Sorter::finish(int mode, Shards& rows) {
  make_core(strong_, mode, rows);
  Small gram = tensor::gram(rows.own[mode]);
  faint_.gram -= gram;
  return gram;
}

double widened(std::vector<float> energies, double least, size_t strong) {
  strong += std::erase_if(energies, [&](float energy) { return energy > least; });
  if (energies.size() <= strong) return 0;
  std::ranges::nth_element(energies, energies.begin() + strong, std::greater());
  return energies[strong];
}

void make_core(const PackedRows& strong, int mode, Shards& rows) {
  rows.core.set(mode, strong.named());
  rows.own[mode] = {};
  strong.unpack(rows.core[mode].get(), rows.own[mode]);
}

PackedRows packed(const Layout& layout, const Shards& rows, int mode) {
  PackedRows own(layout.keys(mode).size(), rows.own[mode].cols());
  own.add(rows.own[mode], rows.core[mode].get());
  return own;
}

Shards whole(const Layout& layout, const Shards& rows) {
  Shards all;
  for (int mode = 0; mode < layout.modes(); ++mode)
    all.own.push_back(packed(layout, rows, mode).unpacked(nullptr));
  return all;
}

}  // namespace tidecp::cp
