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

Small Sorter::finish(int mode, Shards& rows) {
  make_core(strong_, mode, rows);
  Small gram = tensor::gram(rows.own[mode]);
  faint_.gram -= gram;
  return gram;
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

Shards mixed(const Layout& layout, const Shards& a, const PerMode& mix_a, Shards b,
             const PerMode& mix_b) {
  Shards sum;
  for (int mode = 0; mode < layout.modes(); ++mode) {
    tensor::multiply(b.own[mode], mix_b[mode], b.own[mode]);
    if (!a.core[mode] && !b.core[mode]) {
      tensor::multiply_add(a.own[mode], mix_a[mode], sum.own.emplace_back(std::move(b.own[mode])));
      continue;
    }
    PackedRows terms = packed(layout, a, mode);
    terms.multiply(mix_a[mode]);
    terms.sum_with(packed(layout, b, mode));
    b.own[mode] = {};
    sum.own.emplace_back();
    make_core(terms, mode, sum);
  }
  return sum;
}

Shards joined(const Layout& layout, const Shards& a, const Shards& b) {
  Shards wide;
  for (int mode = 0; mode < layout.modes(); ++mode) {
    if (a.core[mode] && b.core[mode]) {
      tensor::LabelSet labels = a.core[mode]->labels();
      for (const tensor::Index label : b.core[mode]->labels().indexes()) labels.insert(label);
      wide.core.set(mode, std::move(labels));
    }
    const tensor::Subset* core = wide.core[mode].get();
    wide.own.push_back(side_by_side(packed(layout, a, mode).unpacked(core),
                                    packed(layout, b, mode).unpacked(core)));
  }
  return wide;
}

Shards with_added_row(const Layout& layout, const Shards& rows, int mode, Key label,
                      std::span<const double> row) {
  Shards sum{rows.own, rows.core};
  const std::span<const Key> keys = layout.keys(mode);
  size_t place = std::ranges::find(keys, label) - keys.begin();
  if (place == keys.size()) return sum;
  if (rows.core[mode]) {
    tensor::LabelSet labels = rows.core[mode]->labels();
    labels.insert(place);
    sum.core.set(mode, std::move(labels));
    sum.own[mode] = packed(layout, rows, mode).unpacked(sum.core[mode].get());
    place = (*sum.core[mode])[place];
  }
  for (size_t r = 0; r < row.size(); ++r) sum.own[mode](place, r) += row[r];
  return sum;
}

}  // namespace tidecp::cp
