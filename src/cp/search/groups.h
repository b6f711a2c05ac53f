#pragma once

// Which patterns could share components.
//
// A *term* is a pattern of rank 1: a component or a find. No model holds some terms in fewer
// components than their columns have directions in any one mode. Terms *cross* if they outnumber
// those directions, and components that cancel can then often hold them all. A host scan, a port
// scan and a flood that meet in one cell are three terms with two directions. A second victim of
// the last two makes five terms with three.

#include <span>

#include "cp/algebra.h"

namespace tidecp::cp {

using Terms = std::vector<Eigen::Index>;

struct Group {
  Terms terms;            // Ascending.
  size_t columns;         // The fewest components that could hold them.
  bool is_loose = false;  // Whether times that only overlap count as one direction.

  auto operator<=>(const Group&) const = default;
};

// It works in place, since an inventory's Gram matrices take up to 35 MB, which cannot spill.
PerMode cosines_of(PerMode grams);

double worth_of(std::span<const Eigen::Index> terms, std::span<const double> worth);

// Groups that cross `among` those terms, the most worth for a column first, but loose ones last.
// They may overlap. The
// terms before `rank` are components. Those of two columns come whatever `most_columns` is.
std::vector<Group> crossing_groups(const PerMode& cosines, std::span<const double> worth,
                                   std::span<const Eigen::Index> among, Eigen::Index rank,
                                   size_t most_columns);

}  // namespace tidecp::cp
