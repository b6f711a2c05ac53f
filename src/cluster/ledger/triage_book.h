#pragma once

#include "cluster/ledger/book.h"
#include "findings/triage.h"

namespace tidecp::ledger {

// Records an analyst's decision, whole, if there is room.
struct Judge {
  findings::Subject subject;
  findings::Decision decision;
};

// The book of findings' statuses, owners and notes. A case goes only when the room is needed, and
// its finding has been forgotten.
struct TriageBook {
  static constexpr Section kSection{"triage"};

  Shared<findings::Triage> cases;

  void apply(const Entry& entry, const Judge& judge);

  Flaw flaw(const State& /*state*/) const { return {}; }
};

}  // namespace tidecp::ledger
