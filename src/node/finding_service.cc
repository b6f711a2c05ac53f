#include "node/finding_service.h"

namespace tidecp::node {

FindingService::Events FindingService::events() {
  const auto [book, sites] = locked(env_, [&]() LOCKED {
    const ledger::State& state = ledger_.state();
    return std::pair(state.findings.book, state.sites.known);
  });
  return {book->events(), sites};
}

Shared<findings::Book> FindingService::latest() {
  return locked(env_, [&]() LOCKED { return ledger_.state().findings.book; });
}

findings::ByKind FindingService::news() {
  return locked(env_, [&]() LOCKED { return ledger_.state().findings.book->news(); });
}

Shared<findings::Triage> FindingService::triage() {
  return locked(env_, [&]() LOCKED { return ledger_.state().triage.cases; });
}

Shared<findings::Triage> FindingService::judge(ledger::Judge judge) {
  return locked(env_, [&]() LOCKED {
    readiness_.await_quorum();
    if (ledger_.state().roster.protocol() < kLevel9) judge.decision.bound = {};
    ledger_.propose(judge);
    return ledger_.state().triage.cases;
  });
}

Shared<findings::KnownGoodList> FindingService::known_good(findings::KnownGoodChange change) {
  return locked(env_, [&]() LOCKED {
    readiness_.await_arrival();
    ledger_.confirm();
    if (ledger_.state().roster.protocol() < kLevel9) change.bound = {};
    if (!change.empty()) ledger_.propose(ledger::Excuse{change});
    return ledger_.state().findings.known_good();
  });
}

}  // namespace tidecp::node
