#pragma once

#include "tools/generator/script.h"

namespace tidecp::generator {

// The cells of a campaign of the classic stream in one hour. Borrows the campaign.
class ClassicCells : public Cells {
 public:
  // `hour` is that of sending. Noise makes `cells` cells, and a planted campaign at most that.
  ClassicCells(const Campaign& campaign, uint64_t hour, uint64_t cells);

  uint64_t cells() const { return cells_; }
  Flow operator[](uint64_t cell) const override {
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
