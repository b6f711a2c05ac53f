#pragma once

#include <memory>
#include <vector>

#include "tools/generator/campaign.h"
#include "tools/generator/spec.h"

namespace tidecp::generator {

// Numbers the cells that a campaign makes in one bin. Different numbers give different cells,
// which is what lets a stream count its cells without storing them.
class Cells {
 public:
  virtual ~Cells() = default;
  virtual Flow operator[](uint64_t cell) const = 0;
};

// Which of a lane's entries make new cells.
enum class Order : uint8_t {
  kEven,    // They are evenly spread. Each of the others repeats a random cell made before it.
  kRandom,  // The same, but repeats grow from none at the start, as they do in a shuffled list.
  kInTurn,  // The lane goes round its cells again and again, as a timer does.
};

// Entries that one campaign sends for one bin.
struct Lane {
  const Campaign* campaign = nullptr;
  std::shared_ptr<const Cells> cells;
  uint64_t bin = 0;      // Of the flows. For late ones it is before the bin of sending.
  uint64_t earlier = 0;  // The cells that were sent during earlier bins.
  uint64_t fresh = 0;    // The cells that it adds to those.
  uint64_t entries = 0;
  Order order = Order::kEven;  // With kRandom, at least half of the entries must be fresh.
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
