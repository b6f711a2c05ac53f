#include "intake/known_labels.h"

#include <algorithm>

namespace tidecp::intake {
namespace {

constexpr size_t kMostRemembered = 400'000;  // They stand for 25 million labels, and take 9 MB.

}  // namespace

double KnownLabels::known_share(std::span<const uint64_t> sample, uint64_t window_start) const {
  const auto is_known = [&](uint64_t label) {
    const auto found = last_time_.find(label);
    return found != last_time_.end() && found->second >= window_start;
  };
  return std::ranges::count_if(sample, is_known) / (sample.size() + 1.0);
}

void KnownLabels::note_admitted(std::span<const uint64_t> sample, uint64_t time) {
  if (last_time_.size() > kMostRemembered) last_time_.clear();
  for (const uint64_t label : sample) {
    uint64_t& last = last_time_[label];
    last = std::max(last, time);
  }
}

}  // namespace tidecp::intake
