#include "findings/components.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>

namespace tidecp::findings {
namespace {

// A label belongs to a column if it has this share of the column's peak.
constexpr float kLeastShareOfPeak = 0.25F;

// The mode that a scan ranges over has no label with more than this share of the column's energy.
constexpr float kMostEnergyOfWidePeak = 0.25F;

struct Column {
  absl::flat_hash_map<Key, float> members;
  float peak = 0;

  explicit Column(std::span<const std::pair<Key, float>> top) {
    if (!top.empty()) peak = std::abs(top.front().second);
    for (const auto& [key, value] : top) {
      if (std::abs(value) >= kLeastShareOfPeak * peak) members[key] = value;
    }
  }

  // The share of the column's energy that these labels hold.
  float energy_of(std::span<const Key> keys) const {
    float energy = 0;
    for (const Key key : keys) {
      if (const auto it = members.find(key); it != members.end()) energy += it->second * it->second;
    }
    return energy;
  }

  float wide() const { return peak * peak <= kMostEnergyOfWidePeak ? 1 : 0; }
};

}  // namespace

void attribute(std::span<Finding> findings, std::span<const Component> components) {
  std::vector<std::vector<std::pair<float, uint64_t>>> matches(findings.size());
  for (const Component& component : components) {
    const Column src(component.top[flows::kSrc]);
    const Column dst(component.top[flows::kDst]);
    const Column port(component.top[flows::kPort]);
    for (size_t i = 0; i < findings.size(); ++i) {
      const Finding& it = findings[i];
      float match = src.energy_of(it.src);
      if (match == 0) continue;
      match *= it.kind == Kind::kHostScan ? dst.wide() : dst.energy_of(it.dst);
      match *= it.kind == Kind::kPortScan ? port.wide() : port.energy_of(it.port);
      if (match > 0) matches[i].emplace_back(-match, component.id);
    }
  }
  for (size_t i = 0; i < findings.size(); ++i) {
    std::ranges::sort(matches[i]);
    findings[i].components.clear();
    for (const auto& [match, id] : matches[i]) findings[i].components.push_back(id);
  }
}

}  // namespace tidecp::findings
