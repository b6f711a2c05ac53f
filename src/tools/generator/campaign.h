#pragma once

#include <algorithm>
#include <memory>
#include <string_view>
#include <vector>

#include "tools/generator/dice.h"
#include "tools/generator/hosts.h"

namespace tidecp::generator {

// The first eight are planted: each fills a block of sources, destinations and ports. The others
// are noise.
enum class Kind : uint8_t {
  kService,
  kPortScan,
  kHostScan,
  kBeacon,
  kDistributedScan,
  kPoller,
  kOtherAttack,  // No rule describes it.
  kNovelty,      // It is new, and harmless.
  kProxy,
  kHeavyHost,
  kChatter,
};

constexpr bool is_planted(Kind kind) { return kind < Kind::kProxy; }
std::string_view kind_name(Kind kind);

// Where two services overlap: the last hosts of one are the first of the next.
struct Overlap {
  uint64_t sources = 0;
  uint64_t destinations = 0;
};

struct Flow {
  Key src;
  Key dst;
  uint16_t port = 0;
  uint32_t count = 0;
  uint32_t bin = 0;  // Of the stream, which sets it.
};

// One source of traffic. Each cell of a stream is sent by just one campaign.
struct Campaign {
  Kind kind = Kind::kChatter;
  std::string_view name;  // Tells the attacks and pollers of one kind apart.
  Dice dice{0};
  uint64_t first_bin = 0;  // It sends from this bin of the stream,
  uint64_t end_bin = 0;    // until this one begins.
  double repeats = 0;      // Entries that hit an old cell, for each that makes a new one.

  Hosts sources;
  Hosts destinations;
  uint64_t turnover = 0;  // How far the window of sources moves with each bin.

  // Of planted campaigns.
  std::vector<uint16_t> ports;
  double level = 0;  // The typical log1p of an entry's count.

  // Of noise, which touches its block thinly.
  uint64_t cells = 0;  // In each bin.

  // Only in the standard stream.
  double density = 1;   // The share of a service's block that it fills in a bin.
  Overlap overlap;      // With the campaign before it, which sends those cells for both.
  uint64_t period = 0;  // The seconds between the calls of a beacon or a poller,
  double jitter = 0;    // and by what share of that they vary.
  // The port on which each server is called by planted campaigns, and so never by noise. Servers
  // have the odd places among the destinations.
  std::shared_ptr<const std::vector<uint16_t>> served;

  // Only in the scenario `hunt`: all that it sends in a bin, with one entry for each cell.
  using Listing = std::vector<Flow> (*)(const Campaign& campaign, uint64_t bin);
  Listing listing = nullptr;

  // Only in the classic stream.
  uint64_t lag_hours = 0;  // How old its flows are when they are sent.
  Hosts joiners;           // Sources that join a service one by one, over its life.

  bool is_active(uint64_t bin) const { return first_bin <= bin && bin < end_bin; }
};

// How busy a service is at this hour of its day. The mean is about 1.
double daily_level(uint64_t hour);

// The count whose log1p is nearest to `value`.
uint32_t count_for(double value);

// The count of an entry of noise.
uint32_t small_count(Dice& dice);

constexpr uint64_t divide_up(uint64_t a, uint64_t b) { return (a + b - 1) / b; }
constexpr uint64_t at_least_one(double amount) { return std::max(1.0, amount); }

}  // namespace tidecp::generator
