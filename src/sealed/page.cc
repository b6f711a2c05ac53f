#include "sealed/page.h"

#include <numeric>

#include "tensor/columns/hashing.h"
#include "tensor/columns/loops.h"
#include "tensor/entries/entries.h"
#include "tensor/kernels/block_kernels.h"
#include "tensor/runs/digest.h"

namespace tidecp::sealed {
namespace {

using tensor::Coding;
using tensor::Column;
using tensor::kBlockCells;
using tensor::Labels;
using tensor::Style;
using tensor::Table;

static_assert(sizeof(Coding) == 8, "pages store a coding as it lies in memory");

void check_decodes_to(std::span<const uint32_t> numbers, Coding coding, const uint8_t* packed) {
  alignas(64) std::array<uint32_t, kBlockCells> decoded;
  Column{coding, packed, numbers.size()}.numbers(decoded.data());
  check(std::memcmp(decoded.data(), numbers.data(), numbers.size_bytes()) == 0,
        "a column decodes to the numbers that were encoded");
}

// Whether steps or patches are smaller depends on the data, so it tries both unless they ascend.
Coding encode_smallest(std::span<const uint32_t> numbers, bool ascend, uint8_t* packed) {
  Coding coding = tensor::encode_numbers(numbers, Style::kSteps, packed);
  if (!ascend && coding.width > 0) {
    std::array<uint8_t, tensor::kMostColumnBytes> other;
    const Coding patched = tensor::encode_numbers(numbers, Style::kPatched, other.data());
    if (patched.bytes(numbers.size()) <= coding.bytes(numbers.size())) {
      coding = patched;
      std::copy_n(other.begin(), patched.bytes(numbers.size()), packed);
    }
  }
  check_decodes_to(numbers, coding, packed);
  return coding;
}

Coding encode_counts(std::span<const double> counts, uint8_t* packed) {
  std::array<uint32_t, kBlockCells> room;
  if (!tensor::to_whole(counts, room.data())) return tensor::encode_doubles(counts, packed);
  const std::span whole = tensor::slice(room, 0, counts.size());
  const Coding coding = tensor::encode_numbers(whole, Style::kPatched, packed);
  check_decodes_to(whole, coding, packed);
  return coding;
}

// Whether decoding the column stays within its bytes, of which it may have `room`.
bool is_sound(const Column& column, size_t room, bool has_counts) {
  const Coding coding = column.coding;
  if (coding.bytes(column.size) > room) return false;
  if (coding.style == Style::kDoubles) return has_counts && coding.low == 64 && coding.patches == 0;
  return coding.width <= 32 && coding.low + coding.high <= coding.width &&
         (coding.patches == 0 || (coding.high > 0 && coding.patches == column.patched().count()));
}

[[noreturn]] void refuse(size_t page, std::string_view flaw) {
  throw Error(Code::kCorrupt, "page {} of a sealed file {}", page, flaw);
}

}  // namespace

Bytes encode_page(const tensor::Table& table) {
  constexpr size_t kUsualBytesPerCell = 6;
  Bytes page;
  page.reserve(kUsualBytesPerCell * table.size());
  std::array<uint8_t, tensor::kMostColumnBytes> packed{};
  for (size_t first = 0; first < table.size(); first += kBlockCells) {
    const size_t size = std::min(kBlockCells, table.size() - first);
    const size_t codings = page.size();
    page.resize(codings + (table.modes + 1) * sizeof(Coding));
    bool ascend = true;
    for (int k = 0; k <= table.modes; ++k) {
      const Coding coding =
          k < table.modes ? encode_smallest({&table.index[k][first], size}, ascend, packed.data())
                          : encode_counts({&table.after[first], size}, packed.data());
      ascend &= coding.width == 0;
      std::memcpy(&page[codings + k * sizeof coding], &coding, sizeof coding);
      page.append(reinterpret_cast<const char*>(packed.data()), coding.bytes(size));
    }
  }
  return page;
}

Totals totals_of(const Table& table, std::span<const uint64_t> names, tensor::Values values) {
  Totals totals{table.size(),
                tensor::digest_changes(names, table.before.data(), table.after.data())};
  const tensor::ValueTable& value = tensor::ValueTable::of(values);
  const auto square = [&](uint32_t count) {
    return count < tensor::ValueTable::kSize ? value.squares()[count] : std::pow(value(count), 2);
  };
  tensor::Buffer<uint32_t> whole(table.size());
  if (tensor::to_whole(table.after, whole.data())) {
    totals.energy = std::transform_reduce(whole.begin(), whole.end(), 0.0, std::plus(), square);
  } else {
    for (const double count : table.after) totals.energy += std::pow(value(count), 2);
  }
  return totals;
}

// Only the cells of the first and the last slice need their positions.
Range range_of(const Table& cells, std::span<const Labels> labels, Atom atom) {
  const std::span sources(cells.index[0]);
  const auto slice_at = [&](size_t row) { return row_position(0, labels[0][sources[row]]); };
  Range slices{~Position{0}, 0};
  tensor::for_each_group(sources, [&](size_t first, size_t /*end*/) {
    slices = {std::min(slices.first, slice_at(first)), std::max(slices.last, slice_at(first))};
  });
  Table ends(cells.modes);
  tensor::for_each_group(sources, [&](size_t first, size_t end) {
    if (slice_at(first) == slices.first || slice_at(first) == slices.last)
      ends.append(cells, first, end);
  });
  const auto [least, greatest] = std::ranges::minmax(positions_of(ends, labels, atom));
  return {least, greatest};
}

void Page::open(size_t number, BytesView bytes) {
  number_ = number;
  const int modes = directory_.summary.modes;
  const size_t cells = entry().totals.nonzeros;
  const auto* next = reinterpret_cast<const uint8_t*>(bytes.data());
  const uint8_t* const end = next + bytes.size();
  blocks_.resize(tensor::divide_up(cells, kBlockCells));
  for (size_t block = 0; block < blocks_.size(); ++block) {
    if (end - next < (modes + 1) * sizeof(Coding)) refuse(number, "lacks a block");
    const uint8_t* const codings = std::exchange(next, next + (modes + 1) * sizeof(Coding));
    for (int k = 0; k <= modes; ++k) {
      Column& column = blocks_[block][k];
      std::memcpy(&column.coding, codings + k * sizeof(Coding), sizeof(Coding));
      column.packed = next;
      column.size = std::min(kBlockCells, cells - block * kBlockCells);
      if (!is_sound(column, end - next, k == modes)) refuse(number, "has a malformed column");
      next += column.coding.bytes(column.size);
    }
  }
  if (next != end) refuse(number, "has bytes left over");
}

void Page::decode_numbers(size_t block, int mode, tensor::Block& out) const {
  const Column& column = blocks_[block][mode];
  out.size = column.size;
  column.numbers(out.index[mode].data());
  const uint32_t labels = directory_.modes[mode].labels;
  if (column.coding.most() >= labels && !tensor::cells_from(out, mode, labels).empty()) {
    refuse(number_, "names a label that the file lacks");
  }
}

void Page::decode_numbers(size_t block, tensor::Block& out) const {
  for (int mode = 0; mode < directory_.summary.modes; ++mode) decode_numbers(block, mode, out);
}

void Page::decode_counts(size_t block, BlockCounts& out) const {
  const Column& column = counts(block);
  column.counts(out.data());
  const auto is_finite = [](double count) { return std::isfinite(count); };
  if (column.coding.style == Style::kDoubles &&
      !std::ranges::all_of(tensor::slice(out, 0, column.size), is_finite)) {
    refuse(number_, "has a count that is not finite");
  }
}

void Page::check_cells() const {
  tensor::Block numbers;
  BlockCounts doubles;
  uint32_t last_source = 0;
  for (size_t block = 0; block < blocks(); ++block) {
    decode_numbers(block, 0, numbers);
    const std::span sources = tensor::slice(numbers.index[0], 0, numbers.size);
    if (std::exchange(last_source, sources.back()) > sources.front() ||
        !std::ranges::is_sorted(sources)) {
      refuse(number_, "has sources out of order");
    }
    for (int mode = 1; mode < directory_.summary.modes; ++mode) {
      if (blocks_[block][mode].coding.most() >= directory_.modes[mode].labels)
        decode_numbers(block, mode, numbers);
    }
    if (counts(block).coding.style == Style::kDoubles) decode_counts(block, doubles);
  }
}

}  // namespace tidecp::sealed
