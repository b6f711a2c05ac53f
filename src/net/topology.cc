#include "net/topology.h"

#include <algorithm>
#include <cmath>

namespace tidecp::net {

TreePlace::TreePlace(size_t seat, size_t seats, size_t fan_out) {
  for (size_t root = 0, end = seats;;) {
    const size_t span = (end - root - 1 + fan_out - 1) / fan_out;  // The seats under each child.
    if (root == seat) {
      for (size_t child = root + 1; child < end; child += span) children.push_back(child);
      return;
    }
    parent = {root};
    root += 1 + (seat - root - 1) / span * span;
    end = std::min(end, root + span);
  }
}

Lattice::Lattice(size_t seats, int dimensions) : seats_(seats), strides_{1} {
  for (; dimensions > 0; --dimensions) {
    size_t radix = 1;
    while (strides_.back() * std::pow(radix, dimensions) < seats) ++radix;
    strides_.push_back(strides_.back() * radix);
  }
}

// Where the last block has no seat with that digit, the block before it stands in.
size_t Lattice::step(size_t from, size_t leg, size_t digit) const {
  const size_t stride = strides_[leg];
  const size_t block = strides_[leg + 1];
  const size_t to = from - from % block + digit * stride + from % stride;
  return to < seats_ || to < block ? to : to - block;
}

std::vector<Hop> Lattice::hops(size_t seat) const {
  std::vector<Hop> hops(strides_.size() - 1);
  for (size_t leg = 0; leg < hops.size(); ++leg) {
    const size_t stride = strides_[leg];
    const size_t block = strides_[leg + 1];
    Hop& hop = hops[leg];
    for (size_t digit = 0; digit < block / stride && step(seat, leg, digit) < seats_; ++digit) {
      hop.receivers.push_back(step(seat, leg, digit));
    }
    for (size_t from = seat % stride; from < seats_; from += stride) {
      if (step(from, leg, seat % block / stride) == seat) hop.senders.push_back(from);
    }
    for (size_t last = 0; last < seats_; ++last) hop.toward.push_back(last % block / stride);
  }
  return hops;
}

size_t Lattice::hub(size_t seat) const {
  const size_t first = seat - seat % row_length();
  const size_t length = std::min(row_length(), seats_ - first);
  return first + (length + 3) / 4 % length + row_of(seat) % std::max<size_t>(length / 2, 1);
}

size_t Topology::writers(size_t workers) const {
  return std::max(least_writers, Lattice(workers).row_length());
}

// The last seats are leaves of the teams' trees, so they have time to spare. A sparse cluster's
// writers have all of a load to send, and lie as far apart as they can.
size_t Topology::seat_of_writer(size_t number, size_t workers) const {
  const size_t gap = is_sparse(workers) ? std::max<size_t>((workers - 1) / writers(workers), 1)
                                        : workers / 2 / writers(workers) + 1;
  const size_t usual = writers(workers);
  return workers - 1 - (number % usual * gap + number / usual * (gap / 2)) % workers;
}

std::vector<size_t> Topology::scatterers(size_t members) const {
  std::vector<size_t> seats(is_wide(members) ? writers(members) : 0);
  for (size_t i = 0; i < seats.size(); ++i) seats[i] = seat_of_writer(i, members);
  return seats;
}

// Each further dimension trades messages for bytes. Rounds have the smaller parts.
Lattice Topology::lattice(size_t members, Lane lane) const {
  return Lattice(members, !is_sparse(members) ? 2 : lane == Lane::kBulk ? 3 : 4);
}

size_t Topology::large_part_bytes(size_t members) const {
  return is_sparse(members) ? worth_a_connection_bytes : worth_a_message_bytes;
}

std::vector<size_t> Topology::neighbours(size_t seat, size_t members,
                                         const Lattice& lattice) const {
  const TreePlace tree(seat, members, fan_out);
  std::vector<size_t> peers{(seat + 1) % members, (seat + members - 1) % members};
  const auto add = [&](const auto& more) { peers.insert(peers.end(), more.begin(), more.end()); };
  add(tree.parent);
  add(tree.children);
  for (const Hop& hop : lattice.hops(seat)) {
    add(hop.receivers);
    add(hop.senders);
  }
  return peers;
}

}  // namespace tidecp::net
