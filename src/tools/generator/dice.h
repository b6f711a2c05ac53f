#pragma once

#include <bit>
#include <cstdint>
#include <initializer_list>

#include "base/key.h"

namespace tidecp::generator {

// Counter-based random numbers. The standard library's distributions are avoided because they
// differ between implementations, and a stream must be the same on every machine.
class Dice {
 public:
  explicit constexpr Dice(uint64_t seed) : state_(seed) {}

  // Independent dice for each `index`, which do not advance these.
  constexpr Dice operator[](uint64_t index) const {
    return Dice(mix(state_ ^ (index * kStep + 1)));
  }

  constexpr uint64_t bits() { return mix(state_ += kStep); }
  constexpr uint64_t below(uint64_t limit) { return (__uint128_t{bits()} * limit) >> 64; }
  constexpr double between(double low, double high) {
    return low + (high - low) * (static_cast<int64_t>(bits() >> 11) * 0x1p-53);
  }

 private:
  static constexpr uint64_t kStep = 0x9e3779b97f4a7c15;
  uint64_t state_;
};

// Random numbers that fill their range evenly, so that their sum barely depends on the seed.
class EvenDraws {
 public:
  EvenDraws(double low, double high, double step, Dice& dice)
      : low_(low), high_(high), step_(step), place_(dice.between(0, 1)) {}

  double next() {
    place_ += step_;
    place_ -= static_cast<int>(place_);
    return low_ + (high_ - low_) * place_;
  }

 private:
  double low_;
  double high_;
  double step_;
  double place_;
};

// A random-looking permutation of the numbers below 2^bits, chosen by `key`.
constexpr uint64_t scramble(uint64_t number, int bits, uint64_t key) {
  const uint64_t mask = (uint64_t{1} << bits) - 1;
  const int half = (bits + 1) / 2;
  for (const uint64_t odd : {0xbf58476d1ce4e5b9, 0x94d049bb133111eb, 0xd6e8feb86659fd93}) {
    number = (number + key) * odd & mask;
    number ^= number >> half;
    key = std::rotr(key, 21);
  }
  return number;
}

// The same for the numbers below any `size`. A result that is too large is scrambled again.
constexpr uint64_t permute(uint64_t number, uint64_t size, uint64_t key) {
  const int bits = std::bit_width(size - 1);
  number = scramble(number, bits, key);
  while (number >= size) number = scramble(number, bits, key);
  return number;
}

}  // namespace tidecp::generator
