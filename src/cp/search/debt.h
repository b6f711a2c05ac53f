#pragma once

// A model's *debt* is the most that a refit could gain over it, by what checks have found.
// journal/gate-bound.md has the argument.

#include "cp/algebra.h"
#include "cp/gate.h"
#include "cp/search_policy.h"
#include "cp/watch.h"

namespace tidecp::cp {

std::vector<double> shares_of(const Summary& summary);  // Each component's, of the energy.

// What a model's figures and its watch say. It borrows the first three. Local.
class Debt {
 public:
  Debt(const Settings& settings, const Summary& summary, const Watch& watch, tensor::Values values)
      : settings_(settings), summary_(summary), watch_(watch), values_(values) {}

  double energy() const;
  double of_rivals() const;  // The part that rivals and suspects could gain over weak components.

  // The accounts once a check has shown that a refit gains no more than `debt` now.
  Accounts cleared(double debt) const;

  // The energy of the best pattern that checks have seen since the last full refresh.
  double best_unsearched() const;
  bool omits_decisive_pattern() const;

  // The watch's `unlisted` with its last probes. It is absent once that could be a pattern which an
  // inventory would list, or if many changes were not probed.
  std::optional<double> unlisted() const;

  double changed_since_sweep() const { return summary_.accounts.now.changed - figures_.swept; }
  double unsearched() const { return watch_.unsearched + changed_since_sweep(); }
  double change_that_owes(double debt) const;  // Until the next sweep, whatever checks find.
  bool calls_for_thorough_search() const;
  bool sweep_pays() const;
  bool is_calm() const;  // Whether the tensor is large, and sweeps have lately gained little.
  bool has_ride() const;

  // Whether the model is of a kind that changes slowly, and whose fit is easy to carry forward.
  bool is_plain() const;
  bool has_kept_shape() const;  // Since the last look.

 private:
  double most_unswept() const;
  double pace() const;
  double of_rows() const;
  double of_lost_fit() const;
  double best_of_probes() const;
  std::vector<Holes> all_holes() const;

  const Settings& settings_;
  const Summary& summary_;
  const Watch& watch_;
  const tensor::Values values_;
  const SearchPolicy& policy_ = *settings_.search;
  const WatchFigures& figures_ = watch_.figures;
  const PerMode grams_ = unflattened(summary_.grams, summary_.ids.size());
  const double allowance_ = allowance(summary_);
};

}  // namespace tidecp::cp
