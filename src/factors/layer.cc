#include "factors/layer.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <boost/sort/pdqsort/pdqsort.hpp>

#include "base/parallel.h"
#include "tensor/columns/loops.h"

namespace tidecp::factors {
namespace {

constexpr size_t kRowsPerPart = 4 * Block::kMaxRows;

struct Source {
  uint64_t hash;
  size_t row;
};

// Each key's row, grouped into at most `parts` equal spans of the hashes that occur.
std::vector<std::vector<Source>> spread(int mode, std::span<const Key> keys, size_t parts,
                                        absl::FunctionRef<bool(size_t)> wanted) {
  std::vector<uint64_t> hashes(keys.size());
  std::ranges::transform(keys, hashes.begin(), [mode](Key key) { return hash(key, mode); });
  std::vector<std::vector<Source>> groups(parts);
  if (keys.empty()) return groups;
  const auto [least, most] = std::ranges::minmax(hashes);
  const uint64_t scale = (parts << 32) / ((most >> 32) - (least >> 32) + 1);
  for (size_t row = 0; row < keys.size(); ++row) {
    if (!wanted(row)) continue;
    groups[((hashes[row] >> 32) - (least >> 32)) * scale >> 32].push_back({hashes[row], row});
  }
  return groups;
}

// row_at(i) points to row i, which may be dense or packed.
template <class RowAt>
std::shared_ptr<const Layer> layer_of(int mode, size_t width, std::span<const Key> keys,
                                      absl::FunctionRef<bool(size_t)> wanted, RowAt row_at) {
  auto groups = spread(mode, keys, keys.size() / kRowsPerPart + 1, wanted);
  std::vector<std::vector<Block>> parts(groups.size());
  parallel_for(groups.size(), [&](size_t part, int) {
    std::vector<Source>& group = groups[part];
    boost::sort::pdqsort_branchless(group.begin(), group.end(), [&](Source a, Source b) {
      if (a.hash != b.hash) [[likely]]
        return a.hash < b.hash;
      return std::tie(keys[a.row], b.row) < std::tie(keys[b.row], a.row);
    });
    BlockWriter writer(width);
    for (size_t i = 0; i < group.size(); ++i) {
      const size_t ahead = group[std::min(i + 8, group.size() - 1)].row;
      __builtin_prefetch(&keys[ahead]);
      for (size_t c = 0; c < width; c += 16) __builtin_prefetch(row_at(ahead) + c);
      const auto [hashed, row] = group[i];
      if (i == 0 || keys[row] != keys[group[i - 1].row]) {
        writer.add({hashed, keys[row]}, row_at(row));
      }
    }
    parts[part] = writer.finish();
  });
  return std::make_shared<const Layer>(mode, width, joined(std::move(parts)));
}

}  // namespace

void BlockWriter::add(uint64_t hash, std::span<const Word> record) {
  std::ranges::copy(record, next_record(hash));
  used_ += record.size();
}

void BlockWriter::add(const Place& place, const float* row) {
  Word* const out = next_record(place.hash);
  std::memcpy(out, &place.key, sizeof place.key);
  used_ += kKeyWords + pack_row(row, width_, out + kKeyWords);
}

void BlockWriter::add(const Place& place, const Word* packed) {
  Word* const out = next_record(place.hash);
  std::memcpy(out, &place.key, sizeof place.key);
  used_ += std::copy_n(packed, packed_words(packed, width_), out + kKeyWords) - out;
}

Word* BlockWriter::next_record(uint64_t hash) {
  if (open_.rows == Block::kMaxRows) seal();
  if (open_.rows++ == 0) open_.first_hash = hash;
  const size_t needed = used_ + kKeyWords + mask_words(width_) + width_;
  if (open_.words.size() < needed) open_.words.resize(2 * needed);
  return open_.words.data() + used_;
}

void BlockWriter::seal() {
  const auto begin = open_.words.begin();
  blocks_.push_back({open_.first_hash, open_.rows, {begin, begin + used_}});
  open_.rows = used_ = 0;
}

std::vector<Block> BlockWriter::finish() {
  if (open_.rows > 0) seal();
  return std::move(blocks_);
}

std::vector<Block> joined(std::vector<std::vector<Block>> parts) {
  std::vector<Block> blocks;
  for (std::vector<Block>& part : parts) std::ranges::move(part, std::back_inserter(blocks));
  return blocks;
}

void scale_columns(std::span<Block> blocks, std::span<const float> factors) {
  constexpr size_t kBlocksPerItem = 16;
  parallel_for(tensor::divide_up(blocks.size(), kBlocksPerItem), [&](size_t item, int) {
    for (Block& block : tensor::slice(blocks, item * kBlocksPerItem, kBlocksPerItem)) {
      Word* record = block.words.data();
      for (size_t i = 0; i < block.rows; ++i) {
        record = for_each_entry(record + kKeyWords, factors.size(), [&](size_t r, Word& word) {
          word = std::bit_cast<Word>(std::bit_cast<float>(word) * factors[r]);
        });
      }
    }
  });
}

Layer::Layer(int mode, size_t width, std::vector<Block> blocks, Origin origin)
    : mode_(mode), width_(width), origin_(std::move(origin)), blocks_(std::move(blocks)) {
  for (const Block& block : blocks_) {
    size_ += block.rows;
    words_ += block.words.size();
  }
  check(blocks_.size() <= size_t{1} << kBlockBits, "a slot can name every block");
}

size_t Layer::bytes() const {
  return words_ * sizeof(Word) + (indexed_ ? slots_.size() * sizeof(Slot) : 0);
}

void Layer::make_index() const {
  std::call_once(indexing_, [this] {
    slots_.assign(2 * size_ + 1, 0);
    parallel_for_locking(blocks_.size(), [this](size_t block, int) { index(block); });
    indexed_ = true;
  });
}

Record Layer::search(const Place& place) const {
  auto block = std::ranges::lower_bound(blocks_, place.hash, {}, &Block::first_hash);
  if (block != blocks_.begin()) --block;
  Record found;
  for (; block != blocks_.end() && block->first_hash <= place.hash; ++block) {
    for_each(*block, [&](Record record) {
      if (record.key() == place.key) found = record;
    });
  }
  return found;
}

void Layer::index(size_t block) const {
  std::array<std::pair<size_t, Slot>, Block::kMaxRows> entries;
  size_t count = 0;
  const uint64_t seed = secret_seed();
  for_each(blocks_[block], [&](Record record) {
    const uint64_t hashed = hash(record.key(), seed);
    const size_t offset = record.words - blocks_[block].words.data();
    entries[count++] = {home(hashed), tag(hashed) | block << kOffsetBits | offset};
    prefetch(hashed);
  });
  for (auto [at, slot] : std::span(entries).first(count)) {
    for (;; at = after(at)) {
      const std::atomic_ref<Slot> shared(slots_[at]);
      Slot seen = shared.load(std::memory_order_relaxed);
      if (seen == 0 && shared.compare_exchange_strong(seen, slot, std::memory_order_relaxed)) break;
    }
  }
}

std::shared_ptr<const Layer> Layer::of(int mode, std::span<const Key> keys,
                                       const tensor::Matrix& values,
                                       absl::FunctionRef<bool(size_t)> wanted) {
  return layer_of(mode, values.cols(), keys, wanted,
                  [&](size_t i) { return values.row(i).data(); });
}

std::shared_ptr<const Layer> Layer::of(int mode, size_t width, std::span<const Key> keys,
                                       std::span<const Word* const> rows) {
  return layer_of(
      mode, width, keys, [&](size_t i) { return rows[i] != nullptr; },
      [&](size_t i) { return rows[i]; });
}

const std::vector<Record>& Layer::by_key() const {
  std::call_once(sorted_, [this] {
    std::vector<std::pair<Key, Record>> keyed;
    keyed.reserve(size_);
    for (const Block& block : blocks_) {
      for_each(block, [&](Record record) { keyed.emplace_back(record.key(), record); });
    }
    boost::sort::pdqsort_branchless(keyed.begin(), keyed.end(),
                                    [](const auto& a, const auto& b) { return a.first < b.first; });
    by_key_.reserve(size_);
    for (const auto& [key, record] : keyed) by_key_.push_back(record);
  });
  return by_key_;
}

}  // namespace tidecp::factors
