#pragma once

#include <memory>
#include <vector>

#include "tools/generator/campaign.h"
#include "tools/generator/spec.h"

namespace tidecp::generator {

struct Flow {
  Key src;
  Key dst;
  uint16_t port = 0;
  uint32_t count = 0;
  uint32_t bin = 0;  // Of the stream, which sets it.
};

// Numbers the cells that a campaign makes in one bin. Different numbers give different cells,
// which is what lets a stream count its cells without storing them.
class Cells {
 public:
  virtual ~Cells() = default;
  virtual Flow operator[](uint64_t cell) const = 0;
};

// Entries that one campaign sends for one bin. Those that make new cells are evenly spread, and
// each of the others repeats a random one made before it.
struct Lane {
  const Campaign* campaign = nullptr;
  std::shared_ptr<const Cells> cells;
  uint64_t bin = 0;      // Of the flows. For late ones it is before the bin of sending.
  uint64_t earlier = 0;  // The cells that were sent during earlier bins.
  uint64_t fresh = 0;    // The cells that it adds to those.
  uint64_t entries = 0;
  bool in_turn = false;  // It goes round its cells in order instead, as a timer does.
};

// Says what a stream sends during each bin. Immutable and thread-safe.
class Script {
 public:
  virtual ~Script() = default;
  virtual const std::vector<Campaign>& campaigns() const = 0;

  // Their entries add up to the bin's share. They borrow the campaigns.
  virtual std::vector<Lane> lanes(uint64_t bin) const = 0;
};

std::unique_ptr<Script> standard_script(const Spec& spec);
std::unique_ptr<Script> classic_script(const Spec& spec);

}  // namespace tidecp::generator
