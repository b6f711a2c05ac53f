#include "sealed/page.h"

#include "tensor/block_kernels.h"
#include "tensor/entries.h"
#include "tensor/hashing.h"
#include "tensor/loops.h"

namespace tidecp::sealed {
namespace {

using tensor::Coding;
using tensor::Column;
using tensor::kBlockCells;
using tensor::Style;

static_assert(sizeof(Coding) == 8, "pages store a coding as it lies in memory");

// Whether steps or patches are smaller depends on the data, so it tries both.
Coding encode_smallest(std::span<const uint32_t> numbers, uint8_t* packed) {
  const Coding steps = tensor::encode_numbers(numbers, Style::kSteps, packed);
  std::array<uint8_t, tensor::kMostColumnBytes> other;
  const Coding patched = tensor::encode_numbers(numbers, Style::kPatched, other.data());
  if (steps.bytes(numbers.size()) < patched.bytes(numbers.size())) return steps;
  std::copy_n(other.begin(), patched.bytes(numbers.size()), packed);
  return patched;
}

Coding encode_counts(std::span<const double> counts, uint8_t* packed) {
  std::array<uint32_t, kBlockCells> whole;
  if (!tensor::to_whole(counts, whole.data())) return tensor::encode_doubles(counts, packed);
  return tensor::encode_numbers(tensor::slice(whole, 0, counts.size()), Style::kPatched, packed);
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
  Bytes page;
  std::array<uint8_t, tensor::kMostColumnBytes> packed;
  for (size_t first = 0; first < table.size(); first += kBlockCells) {
    const size_t size = std::min(kBlockCells, table.size() - first);
    const size_t codings = page.size();
    page.resize(codings + (table.modes + 1) * sizeof(Coding));
    for (int k = 0; k <= table.modes; ++k) {
      const Coding coding = k < table.modes
                                ? encode_smallest({&table.index[k][first], size}, packed.data())
                                : encode_counts({&table.after[first], size}, packed.data());
      std::memcpy(&page[codings + k * sizeof coding], &coding, sizeof coding);
      page.append(reinterpret_cast<const char*>(packed.data()), coding.bytes(size));
    }
  }
  return page;
}

Totaller::Totaller(std::span<const tensor::Labels> labels, tensor::Values values)
    : values_(values) {
  for (size_t mode = 0; mode < labels.size(); ++mode) {
    tensor::Buffer<uint64_t>& terms = terms_.emplace_back(labels[mode].size());
    for (size_t i = 0; i < terms.size(); ++i) terms[i] = tensor::digest_term(mode, labels[mode][i]);
  }
}

Totals Totaller::operator()(const tensor::Table& table) const {
  std::vector<uint64_t> names(table.size());
  for (int mode = 0; mode < table.modes; ++mode) {
    for (size_t i = 0; i < names.size(); ++i) names[i] += terms_[mode][table.index[mode][i]];
  }
  Totals totals{table.size(),
                tensor::digest_changes(names, table.before.data(), table.after.data())};
  const tensor::ValueTable& value = tensor::ValueTable::of(values_);
  for (const double count : table.after) totals.energy += value(count) * value(count);
  return totals;
}

std::vector<Position> positions_of(const tensor::Table& table,
                                   std::span<const tensor::Labels> labels, Atom atom) {
  std::vector<std::vector<Key>> keys(table.modes, std::vector<Key>(table.size()));
  for (int mode = 0; mode < table.modes; ++mode) {
    labels[mode].gather(table.index[mode], keys[mode].data());
  }
  std::vector<Position> positions(table.size());
  tensor::hash_positions(keys, atom, 0, positions);
  return positions;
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
  for (size_t block = 0; block < blocks(); ++block) {
    for (int mode = 0; mode < directory_.summary.modes; ++mode) {
      if (blocks_[block][mode].coding.most() >= directory_.modes[mode].labels)
        decode_numbers(block, mode, numbers);
    }
    if (counts(block).coding.style == Style::kDoubles) decode_counts(block, doubles);
  }
}

void Page::decode_values(size_t block, tensor::Block& out) const {
  const Column& column = counts(block);
  const tensor::ValueTable& value = tensor::ValueTable::of(directory_.summary.values);
  out.size = column.size;
  out.value.fill(0);
  if (column.coding.style != Style::kDoubles) {
    alignas(64) std::array<uint32_t, kBlockCells> whole{};
    column.numbers(whole.data());
    return tensor::add_values(out, whole, 1, value);
  }
  BlockCounts doubles;
  decode_counts(block, doubles);
  if (value.values() == tensor::Values::kLog1p) return tensor::add_log1p(out, doubles, 1);
  for (size_t i = 0; i < out.size; ++i) out.value[i] = static_cast<float>(value(doubles[i]));
}

}  // namespace tidecp::sealed
