#pragma once

#include "flows/sites.h"

namespace tidecp::serve {

// Numbers the sites that batches name. Readers get the names through View::notation().
class SiteService {
 public:
  virtual ~SiteService() = default;

  // Returns the sites, once they hold as much of `wanted` as their limits allow. Throws
  // kUnavailable, also while a member is of a release that has no sites.
  virtual flows::Sites enrol(const flows::Enrolment& wanted) = 0;
};

}  // namespace tidecp::serve
