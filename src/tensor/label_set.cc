#include "tensor/label_set.h"

#include "tensor/block_kernels.h"
#include "tensor/loops.h"

namespace tidecp::tensor {
namespace {

// A block that spans more labels than this is quicker to read than to rule out.
constexpr Index kMostSpan = 1024;

}  // namespace

LabelSet LabelSet::nonzero(const float* rows, size_t stride, size_t count) {
  constexpr size_t kChunkWords = 256;
  LabelSet set(count);
  parallel_for(divide_up(set.words.size(), kChunkWords), [&](size_t chunk, int /*slot*/) {
    size_t first = chunk * kChunkWords * 32;
    for (uint32_t& word : slice(set.words, chunk * kChunkWords, kChunkWords)) {
      word = nonzero_rows(rows + first * stride, stride, std::min<size_t>(32, count - first));
      first += 32;
    }
  });
  return set;
}

LabelSet LabelSet::all(size_t labels) {
  LabelSet set(labels);
  std::ranges::fill(set.words, ~0U);
  if (labels % 32 != 0) set.words.back() = ~(~0U << labels % 32);
  return set;
}

void LabelSet::operator|=(const LabelSet& other) {
  std::ranges::transform(words, other.words, words.begin(), std::bit_or());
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

Subset::Subset(LabelSet labels) : labels_(std::move(labels)) {
  earlier_.reserve(labels_.words.size());
  for (const uint32_t word : labels_.words) {
    earlier_.push_back(std::exchange(size_, size_ + std::popcount(word)));
    if (size_ == 0) first_ = 32 * earlier_.size();
    if (word != 0) end_ = 32 * earlier_.size();
  }
}

bool Subset::may_meet(const Run& run, size_t block, int mode) const {
  if (mode != 0) return run.may_name(block, mode, first_, end_);
  const auto [first, last] = run.span_of(block);
  return first < end_ && last >= first_ && labels_.next_block(run, block, block + 1) == block;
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
