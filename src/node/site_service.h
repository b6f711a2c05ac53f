#pragma once

#include "node/readiness.h"
#include "serve/site_service.h"

namespace tidecp::node {

// The node's side of sites. Its methods take the node's lock. It borrows all that it is given.
class SiteService final : public serve::SiteService {
 public:
  SiteService(Env& env, ledger::Ledger& ledger, Readiness& readiness)
      : env_(env), ledger_(ledger), readiness_(readiness) {}

  void start();

  flows::Sites enrol(const flows::Enrolment& wanted, const ledger::BatchId& id,
                     std::optional<ledger::CursorMove> move) override;
  bool is_resend(const ledger::BatchId& id) override;
  bool claim(const ledger::ClaimSensor& claim) override;
  Sensors sensors(std::span<const std::string> sites, bool confirm) override;

 private:
  void stamp_forever() LOCKED;
  flows::Sites number(const flows::Enrolment& wanted, const ledger::BatchId& id,
                      std::optional<ledger::CursorMove> move);

  Env& env_;
  ledger::Ledger& ledger_ GUARDED;
  Readiness& readiness_ GUARDED;
};

}  // namespace tidecp::node
