#include "tensor/post.h"

namespace tidecp::tensor {

// Rows are dealt in groups, so that a processor fetching ahead takes no other lane's rows.
constexpr uint32_t kGroupRows = 16;

Post::Post(size_t lanes, int mode) : mode_(mode), senders_(lanes) {
  for (Sender& sender : senders_) sender.boxes.resize(lanes);
}

void Post::reserve(size_t cells) {
  for (Sender& sender : senders_) {
    for (Box& box : sender.boxes) box.full.reserve(cells / lanes() / kBlockCells);
  }
}

void Post::send(size_t from, const Block& block, const Marks& cells) {
  Box* const boxes = senders_[from].boxes.data();
  const uint64_t owners = lanes();
  const Index* const rows = block.index[mode_].data();
  cells.for_each([&](size_t i) {
    Box& box = boxes[uint64_t{rows[i] / kGroupRows * 0x9e3779b9U} * owners >> 32];
    const size_t at = box.open.size++;
    for (int mode = 0; mode < kMaxModes; ++mode) box.open.index[mode][at] = block.index[mode][i];
    box.open.value[at] = block.value[i];
    if (at + 1 < kBlockCells) return;
    box.full.push_back(box.open);
    box.open.size = 0;
  });
  senders_[from].sent += cells.count();
}

void Post::forget(size_t from) {
  senders_[from].sent = 0;
  for (Box& box : senders_[from].boxes) {
    box.open.size = 0;
    box.full.clear();
  }
}

void Post::deliver(size_t to, Adder& adder) const {
  const auto add = [&](const Block& block) {
    adder.next() = block;
    adder.push();
  };
  for (const Sender& sender : senders_) {
    std::ranges::for_each(sender.boxes[to].full, add);
    add(sender.boxes[to].open);
  }
}

}  // namespace tidecp::tensor
