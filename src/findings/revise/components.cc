#include "findings/revise/components.h"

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

struct Pattern {
  uint64_t id;
  Column src, dst, port;

  // Zero if it does not show the finding.
  float match(const Finding& it) const {
    const bool is_distributed = it.kind == Kind::kDistributedScan;
    const bool has_many_hosts =
        is_distributed ? it.target.is_network() : it.kind == Kind::kHostScan;
    const bool has_many_ports = is_distributed ? !has_many_hosts : it.kind == Kind::kPortScan;
    return src.energy_of(it.src) * (has_many_hosts ? dst.wide() : dst.energy_of(it.dst)) *
           (has_many_ports ? port.wide() : port.energy_of(it.port));
  }
};

}  // namespace

void attribute(std::span<Packed> findings, std::span<const Component> components) {
  std::vector<Pattern> patterns;
  std::vector<Key> members;
  for (const auto& [id, top] : components) {
    patterns.push_back(
        {id, Column(top[flows::kSrc]), Column(top[flows::kDst]), Column(top[flows::kPort])});
    for (const auto& [source, value] : patterns.back().src.members) members.push_back(source);
  }
  const Networks sources = Networks::of({}, members);
  for (Packed& packed : findings) {
    if (!packed.has_source_among(sources)) continue;
    Finding finding = packed.unpack();
    std::vector<std::pair<float, uint64_t>> matches;
    for (const Pattern& pattern : patterns) {
      if (const float match = pattern.match(finding); match > 0)
        matches.emplace_back(-match, pattern.id);
    }
    std::ranges::sort(matches);
    finding.components.clear();
    for (const auto& [match, id] : matches) finding.components.push_back(id);
    packed = Packed::of(finding);
  }
}

}  // namespace tidecp::findings
