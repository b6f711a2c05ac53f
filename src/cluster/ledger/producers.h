#pragma once

#include "cluster/ledger/state.h"

namespace tidecp::ledger {

// Answers for all producers, whether their batches are in the batch book or in the cursor book. No
// name is in both. It borrows the state.
class Producers {
 public:
  explicit Producers(const State& state)
      : state_(state), plain_(state.batches), cursors_(state.cursors) {}

  uint64_t batches() const { return plain_.count + cursors_.count; }  // That were ever admitted.

  bool has(const BatchId& id) const;

  // Nothing for a batch that was never admitted, or whose content is forgotten. If a resume has
  // skipped the version that it awaited, it has the one that took its place.
  std::optional<Admission> find(const BatchId& id) const;

  // Why a batch with an unused id cannot be admitted, with that move or with none.
  std::optional<Error> objection(const BatchId& id, const std::optional<CursorMove>& move) const;

  // Ascending. Old batches, and all of a producer with a cursor, are summed.
  std::vector<Account> accounts(const std::string& producer) const;

  // The first so many names with that prefix that come after `after`, ascending.
  std::vector<std::string> names(std::string_view prefix, const std::string& after,
                                 size_t most) const;

  // What a retained version covers of one producer.
  SeqRanges ranges_in(Version version, const std::string& producer) const;

  // Adds what a retained version covers of the first so many producers after `after`. Returns the
  // last of those, or nothing if there are none.
  std::optional<std::string> add_coverage(Version version, const std::string& after, size_t most,
                                          Coverage& coverage) const;

  // The ranges in a retained version of each producer that may have had others in the earlier
  // version `known`. They are empty for one that has left. Nothing if `known` is too old to tell.
  std::optional<Coverage> changes(Version known, Version version) const;

 private:
  std::optional<std::string> closing_cursor(std::string_view producer) const;

  const State& state_;
  const BatchBook& plain_;
  const CursorBook& cursors_;
};

}  // namespace tidecp::ledger
