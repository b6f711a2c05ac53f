#pragma once

#include <vector>

#include "tensor/adder.h"
#include "tensor/piece.h"

namespace tidecp::tensor {

// Carries cells to the lanes that own their rows in one mode. All lanes may send at once, and then
// all may take delivery at once.
class Post {
 public:
  Post(size_t lanes, int mode) : lanes_(lanes), mode_(mode), boxes_(lanes * lanes) {}

  size_t lanes() const { return lanes_; }

  // Room for about this many cells from each lane.
  void reserve(size_t cells);

  void send(size_t from, const Block& block, const Marks& cells);
  size_t sent(size_t from) const;
  void forget(size_t from);

  // In an order that does not depend on timing.
  void deliver(size_t to, Adder& adder) const;

 private:
  struct Letter {
    Tuple cell;
    float value;
  };

  struct alignas(64) Box {
    Buffer<Letter> letters;
  };

  size_t lanes_;
  int mode_;
  std::vector<Box> boxes_;  // By sender, and then by owner.
};

}  // namespace tidecp::tensor
