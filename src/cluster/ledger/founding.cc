#include "cluster/ledger/founding.h"

#include "cluster/ledger/state.h"

namespace tidecp::ledger {

void Founding::apply(const Entry& /*entry*/, const Found& found) {
  if (!settings) settings = found.settings;
}

void Founding::apply(const Entry& entry, const Birth& birth) {
  if (awaits_birth(entry.state)) born = birth.wall_seconds;
}

bool Founding::awaits_birth(const State& state) const {
  return !state.roster.is_of_first_releases() && born == 0 && state.catalog.last() == 0 &&
         state.versions.least == 0;
}

void Founding::choose_atom(const State& state) {
  if (!state.roster.is_of_first_releases() && settings && !settings->schema.is_flows() &&
      state.catalog.last() == 0 && state.latest() == nullptr) {
    atom = Atom::kSegment;
  }
}

Flaw Founding::flaw(const State& /*state*/) const {
  const bool is_generic = settings && !settings->schema.is_flows();
  return atom == Atom::kFibre || is_generic ? "" : "only a generic tensor is cut inside fibres";
}

}  // namespace tidecp::ledger
