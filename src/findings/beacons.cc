#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "findings/column.h"
#include "findings/rules.h"

namespace tidecp::findings {
namespace {

using flows::kDst;
using flows::kPort;
using flows::kSrc;

constexpr size_t kLeastBins = 4;
constexpr double kLeastLevel = 0.5;  // One flow in a bin is 0.69.
constexpr double kLeastDuty = 0.75;
constexpr double kMostWobble = 0.2;
constexpr double kLeastTargetStrength = 0.4;

// A source's series in the model is shared with the other sources of its components, so each
// client of a busy service looks steadier than it is. A crowd must be alike, and keep time better.
constexpr ptrdiff_t kCrowd = 10;  // Sources at least half as strong as the one examined.
constexpr double kLeastCrowdEvenness = 0.85;
constexpr double kMostCrowdWobble = 0.03;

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

std::optional<Finding> examine(const Model& model, const Traffic& traffic,
                               const Component& component, const Group& src, const Group& dst,
                               const Group& port) {
  const auto is_peer = [&](const Loading& it) { return std::abs(it.value) >= src.strength / 2; };
  const bool crowd = std::ranges::count_if(component.top[kSrc], is_peer) >= kCrowd;
  if (crowd && spread_of(component.top[kSrc]).evenness < kLeastCrowdEvenness) return std::nullopt;
  const std::optional<Rhythm> rhythm =
      rhythm_of(model, traffic.levels(src.keys.front(), dst.keys.front(), port.keys.front()));
  if (!rhythm || rhythm->level < kLeastLevel || rhythm->duty < kLeastDuty ||
      rhythm->wobble > (crowd ? kMostCrowdWobble : kMostWobble)) {
    return std::nullopt;
  }
  const auto bins = static_cast<double>(rhythm->hours.size());
  const double steadiness = rhythm->duty * (1 - 2 * rhythm->wobble);
  const double evidence = bins / (bins + 2) * rhythm->level / (rhythm->level + 0.25);
  return Finding{.kind = Kind::kBeacon,
                 .component = component.id,
                 .components = {component.id},
                 .score = steadiness * evidence * (crowd ? 0.7 : 1),
                 .reason = describe(model, *rhythm),
                 .src = src.keys,
                 .dst = dst.keys,
                 .port = port.keys,
                 .hours = rhythm->hours};
}

std::vector<Group> targets_of(std::span<const Loading> top) {
  std::vector<Group> groups = groups_of(top);
  std::erase_if(groups, [](const Group& group) { return group.strength < kLeastTargetStrength; });
  return groups;
}

}  // namespace

// Several components may point at one beacon, and the one that holds most of it is named.
std::vector<Finding> find_beacons(const Model& model, const Traffic& traffic) {
  std::map<std::array<Key, 3>, std::pair<double, Finding>> beacons;
  for (const Component& component : model.components) {
    const std::vector<Group> sources = groups_of(component.top[kSrc]);
    for (const Group& dst : targets_of(component.top[kDst])) {
      for (const Group& port : targets_of(component.top[kPort])) {
        for (const Group& src : sources) {
          std::optional<Finding> finding = examine(model, traffic, component, src, dst, port);
          if (!finding) continue;
          using std::ranges::min;
          auto& [most, best] = beacons[{min(src.keys), min(dst.keys), min(port.keys)}];
          const double held =
              std::abs(component.weight) * src.strength * dst.strength * port.strength;
          if (held < most) continue;
          most = held;
          best = *std::move(finding);
        }
      }
    }
  }
  std::vector<Finding> findings;
  findings.reserve(beacons.size());
  for (auto& [cell, beacon] : beacons) findings.push_back(std::move(beacon.second));
  return findings;
}

}  // namespace tidecp::findings
