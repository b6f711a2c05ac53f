#include "factors/scan.h"

#include <algorithm>

#include "base/parallel.h"

namespace tidecp::factors {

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

// The least cursor has left `passed`, or ended there.
void Scan::catch_up(Place passed, bool has_ended) {
  for (size_t i = cursors_.size(); i-- > least_;) {
    Cursor& cursor = cursors_[i];
    const bool is_over = i == least_ ? has_ended : cursor.place == passed && !cursor.advance();
    if (is_over || cursor.place.hash > last_) cursors_.erase(cursors_.begin() + i);
  }
  find_least();
}

void Scan::find_least() {
  least_ = 0;
  for (size_t i = 1; i < cursors_.size(); ++i) {
    if (cursors_[i].place < cursors_[least_].place) least_ = i;
  }
  alone_below_ = last_;
  for (size_t i = 0; i < cursors_.size(); ++i) {
    if (i != least_) alone_below_ = std::min(alone_below_, cursors_[i].place.hash);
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
