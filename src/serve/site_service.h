#pragma once

#include "cluster/ledger/batch_book.h"
#include "cluster/ledger/cursor.h"
#include "flows/sites.h"

namespace tidecp::serve {

// Numbers the sites that batches name. Readers get the names through View::notation().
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
};

}  // namespace tidecp::serve
