#pragma once

// Who talks to whom in a team, by seat.

#include "base/team.h"

namespace tidecp::net {

// In a larger cluster no work may need a connection between every two nodes.
inline constexpr size_t kMostFullyConnected = 256;

// So nobody can know all its cut links. Its teams go round them, and leave no node out.
constexpr bool takes_detours(size_t nodes) { return nodes > kMostFullyConnected; }

// There a probe and its answer may each wait seconds for a new connection, so a link between two
// nodes is taken for cut only after this many times the usual silence.
constexpr int link_patience(size_t nodes) { return nodes > kMostFullyConnected ? 2 : 1; }

// A seat's place in the tree of reduce and broadcast. Each subtree is a run of seats that starts at
// its root, so merging a seat's value with its children's, in order, keeps the order of seats.
struct TreePlace {
  TreePlace(size_t seat, size_t seats);

  std::vector<size_t> parent;  // Empty for the root.
  std::vector<size_t> children;
};

// Seats in rows, of which the last may be short. A part goes along its sender's row to a relay in
// its receiver's column, and then along that column.
class Grid {
 public:
  explicit Grid(size_t seats);

  size_t columns() const { return columns_; }
  size_t column_of(size_t seat) const { return seat % columns_; }
  size_t row_of(size_t seat) const { return seat / columns_; }

  // Where the short row has no seat in that column, the row before it stands in.
  size_t relay(size_t sender, size_t column) const;

  // One seat for all of this seat's row. Hubs lie apart in the first half, and stripes' writers in
  // the second.
  size_t hub(size_t seat) const { return (2 * row_of(seat) + 1) * seats_ / (4 * columns_); }

 private:
  size_t seats_;
  size_t columns_;
};

// The legs of the way from `seat` to all others, on a lattice with this many dimensions. Each leg
// puts right one digit of the seat's number, lowest first. Two dimensions make the Grid.
std::vector<Hop> lattice_hops(size_t seat, size_t seats, int dimensions);

// The seats that one in a team on that lattice talks to: by its hops, the tree, and the ring on
// which rows are backed up. Some are listed twice.
std::vector<size_t> neighbours(size_t seat, size_t seats, int dimensions);

}  // namespace tidecp::net
