// Sorts pieces by cell. The leading bits of a cell and its row make one *word*, which vectors sort
// fast. Only rows whose leading bits tie need more work.

#include <hwy/contrib/sort/vqsort.h>

#include <bit>
#include <numeric>

#include "tensor/columns/packing.h"
#include "tensor/columns/table.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "tensor/columns/table_sort.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

// The compiler vectorises these for each target.
HWY_BEFORE_NAMESPACE();
namespace tidecp::tensor::HWY_NAMESPACE {

// Puts the leading `kept` bits of each index's place in its frame at `shift` in its word.
void add_bits(const Index* indexes, Frame frame, int kept, int shift, std::span<uint64_t> words) {
  const int dropped = frame.width - kept;
  for (size_t i = 0; i < words.size(); ++i) {
    words[i] |= uint64_t{(indexes[i] - frame.base) >> dropped} << shift;
  }
}

// Sets each word's row, and whether its leading bits are those of the word before.
void split_words(std::span<const uint64_t> words, int row_bits, uint32_t* __restrict rows,
                 uint8_t* __restrict ties) {
  const uint64_t mask = (uint64_t{1} << row_bits) - 1;
  for (size_t i = 0; i < words.size(); ++i) rows[i] = words[i] & mask;
  ties[0] = 0;
  for (size_t i = 1; i < words.size(); ++i) ties[i] = (words[i] ^ words[i - 1]) <= mask;
}

// Moves the rows that do not tie to the front. Lists the others, each with the new place of the row
// that it repeats, and returns how many there are.
size_t part_repeats(std::span<uint32_t> rows, const uint8_t* ties, uint32_t* repeats,
                    uint32_t* places) {
  namespace hn = hwy::HWY_NAMESPACE;
  const hn::CappedTag<uint32_t, 16> d;
  const hn::Rebind<uint8_t, decltype(d)> bytes;
  size_t count = 0;
  size_t i = 0;
  for (; i + hn::Lanes(d) <= rows.size(); i += hn::Lanes(d)) {
    const auto is_first = hn::Eq(hn::PromoteTo(d, hn::LoadU(bytes, ties + i)), hn::Zero(d));
    const auto some = hn::LoadU(d, &rows[i]);
    const auto earlier = hn::Iota(d, count + 1);
    hn::StoreU(hn::Compress(some, is_first), d, &rows[i - count]);
    hn::StoreU(hn::Compress(some, hn::Not(is_first)), d, repeats + count);
    hn::StoreU(hn::Compress(hn::Iota(d, i), hn::Not(is_first)) - earlier, d, places + count);
    count += hn::Lanes(d) - hn::CountTrue(d, is_first);
  }
  for (; i < rows.size(); ++i) {
    repeats[count] = rows[i - count] = rows[i];
    places[count] = i - count - 1;
    count += ties[i];
  }
  return count;
}

}  // namespace tidecp::tensor::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tidecp::tensor {

HWY_EXPORT(add_bits);
HWY_EXPORT(split_words);
HWY_EXPORT(part_repeats);

