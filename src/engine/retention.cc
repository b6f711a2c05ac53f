#include "engine/retention.h"

#include <ranges>

namespace tidecp::engine {
namespace {

constexpr int64_t kLeastCells = 10;
constexpr double kLeastShareOfMeanBin = 0.01;

}  // namespace

std::optional<Key> choose_window(const std::map<Key, int64_t>& nonzeros_by_time, uint64_t bins,
                                 const flows::Schema& schema, int64_t wall_seconds) {
  const uint64_t width = std::max<uint64_t>(schema.bin_seconds(), 1);
  double total = 0;
  for (const auto& [time, nonzeros] : nonzeros_by_time) total += nonzeros;
  const double enough =
      std::max<double>(kLeastCells, kLeastShareOfMeanBin * total / nonzeros_by_time.size());
  for (const auto& [time, nonzeros] : std::views::reverse(nonzeros_by_time)) {
    const bool ahead = schema.is_flows() && time.low > wall_seconds + width;
    if (ahead || nonzeros < enough) continue;
    if (time.low / width < bins) break;
    return Key{time.high, time.low - (bins - 1) * width};
  }
  return std::nullopt;
}

std::optional<std::pair<Key, bool>> later_window(const Attempt& attempt, Team& team, uint64_t bins,
                                                 const Share& share) {
  std::map<Key, int64_t> by_time;
  for (const auto& part : team.gather(share.store.nonzeros_by_time())) {
    for (const auto& [time, nonzeros] : part) by_time[time] += nonzeros;
  }
  const int64_t wall_seconds = locked(attempt.env(), [&] { return attempt.env().wall_seconds(); });
  const auto chosen = choose_window(by_time, bins, attempt.settings.schema, wall_seconds);
  const auto [start, drops] =
      team.agree(std::pair(chosen, chosen && by_time.begin()->first < *chosen));
  if (start <= share.window_start) return std::nullopt;
  return std::pair(*start, drops);
}

void Expiry::apply(Share& share) {
  share.window_start = start_;
  trimmings_ = share.store.drop_before(start_, trimmings_);
  share.model.rows = share.model.rows.without_before(share.store.modes() - 1, start_);
  share.model = cp::distrust(share.model);
  share.settling = {};
}

tensor::Cells Expiry::kept(const tensor::Cells& changes) const {
  const int time = changes.modes() - 1;
  const tensor::Labels& bins = changes.labels(time);
  return changes.filter(
      [&](const tensor::Block& block, size_t i) { return bins[block.index[time][i]] >= start_; });
}

std::optional<uint64_t> WindowSchedule::take_check() {
  const ledger::State& state = attempt_.state();
  const uint64_t bins = state.retained_bins;
  if (bins == 0 || state.latest() == nullptr || attempt_.env().now() < next_) return std::nullopt;
  const uint64_t width = std::max<uint64_t>(attempt_.settings.schema.bin_seconds(), 1);
  const Key start = state.latest()->figures.window_start.value_or(Key());
  const bool passed = newest_time_ > start && (newest_time_.low - start.low) / width >= bins;
  if (bins == checked_bins_ && !passed) return std::nullopt;
  next_ = attempt_.env().now() + 2s;
  newest_time_ = {};
  return checked_bins_ = bins;
}

}  // namespace tidecp::engine
