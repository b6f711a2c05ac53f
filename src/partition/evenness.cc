#include "partition/evenness.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace tidecp::partition {
namespace {

uint32_t bucket_of(double ratio) {
  const double step = ratio <= 2 ? 1 : ratio <= 10 ? 10 : 100;
  return static_cast<uint32_t>(std::ceil(100 * ratio / step - 1e-9) * step);
}

// The expected largest of the workers' counts, over their mean: Blom's estimate for normal
// variables, by Tukey's approximate quantile, with a term for the counts' skew.
double chance(double mean, double workers) {
  const double below = (workers - 0.375) / (workers + 0.25);
  const double z = 4.91 * (std::pow(below, 0.14) - std::pow(1 - below, 0.14));
  const double excess = z * std::sqrt(mean * (1 - 1 / workers)) + std::max(z * z - 1, 0.0) / 6;
  return std::min(1 + excess / mean, workers);
}

double total_of(const Evenness::Histogram& histogram) {
  double total = 0;
  for (const auto& [percent, entries] : histogram) total += entries;
  return total;
}

}  // namespace

void Evenness::add_round(std::span<const uint64_t> entries_by_worker) {
  const uint64_t entries = std::reduce(entries_by_worker.begin(), entries_by_worker.end());
  if (entries == 0) return;
  const double mean = static_cast<double>(entries) / entries_by_worker.size();
  measured[bucket_of(std::ranges::max(entries_by_worker) / mean)] += entries;
  by_chance[bucket_of(chance(mean, entries_by_worker.size()))] += entries;
}

double mean_of(const Evenness::Histogram& histogram) {
  double sum = 0;
  for (const auto& [percent, entries] : histogram) sum += percent / 100.0 * entries;
  return sum / std::max(total_of(histogram), 1.0);
}

double quantile_of(const Evenness::Histogram& histogram, double share) {
  double left = share * total_of(histogram);
  for (const auto& [percent, entries] : histogram) {
    left -= entries;
    if (entries > 0 && left <= 0) return percent / 100.0;
  }
  return 0;
}

}  // namespace tidecp::partition
