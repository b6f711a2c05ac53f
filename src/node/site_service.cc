#include "node/site_service.h"

namespace tidecp::node {

flows::Sites SiteService::enrol(const flows::Enrolment& wanted) {
  flows::Sites known = locked(env_, [&]() LOCKED {
    readiness_.await_intake();
    return ledger_.state().sites.known;
  });
  const std::optional<flows::Enrolment> lacks = known.lacking(wanted);
  if (!lacks) return known;
  return locked(env_, [&]() LOCKED {
    ledger_.propose(ledger::Enrol{*lacks});
    return ledger_.state().sites.known;
  });
}

}  // namespace tidecp::node
