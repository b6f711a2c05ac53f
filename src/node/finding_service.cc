#include "node/finding_service.h"

namespace tidecp::node {
namespace {

// The change as release 0.5.0 records it, which knows an entry only by its text.
ledger::Trust trust_of(const findings::KnownGoodChange& change,
                       const std::set<std::string>& listed) {
  ledger::Trust trust;
  std::set<findings::KnownGoodEntry::Scope> replaced;
  for (const findings::KnownGoodEntry& entry : change.remove) replaced.insert(entry.scope());
  for (const findings::KnownGoodEntry& entry : change.add) {
    if (!entry.is_bare() || !flows::parse_network(entry.host).site.empty()) {
      throw Error(Code::kUnavailable,
                  "an entry may have a site, a peer, a port, a reason or an end once every node "
                  "has been upgraded");
    }
    replaced.insert(entry.scope());
    trust.add.push_back(entry.host);
  }
  for (const std::string& host : listed) {
    if (replaced.contains(findings::KnownGoodEntry{.host = host}.scope()))
      trust.remove.push_back(host);
  }
  return trust;
}

}  // namespace

FindingService::Events FindingService::events() {
  const auto [book, sites] = locked(env_, [&]() LOCKED {
    const ledger::State& state = ledger_.state();
    readiness_.insist_on_upgrade("events");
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

Shared<findings::Triage> FindingService::judge(const ledger::Judge& judge) {
  return locked(env_, [&]() LOCKED {
    readiness_.await_quorum();
    const bool has_own_case = ledger_.state().roster.protocol() >= kLevel7;
    ledger_.propose(has_own_case ? judge
                                 : ledger::Judge{subject_of(judge.subject), judge.decision});
    return ledger_.state().triage.cases;
  });
}

Shared<findings::KnownGoodList> FindingService::known_good(
    const findings::KnownGoodChange& change) {
  return locked(env_, [&]() LOCKED {
    readiness_.await_arrival();
    ledger_.confirm();
    const ledger::State& state = ledger_.state();
    if (change.empty()) return state.findings.known_good();
    if (std::ranges::any_of(change.add, [](const auto& it) { return !it.sites.empty(); }))
      readiness_.insist_on_upgrade("known-good entries of some sites", kLevel8);
    ledger_.propose(state.roster.protocol() < kLevel6
                        ? ledger::Record(trust_of(change, state.findings.trusted))
                        : ledger::Excuse{change});
    return ledger_.state().findings.known_good();
  });
}

}  // namespace tidecp::node
