#pragma once

// Turns what a survey found into the changes of the book.

#include <optional>

#include "findings/book/book.h"
#include "findings/known_good.h"
#include "findings/policy.h"

namespace tidecp::findings {

// What a survey counted. It says nothing of any other finding.
struct Scope {
  std::optional<std::vector<Key>> sources;  // The scans of these, ascending, or else of all.
  std::vector<Key> destinations;  // In the first case also the beacons of these, ascending.

  bool is_full() const { return !sources; }
  bool contains(const Subject& subject) const;
};

// The result of a survey. Only the root's means anything.
struct Surveyed {
  std::vector<Packed> findings;
  Scope scope;
  std::vector<Subject> crowded_out;  // Further findings, which the workers had no room to report.

  // A later survey of scans has the last word on the sources that it counted.
  void update(const Surveyed& later);
};

// The state of the cluster that a survey's result is judged in.
struct Circumstances {
  uint64_t batches = 0;  // Those that the survey counted, if it is a full one,
  Key surveyed_window;   // and the start of its window.
  Key window_start;

  // A finding keeps an earlier `first_seen` only if that bin has expired, so lies before this one,
  // and if it has lost no source to the known-good hosts.
  Key oldest_bin{~uint64_t{0}, 0};
  KnownGood known_good;

  uint64_t retained_seconds = 0;  // Or all.
  bool recalls_routines = false;  // From the book, since nothing else remembers what has expired.

  uint32_t level = kLevel9;  // Of the protocol.

  size_t most_current = kPolicy.most_current;
};

// What to change so that the book lists what a survey found. Small changes wait for a full one.
Update compare(const Book& book, Surveyed surveyed, const Circumstances& now = {});

}  // namespace tidecp::findings
