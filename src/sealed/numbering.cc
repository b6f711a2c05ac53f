#include "sealed/numbering.h"

#include <hwy/contrib/sort/vqsort.h>

#include <boost/sort/pdqsort/pdqsort.hpp>
#include <numeric>

#include "tensor/columns/hashing.h"
#include "tensor/columns/loops.h"
#include "tensor/runs/run.h"

namespace tidecp::sealed {
namespace {

using tensor::Buffer;
using tensor::Index;
using tensor::Labels;

// How many nonzeros name each label of a mode.
Buffer<uint32_t> count_by_label(const tensor::Cells& cells, int mode) {
  Buffer<uint32_t> counts(cells.labels(mode).size(), 0);
  std::array<Index, tensor::kBlockCells> indexes;
  tensor::Run::Births births;
  const auto count = [&](const tensor::Run& run) {
    for (size_t block = 0; block < run.blocks(); ++block) {
      run.read_ahead(block);
      run.decode(block, mode, indexes);
      const std::span some = tensor::slice(indexes, 0, run.block_size(block));
      if (tensor::frame_of(some).width == 0) {
        counts[some[0]] += run.decode_births(block, births);
        continue;
      }
      for (const Index index : some) __builtin_prefetch(&counts[index]);
      run.decode_births(block, births);
      for (size_t i = 0; i < some.size(); ++i) counts[some[i]] += births[i];
    }
  };
  for (size_t part = 0; part < cells.parts(); ++part) cells.read_part(part, count);
  return counts;
}

template <class Word>
void sort_words(std::span<Word> words) {
  thread_local const hwy::Sorter sorter;
  sorter(words.data(), words.size(), hwy::SortAscending());
}

// The indexes that some cell names, in the order of their keys. Most keys differ only in their
// lowest 32 bits, as IPv4 hosts do, and vectors sort those.
Buffer<Index> list_by_key(const Labels& keys, std::span<const uint32_t> cells) {
  Buffer<Index> named(keys.size());
  size_t count = 0;
  for (Index index = 0; index < keys.size(); ++index) {
    named[count] = index;
    count += cells[index] > 0;
  }
  named.resize(count);
  if (count == 0) return named;

  using Other = std::pair<__uint128_t, Index>;
  const auto wide = [&](Index index) {
    const Key key = keys[index];
    return __uint128_t{key.high} << 64 | key.low;
  };
  std::array<__uint128_t, 15> sample;
  for (size_t i = 0; i < sample.size(); ++i) sample[i] = wide(named[i * count / sample.size()]);
  std::ranges::sort(sample);
  const __uint128_t prefix = sample[sample.size() / 2] >> 32;
  Buffer<uint64_t> usual;
  usual.reserve(count);
  std::vector<Other> others;
  for (const Index index : named) {
    const __uint128_t key = wide(index);
    key >> 32 == prefix ? usual.push_back(static_cast<uint64_t>(key) << 32 | index)
                        : others.push_back({key, index});
  }
  sort_words<uint64_t>(usual);
  boost::sort::pdqsort_branchless(others.begin(), others.end(),
                                  [](const Other& a, const Other& b) { return a.first < b.first; });
  const auto later = std::ranges::lower_bound(others, prefix << 32, {}, &Other::first);
  auto next = std::ranges::transform(others.begin(), later, named.begin(), &Other::second).out;
  next = std::ranges::copy(usual, next).out;
  std::ranges::transform(later, others.end(), next, &Other::second);
  return named;
}

// The first tier is one part of keys, which is searched whole, so it stays in order of frequency.
Buffer<Index> arrange_in_tiers(std::span<const Index> by_key, std::span<const uint32_t> cells,
                               size_t growth) {
  Buffer<uint64_t> words(by_key.size());
  for (size_t i = 0; i < words.size(); ++i) words[i] = uint64_t{~cells[by_key[i]]} << 32 | i;
  sort_words<uint64_t>(words);
  Buffer<uint32_t> places(words.begin(), words.end());
  for (size_t first = kPartKeys; first < places.size(); first *= growth) {
    sort_words(tensor::slice(places, first, first * (growth - 1)));
  }
  tensor::translate(by_key.data(), places);
  return places;
}

}  // namespace

Numbering::Numbering(const tensor::Cells& cells, size_t tier_growth)
    : keys(cells.modes()), terms(cells.modes()), numbers(cells.modes()) {
  if (cells.pieces() > UINT32_MAX) throw Error(Code::kTooLarge, "a file has under 2^32 cells");
  parallel_for(cells.modes(), [&](size_t mode, int /*slot*/) {
    const Labels& labels = cells.labels()[mode];
    Buffer<uint32_t> counts = count_by_label(cells, static_cast<int>(mode));
    Buffer<Index> indexes = list_by_key(labels, counts);
    // Sources are stored as steps, and times are few, so tiers would not shorten either.
    if (mode != 0 && mode + 1 != keys.size())
      indexes = arrange_in_tiers(indexes, counts, tier_growth);

    constexpr size_t kAtOnce = 256;
    Buffer<Key> in_order(indexes.size());
    for (size_t first = 0; first < indexes.size(); first += kAtOnce) {
      labels.gather(tensor::slice(indexes, first, kAtOnce), &in_order[first]);
    }
    keys[mode] = Labels(in_order);
    terms[mode].resize(indexes.size());
    tensor::hash_keys(in_order, mode, terms[mode].data());

    // The pieces of a cell that has cancelled may name a label that gets no number.
    std::ranges::fill(numbers[mode] = std::move(counts), kNoNumber);
    if (mode != 0) {
      for (Index number = 0; number < indexes.size(); ++number)
        numbers[mode][indexes[number]] = number;
      return;
    }
    sources.resize(indexes.size());
    for (size_t i = 0; i < sources.size(); ++i) sources[i] = (terms[0][i] & kSliceMask) | i;
    sort_words<uint64_t>(sources);
    for (Index place = 0; place < sources.size(); ++place)
      numbers[0][indexes[static_cast<Index>(sources[place])]] = place;
  });
}

}  // namespace tidecp::sealed
