#pragma once

#include "tools/generator/script.h"

// The cells of the standard stream's campaigns in one bin. Each class numbers them in a random
// order, and borrows its campaign.

namespace tidecp::generator {

// A service's sources call a random part of its servers. Where it overlaps the next service, the
// values of the two add up.
class ServiceCells : public Cells {
 public:
  // `next` is the service whose overlap this one sends, if there is one.
  ServiceCells(const Campaign& service, const Campaign* next, uint64_t bin, uint64_t hour);

  uint64_t size() const { return size_; }
  Flow operator[](uint64_t cell) const override;

 private:
  const Campaign& service_;
  const Campaign* next_;
  uint64_t bin_;
  Dice dice_;
  Hosts sources_;
  uint64_t size_;
  double level_;
  double next_level_;
};

// Every cell of a block with a count of 1, beginning with number `first`: a scan, a beacon or a
// poller.
class BlockCells : public Cells {
 public:
  BlockCells(const Campaign& campaign, uint64_t bin, uint64_t first)
      : campaign_(campaign), bin_(bin), first_(first) {}

  static uint64_t size(const Campaign& campaign) {
    return campaign.sources.count * campaign.destinations.count * campaign.ports.size();
  }
  Flow operator[](uint64_t cell) const override;

 private:
  const Campaign& campaign_;
  uint64_t bin_;
  uint64_t first_;
};

// The sources share `cells` cells equally. Destinations and ports are skewed and independent.
class NoiseCells : public Cells {
 public:
  NoiseCells(const Campaign& noise, uint64_t bin, uint64_t cells);

  Flow operator[](uint64_t cell) const override;

 private:
  uint16_t port(uint64_t layer, Dice dice) const;

  const Campaign& noise_;
  uint64_t bin_;
  Dice dice_;
  Hosts sources_;
  uint64_t cells_;
  uint64_t layers_;  // The most ports on which a source calls one destination.
  uint64_t strata_;  // The most destinations that a source calls.
};

}  // namespace tidecp::generator
