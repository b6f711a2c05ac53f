#pragma once

// A survey counts scans and beacons in the cells of one version, where they are stored. No count is
// kept from one survey to the next, so moves, recoveries, late rows and expiry cannot spoil any.
// This is how the workers' counts reach the root.

#include <set>

#include "base/team.h"
#include "findings/beacons.h"
#include "findings/book.h"
#include "findings/counts.h"
#include "tensor/tile.h"

namespace tidecp::findings {

// The result of a survey. Only the root's means anything.
struct Surveyed {
  std::vector<Finding> findings;
  Scope scope;
};

// What some tiles tell the root. The reports of disjoint tiles add up.
struct Report {
  std::vector<Finding> scans;           // Of sources that lie in one tile.
  std::map<Key, SourceCounts> sources;  // Those that the root must judge.
  std::map<Key, TargetCounts> targets;

  void add_source(const tensor::Tile& tile, Key source, SourceCounts counts);
  void add(Report other);

  // The scans of all sources that were counted to the end.
  std::vector<Finding> all_scans() const;
};

// Collective. The sum of every member's reports, on the root.
Report sum(Team& team, std::vector<Report> reports);

// The hosts that all members count next.
struct Turn {
  std::vector<Key> hosts;  // Ascending.
  bool is_last = true;     // No member has any left waiting.
};

// Collective. Takes about `most` hosts from the fronts of all members' `waiting`, and adds the
// root's `listed`.
Turn take_turn(Team& team, std::vector<Key>& waiting, size_t most, std::set<Key> listed);

// The sources of the scans that the book lists, or the destinations of its beacons.
std::set<Key> listed_hosts(const Book& book, bool beacons);

}  // namespace tidecp::findings
