#pragma once

// A result with too many rows to hold is summed in *parts*, one after another, and only its first
// rows are kept. A part has the rows of some sources, so that it reads only some tiles, and of
// those the rows with some hashes.

#include "flows/sites.h"
#include "query/query.h"
#include "query/rows.h"

namespace tidecp::query {

// What decides a row's place in an order.
struct Ranked {
  std::vector<Key> keys;
  double size = 0;
};

double size_by(Order order, const Total& total);

struct Part {
  Range sources;  // Where their slices begin. It is all positions if the rows have no source.
  Range hashes;
  Order order = Order::kLabels;
  uint64_t kept_rows = 0;
  std::optional<Ranked> worst;  // The last of those in the earlier parts, once they have so many.

  // The positions of the cells that its rows can have.
  Range positions() const { return {sources.first & kSliceMask, sources.last | ~kSliceMask}; }
};

// Cuts the 64-bit numbers into ranges, one after another, whose rows each fill half of a tally.
class PartSizes {
 public:
  // It expects `rows` in all, and a tally holds `most_rows`.
  PartSizes(uint64_t rows, uint64_t most_rows);

  std::optional<Range> next() const;
  void note_done(uint64_t largest_tally);
  bool shrink();  // After a tally overflowed. False if the part is a single number.

 private:
  const double aim_;
  std::optional<Position> first_ = 0;
  double width_;
};

// The index of the source among a row's keys.
std::optional<size_t> index_of_source(const Query& query);

// One node's view of a part. It borrows all that it is given.
class PartFilter {
 public:
  // No other node has cells of the query in `exclusive`, which is sorted and coalesced.
  PartFilter(const Part& part, const Query& query, const flows::Sites& sites,
             std::span<const Range> exclusive);

  const Part& part() const { return part_; }

  // Whether the row with these keys is in the part, and its keys alone do not rule it out.
  bool admits(std::span<const Key> keys) const;

  // Whether this node has all cells of that row, and so can rank it.
  bool has_whole(std::span<const Key> keys) const;

 private:
  const Part& part_;
  const flows::Sites& sites_;
  const std::span<const Range> exclusive_;
  const std::optional<size_t> source_;
};

// Whether a row's keys come before another's.
bool precedes(const Key* a, const Key* b, size_t width, const flows::Sites& sites);

}  // namespace tidecp::query
