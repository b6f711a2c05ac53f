#pragma once

#include <set>
#include <string>

#include "cluster/ledger/records.h"

namespace tidecp::serve {

// What analysts decide about findings. The findings themselves are read through a View.
class FindingService {
 public:
  virtual ~FindingService() = default;

  // Makes the change, if there is any and the list has room, and returns the list.
  virtual std::set<std::string> known_good(const ledger::Trust& change) = 0;
};

}  // namespace tidecp::serve
