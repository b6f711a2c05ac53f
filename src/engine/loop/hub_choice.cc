#include "engine/loop/hub_choice.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

namespace tidecp::engine {
namespace {

constexpr int kRoundsRemembered = 16;
constexpr int kWaitsOfHub = 12;  // In a round.

// A hub is replaced if it takes so many times as long as another would, and so much longer. One
// that is prompter than the median worker stays, since the best of a group is partly luck.
constexpr double kSlowness = 2;
constexpr double kLeastGainSeconds = 0.002;

}  // namespace

// Neither figure grows when a worker becomes a hub, so the choice does not swing.
void HubChoice::note_round(std::span<const Tally> by_seat) {
  constexpr double kKept = 1 - 1.0 / kRoundsRemembered;
  records_.resize(by_seat.size());
  for (size_t seat = 0; seat < by_seat.size(); ++seat) {
    const Tally& tally = by_seat[seat];
    auto& [seconds, entries] = records_[seat];
    seconds = kKept * seconds + to_seconds(tally.applying + kWaitsOfHub * tally.waking);
    entries = kKept * entries + tally.arrived;
  }
  rounds_ = kKept * rounds_ + 1;
  rest_ = std::max(rest_ - 1, 0);
}

std::vector<size_t> HubChoice::improve(const net::Hubs& hubs) {
  if (rest_ > 0) return {};
  double usual_entries = 0;
  for (const Record& record : records_) usual_entries += record.entries / records_.size();
  // A worker with a small share has little to do, and may have got it for being slow.
  const auto delay = [&](size_t seat) {
    const auto [seconds, entries] = records_[seat];
    return seconds / rounds_ * std::max((usual_entries + 1) / (entries + 1), 1.0);
  };
  std::vector<double> delays(records_.size());
  for (size_t seat = 0; seat < delays.size(); ++seat) delays[seat] = delay(seat);
  std::ranges::sort(delays);
  const double usual = delays[delays.size() / 2];
  std::vector<size_t> seats = hubs.seats();
  for (size_t& hub : seats) {
    std::vector<size_t> others = hubs.served_by(hub);
    if (hub != 0) std::erase(others, 0);  // The root has enough to do.
    const size_t best = std::ranges::min(others, {}, delay);
    if (delay(hub) > std::max(kSlowness * delay(best) + kLeastGainSeconds, usual)) hub = best;
  }
  if (seats == hubs.seats()) return {};
  rest_ = kRoundsRemembered;
  spdlog::debug("the hubs are now the seats {}", fmt::join(seats, ", "));
  return seats;
}

}  // namespace tidecp::engine
