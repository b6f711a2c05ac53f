#include "tensor/run.h"

#include "tensor/block_kernels.h"
#include "tensor/loops.h"

namespace tidecp::tensor {
namespace {

// The first i from `first` to `last` at which `is_before` fails, without a branch to mispredict.
template <class IsBefore>
size_t first_failing(size_t first, size_t last, IsBefore is_before) {
  if (first == last) return first;
  for (size_t left = last - first; left > 1; left -= left / 2) {
    first += __builtin_unpredictable(is_before(first + left / 2)) ? left / 2 : 0;
  }
  return first + is_before(first);
}

}  // namespace

double Run::Column::count(size_t i) const {
  if (frame.width != kDoubleWidth) return number(i);
  double count = 0;
  std::memcpy(&count, packed + i * sizeof count, sizeof count);
  return count;
}

void Run::Column::counts(size_t size, double* out) const {
  if (frame.width == kDoubleWidth) {
    std::memcpy(out, packed, size * sizeof *out);
    return;
  }
  std::array<uint32_t, kBlockCells> whole;
  unpack(packed, frame, size, whole.data());
  std::copy_n(whole.begin(), size, out);
}

std::array<Run::Column, Run::kColumns> Run::columns(size_t block) const {
  const Header& header = headers_[block];
  const uint8_t* packed = packed_.data() + header.offset;
  std::array<Column, kColumns> found;
  for (int column = 0; column < kColumns; ++column) {
    found[column] = {packed, {header.base[column], header.width[column]}};
    packed += packed_bytes(block_size(block), header.width[column]);
  }
  return found;
}

size_t Run::bytes() const { return sizeof *this + memory_->size(); }

const std::map<Index, int64_t>& Run::nonzeros_by_time() const {
  std::call_once(tallied_, [this] {
    for_each([this](const Piece& piece) {
      nonzeros_by_time_[piece.cell[kind_.modes - 1]] += (piece.after != 0) - (piece.before != 0);
    });
  });
  return nonzeros_by_time_;
}

void Run::decode_indexes(size_t block, Block& out) const {
  const Header& header = headers_[block];
  out.size = block_size(block);
  unpack_columns(&packed_[header.offset], header.base.data(), header.width.data(), out.size,
                 std::span(out.index).first(kind_.modes));
}

void Run::decode(size_t block, Block& out) const {
  decode_indexes(block, out);
  const auto column = columns(block);
  const size_t size = out.size;
  const Column& before = column[kBefore];
  const Column& after = column[kAfter];
  if (!before.is_tabulated() || !after.is_tabulated()) {
    std::array<double, kBlockCells> befores;
    std::array<double, kBlockCells> afters;
    before.counts(size, befores.data());
    after.counts(size, afters.data());
    const ValueTable& value = ValueTable::of(kind_.values);
    for (size_t i = 0; i < size; ++i)
      out.value[i] = static_cast<float>(value(afters[i]) - value(befores[i]));
    return;
  }
  const float* value = ValueTable::of(kind_.values).floats();
  alignas(64) std::array<uint32_t, kBlockCells> counts;
  unpack(after.packed, after.frame, size, counts.data());
  set_values(out, counts, value);
  if (before.frame.width == 0 && before.frame.base == 0) return;
  unpack(before.packed, before.frame, size, counts.data());
  for (size_t i = 0; i < size; ++i) out.value[i] -= value[counts[i]];
}

void Run::decode(size_t block, const Marks& marks, Block& out) const {
  constexpr size_t kFew = 24;  // With more cells, it is quicker to unpack all.
  if (marks == Marks::first(block_size(block))) return decode(block, out);
  const size_t size = marks.count();
  if (size > kFew) {
    decode(block, out);
    return sift_block(out, kind_.modes, marks);
  }
  const auto column = columns(block);
  const ValueTable& value = ValueTable::of(kind_.values);
  const Column before = column[kBefore];
  const Column after = column[kAfter];
  const float* table = before.is_tabulated() && after.is_tabulated() ? value.floats() : nullptr;
  size_t at = 0;
  marks.for_each([&](size_t i) {
    for (int mode = 0; mode < kMaxModes; ++mode) out.index[mode][at] = column[mode].number(i);
    out.value[at++] = table != nullptr
                          ? table[after.number(i)] - table[before.number(i)]
                          : static_cast<float>(value(after.count(i)) - value(before.count(i)));
  });
  out.size = size;
}

void Run::decode(size_t block, int mode, std::array<Index, kBlockCells>& out) const {
  const Column column = columns(block)[mode];
  unpack(column.packed, column.frame, block_size(block), out.data());
}

std::span<Piece> Run::decode(size_t block, Pieces& out) const {
  const auto column = columns(block);
  const size_t size = block_size(block);
  std::array<std::array<Index, kBlockCells>, kMaxModes> index;
  std::array<double, kBlockCells> before;
  std::array<double, kBlockCells> after;
  for (int mode = 0; mode < kMaxModes; ++mode) {
    unpack(column[mode].packed, column[mode].frame, size, index[mode].data());
  }
  column[kBefore].counts(size, before.data());
  column[kAfter].counts(size, after.data());
  for (size_t i = 0; i < size; ++i) {
    for (int mode = 0; mode < kMaxModes; ++mode) out[i].cell[mode] = index[mode][i];
    out[i].before = before[i];
    out[i].after = after[i];
  }
  return slice(out, 0, size);
}

void Run::decode_counts(size_t block, const Marks& marks, Pieces& out) const {
  if (marks.empty()) return;
  const auto column = columns(block);
  marks.for_each([&](size_t i) {
    out[i].before = column[kBefore].count(i);
    out[i].after = column[kAfter].count(i);
  });
}

Piece Run::at(size_t i) const {
  const auto column = columns(i / kBlockCells);
  i %= kBlockCells;
  Piece piece{{}, column[kBefore].count(i), column[kAfter].count(i)};
  for (int mode = 0; mode < kind_.modes; ++mode) piece.cell[mode] = column[mode].number(i);
  return piece;
}

size_t Run::block_of(const Tuple& cell) const {
  const uint64_t wanted = head(cell);
  size_t end = first_failing(1, blocks(), [&](size_t block) { return heads_[block] <= wanted; });
  if (heads_[end - 1] == wanted) {
    const size_t tied = first_failing(1, end, [&](size_t block) { return heads_[block] < wanted; });
    end = first_failing(tied, end,
                        [&](size_t block) { return !precedes(cell, headers_[block].first); });
  }
  return end - 1;
}

// Narrows the block down one column at a time, without unpacking it.
bool Run::search(size_t block, Piece& piece) const {
  const auto column = columns(block);
  size_t first = 0;
  size_t last = block_size(block);
  for (int mode = 0; mode < kind_.modes; ++mode) {
    const Column& indexes = column[mode];
    const Index wanted = piece.cell[mode];
    const size_t from = first;
    first = first_failing(from, last, [&](size_t i) { return indexes.number(i) < wanted; });
    last = first_failing(from, last, [&](size_t i) { return indexes.number(i) <= wanted; });
    if (first == last) return false;
  }
  piece.before = column[kAfter].count(first);
  return true;
}

// Each step would miss the cache, so all pieces take a step before any takes the next.
void Run::look_up(std::span<Piece> pieces, std::span<const uint64_t> hashes,
                  std::vector<uint32_t>& pending) const {
  constexpr uint32_t kFound = ~0U;
  constexpr size_t kGroup = 256;
  constexpr size_t kAhead = 4;
  std::array<uint32_t*, kGroup> likely;
  std::array<size_t, kGroup> block;
  const auto cell = [&](uint32_t i) -> const Tuple& { return pieces[i].cell; };
  const std::span inside(std::ranges::lower_bound(pending, first_cell_, precedes, cell),
                         std::ranges::upper_bound(pending, last_cell_, precedes, cell));
  for (size_t first = 0; first < inside.size(); first += kGroup) {
    size_t timely = 0;
    for (uint32_t& i : slice(inside, first, kGroup)) {
      likely[timely] = &i;
      timely += pieces[i].cell[kind_.modes - 1] - first_time_ <= last_time_ - first_time_;
    }
    for (size_t k = 0; k < timely; ++k)
      __builtin_prefetch(&filter_[filter_word(hashes[*likely[k]])]);
    size_t size = 0;
    for (size_t k = 0; k < timely; ++k) {
      const uint64_t hash = hashes[*likely[k]];
      likely[size] = likely[k];
      const bool unfiltered = cell(*likely[k])[kind_.modes - 1] < kind_.filtered_from;
      size += unfiltered || (~filter_[filter_word(hash)] & filter_bits(hash)) == 0;
    }
    for (size_t k = 0; k < size; ++k) {
      block[k] = block_of(pieces[*likely[k]].cell);
      prefetch_header(block[k]);
    }
    for (size_t k = 0; k < size + kAhead; ++k) {
      if (k < size) prefetch(block[k]);
      if (k < kAhead) continue;
      uint32_t& i = *likely[k - kAhead];
      if (search(block[k - kAhead], pieces[i])) i = kFound;
    }
  }
  const auto from = pending.begin() + (inside.data() - pending.data());
  pending.erase(std::remove(from, from + inside.size(), kFound), from + inside.size());
}

void Run::read_ahead(size_t block) const {
  constexpr size_t kHeadersAhead = 8;
  constexpr size_t kBlocksAhead = 3;
  if (block + kHeadersAhead < blocks()) prefetch_header(block + kHeadersAhead);
  if (block + kBlocksAhead < blocks()) prefetch(block + kBlocksAhead);
}

void Run::prefetch(size_t block) const {
  const Header& header = headers_[block];
  size_t bits = 0;
  for (const uint8_t width : header.width) bits += width;
  const size_t end = header.offset + packed_bytes(block_size(block), bits);
  for (size_t at = header.offset; at < end + kPackingSlack - 1; at += 64)
    __builtin_prefetch(&packed_[at]);
}

}  // namespace tidecp::tensor
