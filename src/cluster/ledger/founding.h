#pragma once

#include "base/key.h"
#include "cluster/ledger/book.h"
#include "cluster/ledger/settings.h"

namespace tidecp::ledger {

// When the cluster was founded, in Unix time. It sets the pace of the numbers: see skip.h.
struct Birth {
  int64_t wall_seconds = 0;
};

// The first record of a cluster. It speaks `protocol` from the start, although a founder may be
// away before its first Boot. Any later Charter has no effect.
struct Charter {
  Settings settings;
  uint32_t protocol = 0;
  Birth birth;  // 0 if the founders' clocks cannot be right.
};

// What releases up to 0.4.0 wrote in place of a Charter.
struct Found {
  Settings settings;
};

// The book of what is fixed before the first batch.
struct Founding {
  static constexpr Section kSection{"founding"};

  std::optional<Settings> settings;
  int64_t born = 0;  // From a Birth or the Charter, if there is one.
  Atom atom = Atom::kFibre;

  void apply(const Entry& entry, const Found& found);
  void apply(const Entry& entry, const Birth& birth);

  // Backups of one cluster must agree on its birth, so one that has had a batch never gets it.
  bool awaits_birth(const State& state) const;

  // Call it when an attempt begins. A generic tensor that has had no batch is cut inside fibres.
  void choose_atom(const State& state);

  Flaw flaw(const State& state) const;
};

}  // namespace tidecp::ledger
