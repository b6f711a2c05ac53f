#pragma once

#include "serve/finding_service.h"

namespace tidecp::serve {

// For tests.
class FakeFindings final : public FindingService {
 public:
  Events events() override { return {}; }
  findings::ByKind news() override { return {}; }
  Shared<findings::Triage> triage() override { return {}; }
  Shared<findings::Triage> judge(const ledger::Judge& /*judge*/) override { return {}; }
  std::set<std::string> known_good(const ledger::Trust& change) override {
    return {change.add.begin(), change.add.end()};
  }
};

}  // namespace tidecp::serve
