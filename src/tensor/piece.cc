#include "tensor/piece.h"

#include <hwy/contrib/sort/vqsort.h>

#include <bit>
#include <tuple>

#include "tensor/buffer.h"

namespace tidecp::tensor {
namespace {

constexpr size_t kWorthVectors = 24;

// Sorts numbers made of each piece's indexes and its place, which keeps the sort stable. Returns
// false if those need more than 128 bits.
bool sort_as_numbers(std::span<Piece> pieces) {
  Tuple used{};
  for (const Piece& piece : pieces) {
    for (int mode = 0; mode < kMaxModes; ++mode) used[mode] |= piece.cell[mode];
  }
  const int place_bits = std::bit_width(pieces.size());
  int bits = place_bits;
  for (Index& width : used) bits += width = std::bit_width(width);
  if (bits > 128) return false;

  Buffer<hwy::uint128_t> numbers(pieces.size());
  for (size_t i = 0; i < pieces.size(); ++i) {
    __uint128_t number = 0;
    for (int mode = 0; mode < kMaxModes; ++mode) {
      number = number << (used[mode] % 64) | pieces[i].cell[mode];
    }
    number = number << (place_bits % 64) | i;
    numbers[i] = {.lo = static_cast<uint64_t>(number), .hi = static_cast<uint64_t>(number >> 64)};
  }
  thread_local const hwy::Sorter sorter;
  sorter(numbers.data(), numbers.size(), hwy::SortAscending());

  const std::vector<Piece> unsorted(pieces.begin(), pieces.end());
  const uint64_t place_mask = (uint64_t{1} << place_bits) - 1;
  for (size_t i = 0; i < pieces.size(); ++i) pieces[i] = unsorted[numbers[i].lo & place_mask];
  return true;
}

void sort_by_comparing(std::span<Piece> pieces) {
  std::vector<std::pair<Piece, size_t>> placed(pieces.size());
  for (size_t i = 0; i < pieces.size(); ++i) placed[i] = {pieces[i], i};
  std::ranges::sort(placed, {},
                    [](const auto& item) { return std::tie(item.first.cell, item.second); });
  for (size_t i = 0; i < pieces.size(); ++i) pieces[i] = placed[i].first;
}

}  // namespace

std::span<Piece> sort_and_join(std::span<Piece> pieces) {
  if (pieces.size() < 2) return pieces;
  if (pieces.size() < kWorthVectors || !sort_as_numbers(pieces)) {
    sort_by_comparing(pieces);
  }
  size_t last = 0;
  for (const Piece& piece : pieces.subspan(1)) {
    if (piece.cell == pieces[last].cell) {
      pieces[last].extend(piece);
    } else {
      pieces[++last] = piece;
    }
  }
  return pieces.first(last + 1);
}

}  // namespace tidecp::tensor
