#include "tensor/labels/label_set.h"

#include <hwy/contrib/sort/vqsort.h>

#include "tensor/columns/loops.h"
#include "tensor/kernels/block_kernels.h"

namespace tidecp::tensor {
namespace {

// A block that spans more labels than this is quicker to read than to rule out.
constexpr Index kMostSpan = 1024;

// word_of(first, count) gives the bits of up to 32 labels.
LabelSet by_words(size_t labels, auto word_of) {
  constexpr size_t kChunkWords = 256;
  LabelSet set(labels);
  parallel_for(divide_up(set.words.size(), kChunkWords), [&](size_t chunk, int /*slot*/) {
    size_t first = chunk * kChunkWords * 32;
    for (uint32_t& word : slice(set.words, chunk * kChunkWords, kChunkWords)) {
      word = word_of(first, std::min<size_t>(32, labels - first));
      first += 32;
    }
  });
  return set;
}

}  // namespace

LabelSet LabelSet::where(size_t labels, absl::FunctionRef<bool(size_t)> is_in) {
  return by_words(labels, [&](size_t first, size_t count) {
    uint32_t word = 0;
    for (size_t bit = 0; bit < count; ++bit) word |= uint32_t{is_in(first + bit)} << bit;
    return word;
  });
}

LabelSet LabelSet::nonzero(const float* rows, size_t stride, size_t count) {
  return by_words(count, [&](size_t first, size_t some) {
    return nonzero_rows(rows + first * stride, stride, some);
  });
}

LabelSet LabelSet::all(size_t labels) {
  LabelSet set(labels);
  std::ranges::fill(set.words, ~0U);
  if (labels % 32 != 0) set.words.back() = ~(~0U << labels % 32);
  return set;
}

LabelSet LabelSet::of(size_t labels, std::span<const Index> indexes) {
  LabelSet set(labels);
  for (const Index index : indexes) set.insert(index);
  return set;
}

std::vector<Index> LabelSet::indexes() const {
  std::vector<Index> all;
  for (size_t word = 0; word < words.size(); ++word) {
    for (uint32_t bits = words[word]; bits != 0; bits &= bits - 1) {
      all.push_back(32 * word + std::countr_zero(bits));
    }
  }
  return all;
}

size_t LabelSet::size() const {
  size_t sum = 0;
  for (const uint32_t word : words) sum += std::popcount(word);
  return sum;
}

std::vector<LabelSet> LabelSet::split(size_t most) const {
  const size_t all = size();
  std::vector parts(std::max<size_t>(divide_up(all, most), 1), LabelSet(32 * words.size()));
  for (size_t word = 0, earlier = 0; earlier < all; earlier += std::popcount(words[word++])) {
    parts[earlier * parts.size() / all].words[word] = words[word];
  }
  return parts;
}

std::vector<LabelSet> LabelSet::split_by_position(size_t most, const Labels& keys) const {
  if (size() <= most) return {*this};
  std::vector<uint64_t> sources;  // Each is its slice's position plus its index.
  for (const Index index : indexes()) sources.push_back(row_position(0, keys[index]) | index);
  thread_local const hwy::Sorter sorter;
  sorter(sources.data(), sources.size(), hwy::SortAscending());
  std::vector parts(divide_up(sources.size(), most), LabelSet(32 * words.size()));
  for (size_t i = 0; i < sources.size(); ++i)
    parts[i * parts.size() / sources.size()].insert(static_cast<Index>(sources[i]));
  return parts;
}

Subset::Subset(LabelSet labels) : labels_(std::move(labels)) {
  words_.reserve(labels_.words.size() + kSpareWords);
  for (const uint32_t bits : labels_.words) {
    words_.push_back({bits, std::exchange(size_, size_ + std::popcount(bits))});
    if (size_ == 0) first_ = 32 * words_.size();
    if (bits != 0) end_ = 32 * words_.size();
  }
  words_.resize(words_.size() + kSpareWords, {0, size_});
}

bool Subset::may_meet(const Run& run, size_t block) const {
  const auto [first, last] = run.span_of(block);
  return before(first) < before(last + 1);
}

size_t LabelSet::next_block(const Run& run, size_t block, size_t end) const {
  for (; block < end; ++block) {
    const auto [first, last] = run.span_of(block);
    if (last - first > kMostSpan) return block;
    for (Index word = first / 32; word <= last / 32; ++word) {
      uint32_t bits = words[word];
      if (word == first / 32) bits &= ~0U << first % 32;
      if (word == last / 32) bits &= ~0U >> (31 - last % 32);
      if (bits != 0) return block;
    }
  }
  return end;
}

}  // namespace tidecp::tensor
