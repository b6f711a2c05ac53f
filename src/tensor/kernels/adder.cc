#include "tensor/kernels/adder.h"

namespace tidecp::tensor {

void Adder::add(const Block& block) {
  if (block.size == 0) return;
  append_terms(block, factors_, next());
  if (next().size >= Terms::kFull) step();
}

void Adder::step() {
  const Terms& ahead = next();
  ++steps_;
  Terms& terms = next();
  add_terms(terms, ahead, factors_, mode_, out_);
  const size_t drawn = mix(steps_) % kSpillPeriod;
  if (drawn < terms.size) spill(out_ + size_t{2} * terms.offsets[mode_][drawn]);
  terms.clear();
}

void Adder::spill(float* row) {
  const size_t stride = factors_.stride;
  const auto [place, is_new] = places_.try_emplace(row, kNowhere);
  if (is_new) return;  // Most rows that are drawn only once are cold.
  if (place->second == kNowhere) {
    place->second = spilled_.size();
    spilled_.resize(spilled_.size() + stride);
  }
  for (size_t r = 0; r < stride; ++r) spilled_[place->second + r] += std::exchange(row[r], 0);
}

void Adder::finish() {
  step();
  step();
  for (const auto& [row, place] : places_) {
    for (size_t r = 0; place != kNowhere && r < factors_.stride; ++r)
      row[r] = static_cast<float>(row[r] + spilled_[place + r]);
  }
}

}  // namespace tidecp::tensor
