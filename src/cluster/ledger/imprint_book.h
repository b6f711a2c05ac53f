#pragma once

#include <map>
#include <optional>

#include "cluster/ledger/book.h"

namespace tidecp::ledger {

// The imprint of the cells that have this digest: see tensor/cells/imprint.h. Where counts may be
// fractions, it comes before each version's own record.
struct Imprint {
  AttemptNumber attempt = 0;
  uint64_t cell_digest = 0;
  double sum = 0;
};

// The book of the imprints of the latest version and of the next.
struct ImprintBook {
  static constexpr Section kSection{.name = "imprints", .level = kLevel7};

  std::map<uint64_t, double> by_digest;

  void apply(const Entry& entry, const Imprint& imprint);
  std::optional<double> find(uint64_t cell_digest) const;

  Flaw flaw(const State& /*state*/) const { return {}; }
};

}  // namespace tidecp::ledger
