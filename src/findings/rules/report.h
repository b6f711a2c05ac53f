#pragma once

// A survey counts scans and beacons in the cells of one version, where they are stored.
// This is how the workers' counts reach the root.

#include <optional>
#include <set>

#include "base/team.h"
#include "findings/book/book.h"
#include "findings/known_good.h"

namespace tidecp::findings {

// What a survey goes by. All workers have the first four alike.
struct Terms {
  KnownGood known_good;
  uint64_t retained_bins = 0;  // Or all.
  uint64_t bin_seconds = 3600;
  uint64_t oldest_bin = UINT64_MAX;  // That any worker has cells of.

  // These are the worker's own.
  uint64_t memory_bytes = UINT64_MAX;
  uint64_t piece_cells = 1 << 19;         // A source with more in a tile is read in parts.
  int64_t most_reread_cells = 5'000'000;  // At each expiry. See BusyHosts.
  uint64_t most_nominees = 1 << 16;       // Of one source. More are measured in another way.
  uint64_t most_ports_of_all = 1 << 20;   // In the outlines that go to the root. Likewise.

  // A source with so many cells on a worker is not read whole again for a few changes.
  uint64_t least_amended_cells = 100'000;

  KnownGood::Table networks;  // Null if there is none. After a change, workers may briefly differ.

  // A beacon's callers are compared within these circles. To those of circle_of() they add one for
  // the public hosts that the table of networks gives to each site.
  uint64_t circle_of_caller(Key source) const;
  uint64_t circle_of_caller(Key source, Key destination) const {
    return flows::site_of(destination) == 0 ? circle_of_caller(source) : 0;
  }

  // For any one of the tables that may be smaller than they would like.
  size_t bytes_of_one_use() const { return memory_bytes / 8; }
};

// The scans that some tiles show. Those of disjoint sources add up.
struct Scans {
  std::vector<Packed> found;
  std::vector<Subject> crowded_out;  // Further ones, which would get no place in the book.
  std::vector<Packed> lapsed;        // See judge_lapsed(). hold_scans() takes them out.

  void add(Scans other);
};

// Something that adds up, for each of some names.
template <class Name, class T>
struct Sums {
  std::map<Name, T> values;

  void add(const Sums& other) {
    for (const auto& [name, value] : other.values) values[name].add(value);
  }
};

template <class T>
using ByHost = Sums<Key, T>;

// Collective. The sum of every member's value, on the root. The root keeps it decoded, or it would
// read and write all of it again for each member that it adds.
template <class T>
T sum(Team& team, const T& mine) {
  std::optional<T> total;
  const Bytes own = team.reduce(wire::encode(mine), [&](BytesView earlier, BytesView later) {
    if (!total) total = wire::decode<T>(earlier);
    total->add(wire::decode<T>(later));
    return team.is_root() ? Bytes() : wire::encode(*total);
  });
  if (!team.is_root()) return T();
  return total ? *std::move(total) : wire::decode<T>(own);
}

// The hosts that all members count next.
struct Turn {
  std::vector<Key> hosts;  // Ascending.
  uint64_t left = 0;       // That all members have waiting, some of them alike.
};

// Collective. Takes hosts from the fronts of all members' `waiting`, of this one's about `own`, and
// adds the root's `listed`.
Turn take_turn(Team& team, std::vector<Key>& waiting, size_t own, std::set<Key> listed);

// The sources of the scans that the book lists, or the destinations of its beacons.
std::set<Key> listed_hosts(const Book& book, bool beacons);

}  // namespace tidecp::findings
