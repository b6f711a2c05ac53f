#include "tensor/piece.h"

#include <hwy/contrib/sort/vqsort.h>

#include <bit>
#include <vector>

namespace tidecp::tensor {
namespace {

// The leading `bits` of a cell's indexes laid end to end, each as wide as the pieces need.
class Prefix {
 public:
  Prefix(std::span<const Piece> pieces, int bits) {
    Tuple used{};
    for (const Piece& piece : pieces) {
      for (int mode = 0; mode < kMaxModes; ++mode) used[mode] |= piece.cell[mode];
    }
    for (int mode = 0; mode < kMaxModes; ++mode) {
      const int width = std::bit_width(used[mode]);
      kept_[mode] = std::min(width, bits);
      dropped_[mode] = width - kept_[mode];
      bits -= kept_[mode];
    }
  }

  bool is_whole() const { return std::ranges::max(dropped_) == 0; }

  uint64_t operator()(const Tuple& cell) const {
    uint64_t prefix = 0;
    for (int mode = 0; mode < kMaxModes; ++mode) {
      prefix = prefix << kept_[mode] | uint64_t{cell[mode]} >> dropped_[mode];
    }
    return prefix;
  }

 private:
  std::array<int, kMaxModes> kept_{};
  std::array<int, kMaxModes> dropped_{};
};

// The pieces' places in stable order. A prefix and a place make one word, which vectors sort fast.
// Only pieces with the same prefix are then compared in full.
std::vector<uint64_t> sorted_places(std::span<const Piece> pieces) {
  const int place_bits = std::bit_width(pieces.size());
  const Prefix prefix(pieces, 64 - place_bits);
  std::vector<uint64_t> words(pieces.size());
  for (size_t i = 0; i < words.size(); ++i) words[i] = prefix(pieces[i].cell) << place_bits | i;
  thread_local const hwy::Sorter sorter;
  sorter(words.data(), words.size(), hwy::SortAscending());

  const bool is_settled = prefix.is_whole();
  for (auto first = words.begin(), last = first; first != words.end(); first = last) {
    const uint64_t shared = *first >> place_bits << place_bits;
    while (last != words.end() && (*last ^ shared) >> place_bits == 0) *last++ ^= shared;
    if (is_settled || last - first == 1) continue;
    std::sort(first, last, [&](uint64_t a, uint64_t b) {
      return a < b ? !precedes(pieces[b].cell, pieces[a].cell)
                   : precedes(pieces[a].cell, pieces[b].cell);
    });
  }
  return words;
}

}  // namespace

std::span<Piece> sort_and_join(std::span<Piece> pieces) {
  if (pieces.size() < 2) return pieces;
  const std::vector<Piece> unsorted(pieces.begin(), pieces.end());
  size_t size = 0;
  for (const uint64_t place : sorted_places(unsorted)) {
    const Piece& piece = unsorted[place];
    if (size > 0 && piece.cell == pieces[size - 1].cell) {
      pieces[size - 1].extend(piece);
    } else {
      pieces[size++] = piece;
    }
  }
  return pieces.first(size);
}

}  // namespace tidecp::tensor
