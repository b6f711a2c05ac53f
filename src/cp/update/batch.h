#pragma once

#include <array>
#include <map>
#include <vector>

#include "tensor/cells/cells.h"
#include "tensor/columns/loops.h"

namespace tidecp::cp {

// Totals over the changes of one round. Wire-encodable.
struct Batch {
  double pieces = 0;
  double energy = 0;    // What the changes add to |X|^2,
  double nonzeros = 0;  // and to the number of nonzeros.
  double turnover = 0;  // Their size. See tensor::Cells.
  bool is_raw = false;  // Whether they are raw counts.

  // The pieces in each time bin, in ascending order of the bins. Of very many it has the newest.
  std::vector<std::pair<Key, double>> bins;

  std::array<double, kMaxModes> unsettled{};  // The pieces that are not settled, in each mode.

  // One member's part, without the last field.
  static Batch of(const tensor::Cells& changes);
  static Batch of(const tensor::Cells& changes, const std::map<Key, double>& pieces_by_bin);

  static Bytes add(const Bytes& earlier, const Bytes& later);  // Two encoded parts.

  double pieces_in(Key bin) const;
  double size() const { return std::max(turnover, std::abs(energy)); }
};

// Calls visit(bin, pieces) for each series of equal indexes in a block's time column.
template <class Visit>
void for_each_bin(std::span<const tensor::Index> bins, Visit visit) {
  tensor::Index differences = 0;
  for (const tensor::Index bin : bins) differences |= bin ^ bins[0];
  if (differences == 0) return visit(bins[0], bins.size());
  tensor::for_each_streak(bins, [&](size_t first, size_t end) { visit(bins[first], end - first); });
}

// The cells in each of these time bins, and last all the others, with the same labels. A run that
// lies in one bin is shared, and not copied. None of the cells is sealed.
std::vector<tensor::Cells> split_by_bin(const tensor::Cells& cells, std::span<const Key> bins);

// The cells in these time bins, none of them sealed. It reads no file of another time.
tensor::Cells cells_in_bins(const tensor::Cells& all, std::span<const Key> bins);

}  // namespace tidecp::cp
