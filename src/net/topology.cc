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

std::vector<size_t> Grid::senders_through(size_t seat) const {
  std::vector<size_t> senders;
  const size_t first = row_of(seat) * columns_;
  for (size_t sender = first; sender < std::min(seats_, first + 2 * columns_); ++sender) {
    if (relay(sender, column_of(seat)) == seat) senders.push_back(sender);
  }
  return senders;
}

std::vector<size_t> Grid::column_mates(size_t seat) const {
  std::vector<size_t> mates;
  for (size_t mate = column_of(seat); mate < seats_; mate += columns_) mates.push_back(mate);
  return mates;
}

}  // namespace tidecp::net
