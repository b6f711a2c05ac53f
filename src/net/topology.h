#pragma once

// Who talks to whom. Every route between nodes comes from here.

#include "base/team.h"
#include "env/env.h"

namespace tidecp::net {

// A seat's place in the tree of reduce and broadcast. Each subtree is a run of seats that starts at
// its root, so merging a seat's value with its children's, in order, keeps the order of seats.
struct TreePlace {
  TreePlace(size_t seat, size_t seats, size_t fan_out);

  std::vector<size_t> parent;  // Empty for the root.
  std::vector<size_t> children;
};

// Seats, numbered with one digit for each dimension. Each leg of a way puts right one digit of the
// seat's number, lowest first. Seats that differ only in the lowest digit form a row, and the last
// row may be short. Two dimensions make a grid.
class Lattice {
 public:
  explicit Lattice(size_t seats, int dimensions = 2);

  size_t row_length() const { return strides_[1]; }
  size_t row_of(size_t seat) const { return seat / row_length(); }

  // Where the first leg from one seat toward another ends. On a grid, that seat is the relay.
  size_t relay(size_t from, size_t to) const { return step(from, 0, to % row_length()); }

  // One seat for all of this seat's row. It lies near the row's middle, so where a machine runs
  // adjacent nodes, much of what it passes on stays in that machine.
  size_t hub(size_t seat) const;

  // The legs of the way from `seat` to all others.
  std::vector<Hop> hops(size_t seat) const;

 private:
  size_t step(size_t from, size_t leg, size_t digit) const;

  size_t seats_;
  std::vector<size_t> strides_;  // What a one is worth in each digit, and then all digits together.
};

// The shape of the network at each size. All nodes of a cluster must have the same. The simulation
// shrinks it, so that a few nodes take the paths of a thousand. journal/router.md has the reasons
// for these numbers.
struct Topology {
  // A larger team sends its small parts and its rows over a lattice.
  size_t most_direct = 15;

  // A larger cluster is *wide*: no node can afford to watch every link. Each probes a sample, teams
  // go round cut links instead of leaving nodes out, and the leader's records go by relays.
  size_t most_watched = 64;

  // A larger cluster is *sparse*: no work may need a connection between every two nodes, and the
  // number of messages sets a round's time. So bulk data and reads take relays too.
  size_t most_connected = 256;

  size_t fan_out = 10;        // Three levels of the tree reach 1,111 seats.
  size_t least_writers = 16;  // Of stripes.

  // From about these sizes, sending a part twice costs more than a message of its own, and more
  // than a new connection as well.
  size_t worth_a_message_bytes = 8 << 10;
  size_t worth_a_connection_bytes = 4 << 20;

  // A member that has more for an exchange does not send it through the hubs' few links.
  size_t most_bytes_by_hubs = 256 << 10;

  // A larger message goes in pieces. The rest of the network's limit is for a detour's header.
  size_t most_whole_bytes = kMaxMessageBytes - 1024;

  bool is_direct(size_t members) const { return members <= most_direct; }
  bool is_wide(size_t nodes) const { return nodes > most_watched; }
  bool is_sparse(size_t nodes) const { return nodes > most_connected; }

  // In a sparse cluster a probe and its answer may each wait seconds for a new connection, so a
  // link is taken for cut only after this many times the usual silence.
  int link_patience(size_t nodes) const { return is_sparse(nodes) ? 2 : 1; }

  // How many of the workers write the stripes of small batches, so that fragments stay large.
  size_t writers(size_t workers) const;

  // How many write large batches in a sparse cluster, where all cannot. The others come first.
  size_t writers_of_load(size_t workers) const { return 2 * writers(workers); }
  size_t seat_of_writer(size_t number, size_t workers) const;  // If they are not all.

  // Whether so many senders do better with a way of their own than with an exchange.
  bool are_few(size_t senders, size_t members) const { return senders <= writers_of_load(members); }

  // The seats that send their stripes to every hub. There are none unless the team is wide.
  std::vector<size_t> scatterers(size_t members) const;

  // For a team that works on this lane.
  Lattice lattice(size_t members, Lane lane) const;

  // A part of this size goes straight to its receiver, even where others take the lattice.
  size_t large_part_bytes(size_t members) const;

  // The seats that one in such a team talks to: by its lattice, the tree, and the ring on which
  // rows are backed up. Some are listed twice.
  std::vector<size_t> neighbours(size_t seat, size_t members, const Lattice& lattice) const;
};

}  // namespace tidecp::net
