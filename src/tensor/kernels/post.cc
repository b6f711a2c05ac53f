#include "tensor/kernels/post.h"

namespace tidecp::tensor {

// Rows are dealt in groups, so that a processor fetching ahead takes no other lane's rows.
constexpr uint32_t kGroupRows = 16;

Post::Post(size_t lanes, int mode) : mode_(mode), senders_(lanes) {
  for (Sender& sender : senders_) sender.open.resize(lanes);
}

void Post::send(size_t from, const Block& block, const Marks& cells) {
  Sender& sender = senders_[from];
  Block* const open = sender.open.data();
  const uint64_t lanes = senders_.size();
  const Index* const rows = block.index[mode_].data();
  cells.for_each([&](size_t i) {
    const uint32_t owner = uint64_t{rows[i] / kGroupRows * 0x9e3779b9U} * lanes >> 32;
    Block& box = open[owner];
    const size_t at = box.size++;
    for (int mode = 0; mode < kMaxModes; ++mode) box.index[mode][at] = block.index[mode][i];
    box.value[at] = block.value[i];
    if (at + 1 < kBlockCells) return;
    sender.full.push_back(box);
    sender.owners.push_back(owner);
    box.size = 0;
  });
}

void Post::forget(size_t from) {
  Sender& sender = senders_[from];
  for (Block& box : sender.open) box.size = 0;
  sender.full.clear();
  sender.owners.clear();
}

void Post::deliver(size_t to, Adder& adder) const {
  const Block* waiting = nullptr;
  const auto add = [&](const Block& block) {
    for (size_t at = 0; at < sizeof block; at += 64)
      __builtin_prefetch(reinterpret_cast<const char*>(&block) + at);
    if (waiting != nullptr) adder.add(*waiting);
    waiting = &block;
  };
  for (const Sender& sender : senders_) {
    for (size_t i = 0; i < sender.owners.size(); ++i) {
      if (sender.owners[i] == to) add(sender.full[i]);
    }
    add(sender.open[to]);
  }
  adder.add(*waiting);
}

}  // namespace tidecp::tensor
