#include "tensor/label_set.h"

#include <atomic>

#include "tensor/block_kernels.h"
#include "tensor/stretch.h"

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

LabelSet LabelSet::reached(const Cells& cells, const LabelSet& sources) {
  LabelSet set(cells.labels(1).size());
  const std::vector<Stretch> stretches = stretches_of(cells.runs());
  parallel_if_large(cells.pieces(), stretches.size(), [&](size_t item, int /*slot*/) {
    const auto [run, first, last] = stretches[item];
    Block block{};
    for (size_t b = first; (b = sources.next_block(*run, b, last)) < last; ++b) {
      run->read_ahead(b);
      block.size = run->block_size(b);
      for (const int mode : {0, 1}) run->decode(b, mode, block.index[mode]);
      cells_in(block, 0, sources.words.data()).for_each([&](size_t i) {
        const std::atomic_ref word(set.words[block.index[1][i] / 32]);
        const uint32_t bit = 1U << block.index[1][i] % 32;
        if ((word.load(std::memory_order_relaxed) & bit) == 0)
          word.fetch_or(bit, std::memory_order_relaxed);
      });
    }
  });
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

Subset::Subset(LabelSet labels) : labels_(std::move(labels)) {
  earlier_.reserve(labels_.words.size());
  for (const uint32_t word : labels_.words) {
    earlier_.push_back(std::exchange(size_, size_ + std::popcount(word)));
    if (size_ == 0) first_ = 32 * earlier_.size();
    if (word != 0) end_ = 32 * earlier_.size();
  }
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
