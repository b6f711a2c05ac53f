#pragma once

#include <string_view>
#include <vector>

#include "tools/generator/dice.h"
#include "tools/generator/hosts.h"

namespace tidecp::generator {

// The first four are planted: each is close to one rank-1 component. The others are noise.
enum class Kind : uint8_t { kService, kPortScan, kHostScan, kBeacon, kHeavyHost, kChatter };

constexpr bool is_planted(Kind kind) { return kind < Kind::kHeavyHost; }
std::string_view kind_name(Kind kind);

// One source of traffic. No two campaigns of a stream share a cell, because each has either its
// sources or its destinations to itself.
struct Campaign {
  Kind kind = Kind::kChatter;
  Dice dice{0};
  uint64_t first_hour = 0;  // It sends from this hour of the stream,
  uint64_t end_hour = 0;    // until this one begins.
  uint64_t lag_hours = 0;   // How old its flows are when they are sent.
  double repeats = 0;       // Entries that hit an old cell, for each that makes a new one.

  Hosts sources;
  Hosts destinations;

  // A planted campaign fills the block of sources, destinations and ports in each hour.
  std::vector<uint16_t> ports;
  double level = 0;  // The typical log1p of an entry's count.
  Hosts joiners;     // Sources that join a service one by one, over its life.

  // Noise touches the block thinly, at ports that depend on the destination.
  uint64_t cells = 0;     // In each hour.
  uint64_t turnover = 0;  // How far the window of sources moves each hour.
};

struct Flow {
  Key src;
  Key dst;
  uint16_t port = 0;
  uint32_t count = 0;
  uint16_t hour = 0;  // Of the stream, which sets it.
};

// Numbers the cells that a campaign makes in one hour. Different numbers give different cells,
// which is what lets a stream count its cells without storing them. Borrows the campaign.
class CampaignHour {
 public:
  // `hour` is that of sending. Noise makes `cells` cells, and a planted campaign at most that.
  CampaignHour(const Campaign& campaign, uint64_t hour, uint64_t cells);

  const Campaign& campaign() const { return *campaign_; }
  uint64_t cells() const { return cells_; }
  Flow operator[](uint64_t cell) const {
    return is_planted(campaign_->kind) ? planted(cell) : noise(cell);
  }

 private:
  // A permutation of the numbers below `size`, which must be below 2^32, that spreads neighbours.
  struct Shuffle {
    Shuffle() = default;
    explicit Shuffle(uint64_t size);
    uint64_t operator()(uint64_t index, Dice dice) const {
      return (index * stride + dice.below(size)) % size;
    }

    uint64_t size = 1;
    uint64_t stride = 1;
  };

  Flow planted(uint64_t cell) const;
  Flow noise(uint64_t cell) const;

  const Campaign* campaign_;
  Dice dice_;
  uint64_t cells_ = 0;
  Shuffle order_;        // Of a block's sources, or of the cells of one source of noise.
  double level_ = 0;     // Planted only.
  Hosts sources_;        // The rest are for noise only.
  uint64_t reach_ = 0;   // Destinations that exist by this hour.
  uint64_t layers_ = 1;  // Ports per destination.
};

}  // namespace tidecp::generator
