#include "tensor/post.h"

#include "tensor/loops.h"

namespace tidecp::tensor {

// Rows are dealt in groups, so that a processor fetching ahead takes no other lane's rows.
constexpr uint32_t kGroupRows = 16;

void Post::reserve(size_t cells) {
  for (Box& box : boxes_) box.letters.reserve(cells / lanes_ + kBlockCells);
}

void Post::send(size_t from, const Block& block, const Marks& cells) {
  Box* const boxes = &boxes_[from * lanes_];
  cells.for_each([&](size_t i) {
    const uint32_t group = block.index[mode_][i] / kGroupRows;
    Letter& letter = boxes[uint64_t{group * 0x9e3779b9U} * lanes_ >> 32].letters.emplace_back();
    __builtin_prefetch(&letter + 16, 1);
    for (int mode = 0; mode < kMaxModes; ++mode) letter.cell[mode] = block.index[mode][i];
    letter.value = block.value[i];
  });
}

size_t Post::sent(size_t from) const {
  size_t letters = 0;
  for (const Box& box : slice(boxes_, from * lanes_, lanes_)) letters += box.letters.size();
  return letters;
}

void Post::forget(size_t from) {
  for (Box& box : slice(boxes_, from * lanes_, lanes_)) box.letters.clear();
}

void Post::deliver(size_t to, Adder& adder) const {
  for (size_t from = 0; from < lanes_; ++from) {
    const Buffer<Letter>& letters = boxes_[from * lanes_ + to].letters;
    for (size_t first = 0; first < letters.size(); first += kBlockCells) {
      Block& block = adder.next();
      size_t size = 0;
      for (const Letter& letter : slice(letters, first, kBlockCells)) {
        __builtin_prefetch(&letter + kBlockCells);
        for (int mode = 0; mode < kMaxModes; ++mode) block.index[mode][size] = letter.cell[mode];
        block.value[size++] = letter.value;
      }
      block.size = size;
      adder.push();
    }
  }
}

}  // namespace tidecp::tensor
