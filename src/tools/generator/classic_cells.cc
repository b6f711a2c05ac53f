#include "tools/generator/classic_cells.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

namespace tidecp::generator {
namespace {

// The dice of a campaign, by use.
enum Use : uint8_t { kHours, kSources, kDestinations, kPhase };

constexpr double kAttendance = 0.92;  // The share of a service's clients that call in an hour.

uint16_t usual_port(uint64_t destination) {
  constexpr std::array<uint16_t, 16> kPorts = {443, 443, 443, 443, 443, 443,  80, 80,
                                               53,  123, 22,  25,  993, 8080, 0,  0};
  Dice dice = Dice(0)[destination];
  const uint16_t port = kPorts[dice.below(kPorts.size())];
  return port != 0 ? port : 1024 + dice.below(65536 - 1024);
}

}  // namespace

ClassicCells::Shuffle::Shuffle(uint64_t size)
    : size(std::max<uint64_t>(size, 1)), stride(size * 618 / 1000) {
  while (std::gcd(stride, this->size) != 1) ++stride;
}

ClassicCells::ClassicCells(const Campaign& campaign, uint64_t hour, uint64_t cells)
    : campaign_(&campaign), dice_(campaign.dice[kHours][hour]), cells_(cells) {
  const uint64_t age = hour - campaign.first_bin;
  const uint64_t life = campaign.end_bin - campaign.first_bin;
  if (is_planted(campaign.kind)) {
    uint64_t callers = campaign.sources.count + campaign.joiners.count * age / life;
    order_ = Shuffle(callers);
    level_ = campaign.level;
    if (campaign.kind == Kind::kService) {
      callers = std::ceil(callers * kAttendance);
      level_ *= daily_level(hour - campaign.lag_hours + 8 + campaign.dice[kPhase].below(7));
    }
    cells_ = std::min(cells, callers * campaign.destinations.count * campaign.ports.size());
    return;
  }
  sources_ = campaign.sources;
  sources_.first += age * campaign.turnover;
  reach_ = divide_up(campaign.destinations.count * (life + age + 1), 2 * life);
  order_ = Shuffle(divide_up(cells, sources_.count));
  layers_ = divide_up(order_.size, divide_up(reach_, 4));
}

// Source by source, so that the part of an hour sent so far is of low rank too.
Flow ClassicCells::planted(uint64_t cell) const {
  const Campaign& campaign = *campaign_;
  const uint64_t width = campaign.destinations.count * campaign.ports.size();
  const uint64_t source = order_(cell / width, dice_);
  const uint32_t slot = cell % width;
  const uint32_t destination = slot / static_cast<uint32_t>(campaign.ports.size());

  double value = level_;
  if (campaign.kind == Kind::kService) {
    const double appetite = campaign.dice[kSources][source].between(0, 1);
    value *= 0.65 + 1.05 * appetite * appetite;
    value *= campaign.dice[kDestinations][destination].between(0.75, 1.25);
  }
  const double jitter = campaign.kind == Kind::kBeacon ? 0.005 : 0.15;
  value *= dice_[cell].between(1 - jitter, 1 + jitter);

  const bool founder = source < campaign.sources.count;
  return {founder ? campaign.sources[source] : campaign.joiners[source - campaign.sources.count],
          campaign.destinations[destination],
          campaign.ports[slot - destination * campaign.ports.size()], count_for(value)};
}

// Each cell of a source draws its destination from a stratum of its own. The strata are disjoint,
// and narrow at the low end, so destinations are skewed and yet never drawn twice.
Flow ClassicCells::noise(uint64_t cell) const {
  const uint64_t source = cell % sources_.count;
  const uint64_t turn = order_(cell / sources_.count, dice_[~source]);
  const uint64_t stratum = turn / layers_;
  const uint64_t strata = divide_up(order_.size, layers_);

  Dice dice = dice_[cell];
  const double u =
      (static_cast<int64_t>(stratum) + dice.between(0, 1)) / static_cast<int64_t>(strata);
  const uint64_t destination =
      stratum + static_cast<int64_t>(u * u * u * static_cast<int64_t>(reach_ - strata));

  return {sources_[source], campaign_->destinations[destination],
          static_cast<uint16_t>(usual_port(destination) + turn % layers_), small_count(dice)};
}

}  // namespace tidecp::generator
