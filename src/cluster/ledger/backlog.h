#pragma once

#include <string>

#include "cluster/ledger/book.h"

namespace tidecp::ledger {

// The book of what awaits a version, and of whether the cluster takes more.
struct Backlog {
  static constexpr Section kSection{"backlog"};

  uint64_t pending_entries = 0;  // Admitted, and not covered by the latest version.
  std::string refusing;          // For people. State::refusal() has the cause.

  Flaw flaw(const State& state) const;
};

}  // namespace tidecp::ledger
