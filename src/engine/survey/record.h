#pragma once

#include "engine/attempt/site.h"
#include "findings/revise/compare.h"
#include "findings/revise/components.h"

namespace tidecp::engine {

// The known-good entries that have not ended, by this node's clock. It needs the node's lock.
std::vector<findings::KnownGood::Rule> known_good(const Attempt& attempt) LOCKED;

// Those rules, with the table of networks if they need it. Call it without the lock.
findings::KnownGood known_good_of(const Attempt& attempt,
                                  std::span<const findings::KnownGood::Rule> rules,
                                  const flows::Sites& sites, uint64_t networks_checksum);

// The root's way to put surveys' results into the ledger.
class Recorder {
 public:
  // It does nothing if the result changes nothing. Call it without the lock. It fills in what the
  // ledger knows of the circumstances.
  void record(const Attempt& attempt, findings::Surveyed surveyed, findings::Circumstances now);

 private:
  void read_components(const Attempt& attempt) LOCKED;

  // To read these asks every node, so they are kept until the model has changed by much.
  std::vector<findings::Component> components_;
  std::optional<ledger::Figures> figures_;  // Of the version that they are from.
};

}  // namespace tidecp::engine
