#pragma once

#include "cluster/ledger/book.h"
#include "flows/sites.h"

namespace tidecp::ledger {

// Gives a site and its subnets their numbers, if they have none. It comes before the admission of
// any batch whose keys hold them.
struct Enrol {
  flows::Enrolment wanted;
};

// The book of the names behind the keys of sites' hosts. Stored cells cannot be read without it.
struct SiteBook {
  static constexpr Section kSection{"sites"};

  flows::Sites known;

  static flows::Sites::Reserve reserve(const State& state);

  void apply(const Entry& entry, const Enrol& enrol) {
    known = known.with(enrol.wanted, reserve(entry.state));
  }

  Flaw flaw(const State& /*state*/) const { return {}; }
};

}  // namespace tidecp::ledger
