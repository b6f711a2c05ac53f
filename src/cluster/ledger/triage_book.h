#pragma once

#include "cluster/ledger/book.h"
#include "findings/book/book.h"
#include "findings/book/triage.h"

namespace tidecp::ledger {

// Records an analyst's decision, whole, if there is room.
struct Judge {
  findings::Subject subject;  // From protocol 7 on, a findings::case_key().
  findings::Decision decision;
};

// The book of findings' statuses, owners and notes. A case goes only when the room is needed, and
// its finding has been forgotten.
struct TriageBook {
  static constexpr Section kSection{"triage"};

  Shared<findings::Triage> cases;

  void apply(const Entry& entry, const Judge& judge);

  // Takes `false` from each ended finding that this update of the book brings back with other
  // targets, and from each that may be passing beyond the customer who said so before protocol 9.
  void reopen(const State& state, const findings::Book& book, const findings::Update& update);

  // Gives each finding from that id on a copy of the case of the one whose return it is. Below
  // protocol 9 only the last of a subject gets one.
  void hand_on(const findings::Book& book, uint64_t first_id, uint32_t level);

  // Up to 0.8.0 findings could take each other's ids, and a moving beacon could be listed several
  // times. This gives the cases that were left behind to the findings that they are about.
  void gather_strays(const findings::Book& book);

  Flaw flaw(const State& /*state*/) const { return {}; }
};

}  // namespace tidecp::ledger
