#pragma once

#include <vector>

#include "tensor/adder.h"

namespace tidecp::tensor {

// Carries cells to the lanes that own their rows in one mode. All lanes may send at once, and then
// all may take delivery at once.
class Post {
 public:
  Post(size_t lanes, int mode);

  size_t lanes() const { return senders_.size(); }

  // Room for about this many cells from each lane.
  void reserve(size_t cells);

  void send(size_t from, const Block& block, const Marks& cells);
  size_t sent(size_t from) const { return senders_[from].sent; }
  void forget(size_t from);

  // In an order that does not depend on timing.
  void deliver(size_t to, Adder& adder) const;

 private:
  // Cells gather in the sender's cache, and cross to the owner's a block at a time.
  struct Box {
    Block open;
    Buffer<Block> full;
  };

  struct alignas(64) Sender {
    Buffer<Box> boxes;  // By owner.
    size_t sent = 0;
  };

  int mode_;
  std::vector<Sender> senders_;
};

}  // namespace tidecp::tensor
