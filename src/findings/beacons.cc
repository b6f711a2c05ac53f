#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "findings/column.h"
#include "findings/rules.h"

namespace tidecp::findings {
namespace {

constexpr double kLeastTargetStrength = 0.3;  // A destination's loading times a port's.
constexpr size_t kMostFindingsPerTarget = 8;

constexpr size_t kLeastBins = 4;
constexpr double kLeastLevel = 0.5;  // One flow in a bin is 0.69.
constexpr double kLeastDuty = 0.75;
constexpr double kMostWobble = 0.2;

// A source's series in the model is shared with the other sources of its components, so each
// client of a busy service looks steadier than it is. A crowd must be alike, and keep far better
// time.
constexpr ptrdiff_t kCrowd = 10;  // Callers at least half as strong as the one examined.
constexpr double kLeastCrowdLikeness = 0.85;  // Of its median caller to its strongest.
constexpr size_t kLeastCrowdBins = 6;
constexpr double kMostCrowdWobble = 0.015;

struct Rhythm {
  std::vector<Key> hours;  // The active ones.
  double level = 0;        // Their median.
  double wobble = 0;       // Three quarters of them are within this share of the level.
  double duty = 0;         // Their share of the bins from the first of them to the last.
};

double quantile(std::vector<double> values, double share) {
  const auto at = values.begin() + static_cast<ptrdiff_t>(share * (values.size() - 1));
  std::ranges::nth_element(values, at);
  return *at;
}

std::optional<Rhythm> rhythm_of(const Model& model, const std::vector<double>& levels) {
  if (levels.size() < kLeastBins) return std::nullopt;
  // Not the peak, so that a burst does not make the ordinary bins look idle.
  std::vector<double> sorted = levels;
  std::ranges::sort(sorted, std::greater());
  const double high = sorted[kLeastBins - 1];
  if (high < kLeastLevel) return std::nullopt;

  Rhythm rhythm;
  std::vector<double> active;
  size_t first = 0;
  for (size_t hour = 0; hour < levels.size(); ++hour) {
    if (levels[hour] < high / 2) continue;
    if (active.empty()) first = hour;
    active.push_back(levels[hour]);
    rhythm.hours.push_back(model.hours[hour]);
    rhythm.duty = static_cast<double>(active.size()) / static_cast<double>(hour - first + 1);
  }
  rhythm.level = quantile(active, 0.5);
  for (double& level : active) level = std::abs(level / rhythm.level - 1);
  rhythm.wobble = quantile(active, 0.75);
  return rhythm;
}

std::string describe(const Model& model, const Rhythm& rhythm) {
  const std::string span = span_of(rhythm.hours.size(), model.bin_seconds);
  if (model.values == tensor::Values::kBinary) return fmt::format("Called steadily for {}.", span);
  return fmt::format("Called steadily for {}, with {} in each.", span,
                     about(std::expm1(rhythm.level), "flow"));
}

bool is_steady(const Rhythm& rhythm, bool crowd) {
  if (rhythm.level < kLeastLevel || rhythm.duty < kLeastDuty) return false;
  if (!crowd) return rhythm.wobble <= kMostWobble;
  return rhythm.wobble <= kMostCrowdWobble && rhythm.hours.size() >= kLeastCrowdBins;
}

double score_of(const Rhythm& rhythm, bool crowd) {
  const auto bins = static_cast<double>(rhythm.hours.size());
  const double steadiness = rhythm.duty * (1 - 2 * rhythm.wobble);
  const double evidence = bins / (bins + 2) * rhythm.level / (rhythm.level + 0.25);
  return steadiness * evidence * (crowd ? 0.8 : 1);
}

// Sources that keep the same hours at a like level are one finding.
std::vector<Finding> examine(const Model& model, const Traffic& traffic, Key dst, Key port) {
  const std::vector<Traffic::Caller> callers = traffic.callers(dst, port, kTopLabels);
  std::vector<Finding> findings;
  std::vector<double> levels;
  for (const Traffic::Caller& caller : callers) {
    const auto is_peer = [&](const Traffic::Caller& it) { return it.norm >= caller.norm / 2; };
    const ptrdiff_t peers = std::ranges::count_if(callers, is_peer);
    const bool crowd = peers >= kCrowd;
    if (crowd && callers[peers / 2].norm < kLeastCrowdLikeness * callers.front().norm) break;
    const std::optional<Rhythm> rhythm = rhythm_of(model, caller.levels);
    if (!rhythm || !is_steady(*rhythm, crowd)) continue;
    if (!findings.empty() && findings.back().hours == rhythm->hours &&
        rhythm->level >= kAlike * levels.back()) {
      findings.back().src.push_back(caller.source);
      continue;
    }
    if (findings.size() == kMostFindingsPerTarget) break;
    const uint64_t component = model.components[caller.column].id;
    levels.push_back(rhythm->level);
    findings.push_back({.kind = Kind::kBeacon,
                        .component = component,
                        .components = {component},
                        .score = score_of(*rhythm, crowd),
                        .reason = describe(model, *rhythm),
                        .src = {caller.source},
                        .dst = {dst},
                        .port = {port},
                        .hours = rhythm->hours});
  }
  return findings;
}

}  // namespace

std::vector<Finding> find_beacons(const Model& model, const Traffic& traffic) {
  std::set<std::pair<Key, Key>> targets;
  for (const Component& component : traffic.net_components()) {
    for (const Loading& dst : component.top[flows::kDst]) {
      for (const Loading& port : component.top[flows::kPort]) {
        if (std::abs(dst.value * port.value) < kLeastTargetStrength) break;
        targets.emplace(dst.key, port.key);
      }
    }
  }
  std::vector<Finding> findings;
  for (const auto& [dst, port] : targets) {
    std::ranges::move(examine(model, traffic, dst, port), std::back_inserter(findings));
  }
  return findings;
}

}  // namespace tidecp::findings
