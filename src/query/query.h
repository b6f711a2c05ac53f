#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <optional>

#include "flows/key_ranges.h"
#include "tensor/columns/times.h"

namespace tidecp::query {

// The cells whose key in each mode is in that mode's set.
using Box = std::vector<flows::KeyRanges>;

// A cell's source or its destination must lie in each of these.
struct Ends {
  std::vector<flows::KeyRanges> sets;
};

// Asks for the cells whose key in each mode is in that mode's set, summed over the modes that
// `group_by` lacks. A mode without a set allows any key. An unsure cell of flows goes by its plain
// port.
struct Query {
  std::array<std::optional<flows::KeyRanges>, kMaxModes> keys;
  tensor::Times times;
  std::optional<std::vector<Box>> boxes;  // A cell must also lie in one of these.
  std::vector<uint8_t> group_by;          // A row has its keys in this order.
  Ends ends;
  bool counts_unsure_cells = false;  // Among a row's `cells`. It may be set from level 9 on.

  void write(wire::Writer& writer) const;
  static Query read(wire::Reader& reader);

  // Allows only those of a mode's keys that are also in the set.
  void narrow(int mode, const flows::KeyRanges& set);

  // Visits queries with no `ends`, which have each of this one's cells once between them. A scan
  // takes only such a query, whose sets rule out whole labels and blocks.
  void for_each_pass(absl::FunctionRef<void(const Query&)> visit) const;

  // The set of the last mode, less what lies outside `times` or `part`.
  flows::KeyRanges times_within(int modes, tensor::Times part = {}) const {
    const flows::KeyRanges both(
        {{std::max(times.first, part.first), std::min(times.last, part.last)}});
    return keys[modes - 1] ? keys[modes - 1]->within(both) : both;
  }
};

enum class Order : uint8_t {
  kLabels,
  kCount,   // The largest first, and then by labels.
  kCells,   // The same,
  kUnsure,  // and so is this.
};

}  // namespace tidecp::query
