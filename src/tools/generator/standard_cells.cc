#include "tools/generator/standard_cells.h"

#include <array>

#include "base/error.h"

namespace tidecp::generator {
namespace {

// The dice of a campaign, by use.
enum Use : uint8_t { kBins, kSources, kDestinations, kPhase, kOrder };

// The ports of noise, the most used first. SNMP's is missing, because pollers have it.
constexpr std::array<uint16_t, 48> kCommonPorts = {
    443,  80,   53,   123,  22,   8080, 993,  25,   445,  8443, 3478, 5223, 587,  389,  88,   1194,
    5228, 3389, 853,  995,  465,  143,  110,  21,   23,   135,  139,  500,  4500, 636,  1433, 1883,
    1935, 3128, 3306, 5060, 5222, 5432, 5900, 6379, 6443, 8000, 8888, 9000, 9092, 9200, 9418, 9443};
constexpr uint16_t kFirstHighPort = 32768;
constexpr uint16_t kSidestep =
    10000;  // Added to a common port, it gives one that nothing else has.
constexpr double kHighPortShare = 0.1;

Hosts sources_in(const Campaign& campaign, uint64_t bin) {
  Hosts sources = campaign.sources;
  sources.first += (bin - campaign.first_bin) * campaign.turnover;
  return sources;
}

double level_in(const Campaign& service, uint64_t hour) {
  const double daily = daily_level(hour + 6 + service.dice[kPhase].below(10));
  return service.level * (0.4 + 0.6 * daily) * service.dice[kPhase][hour].between(0.9, 1.1);
}

// A cell's value over its service's level. It is a product, so a service is near rank 1.
double weight(const Campaign& service, uint64_t source_place, uint64_t destination) {
  const double appetite = service.dice[kSources][source_place].between(0, 1);
  return (0.6 + 1.2 * appetite * appetite) *
         service.dice[kDestinations][destination].between(0.7, 1.3);
}

}  // namespace

ServiceCells::ServiceCells(const Campaign& service, const Campaign* next, uint64_t bin,
                           uint64_t hour)
    : service_(service),
      next_(next),
      bin_(bin),
      dice_(service.dice[kBins][bin]),
      sources_(sources_in(service, bin)),
      size_(BlockCells::size(service) - service.overlap.sources * service.overlap.destinations),
      level_(level_in(service, hour)),
      next_level_(next != nullptr ? level_in(*next, hour) : 0) {}

Flow ServiceCells::operator[](uint64_t cell) const {
  // The block lacks a corner, so its first sources have fewer destinations.
  const Overlap& corner = service_.overlap;
  const uint64_t wide = service_.destinations.count;
  const uint64_t narrow = wide - corner.destinations;
  const uint64_t slot = permute(cell, size_, Dice(dice_).bits());
  const bool beside = slot < corner.sources * narrow;
  const uint64_t number = beside ? slot : slot + corner.sources * corner.destinations;
  const uint64_t width = beside ? narrow : wide;
  const uint64_t source = number / width;
  const uint64_t destination = wide - width + number % width;

  const uint64_t place = sources_.place(source);
  double value = level_ * weight(service_, place, destination);
  if (next_ != nullptr && source + next_->overlap.sources >= sources_.count &&
      destination + next_->overlap.destinations >= wide) {
    value += next_level_ * weight(*next_, place, destination + next_->overlap.destinations - wide);
  }
  return {sources_.at(source, bin_), service_.destinations.at(destination, bin_),
          service_.ports.front(), count_for(value * dice_[cell].between(0.75, 1.25))};
}

Flow BlockCells::operator[](uint64_t cell) const {
  const uint64_t slot = permute(first_ + cell, size(campaign_), campaign_.dice[kOrder].bits());
  const uint64_t pair = slot / campaign_.ports.size();
  return {campaign_.sources.at(pair / campaign_.destinations.count, bin_),
          campaign_.destinations.at(pair % campaign_.destinations.count, bin_),
          campaign_.ports[slot % campaign_.ports.size()], 1};
}

NoiseCells::NoiseCells(const Campaign& noise, uint64_t bin, uint64_t cells)
    : noise_(noise),
      bin_(bin),
      dice_(noise.dice[kBins][bin]),
      sources_(sources_in(noise, bin)),
      cells_(cells) {
  const uint64_t turns = divide_up(std::max<uint64_t>(cells, 1), sources_.count);
  layers_ = divide_up(turns, divide_up(noise.destinations.count, 2));
  strata_ = divide_up(turns, layers_);
  check(layers_ <= kFirstHighPort, "noise has a port for each of its cells");
}

// With the same dice, each layer gets another port.
uint16_t NoiseCells::port(uint64_t layer, Dice dice) const {
  if (layers_ == 1 && dice.between(0, 1) < kHighPortShare) {
    return kFirstHighPort + dice.below(kFirstHighPort);
  }
  const double u = dice.between(0, 1);
  uint64_t index = static_cast<int>(u * u * u * u * kCommonPorts.size()) + layer;
  const uint64_t choices = std::max<uint64_t>(layers_, kCommonPorts.size());
  if (index >= choices) index -= choices;
  return index < kCommonPorts.size() ? kCommonPorts[index] : kFirstHighPort + index;
}

// Each cell of a source draws its destination from a stratum of its own. The strata are disjoint,
// and narrow at the low end, so destinations are skewed and yet never drawn twice.
Flow NoiseCells::operator[](uint64_t cell) const {
  const uint64_t slot = permute(cell, cells_, Dice(dice_).bits());
  const uint64_t source = slot % sources_.count;
  const uint64_t turn = slot / sources_.count;
  Dice own = dice_[~source];
  uint64_t stratum = turn / layers_ + own.below(strata_);
  if (stratum >= strata_) stratum -= strata_;

  Dice dice = dice_[cell];
  const double u =
      (static_cast<int64_t>(stratum) + dice.between(0, 1)) / static_cast<int64_t>(strata_);
  const auto spare = static_cast<int64_t>(noise_.destinations.count - strata_);
  const uint64_t destination = stratum + static_cast<int64_t>(u * u * u * spare);

  uint16_t number = port(turn % layers_, own[stratum]);
  if (noise_.served && destination / 2 < noise_.served->size() && destination % 2 == 1 &&
      (*noise_.served)[destination / 2] == number) {
    number += kSidestep;
  }
  return {sources_.at(source, bin_), noise_.destinations.at(destination, bin_), number,
          small_count(dice)};
}

}  // namespace tidecp::generator
