#pragma once

#include "cluster/ledger/records.h"

namespace tidecp::serve {

// What belongs to no version: events, and what analysts decide. A View has the findings themselves.
class FindingService {
 public:
  struct Events {
    findings::Events events;
    flows::Sites sites;  // All that they name.
  };

  virtual ~FindingService() = default;

  // As this node has them now.
  virtual Events events() = 0;

  // As this node has it now, which may be later than any version.
  virtual Shared<findings::Book> latest() = 0;

  // How often a finding of each kind has been new or has grown, as far as this node knows.
  virtual findings::ByKind news() = 0;

  // As this node has it now.
  virtual Shared<findings::Triage> triage() = 0;

  // Returns the triage once it has the decision, or has turned out to have no room for it.
  virtual Shared<findings::Triage> judge(ledger::Judge judge) = 0;

  // Makes the change, if there is any and the list has room, and returns the list.
  virtual Shared<findings::KnownGoodList> known_good(findings::KnownGoodChange change) = 0;
};

}  // namespace tidecp::serve
