#pragma once

#include "node/readiness.h"
#include "serve/finding_service.h"

namespace tidecp::node {

// The node's side of the finding routes. Its methods take the node's lock. It borrows all that it
// is given.
class FindingService final : public serve::FindingService {
 public:
  FindingService(Env& env, ledger::Ledger& ledger, Readiness& readiness)
      : env_(env), ledger_(ledger), readiness_(readiness) {}

  Events events() override;
  Shared<findings::Book> latest() override;
  findings::ByKind news() override;
  Shared<findings::Triage> triage() override;
  Shared<findings::Triage> judge(ledger::Judge judge) override;
  Shared<findings::KnownGoodList> known_good(findings::KnownGoodChange change) override;

 private:
  Env& env_;
  ledger::Ledger& ledger_ GUARDED;
  Readiness& readiness_ GUARDED;
};

}  // namespace tidecp::node
