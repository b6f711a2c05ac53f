#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <vector>

#include "flows/schema.h"
#include "tensor/merge.h"
#include "tensor/tile.h"

namespace tidecp::findings {

// The cells that share a source, a destination and a port.
struct Fibre {
  struct Cell {
    tensor::Index bin;
    double flows;
  };

  tensor::Index src = 0;
  tensor::Index dst = 0;
  tensor::Index port = 0;
  std::span<const Cell> cells;  // In no order of time.

  double flows() const {
    double sum = 0;
    for (const Cell& cell : cells) sum += cell.flows;
    return sum;
  }
};

// Boyer and Moore's vote, which finds the label that most fibres have, if there is one.
struct Majority {
  tensor::Index leader = 0;
  uint64_t lead = 0;
  uint64_t votes = 0;

  void add(tensor::Index label) {
    if (lead == 0) leader = label;
    lead += label == leader ? 1 : -1;
    ++votes;
  }

  // False if no label has this share of the votes, which is over a half.
  bool may_have(double share) const { return votes > 0 && lead >= (2 * share - 1) * votes; }
};

// That vote among one source's fibres at each site.
class Majorities {
 public:
  void add(uint64_t site, tensor::Index label) { (site == 0 ? plain_ : by_site_[site]).add(label); }

  // Calls visit(site, majority).
  template <class Visit>
  void for_each(Visit visit) const {
    visit(0, plain_);
    for (const auto& [site, majority] : by_site_) visit(site, majority);
  }

 private:
  Majority plain_;
  absl::flat_hash_map<uint64_t, Majority> by_site_;
};

// Calls visit(fibre) for the fibres of one tile's runs, or of one source in them, in the order of
// their indexes, for as long as it returns true.
template <class Visit>
void for_each_fibre(const tensor::Runs& runs, std::optional<tensor::Index> source, Visit visit) {
  tensor::Merger merger(runs, {source.value_or(0)},
                        source ? tensor::Tuple{*source + 1} : tensor::kAfterAllCells);
  std::vector<Fibre::Cell> cells;
  tensor::Piece piece;
  for (bool more = merger.next(piece); more;) {
    Fibre fibre{piece.cell[flows::kSrc], piece.cell[flows::kDst], piece.cell[flows::kPort]};
    cells.clear();
    do {
      if (piece.after != 0) cells.push_back({piece.cell[flows::kHour], piece.after});
      more = merger.next(piece);
    } while (more && piece.cell[flows::kPort] == fibre.port &&
             piece.cell[flows::kDst] == fibre.dst && piece.cell[flows::kSrc] == fibre.src);
    fibre.cells = cells;
    if (!cells.empty() && !visit(fibre)) return;
  }
}

}  // namespace tidecp::findings
