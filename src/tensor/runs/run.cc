#include "tensor/runs/run.h"

#include <absl/container/flat_hash_map.h>

#include <numeric>

#include "tensor/columns/loops.h"
#include "tensor/files/binding.h"
#include "tensor/kernels/block_kernels.h"
#include "tensor/labels/renumbering.h"

namespace tidecp::tensor {
namespace {

// A difference of raw counts is taken in doubles, since both may be far larger than it.
void set_values(const Column& before, const Column& after, const ValueTable& value, Block& out) {
  const auto fits_floats = [&](const Column& counts) {
    return value.values() == Values::kLog1p ||
           (counts.coding.style != Style::kDoubles && counts.coding.most() < ValueTable::kSize);
  };
  alignas(64) std::array<double, kBlockCells> counts;
  const bool has_before = before.coding.style == Style::kDoubles || before.coding.most() > 0;
  if (!fits_floats(before) || !fits_floats(after)) {
    after.counts(counts.data());
    if (value.values() == Values::kCount && !has_before) return set_counts(out, counts);
    std::array<double, kBlockCells> befores;
    before.counts(befores.data());
    for (size_t i = 0; i < out.size; ++i)
      out.value[i] = static_cast<float>(value(counts[i]) - value(befores[i]));
    return;
  }
  const auto add = [&](const Column& column, float sign) {
    if (column.coding.style == Style::kDoubles) {
      column.counts(counts.data());
      return add_log1p(out, counts, sign);
    }
    alignas(64) std::array<uint32_t, kBlockCells> numbers;
    column.numbers(numbers.data());
    add_values(out, numbers, sign, value);
  };
  out.value.fill(0);
  add(after, 1);
  if (has_before) add(before, -1);
}

}  // namespace

Run::Run(RunPointer original, std::shared_ptr<const std::vector<Renumbering>> modes)
    : kind_(original->kind_),
      size_(original->size_),
      nonzeros_(original->nonzeros_),
      energy_(original->energy_),
      memory_(std::in_place, original->starts_.size_bytes()),
      starts_(reinterpret_cast<Start*>(memory_->data()), original->blocks()),
      packed_(original->packed_),
      original_(std::move(original)),
      renumberings_(std::move(modes)) {
  check(!kind_.has_filter() && !original_->is_renumbered(), "the run can share its blocks");
  const std::vector<Renumbering>& renumber = *renumberings_;
  for (int mode = 0; mode < kind_.modes; ++mode) {
    first_cell_[mode] = renumber[mode](original_->first_cell_[mode]);
    last_cell_[mode] = renumber[mode](original_->last_cell_[mode]);
  }
  std::ranges::transform(original_->starts_, starts_.begin(), [&](Start start) {
    start.head = head({renumber[0](start.head >> 32), renumber[1](start.head)});
    return start;
  });
}

Run::Run(Kind kind, BytesView blocks, Totals totals, size_t sources)
    : kind_(kind),
      size_(totals.nonzeros),
      nonzeros_(static_cast<int64_t>(totals.nonzeros)),
      energy_(totals.energy),
      memory_(std::in_place, divide_up(size_, kBlockCells) * sizeof(Start), /*lives_long=*/false),
      starts_(reinterpret_cast<Start*>(memory_->data()), divide_up(size_, kBlockCells)),
      packed_(reinterpret_cast<const uint8_t*>(blocks.data()), blocks.size() + kPackingSlack),
      page_digest_(totals.digest) {
  // A column's coding has its least number, and bounds the others.
  for (size_t block = 0, offset = 0; block < starts_.size(); ++block) {
    std::array<Coding, kMaxModes + 1> codings;
    std::memcpy(codings.data(), &packed_[offset], sizeof codings);
    starts_[block] = {std::min<uint64_t>(codings[0].base, sources - 1) << 32, offset, false};
    last_cell_[0] = std::min<uint64_t>(codings[0].most(), sources - 1);
    for (const Coding coding : slice(codings, 0, kind_.modes + 1)) {
      offset += sizeof coding + coding.bytes(block_size(block));
    }
  }
}

Run::Run(const Run& numbered, const Binding& binding)
    : kind_(numbered.kind_),
      size_(numbered.size_),
      nonzeros_(numbered.nonzeros_),
      energy_(numbered.energy_),
      starts_(numbered.starts_),
      packed_(numbered.packed_),
      binding_(&binding),
      page_digest_(numbered.salt()) {}

void Run::unpack_indexes(const Columns& columns, int mode, Index* out) const {
  columns.index[mode].numbers(out);
  if (original_) (*renumberings_)[mode].apply({out, columns.after.size});
  if (binding_ != nullptr) binding_->translate(mode, {out, columns.after.size});
}

Index Run::index_at(const Columns& columns, int mode, size_t i) const {
  const uint32_t number = columns.index[mode].number(i);
  if (binding_ != nullptr) return binding_->indexes(mode)[number];
  return original_ ? (*renumberings_)[mode](number) : number;
}

// No cell has the number that it gives for a label that is newer than the renumbering.
Index Run::old_index(int mode, Index index) const {
  const std::vector<Index>& named = (*renumberings_)[mode].named();
  return index < named.size() ? named[index] : ~Index{0};
}

void Run::find_columns(size_t block, Columns& found) const {
  const Start start = starts_[block];
  const size_t size = block_size(block);
  const int modes = kind_.modes;
  const uint8_t* codings = &packed_[start.offset];
  const uint8_t* packed = codings + (modes + 1 + start.has_before) * sizeof(Coding);
  const auto next = [&] {
    Column column{.packed = packed, .size = size};
    std::memcpy(&column.coding, std::exchange(codings, codings + sizeof(Coding)), sizeof(Coding));
    packed += column.coding.bytes(size);
    return column;
  };
  for (int mode = 0; mode < modes; ++mode) found.index[mode] = next();
  found.after = next();
  found.before = start.has_before ? next() : Column{{}, packed, size};
}

Tuple Run::first_cell(size_t block) const {
  const Columns column = columns(block);
  const uint64_t head = starts_[block].head;
  Tuple cell{static_cast<Index>(head >> 32), static_cast<Index>(head)};
  for (int mode = 2; mode < kind_.modes; ++mode) cell[mode] = index_at(column, mode, 0);
  return cell;
}

const std::map<Index, int64_t>& Run::nonzeros_by_time() const {
  std::call_once(tallied_, [this] {
    absl::flat_hash_map<Index, int64_t> sums;
    std::array<Index, kBlockCells> times;
    Births births;
    for (size_t block = 0; block < blocks(); ++block) {
      read_ahead(block);
      decode(block, kind_.modes - 1, times);
      decode_births(block, births);
      for_each_streak(slice(times, 0, block_size(block)), [&](size_t first, size_t end) {
        sums[times[first]] += std::reduce(births.begin() + first, births.begin() + end);
      });
    }
    nonzeros_by_time_.insert(sums.begin(), sums.end());
  });
  return nonzeros_by_time_;
}

void Run::decode_indexes(size_t block, Block& out) const {
  const Columns column = columns(block);
  out.size = block_size(block);
  for (int mode = 0; mode < kind_.modes; ++mode)
    unpack_indexes(column, mode, out.index[mode].data());
}

void Run::decode_modes(size_t block, int first, int end, Block& out) const {
  const Columns column = columns(block);
  out.size = block_size(block);
  for (int mode = first; mode < end; ++mode) unpack_indexes(column, mode, out.index[mode].data());
  if (end == kind_.modes)
    set_values(column.before, column.after, ValueTable::of(kind_.values), out);
}

void Run::decode(size_t block, const Marks& marks, Block& out) const {
  decode(block, out);
  if (marks != Marks::first(out.size)) sift_block(out, kind_.modes, marks);
}

void Run::decode(size_t block, int mode, std::array<Index, kBlockCells>& out) const {
  if (mode >= kind_.modes) return out.fill(0);
  unpack_indexes(columns(block), mode, out.data());
}

std::span<Piece> Run::decode(size_t block, Pieces& out) const {
  const Columns column = columns(block);
  const size_t size = block_size(block);
  std::array<std::array<Index, kBlockCells>, kMaxModes> index;
  std::array<double, kBlockCells> before;
  std::array<double, kBlockCells> after;
  for (int mode = 0; mode < kMaxModes; ++mode) {
    mode < kind_.modes ? unpack_indexes(column, mode, index[mode].data()) : index[mode].fill(0);
  }
  column.before.counts(before.data());
  column.after.counts(after.data());
  for (size_t i = 0; i < size; ++i) {
    for (int mode = 0; mode < kMaxModes; ++mode) out[i].cell[mode] = index[mode][i];
    out[i].before = before[i];
    out[i].after = after[i];
  }
  return slice(out, 0, size);
}

void Run::decode_counts(size_t block, const Marks& marks, Pieces& out) const {
  if (marks.empty()) return;
  const Columns column = columns(block);
  std::array<double, kBlockCells> before;
  std::array<double, kBlockCells> after;
  column.before.counts(before.data());
  column.after.counts(after.data());
  marks.for_each([&](size_t i) {
    out[i].before = before[i];
    out[i].after = after[i];
  });
}

int32_t Run::decode_births(size_t block, Births& out) const {
  const auto add_nonzeros = [&](const Column& counts, int32_t sign) {
    if (counts.coding.style == Style::kDoubles) {
      for (size_t i = 0; i < counts.size; ++i) out[i] += counts.count(i) != 0 ? sign : 0;
    } else if (counts.coding.base > 0) {
      for (int32_t& birth : out) birth += sign;
    } else if (counts.coding.width > 0) {
      alignas(64) std::array<uint32_t, kBlockCells> whole;
      counts.numbers(whole.data());
      for (size_t i = 0; i < counts.size; ++i) out[i] += whole[i] != 0 ? sign : 0;
    }
  };
  const Columns column = columns(block);
  out.fill(0);
  add_nonzeros(column.after, 1);
  add_nonzeros(column.before, -1);
  return std::accumulate(out.begin(), out.begin() + block_size(block), 0);
}

Marks Run::may_reach(size_t block, uint32_t count) const {
  const Columns column = columns(block);
  Marks found;
  Block numbers;  // NOLINT(cppcoreguidelines-pro-type-member-init): only one column is used.
  numbers.size = block_size(block);
  for (const Column* counts : {&column.after, &column.before}) {
    if (counts->coding.style == Style::kDoubles) return Marks::first(numbers.size);
    if (counts->coding.most() < count) continue;
    counts->numbers(numbers.index[0].data());
    std::ranges::transform(found.words, cells_from(numbers, 0, count).words, found.words.begin(),
                           std::bit_or());
  }
  return found;
}

void Run::append_blocks(size_t first, size_t end, Table& table) const {
  size_t row = table.size();
  table.resize(row + (end - first) * kBlockCells);
  for (size_t block = first; block < end; row += block_size(block++)) {
    read_ahead(block);
    const Columns column = columns(block);
    for (int mode = 0; mode < kind_.modes; ++mode) {
      unpack_indexes(column, mode, &table.index[mode][row]);
    }
    column.before.counts(&table.before[row]);
    column.after.counts(&table.after[row]);
  }
  table.resize(row);
}

void Run::append_marked(size_t block, const Marks& marks, Table& table) const {
  if (marks.empty()) return;
  const size_t first = table.size();
  append_blocks(block, block + 1, table);
  if (marks == Marks::first(block_size(block))) return;
  const auto keep = [&](auto& column) {
    size_t row = first;
    marks.for_each([&](size_t i) { column[row++] = column[first + i]; });
  };
  for (int mode = 0; mode < kind_.modes; ++mode) keep(table.index[mode]);
  keep(table.before);
  keep(table.after);
  table.resize(first + marks.count());
}

void Run::for_each_table(absl::FunctionRef<void(Table&)> visitor, size_t blocks_at_once) const {
  Table table(kind_.modes);
  for (size_t first = 0; first < blocks(); first += blocks_at_once) {
    table.resize(0);
    append_blocks(first, std::min(first + blocks_at_once, blocks()), table);
    visitor(table);
  }
}

Piece Run::at(size_t i) const {
  const Columns column = columns(i / kBlockCells);
  i %= kBlockCells;
  Piece piece{{}, column.before.count(i), column.after.count(i)};
  for (int mode = 0; mode < kind_.modes; ++mode) piece.cell[mode] = index_at(column, mode, i);
  return piece;
}

size_t Run::block_of(const Tuple& cell, size_t first, size_t end) const {
  const uint64_t wanted = head(cell);
  end = first_failing(first + 1, end, [&](size_t i) { return starts_[i].head <= wanted; });
  if (starts_[end - 1].head == wanted) {
    const size_t tied =
        first_failing(first + 1, end, [&](size_t i) { return starts_[i].head < wanted; });
    end = first_failing(tied, end, [&](size_t i) { return !precedes(cell, first_cell(i)); });
  }
  return end - 1;
}

void Run::read_ahead(size_t block) const {
  constexpr size_t kBlocksAhead = 3;
  // A page has just been read, and so is in the cache.
  if (is_sorted() && block + kBlocksAhead < blocks()) prefetch(block + kBlocksAhead);
}

void Run::prefetch(size_t block) const {
  const size_t end = block + 1 < blocks() ? starts_[block + 1].offset + 63 : packed_.size();
  for (size_t at = starts_[block].offset; at < end; at += 64) __builtin_prefetch(&packed_[at]);
}

}  // namespace tidecp::tensor
