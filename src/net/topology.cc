#include "net/topology.h"

#include <algorithm>
#include <cmath>

namespace tidecp::net {
namespace {

constexpr size_t kFanOut = 8;

}  // namespace

TreePlace::TreePlace(size_t seat, size_t seats) {
  for (size_t root = 0, end = seats;;) {
    const size_t span = (end - root - 1 + kFanOut - 1) / kFanOut;  // The seats under each child.
    if (root == seat) {
      for (size_t child = root + 1; child < end; child += span) children.push_back(child);
      return;
    }
    parent = {root};
    root += 1 + (seat - root - 1) / span * span;
    end = std::min(end, root + span);
  }
}

Grid::Grid(size_t seats)
    : seats_(seats), columns_(static_cast<size_t>(std::ceil(std::sqrt(seats)))) {}

size_t Grid::relay(size_t sender, size_t column) const {
  const size_t seat = row_of(sender) * columns_ + column;
  return seat < seats_ ? seat : seat - columns_;
}

Hop Grid::along_row(size_t seat) const {
  Hop hop;
  for (size_t column = 0; column < columns_; ++column) hop.receivers.push_back(relay(seat, column));
  const size_t first = row_of(seat) * columns_;
  for (size_t sender = first; sender < std::min(seats_, first + 2 * columns_); ++sender) {
    if (relay(sender, column_of(seat)) == seat) hop.senders.push_back(sender);
  }
  for (size_t last = 0; last < seats_; ++last) hop.toward.push_back(column_of(last));
  return hop;
}

Hop Grid::along_column(size_t seat) const {
  Hop hop;
  for (size_t mate = column_of(seat); mate < seats_; mate += columns_) hop.senders.push_back(mate);
  hop.receivers = hop.senders;
  for (size_t last = 0; last < seats_; ++last) hop.toward.push_back(row_of(last));
  return hop;
}

}  // namespace tidecp::net