namespace {

// Up to this many rows are sorted by comparing their cells.
constexpr size_t kFewRows = 8;

void sort_few(const Table& table, std::span<uint32_t> rows, uint8_t* ties) {
  for (size_t i = 1; i < rows.size(); ++i) {
    const Tuple cell = table.cell(rows[i]);
    for (size_t k = i; k > 0 && precedes(cell, table.cell(rows[k - 1])); --k) {
      std::swap(rows[k], rows[k - 1]);
    }
  }
  for (size_t i = 0; i < rows.size(); ++i) {
    ties[i] = i > 0 && table.cell(rows[i]) == table.cell(rows[i - 1]);
  }
}

// Sorts ascending rows by the leading bits of their cells. Returns whether that was all the bits.
bool sort_by_leading_bits(const Table& table, std::span<uint32_t> rows, uint8_t* ties) {
  const int row_bits = std::bit_width(rows.back());
  Buffer<uint64_t> words(rows.size());
  std::ranges::copy(rows, words.begin());
  Buffer<Index> gathered(rows.size() == table.size() ? 0 : rows.size());
  int shift = 64;
  bool is_whole = true;
  for (int mode = 0; mode < table.modes && is_whole; ++mode) {
    if (!gathered.empty()) gather(table.index[mode].data(), rows, gathered.data());
    const Buffer<Index>& indexes = gathered.empty() ? table.index[mode] : gathered;
    const Frame frame = frame_of(indexes);
    const int kept = std::min<int>(frame.width, shift - row_bits);
    is_whole = kept == frame.width;
    shift -= kept;
    if (kept > 0) HWY_DYNAMIC_DISPATCH(add_bits)(indexes.data(), frame, kept, shift, words);
  }
  thread_local const hwy::Sorter sorter;
  sorter(words.data(), words.size(), hwy::SortAscending());
  HWY_DYNAMIC_DISPATCH(split_words)(words, row_bits, rows.data(), ties);
  return is_whole;
}

// Sorts ascending rows by cell, and sets ties[i] if a row has the cell of the one before.
void sort_rows(const Table& table, std::span<uint32_t> rows, uint8_t* ties) {
  if (rows.size() <= kFewRows) return sort_few(table, rows, ties);
  if (sort_by_leading_bits(table, rows, ties)) return;
  for (size_t next = 0;;) {
    const auto* tie = static_cast<uint8_t*>(std::memchr(ties + next, 1, rows.size() - next));
    if (tie == nullptr) return;
    const size_t first = tie - ties - 1;
    next = std::find(ties + first + 1, ties + rows.size(), 0) - ties;
    sort_rows(table, rows.subspan(first, next - first), ties + first);
  }
}

// kExtended(count, before, after) is as in Piece.
template <auto kExtended = Piece::extended>
Buffer<uint32_t> sort_and_join_rows(const Table& in, Buffer<uint32_t> rows, Table& out) {
  Buffer<uint8_t> ties(rows.size());
  sort_rows(in, rows, ties.data());
  Buffer<uint32_t> repeats(rows.size());
  Buffer<uint32_t> places(rows.size());
  const size_t repeated =
      HWY_DYNAMIC_DISPATCH(part_repeats)(rows, ties.data(), repeats.data(), places.data());
  rows.resize(rows.size() - repeated);
  out.gather(in, rows);
  for (size_t i = 0; i < repeated; ++i) {
    double& after = out.after[places[i]];
    after = kExtended(after, in.before[repeats[i]], in.after[repeats[i]]);
  }
  return rows;
}

}  // namespace

Buffer<uint32_t> sort_and_join(const Table& in, Table& out) {
  Buffer<uint32_t> rows(in.size());
  std::iota(rows.begin(), rows.end(), 0);
  return sort_and_join_rows(in, std::move(rows), out);
}

Buffer<uint32_t> sort_and_join(const Table& in, std::span<const uint32_t> rows, Table& out) {
  Buffer<uint32_t> copied(rows.size());
  std::ranges::copy(rows, copied.begin());
  return sort_and_join_rows(in, std::move(copied), out);
}

void sort_keeping_last(const Table& in, Table& out) {
  Buffer<uint32_t> rows(in.size());
  std::iota(rows.begin(), rows.end(), 0);
  sort_and_join_rows<[](double, double, double after) { return after; }>(in, std::move(rows), out);
}

std::span<Piece> sort_and_join(std::span<Piece> pieces) {
  Table in(kMaxModes);
  in.resize(pieces.size());
  for (size_t i = 0; i < pieces.size(); ++i) {
    for (int mode = 0; mode < kMaxModes; ++mode) in.index[mode][i] = pieces[i].cell[mode];
    in.before[i] = pieces[i].before;
    in.after[i] = pieces[i].after;
  }
  Table out(kMaxModes);
  sort_and_join(in, out);
  for (size_t i = 0; i < out.size(); ++i) pieces[i] = out.piece(i);
  return pieces.first(out.size());
}

}  // namespace tidecp::tensor
#endif
