#include "tensor/adder.h"

namespace tidecp::tensor {

void Adder::push() {
  if (next().size == 0) return;
  add_waiting_block();
  ++pushed_;
}

void Adder::add_waiting_block() {
  const Block& block = blocks_[(pushed_ + 1) % 2];
  if (block.size == 0) return;
  add_products(block, next(), factors_, mode_, out_);

  const size_t drawn = mix(pushed_) % kSpillPeriod;
  if (drawn >= block.size) return;
  const size_t stride = factors_.stride;
  float* row = out_ + block.index[mode_][drawn] * stride;
  const auto [place, is_new] = places_.try_emplace(row, spilled_.size());
  if (is_new) spilled_.resize(spilled_.size() + stride);
  for (size_t r = 0; r < stride; ++r) spilled_[place->second + r] += std::exchange(row[r], 0);
}

void Adder::finish() {
  next().size = 0;
  add_waiting_block();
  for (const auto& [row, place] : places_) {
    for (size_t r = 0; r < factors_.stride; ++r)
      row[r] = static_cast<float>(row[r] + spilled_[place + r]);
  }
}

}  // namespace tidecp::tensor
