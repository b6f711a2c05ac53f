#include "net/topology.h"

#include <algorithm>
#include <cmath>

namespace tidecp::net {
namespace {

// Three levels reach 585 seats with the first, and 1,111 with the second.
constexpr size_t fan_out(size_t seats) { return seats <= 585 ? 8 : 10; }

}  // namespace

TreePlace::TreePlace(size_t seat, size_t seats) {
  const size_t width = fan_out(seats);
  for (size_t root = 0, end = seats;;) {
    const size_t span = (end - root - 1 + width - 1) / width;  // The seats under each child.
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

std::vector<Hop> lattice_hops(size_t seat, size_t seats, int dimensions) {
  std::vector<Hop> hops;
  for (size_t stride = 1; dimensions > 0; --dimensions) {
    size_t radix = 1;
    while (stride * std::pow(radix, dimensions) < seats) ++radix;
    const size_t block = stride * radix;
    const auto next = [&](size_t from, size_t digit) {
      const size_t to = from - from % block + digit * stride + from % stride;
      return to < seats || to < block ? to : to - block;
    };
    Hop& hop = hops.emplace_back();
    for (size_t digit = 0; digit < radix && next(seat, digit) < seats; ++digit) {
      hop.receivers.push_back(next(seat, digit));
    }
    for (size_t from = seat % stride; from < seats; from += stride) {
      if (next(from, seat % block / stride) == seat) hop.senders.push_back(from);
    }
    for (size_t last = 0; last < seats; ++last) hop.toward.push_back(last % block / stride);
    stride = block;
  }
  return hops;
}

std::vector<size_t> neighbours(size_t seat, size_t seats, int dimensions) {
  const TreePlace tree(seat, seats);
  std::vector<size_t> peers{(seat + 1) % seats, (seat + seats - 1) % seats};
  const auto add = [&](const auto& more) { peers.insert(peers.end(), more.begin(), more.end()); };
  add(tree.parent);
  add(tree.children);
  for (const Hop& hop : lattice_hops(seat, seats, dimensions)) {
    add(hop.receivers);
    add(hop.senders);
  }
  return peers;
}

}  // namespace tidecp::net
