#pragma once

#include <algorithm>
#include <ranges>

#include "cluster/ledger/book.h"
#include "partition/weights.h"

namespace tidecp::ledger {

// The root has measured the workers' speeds, and their shares should follow these weights.
struct Reweigh {
  partition::Weights weights;
};

// The weights outlast attempts and restarts, since finding them again would move many cells twice.
struct WeightBook {
  static constexpr Section kSection{.name = "weights", .level = kLevel9};

  partition::Weights current;

  void apply(const Entry& /*entry*/, const Reweigh& next) {
    if (are_valid(next.weights)) current = next.weights;
  }

  Flaw flaw(const State& /*state*/) const { return are_valid(current) ? "" : "no weight is 0"; }

 private:
  static bool are_valid(const partition::Weights& weights) {
    return std::ranges::count(std::views::values(weights.percent), 0) == 0;
  }
};

}  // namespace tidecp::ledger
