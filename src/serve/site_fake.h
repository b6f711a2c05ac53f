#pragma once

#include <mutex>

#include "serve/site_service.h"

namespace tidecp::serve {

// For tests.
class FakeSites final : public SiteService {
 public:
  flows::Sites enrol(const flows::Enrolment& wanted, const ledger::BatchId& /*id*/,
                     std::optional<ledger::CursorMove> /*move*/) override {
    const std::lock_guard lock(mutex_);
    return sites_ = sites_.with(wanted);
  }

  bool is_resend(const ledger::BatchId& /*id*/) override { return false; }
  bool claim(const ledger::ClaimSensor& /*claim*/) override { return true; }
  Sensors sensors(std::span<const std::string> /*sites*/, bool /*confirm*/) override { return {}; }

 private:
  std::mutex mutex_;
  flows::Sites sites_;
};

}  // namespace tidecp::serve
