#include "engine/balance/speed_watch.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

FILE_RUNS_LOCKED

namespace tidecp::engine {
namespace {

// Storing a round takes about as long as so many entries would, beside its own. Without that, a
// worker would look slower for having a small share.
constexpr double kEntriesForRound = 4000;

}  // namespace

void SpeedWatch::note(std::span<const Tally> tallies) {
  if (attempt_.heirs->size() == 1 || attempt_.state().roster.protocol() < kLevel9 ||
      attempt_.site.options.strategy == partition::Strategy::kNaive ||
      std::ranges::none_of(tallies, &Tally::arrived)) {
    return;
  }
  std::vector<partition::Effort> efforts;
  std::vector<partition::Holding> holdings;
  for (size_t seat = 0; seat < tallies.size(); ++seat) {
    if (!std::ranges::binary_search(*attempt_.heirs, (*attempt_.workers)[seat])) continue;
    const Tally& tally = tallies[seat];
    efforts.push_back(tally.arrived > 0
                          ? partition::Effort{tally.arrived + kEntriesForRound, tally.applying}
                          : partition::Effort());
    holdings.push_back(
        {tally.load.stored, tally.fullness, std::max(tally.load.stored - tally.unsealed, 0.0)});
  }
  if (const auto sums = applying_.add(efforts)) weigh(*sums, holdings);
}

void SpeedWatch::weigh(std::span<const partition::Effort> efforts,
                       std::span<const partition::Holding> holdings) {
  const partition::Weights& present = attempt_.state().weights.current;
  if (!speeds_) speeds_.emplace(*attempt_.heirs, present);
  if (spdlog::should_log(spdlog::level::debug)) {
    const auto cost = [](partition::Effort it) { return it.time.count() / std::max(it.work, 1.0); };
    spdlog::debug(
        "for {:.0f} units of work, each took the workers {:.0f} ns, and the fullest is at {:.2f}",
        efforts[0].work, fmt::join(efforts | std::views::transform(cost), " "),
        std::ranges::max(holdings, {}, &partition::Holding::fullness).fullness);
  }
  const std::optional<partition::Weights> next = speeds_->note(efforts, holdings, present);
  if (!next) return;
  try {
    attempt_.site.ledger.propose(ledger::Reweigh{*next});
  } catch (const Error& error) {
    return spdlog::debug("could not record the workers' weights: {}", error.what());
  }
  next->percent.empty()
      ? spdlog::info("the nodes are about equally fast, so their shares become even")
      : spdlog::info("shares now follow the nodes' speeds, in percent of an even one: {}",
                     next->percent);
}

}  // namespace tidecp::engine
