#include "sealed/index.h"

#include <numeric>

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
  fresh_.resize(numbers.size());
  size_t count = 0;
  for (const uint32_t number : numbers) {
    fresh_[count] = number;
    count += std::exchange(next_pages_[number], page + 1) <= page;
  }
  for (const uint32_t number : tensor::slice(fresh_, 0, count)) {
    Bucket& bucket = buckets_[number / kBucketLabels];
    uint32_t step = page - std::exchange(bucket.page, page);
    for (; step >= kLongStep; step -= kLongStep) bucket.mentions.push_back({0, kLongStep});
    bucket.mentions.push_back(
        {static_cast<uint16_t>(number % kBucketLabels), static_cast<uint16_t>(step)});
  }
}

void IndexBuilder::Bucket::for_each_label(
    size_t labels, absl::FunctionRef<void(std::span<const uint32_t>)> visitor) const {
  std::array<size_t, kBucketLabels> ends{};
  for (const Mention mention : mentions) ends[mention.label] += mention.step != kLongStep;
  std::exclusive_scan(ends.begin(), ends.end(), ends.begin(), size_t{0});
  std::vector<uint32_t> pages(mentions.size());
  for (uint32_t at = 0; const Mention mention : mentions) {
    at += mention.step;
    if (mention.step != kLongStep) pages[ends[mention.label]++] = at;
  }
  for (size_t label = 0, first = 0; label < labels; first = ends[label++]) {
    visitor(tensor::slice(pages, first, ends[label] - first));
  }
}

std::vector<IndexEntry> IndexBuilder::finish(size_t part_pages,
                                             absl::FunctionRef<Part(BytesView)> store) {
  std::vector<IndexEntry> entries;
  std::vector<uint32_t> sizes;
  std::vector<uint32_t> skips;
  uint32_t listed = 0;
  const auto list = [&](std::span<const uint32_t> pages) {
    for (uint32_t next = 0; const uint32_t page : pages)
      skips.push_back(page - std::exchange(next, page + 1));
    sizes.push_back(pages.size());
    if (++listed < next_pages_.size() && skips.size() < part_pages) return;
    wire::Writer writer;
    write_series(writer, sizes);
    write_series(writer, skips);
    entries.push_back({store(writer.take()), listed});
    sizes.clear();
    skips.clear();
  };
  for (Bucket& bucket : buckets_) {
    std::exchange(bucket, {})
        .for_each_label(std::min<size_t>(kBucketLabels, next_pages_.size() - listed), list);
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
