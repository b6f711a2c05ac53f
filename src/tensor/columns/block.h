#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>

#include "base/types.h"

namespace tidecp::tensor {

// A label's number in one mode of one node's cells: its row in the factor that kernels are given.
using Index = uint32_t;

inline constexpr size_t kBlockCells = 128;

// Some adjacent cells of a run, unpacked. Only the first `size` items of each column are set.
struct alignas(64) Block {
  std::array<std::array<Index, kBlockCells>, kMaxModes> index;  // index[mode][i]
  std::array<float, kBlockCells> value;                         // f(new count) - f(old count)
  size_t size = 0;
};

// A set of a block's cells.
struct Marks {
  std::array<uint64_t, kBlockCells / 64> words{};

  static Marks first(size_t cells) {
    const auto low = [](size_t bits) { return bits < 64 ? ~(~uint64_t{0} << bits) : ~uint64_t{0}; };
    return {{low(cells), cells > 64 ? low(cells - 64) : 0}};
  }

  bool empty() const { return (words[0] | words[1]) == 0; }
  size_t count() const { return std::popcount(words[0]) + std::popcount(words[1]); }

  bool is_single() const {
    return std::has_single_bit(words[0] | words[1]) && words[0] != words[1];
  }
  size_t lowest() const {
    return std::countr_zero(words[0] != 0 ? words[0] : words[1]) + (words[0] != 0 ? 0 : 64);
  }
  void keep_if(bool keep) { words = {words[0] * keep, words[1] * keep}; }

  // By words: one wide load would wait for the two stores that made them.
  bool operator==(const Marks& other) const {
    return words[0] == other.words[0] && words[1] == other.words[1];
  }

  void operator&=(const Marks& other) {
    for (size_t word = 0; word < words.size(); ++word) words[word] &= other.words[word];
  }

  template <class Visitor>
  void for_each(Visitor visitor) const {
    for (size_t word = 0; word < words.size(); ++word) {
      for (uint64_t left = words[word]; left != 0; left &= left - 1)
        visitor(64 * word + std::countr_zero(left));
    }
  }
};

}  // namespace tidecp::tensor
