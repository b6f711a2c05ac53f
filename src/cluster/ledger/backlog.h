#pragma once

#include <string>

#include "cluster/ledger/book.h"

namespace tidecp::ledger {

// Starts refusing batches everywhere, or stops if `cause` is empty.
struct Refuse {
  std::string cause;
};

// The book of what awaits a version, and of whether the cluster takes more.
struct Backlog {
  static constexpr Section kSection{"backlog"};

  uint64_t pending_entries = 0;  // Admitted, and not covered by the latest version.
  std::string refusing;          // The cause in the last Refuse record.

  void apply(const Entry& /*entry*/, const Refuse& refuse) { refusing = refuse.cause; }

  Flaw flaw(const State& state) const;
};

}  // namespace tidecp::ledger
