#pragma once

#include "node/readiness.h"
#include "serve/site_service.h"

namespace tidecp::node {

// The node's side of sites. Its methods take the node's lock. It borrows all that it is given.
class SiteService final : public serve::SiteService {
 public:
  SiteService(Env& env, ledger::Ledger& ledger, Readiness& readiness, NodeId self)
      : env_(env), ledger_(ledger), readiness_(readiness), self_(self) {}

  void start();

  flows::Sites enrol(const flows::Enrolment& wanted, const ledger::BatchId& id,
                     std::optional<ledger::CursorMove> move) override;
  bool is_resend(const ledger::BatchId& id) override;
  bool claim(const ledger::ClaimSensor& claim) override;
  Sensors sensors(std::span<const std::string> sites, bool confirm) override;

 private:
  void stamp_forever() LOCKED;
  void keep_root_on_time() LOCKED;
  flows::Sites number(const flows::Enrolment& wanted, const ledger::BatchId& id,
                      std::optional<ledger::CursorMove> move);

  Env& env_;
  ledger::Ledger& ledger_ GUARDED;
  Readiness& readiness_ GUARDED;
  const NodeId self_;
};

}  // namespace tidecp::node
