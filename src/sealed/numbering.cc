#include "sealed/numbering.h"

#include <hwy/contrib/sort/vqsort.h>

#include <boost/sort/pdqsort/pdqsort.hpp>
#include <numeric>

#include "tensor/loops.h"
#include "tensor/run.h"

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

struct Label {
  Key key;
  Index index;  // In the store.
  uint32_t cells;
};

// The labels that some cell names, in the order of their keys. `cells` are by index.
std::vector<Label> list_labels(const Labels& keys, std::span<const uint32_t> cells) {
  std::vector<Label> labels;
  labels.reserve(cells.size() - std::ranges::count(cells, 0));
  for (Index index = 0; index < keys.size(); ++index) {
    if (cells[index] > 0) labels.push_back({keys[index], index, cells[index]});
  }
  boost::sort::pdqsort_branchless(labels.begin(), labels.end(), [](const Label& a, const Label& b) {
    return (__uint128_t{a.key.high} << 64 | a.key.low) <
           (__uint128_t{b.key.high} << 64 | b.key.low);
  });
  return labels;
}

// For each number, the label's place in the list. The first tier is one part of keys, which is
// searched whole, so it stays in order of frequency.
Buffer<uint32_t> arrange_in_tiers(std::span<const Label> labels, size_t growth) {
  const hwy::Sorter sorter;
  Buffer<uint64_t> words(labels.size());
  for (size_t i = 0; i < words.size(); ++i) words[i] = uint64_t{~labels[i].cells} << 32 | i;
  sorter(words.data(), words.size(), hwy::SortAscending());
  Buffer<uint32_t> places(words.begin(), words.end());
  for (size_t first = kPartKeys; first < labels.size(); first *= growth) {
    const std::span tier = tensor::slice(places, first, first * (growth - 1));
    sorter(tier.data(), tier.size(), hwy::SortAscending());
  }
  return places;
}

}  // namespace

Numbering::Numbering(const tensor::Cells& cells, size_t tier_growth)
    : keys(cells.modes()), numbers(cells.modes()) {
  if (cells.pieces() > UINT32_MAX) throw Error(Code::kTooLarge, "a file has under 2^32 cells");
  parallel_for(cells.modes(), [&](size_t mode, int /*slot*/) {
    const Labels& labels = cells.labels()[mode];
    const std::vector named = list_labels(labels, count_by_label(cells, static_cast<int>(mode)));
    // Sources are stored as steps, and times are few, so tiers would not shorten either.
    const bool has_tiers = mode != 0 && mode + 1 != keys.size();
    const auto places = has_tiers ? arrange_in_tiers(named, tier_growth) : Buffer<uint32_t>();
    // The pieces of a cell that has cancelled may name a label that gets no number.
    numbers[mode].assign(labels.size(), kNoNumber);
    std::vector<Key> in_order(named.size());
    for (Index number = 0; number < named.size(); ++number) {
      const Label& label = named[has_tiers ? places[number] : number];
      numbers[mode][label.index] = number;
      in_order[number] = label.key;
    }
    keys[mode] = Labels(in_order);
  });
}

}  // namespace tidecp::sealed
