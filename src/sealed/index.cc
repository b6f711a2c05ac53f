#include "sealed/index.h"

#include <numeric>

#include "tensor/columns/column.h"
#include "tensor/columns/loops.h"

namespace tidecp::sealed {
namespace {

using tensor::kBlockCells;

constexpr size_t kLineMentions = 32;  // So many fill a cache line.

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

IndexBuilder::IndexBuilder(size_t labels, size_t part_pages, size_t budget_bytes)
    : labels_(labels),
      part_pages_(part_pages),
      budget_bytes_(budget_bytes),
      in_page_(labels / 64 + 1),
      buckets_(tensor::divide_up(labels, kBucketLabels)),
      end_bucket_(buckets_.size()) {}

void IndexBuilder::add(uint32_t page, std::span<const uint32_t> numbers) {
  const uint32_t labels = end_bucket_ * kBucketLabels - listed_;
  fresh_.resize(numbers.size());
  if (listed_ > 0 || end_bucket_ < buckets_.size()) {
    size_t wanted = 0;
    for (const uint32_t first = listed_; const uint32_t number : numbers) {
      fresh_[wanted] = number;
      wanted += number - first < labels;
    }
    numbers = tensor::slice(fresh_, 0, wanted);
  }
  size_t count = 0;
  uint32_t* const fresh = fresh_.data();
  for (uint64_t* const in_page = in_page_.data(); const uint32_t number : numbers) {
    fresh[count] = number;
    uint64_t& word = in_page[number / 64];
    count += ~word >> number % 64 & 1;
    word |= uint64_t{1} << number % 64;
  }
  for (const uint32_t number : tensor::slice(fresh_, 0, count)) {
    in_page_[number / 64] = 0;
    auto& [mentions, last_page] = buckets_[number / kBucketLabels];
    const size_t room = mentions.capacity();
    if (mentions.size() + kLineMentions < room)
      __builtin_prefetch(mentions.data() + mentions.size() + kLineMentions, 1);
    uint32_t step = page - std::exchange(last_page, page);
    for (; step >= kLongStep; step -= kLongStep) mentions.push_back({0, kLongStep});
    mentions.push_back(
        {static_cast<uint16_t>(number % kBucketLabels), static_cast<uint16_t>(step)});
    if (mentions.capacity() != room)
      gathered_bytes_ += (mentions.capacity() - room) * sizeof(Mention);
  }
  while (gathered_bytes_ > budget_bytes_ && end_bucket_ > listed_ / kBucketLabels + 1) {
    const Bucket dropped = std::exchange(buckets_[--end_bucket_], {});
    gathered_bytes_ -= dropped.mentions.capacity() * sizeof(Mention);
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

void IndexBuilder::end_pass(Store store, std::vector<IndexEntry>& entries) {
  const auto list = [&](std::span<const uint32_t> pages) {
    for (uint32_t next = 0; const uint32_t page : pages)
      skips_.push_back(page - std::exchange(next, page + 1));
    sizes_.push_back(pages.size());
    if (++listed_ < labels_ && skips_.size() < part_pages_) return;
    wire::Writer writer;
    write_series(writer, sizes_);
    write_series(writer, skips_);
    entries.push_back({store(writer.take()), listed_});
    sizes_.clear();
    skips_.clear();
  };
  for (size_t bucket = listed_ / kBucketLabels; bucket < end_bucket_; ++bucket) {
    std::exchange(buckets_[bucket], {})
        .for_each_label(std::min<size_t>(kBucketLabels, labels_ - listed_), list);
  }
  end_bucket_ = buckets_.size();
  gathered_bytes_ = 0;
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
