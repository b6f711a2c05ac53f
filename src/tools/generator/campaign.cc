#include "tools/generator/campaign.h"

#include <algorithm>
#include <array>
#include <cmath>

namespace tidecp::generator {

std::string_view kind_name(Kind kind) {
  constexpr std::array<std::string_view, 11> kNames = {
      "service",      "port_scan", "host_scan", "beacon",     "distributed_scan", "poller",
      "other_attack", "novelty",   "proxy",     "heavy_host", "chatter"};
  return kNames.at(static_cast<size_t>(kind));
}

double daily_level(uint64_t hour) {
  static constexpr std::array<double, 24> kDiurnal = {
      0.62, 0.58, 0.55, 0.55, 0.58, 0.65, 0.78, 0.95, 1.12, 1.24, 1.30, 1.30,
      1.24, 1.28, 1.30, 1.26, 1.18, 1.06, 0.95, 0.88, 0.82, 0.76, 0.70, 0.65};
  return kDiurnal[hour % kDiurnal.size()];
}

uint32_t count_for(double value) {
  constexpr int kSteps = 16;
  static const auto counts = [] {
    std::array<uint32_t, 10 * kSteps> table{};
    for (size_t i = 0; i < table.size(); ++i) {
      table[i] = std::max(1L, std::lround(std::expm1((i + 0.5) / kSteps)));
    }
    return table;
  }();
  return counts[std::min<int>(value * kSteps, counts.size() - 1)];
}

uint32_t small_count(Dice& dice) {
  static constexpr std::array<uint8_t, 16> kCounts = {1, 1, 1, 1, 1, 1, 1, 1,
                                                      1, 1, 1, 2, 2, 2, 3, 6};
  return kCounts[dice.below(kCounts.size())];
}

}  // namespace tidecp::generator
