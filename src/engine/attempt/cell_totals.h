#pragma once

#include "base/team.h"
#include "engine/attempt/site.h"
#include "tensor/store/cell_store.h"

namespace tidecp::engine {

// What a version says of its cells. Each figure is a sum over them.
struct CellTotals {
  int64_t nonzeros = 0;
  uint64_t digest = 0;
  double energy = 0;

  static CellTotals of(const tensor::CellStore& store);
  // Collective. Only the root's result means anything.
  static CellTotals of_team(Team& team, const tensor::CellStore& store);
  static CellTotals of_team(Team& team, const CellTotals& mine);

  CellTotals operator+(const CellTotals& other) const;
  CellTotals operator-(const CellTotals& other) const;
};

// Whether the cells that were `found` can be the published ones, as far as that can be told for
// counts of these kinds.
bool have_same_cells(const CellTotals& published, const CellTotals& found,
                     const ledger::Settings& settings, ledger::CountKinds counts);

// The same for the imprints of cells that may be fractions. `energy` is that of the published ones.
bool have_same_imprint(double published, double found, double energy, ledger::CountKinds counts);

// Whether a sum of whole counts, each far within the precision of a double, may have outgrown it in
// one of these cells.
bool may_have_rounded(const tensor::CellStore& store, ledger::CountKinds counts);

// Collective. Throws kCorrupt unless the members' stores add up to the `published` cells.
void check_cells(const Attempt& attempt, Team& team, const CellTotals& published,
                 const tensor::CellStore& store);

}  // namespace tidecp::engine
