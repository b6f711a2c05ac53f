#include "sealed/index.h"

#include "tensor/column.h"
#include "tensor/loops.h"

namespace tidecp::sealed {
namespace {

using tensor::kBlockCells;

void write_series(wire::Writer& writer, std::span<const uint32_t> numbers) {
  std::array<uint8_t, tensor::kMostColumnBytes> packed;
  for (size_t first = 0; first < numbers.size(); first += kBlockCells) {
    const auto block = tensor::slice(numbers, first, kBlockCells);
    const auto coding = tensor::encode_numbers(block, tensor::Style::kPatched, packed.data());
    tensor::write_column(writer, {coding, packed.data(), block.size()});
  }
}

// The list grows only as bytes are read, so a false size allocates nothing.
std::vector<uint32_t> read_series(wire::Reader& reader, size_t size) {
  std::array<uint8_t, tensor::kMostColumnBytes> room{};
  std::vector<uint32_t> numbers;
  for (size_t first = 0; first < size; first += kBlockCells) {
    const auto column =
        tensor::read_column(reader, std::min(kBlockCells, size - first), room.data());
    if (column.coding.style == tensor::Style::kDoubles) {
      throw Error(Code::kCorrupt, "a sealed file's index has a column of fractions");
    }
    numbers.resize(first + kBlockCells);
    column.numbers(&numbers[first]);
  }
  numbers.resize(size);
  return numbers;
}

}  // namespace

void IndexBuilder::add(uint32_t page, std::span<const uint32_t> numbers) {
  constexpr size_t kAhead = 16;
  for (size_t i = 0; i < numbers.size(); ++i) {
    if (i + kAhead < numbers.size()) __builtin_prefetch(&lists_[numbers[i + kAhead]].next_page);
    List& list = lists_[numbers[i]];
    if (list.next_page <= page) list.skips.varint(page - std::exchange(list.next_page, page + 1));
  }
}

std::vector<IndexEntry> IndexBuilder::finish(size_t part_pages,
                                             absl::FunctionRef<Part(BytesView)> store) {
  std::vector<IndexEntry> entries;
  for (uint32_t number = 0; number < lists_.size();) {
    std::vector<uint32_t> sizes;
    std::vector<uint32_t> skips;
    while (number < lists_.size() && skips.size() < part_pages) {
      const Bytes list = lists_[number++].skips.take();
      const size_t earlier = skips.size();
      for (wire::Reader reader(list); !reader.rest().empty();) skips.push_back(reader.varint());
      sizes.push_back(skips.size() - earlier);
    }
    wire::Writer writer;
    write_series(writer, sizes);
    write_series(writer, skips);
    entries.push_back({store(writer.take()), number});
  }
  return entries;
}

PageLists::PageLists(BytesView bytes, size_t labels, size_t pages) {
  wire::Reader reader(bytes);
  for (const uint32_t size : read_series(reader, labels)) starts_.push_back(starts_.back() + size);
  pages_ = read_series(reader, starts_.back());
  if (!reader.rest().empty()) throw Error(Code::kCorrupt, "a sealed file's index is too long");
  for (size_t label = 0; label < labels; ++label) {
    uint64_t next = 0;
    for (size_t i = starts_[label]; i < starts_[label + 1]; ++i) {
      next += uint64_t{pages_[i]} + 1;
      pages_[i] = next - 1;
    }
    if (next > pages) throw Error(Code::kCorrupt, "a sealed file's index names a missing page");
  }
}

}  // namespace tidecp::sealed
