#pragma once

#include <vector>

#include "tensor/kernels/adder.h"

namespace tidecp::tensor {

// Carries cells to the lanes that own their rows in one mode. All lanes may send at once, and then
// all may take delivery at once.
class Post {
 public:
  Post(size_t lanes, int mode);

  void send(size_t from, const Block& block, const Marks& cells);
  void forget(size_t from);

  // In an order that does not depend on timing.
  void deliver(size_t to, Adder& adder) const;

 private:
  // Cells gather in the sender's cache, and cross to the owner's a block at a time.
  struct alignas(64) Sender {
    Buffer<Block> open;  // By owner.
    Buffer<Block> full;
    std::vector<uint32_t> owners;  // Of the full blocks.
  };

  int mode_;
  std::vector<Sender> senders_;
};

}  // namespace tidecp::tensor
