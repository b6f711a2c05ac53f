#pragma once

#include "cluster/ledger/batch_book.h"
#include "cluster/ledger/cursor.h"
#include "cluster/ledger/sensor_book.h"
#include "flows/sites.h"

namespace tidecp::serve {

// Numbers the sites that batches name, and knows their sensors. Readers get the names through
// View::notation().
class SiteService {
 public:
  virtual ~SiteService() = default;

  // Returns the sites, once they hold as much of `wanted` as their limits allow. Throws
  // kUnavailable, also while a member is of a release that has no sites, or lacks the hashed keys
  // that the rest would need. Numbers last for ever, so it gives none to a new batch that its
  // cursor rules out, and throws that batch's refusal.
  virtual flows::Sites enrol(const flows::Enrolment& wanted, const ledger::BatchId& id,
                             std::optional<ledger::CursorMove> move) = 0;

  virtual bool is_resend(const ledger::BatchId& id) = 0;

  // Records the claim if it is new. Returns false if its bound token may not use the sensor.
  virtual bool claim(const ledger::ClaimSensor& claim) = 0;

  // Those that have sent for any of these sites, which ascend, or all if there are none. With
  // `confirm` they are as of the call or later. Throws kUnavailable below protocol 8.
  using Sensors = std::vector<std::pair<std::string, ledger::Sensor>>;
  virtual Sensors sensors(std::span<const std::string> sites, bool confirm) = 0;
};

}  // namespace tidecp::serve
