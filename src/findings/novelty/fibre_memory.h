#pragma once

#include <array>
#include <vector>

#include "findings/novelty/target.h"

namespace tidecp::patterns {

// Remembers the fibres of the last day by their hashes: in two bytes those that were light and came
// once, which are nearly all, and in four the others. It takes about one new fibre in a hundred
// for one that came once. A full table forgets its oldest first. Time is in *ticks*, which count
// the periods that have cells.
class FibreMemory {
 public:
  static constexpr uint32_t kTicks = 26;       // That it remembers.
  static constexpr uint32_t kYoungTicks = 23;  // A fibre is settled at this age.

  struct Size {
    size_t single = 0;
    size_t recurring = 0;

    size_t bytes() const { return 2 * single + 4 * recurring; }
  };

  struct Past {
    uint8_t sightings = kBirth;  // With this one. See target.h.
    uint8_t age = 0;             // In ticks.
  };

  // The fibres of the ticks before `first_young` are settled.
  FibreMemory(Size size, uint32_t first_young);

  Size size() const { return {single_.size() * kSingles, recurring_.size() * kRecurring}; }

  // Begins a later tick.
  void advance(uint32_t tick);

  void prefetch(uint64_t fibre) const {
    __builtin_prefetch(&single_[line_of(fibre, single_.size())]);
    __builtin_prefetch(&recurring_[line_of(fibre, recurring_.size())]);
  }

  // The past of a fibre that has this level in `tick`. A settled one that has far more flows than
  // ever is new again. If it `learns`, that is the current tick, and the fibre comes once in it.
  Past see(uint64_t fibre, uint32_t level, uint32_t tick, bool learns);

 private:
  static constexpr size_t kSingles = 32;
  static constexpr size_t kRecurring = 16;

  // A line has the latest first. A slot has a tick in its low bits, and is zero if it is empty.
  template <class Slot, size_t kSlots>
  struct alignas(64) Line : std::array<Slot, kSlots> {};

  static size_t line_of(uint64_t fibre, size_t lines) { return (fibre >> 32) * lines >> 32; }

  std::vector<Line<uint16_t, kSingles>> single_;
  std::vector<Line<uint32_t, kRecurring>> recurring_;
  uint32_t first_young_;
  uint32_t tick_ = 0;
};

}  // namespace tidecp::patterns
