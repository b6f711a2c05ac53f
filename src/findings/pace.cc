#include "findings/pace.h"

#include <absl/container/inlined_vector.h>

#include <cmath>

#include "findings/policy.h"

namespace tidecp::findings {
namespace {

// Nothing if the fibre does not keep a pace, with however few flows.
std::optional<Caller> pace_of(const Fibre& fibre, const tensor::Labels& bins) {
  Caller caller{.flows = fibre.flows(), .first_bin = ~uint64_t{0}};
  absl::InlinedVector<double, 32> counts;
  for (const Fibre::Cell& cell : fibre.cells) {
    counts.push_back(cell.flows);
    caller.first_bin = std::min(caller.first_bin, bins[cell.bin].low);
    caller.last_bin = std::max(caller.last_bin, bins[cell.bin].low);
  }

  std::ranges::nth_element(counts, counts.begin() + counts.size() / 2);
  const double level = counts[counts.size() / 2];
  const double tolerance = kPolicy.steady_tolerance * level + (level >= 4 ? 1 : 0);
  size_t judged = counts.size();
  double distance = 0;
  for (const Fibre::Cell& cell : fibre.cells) {
    if (std::abs(cell.flows - level) <= tolerance) {
      ++caller.steady_bins;
      distance += std::abs(cell.flows - level);
    } else if (cell.flows < level && bins[cell.bin].low == caller.last_bin) {
      --judged;  // It may still be filling.
    }
  }
  if (caller.steady_bins < kPolicy.steady_bins ||
      caller.steady_bins < kPolicy.steady_share * judged) {
    return std::nullopt;
  }
  caller.level = static_cast<float>(level);
  caller.wobble = static_cast<float>(distance / caller.steady_bins / level);
  return caller;
}

}  // namespace

std::optional<Caller> steadiness(const Fibre& fibre, const tensor::Labels& bins) {
  if (fibre.cells.size() < kPolicy.steady_bins || fibre.flows() < kPolicy.steady_flows)
    return std::nullopt;
  return pace_of(fibre, bins);
}

bool is_lasting(const Caller& caller) { return caller.steady_bins >= kPolicy.popular_target_bins; }

bool is_probe(const Fibre& fibre, Key port, const tensor::Labels& bins, uint64_t retained_bins) {
  if (fibre.flows() > kPolicy.most_flows_per_cell * fibre.cells.size()) return false;
  if (!kPolicy.is_monitoring(port)) return true;
  const std::optional<Caller> caller = pace_of(fibre, bins);
  return !caller || caller->steady_bins < kPolicy.polled_bins_of(retained_bins) ||
         caller->level < kPolicy.polls_in_bin;
}

}  // namespace tidecp::findings
