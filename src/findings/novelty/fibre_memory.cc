#include "findings/novelty/fibre_memory.h"

#include <algorithm>
#include <cstring>

namespace tidecp::patterns {
namespace {

constexpr uint32_t kTickBits = 5;
constexpr uint32_t kTickMask = (1 << kTickBits) - 1;
constexpr uint32_t kLightLevel = 5;  // Five flows. A fibre that came once is taken to have had it.
constexpr uint32_t kRiseLevels = 6;  // About seven times as many flows.

// A slot of a fibre that has recurred or was heavy.
struct Recurring {
  static constexpr uint32_t kPrintShift = 18;

  uint32_t print;      // 14 bits.
  uint32_t sightings;  // 3 bits.
  uint32_t peak;       // 5 bits, as all that follow.
  uint32_t born;
  uint32_t last;

  static Recurring of(uint32_t slot) {
    return {slot >> kPrintShift, slot >> 15 & 7, slot >> 10 & kMostLevel, slot >> 5 & kTickMask,
            slot & kTickMask};
  }
  uint32_t slot() const {
    return print << kPrintShift | sightings << 15 | peak << 10 | (born & kTickMask) << 5 |
           (last & kTickMask);
  }
};

// The place of the first slot whose upper bits are `print`, or else kSlots. Most searches fail, and
// the first loop becomes a few vector instructions.
template <int kShift, class Slot, size_t kSlots>
size_t find(const std::array<Slot, kSlots>& line, Slot print) {
  Slot matches = 0;
  for (const Slot slot : line) matches |= static_cast<Slot>(slot >> kShift) == print ? ~0 : 0;
  if (matches == 0) return kSlots;
  size_t place = 0;
  while (line[place] >> kShift != print) ++place;
  return place;
}

template <class Slot, size_t kSlots>
void push_front(std::array<Slot, kSlots>& line, Slot slot) {
  const std::array<Slot, kSlots> old = line;
  std::memcpy(&line[1], old.data(), sizeof old - sizeof slot);
  line[0] = slot;
}

}  // namespace

FibreMemory::FibreMemory(Size size, uint32_t first_young)
    : single_(size.single / kSingles + 1),
      recurring_(size.recurring / kRecurring + 1),
      first_young_(first_young) {}

void FibreMemory::advance(uint32_t tick) {
  const uint32_t before = std::exchange(tick_, tick);
  const auto passed = static_cast<uint16_t>(std::min(tick - before, kTickMask));
  const auto age = [&](auto stamp) {
    return static_cast<decltype(stamp)>(((before - stamp) & kTickMask) + passed);
  };
  for (auto& line : single_) {
    for (uint16_t& slot : line) slot = age(slot) > kTicks ? 0 : slot;
  }
  for (auto& line : recurring_) {
    for (uint32_t& slot : line) {
      Recurring it = Recurring::of(slot);
      it.sightings = age(it.born) >= kYoungTicks ? kSettled : it.sightings;
      slot = age(it.last) > kTicks ? 0 : it.slot();
    }
  }
}

FibreMemory::Past FibreMemory::see(uint64_t fibre, uint32_t level, uint32_t tick, bool learns) {
  const auto age_of = [&](uint32_t stamp) { return ((tick_ - stamp) & kTickMask) + tick - tick_; };
  auto& recurring = recurring_[line_of(fibre, recurring_.size())];
  Recurring it{.print = std::max<uint32_t>(fibre & 0x3fff, 1)};
  const size_t place = find<Recurring::kPrintShift>(recurring, it.print);
  if (place < kRecurring) {
    it = Recurring::of(recurring[place]);
  } else {
    auto& single = single_[line_of(fibre, single_.size())];
    const auto print = std::max<uint16_t>(fibre >> 14 & 0x7ff, 1);
    if (const size_t found = find<kTickBits>(single, print); found < kSingles) {
      it = {it.print, kBirth, kLightLevel, single[found] & kTickMask};
    } else if (level <= kLightLevel) {
      if (learns)
        push_front(single, static_cast<uint16_t>(print << kTickBits | (tick & kTickMask)));
      return {};
    }
  }

  uint32_t age = age_of(it.born);
  const bool is_known = it.peak > 0;
  const bool is_old = it.sightings == kSettled || age >= kYoungTicks || tick < first_young_ + age;
  if (!is_known || (is_old && level >= it.peak + kRiseLevels)) {
    it.sightings = kBirth;
    it.born = tick;
    age = 0;
  } else {
    it.sightings = is_old ? kSettled : std::min(it.sightings + 1, kMostSightings);
  }
  if (learns) {
    it.peak = std::max({it.peak, level, 1U});
    it.last = tick;
    // Fibres come in much the same order in each period, so few would gain from being moved.
    if (place < kRecurring / 2) {
      recurring[place] = it.slot();
    } else {
      if (place < kRecurring) std::shift_left(&recurring[place], recurring.end(), 1);
      push_front(recurring, it.slot());
    }
  }
  return {static_cast<uint8_t>(it.sightings), static_cast<uint8_t>(age)};
}

}  // namespace tidecp::patterns
