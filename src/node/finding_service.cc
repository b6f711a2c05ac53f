#include "node/finding_service.h"

namespace tidecp::node {

std::set<std::string> FindingService::known_good(const ledger::Trust& change) {
  return locked(env_, [&] {
    readiness_.await_arrival();
    change.add.empty() && change.remove.empty() ? ledger_.confirm() : void(ledger_.propose(change));
    return ledger_.state().findings.known_good;
  });
}

}  // namespace tidecp::node
