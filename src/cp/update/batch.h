#pragma once

#include <array>
#include <vector>

#include "base/team.h"
#include "tensor/cells.h"

namespace tidecp::cp {

// Totals over the changes of one round. Wire-encodable.
struct Batch {
  double pieces = 0;
  double energy = 0;    // What the changes add to |X|^2,
  double nonzeros = 0;  // and to the number of nonzeros.
  double turnover = 0;  // Their size. See tensor::Cells.
  bool is_raw = false;  // Whether they are raw counts.

  // The pieces in each time bin, in ascending order of the bins. Of very many bins it has only the
  // fullest and the newest.
  std::vector<std::pair<Key, double>> bins;

  double urgent = 0;                          // How many pieces have a label that is not settled,
  std::array<double, kMaxModes> unsettled{};  // and how many have one in each mode.

  static Batch of(const tensor::Cells& changes);  // One member's part, without the last two.

  // Collective. The sum of all members' parts, with the same bits on each.
  Batch summed(Team& team) const;

  double pieces_in(Key bin) const;
  double size() const { return std::max(turnover, std::abs(energy)); }
};

// The cells in each of these time bins, and last all the others, with the same labels. A run that
// lies in one bin is shared, and not copied. None of the cells is sealed.
std::vector<tensor::Cells> split_by_bin(const tensor::Cells& cells, std::span<const Key> bins);

// The cells in these time bins, none of them sealed. It reads no file of another time.
tensor::Cells cells_in_bins(const tensor::Cells& all, std::span<const Key> bins);

}  // namespace tidecp::cp
