#include "node/finding_service.h"

namespace tidecp::node {

FindingService::Events FindingService::events() {
  const auto [book, sites] = locked(env_, [&] {
    const ledger::State& state = ledger_.state();
    if (state.roster.protocol() < kLevel6)
      throw Error(Code::kUnavailable, "events begin once every node has been upgraded");
    return std::pair(state.findings.book, state.sites.known);
  });
  return {book->events(), sites};
}

findings::ByKind FindingService::news() {
  return locked(env_, [&] { return ledger_.state().findings.book->news(); });
}

Shared<findings::Triage> FindingService::triage() {
  return locked(env_, [&] { return ledger_.state().triage.cases; });
}

Shared<findings::Triage> FindingService::judge(const ledger::Judge& judge) {
  return locked(env_, [&] {
    readiness_.await_quorum();
    ledger_.propose(judge);
    return ledger_.state().triage.cases;
  });
}

std::set<std::string> FindingService::known_good(const ledger::Trust& change) {
  return locked(env_, [&] {
    readiness_.await_arrival();
    const auto has_site = [](const auto& it) { return !flows::parse_network(it).site.empty(); };
    if (ledger_.state().roster.protocol() < kLevel6 && std::ranges::any_of(change.add, has_site))
      throw Error(Code::kUnavailable, "sites begin once every node has been upgraded");
    change.add.empty() && change.remove.empty() ? ledger_.confirm() : void(ledger_.propose(change));
    return ledger_.state().findings.known_good;
  });
}

}  // namespace tidecp::node
