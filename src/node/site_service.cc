#include "node/site_service.h"

namespace tidecp::node {

flows::Sites SiteService::enrol(const flows::Enrolment& wanted, const ledger::BatchId& id,
                                std::optional<ledger::CursorMove> move) {
  flows::Sites sites = number(wanted, id, std::move(move));
  if (sites.has(wanted.site) && !sites.has_all(wanted)) {
    env_.locked(
        [&]() LOCKED { readiness_.insist_on_upgrade("a full site's further subnets", kLevel8); });
  }
  return sites;
}

bool SiteService::is_resend(const ledger::BatchId& id) {
  return locked(env_, [&]() LOCKED {
    ledger_.confirm();
    return ledger_.producers().has(id);
  });
}

flows::Sites SiteService::number(const flows::Enrolment& wanted, const ledger::BatchId& id,
                                 std::optional<ledger::CursorMove> move) {
  auto [known, reserve] = locked(env_, [&]() LOCKED {
    readiness_.await_intake();
    return std::pair(ledger_.state().sites.known, ledger::SiteBook::reserve(ledger_.state()));
  });
  const std::optional<flows::Enrolment> lacks = known.lacking(wanted, reserve);
  if (!lacks) return known;
  return locked(env_, [&]() LOCKED {
    const auto objection = [&]() LOCKED {
      if (move) move->taken_after = ledger_.state().latest_version();
      return ledger_.producers().has(id) ? std::nullopt : ledger_.producers().objection(id, move);
    };
    if (objection()) ledger_.confirm();  // This node may lag behind what the client has read.
    if (const std::optional<Error> error = objection()) throw Error(*error);
    ledger_.propose(ledger::Enrol{*lacks});
    return ledger_.state().sites.known;
  });
}

}  // namespace tidecp::node
