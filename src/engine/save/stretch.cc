#include "engine/save/stretch.h"

#include <algorithm>

namespace tidecp::engine {

void Stretch::drop_saved(tensor::PackedEntries& packed, Atom atom) const {
  if (saved.empty()) return;
  const tensor::Entries entries = packed.unpacked();
  tensor::Entries kept(entries.modes());
  std::vector<Key> cell(entries.modes());
  for (size_t i = 0; i < entries.size(); ++i) {
    for (int mode = 0; mode < entries.modes(); ++mode) cell[mode] = entries.keys[mode][i];
    const Position position = entries.position(i, atom);
    const auto has_it = [&](const auto& region) { return region.contains(position, cell.back()); };
    if (std::ranges::none_of(saved, has_it)) kept.append(cell, entries.counts[i]);
  }
  packed = tensor::PackedEntries(kept);
}

std::vector<Stretch> stretches_to_replay(const ledger::Catalog& catalog,
                                         ledger::StripeNumber through, ledger::StripeNumber cut) {
  std::vector<Stretch> stretches;
  ledger::StripeNumber after = catalog.saved_through;
  for (const ledger::Saved& saved : catalog.checkpoints) {
    if (saved.checkpoint.through > after) {
      stretches.push_back({std::exchange(after, saved.checkpoint.through), after});
    }
    for (Stretch& stretch : stretches) {
      stretch.saved.insert(stretch.saved.end(), saved.current.begin(), saved.current.end());
    }
  }
  if (after < through) stretches.push_back({after, through});
  const auto spanning = std::ranges::upper_bound(stretches, cut, {}, &Stretch::through);
  if (spanning != stretches.end() && spanning->after < cut) {
    stretches.insert(spanning, {std::exchange(spanning->after, cut), cut, spanning->saved});
  }
  return stretches;
}

}  // namespace tidecp::engine
