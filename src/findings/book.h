#pragma once

#include <map>
#include <optional>
#include <span>

#include "base/shared.h"
#include "findings/networks.h"

namespace tidecp::findings {

// What a survey counted. It says nothing of any other finding.
struct Scope {
  std::optional<std::vector<Key>> sources;  // The scans of these, ascending, or else of all.
  bool beacons = true;
  std::vector<Key> passed_over;  // But not those to these destinations, ascending.

  // A finding keeps an earlier `first_seen` only if that bin has expired, so lies before this one,
  // and if it has lost no source to the known-good hosts.
  Key oldest_bin{~uint64_t{0}, 0};
  Networks known_good = Networks::of({});

  uint64_t retained_seconds = 0;  // Or all.

  bool is_full() const { return !sources; }
  bool contains(const Finding& finding) const;
};

// How one survey changes the book.
struct Update {
  uint64_t batches = 0;      // Those that the last full survey counted.
  std::vector<Finding> put;  // With an id it revises that finding, and without it is a new one.
  std::vector<uint64_t> ended;
};

// The findings of every readable version, and a bounded history of those that have ended. It is
// part of the ledger, so it is durable and the same on every node. Control records store it.
struct Book {
  static constexpr Version kStill = ~Version{0};

  // A finding as the versions from `from` to before `until` list it.
  struct Revision {
    Version from = 0;
    Version until = kStill;
    bool is_last = true;
    Shared<Finding> finding;

    bool is_in(Version version) const { return from <= version && version < until; }
  };

  std::vector<Revision> revisions;       // The best score first.
  std::map<Version, uint64_t> surveyed;  // From each version on: the batches that were surveyed.
  uint64_t next_id = 1;
  std::array<uint64_t, kKindNames.size()> listed{};  // How many of each kind there have ever been.

  // The batches that the findings of a version account for.
  uint64_t surveyed_batches(Version version) const;

  // Whether an update still waits for a version after `latest` to show it.
  bool awaits_version(Version latest) const {
    return !surveyed.empty() && surveyed.rbegin()->first > latest;
  }

  // The last revision of each finding that is remembered, by id.
  std::vector<const Revision*> history() const;

  // Those of the revisions, which the encoding of a book lacks.
  Details details() const;
  void attach(const Details& details);

  // What to change so that the book lists what a survey found. Small changes wait for a full one.
  Update compare(std::vector<Finding> found, const Scope& scope) const;

  // Makes the changes for the versions from `from` on. `readable` are the older versions that must
  // keep their findings, ascending.
  void apply(const Update& update, Version from, std::span<const Version> readable);

  // Gives the changes that came after the version `last` to the version `next`.
  void renumber(Version last, Version next);
};

}  // namespace tidecp::findings
