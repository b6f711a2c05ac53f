#include "factors/scan.h"

#include <algorithm>

#include "base/parallel.h"

namespace tidecp::factors {

bool Scan::Cursor::advance() {
  record.words += size;
  if (record.words == block->words.data() + block->words.size()) {
    if (block++ == &layer->blocks().back()) return false;
    record.words = block->words.data();
  }
  size = record.size(layer->width());
  place = {hash(record.key(), layer->mode()), record.key()};
  return true;
}

Scan::Scan(Layers layers, HashRange range) : last_(range.last) {
  for (const auto& layer : layers) {
    auto block = std::ranges::lower_bound(layer->blocks(), range.first, {}, &Block::first_hash);
    if (block != layer->blocks().begin()) --block;
    const Record first{block->words.data()};
    Cursor cursor{
        layer.get(), &*block, first, first.size(layer->width()), {block->first_hash, first.key()}};
    bool live = true;
    while (live && cursor.place.hash < range.first) live = cursor.advance();
    if (live && cursor.place.hash <= last_) cursors_.push_back(cursor);
  }
  find_least();
}

void Scan::next() {
  const Place passed = place();
  for (size_t i = cursors_.size(); i-- > least_;) {
    Cursor& cursor = cursors_[i];
    if (cursor.place == passed && (!cursor.advance() || cursor.place.hash > last_)) {
      cursors_.erase(cursors_.begin() + i);
    }
  }
  find_least();
}

void Scan::find_least() {
  least_ = 0;
  for (size_t i = 1; i < cursors_.size(); ++i) {
    if (cursors_[i].place < cursors_[least_].place) least_ = i;
  }
}

std::vector<HashRange> shares_of(Layers layers) {
  constexpr size_t kBlocksPerShare = 16;
  std::vector<HashRange> shares(1);
  if (layers.empty()) return shares;
  const auto& blocks = (*std::ranges::max_element(layers, {}, &Layer::size))->blocks();
  for (size_t i = kBlocksPerShare; i < blocks.size(); i += kBlocksPerShare) {
    if (blocks[i].first_hash == shares.back().first) continue;
    shares.back().last = blocks[i].first_hash - 1;
    shares.push_back({.first = blocks[i].first_hash});
  }
  return shares;
}

std::vector<Block> merged(Layers layers, std::span<const HashRange> ranges,
                          absl::FunctionRef<bool(Key)> wanted) {
  const std::vector<HashRange> shares = shares_of(layers);
  std::vector<std::vector<Block>> parts(shares.size());
  parallel_for(shares.size(), [&](size_t part, int) {
    const HashRange share = shares[part];
    BlockWriter writer(layers.front()->width());
    for (auto range = std::ranges::lower_bound(ranges, share.first, {}, &HashRange::last);
         range != ranges.end() && range->first <= share.last; ++range) {
      const HashRange both{std::max(range->first, share.first), std::min(range->last, share.last)};
      for (Scan scan(layers, both); !scan.done(); scan.next()) {
        if (wanted(scan.place().key)) writer.add(scan.place().hash, scan.words());
      }
    }
    parts[part] = writer.finish();
  });
  return joined(std::move(parts));
}

}  // namespace tidecp::factors
