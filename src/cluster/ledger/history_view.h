#pragma once

#include "cluster/ledger/catalog.h"
#include "fragments/extent.h"

namespace tidecp::ledger {

// Names a pack or a late stripe together with its times. One whose times are cut gets a new serial.
using Serial = uint64_t;

// A coded object with sealed files of the history. history/pack.h has its format.
struct Pack {
  Serial serial = 0;
  tensor::Times times;  // Only its cells of these times count.
  uint64_t cells = 0;   // In its files, whether they count or not.
  uint32_t files = 0;
  fragments::Extent extent;
  uint64_t contents_bytes = 0;
  uint64_t contents_checksum = 0;  // It vouches for every byte of the pack.
};

// A stripe of the log that may have rows for the history, which no pack has yet.
struct LateStripe {
  Serial serial = 0;
  tensor::Times times;  // Only its rows of these times count.
  StripeNumber number = 0;
  Stripe stripe;
};

// Some of one version's history. A cell's count is the sum over all packs and late stripes.
struct HistoryView {
  std::vector<Pack> packs;
  std::vector<LateStripe> late;

  bool empty() const { return packs.empty() && late.empty(); }
  HistoryView within(tensor::Times times) const;

  // It has at most this many cells.
  uint64_t cells() const;

  // The times of the packs, ascending, with those joined that overlap.
  std::vector<tensor::Times> packed_times() const;

  // Ascending times that do not overlap, cover the view, and cut no pack.
  std::vector<tensor::Times> periods() const;
};

// The times that both have, which must meet.
inline tensor::Times shared_times(tensor::Times one, tensor::Times other) {
  return {std::max(one.first, other.first), std::min(one.last, other.last)};
}

}  // namespace tidecp::ledger
