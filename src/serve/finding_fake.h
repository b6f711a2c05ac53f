#pragma once

#include "serve/finding_service.h"

namespace tidecp::serve {

// For tests.
class FakeFindings final : public FindingService {
 public:
  Events events() override { return {}; }
  Shared<findings::Book> latest() override { return {}; }
  findings::ByKind news() override { return {}; }
  Shared<findings::Triage> triage() override { return {}; }
  Shared<findings::Triage> judge(ledger::Judge /*judge*/) override { return {}; }
  Shared<findings::KnownGoodList> known_good(findings::KnownGoodChange change) override {
    while_changing();
    return Shared(change.add);
  }

  std::function<void()> while_changing = [] {};
};

}  // namespace tidecp::serve
