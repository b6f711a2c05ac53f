#pragma once

#include "cluster/ledger/book.h"
#include "findings/patterns/list.h"

namespace tidecp::ledger {

// Changes the patterns, from the next version on.
struct RevisePatterns {
  AttemptNumber attempt = 0;
  patterns::Update update;
};

// The book of the patterns of each retained version.
struct PatternBook {
  static constexpr Section kSection{.name = "patterns", .level = kLevel8};

  Shared<patterns::List> list;

  void apply(const Entry& entry, const RevisePatterns& revise);

  // Of memory, for the patterns of one version.
  static size_t most_bytes(const State& state);

  // Lets go of what only versions that have expired listed.
  void forget_expired(const State& state);

  Flaw flaw(const State& /*state*/) const { return {}; }
};

}  // namespace tidecp::ledger
