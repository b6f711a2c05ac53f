#pragma once

// Walks of a stack of layers as if it were one. The layers must outlive the walk.

#include <absl/functional/function_ref.h>

#include "factors/layer.h"

namespace tidecp::factors {

using Layers = std::span<const std::shared_ptr<const Layer>>;  // Newest first.

inline Record find_newest(Layers layers, const Place& place) {
  for (const auto& layer : layers) {
    if (const Record record = layer->find(place)) return record;
  }
  return {};
}

// The newest record of each key whose hash is in a range, in order of Place.
class Scan {
 public:
  explicit Scan(Layers layers, HashRange range = {});

  bool done() const { return cursors_.empty(); }
  const Place& place() const { return cursors_[least_].place; }
  Record record() const { return cursors_[least_].record; }
  std::span<const Word> words() const { return {record().words, cursors_[least_].size}; }

  // Most records follow one of the same layer.
  void next() {
    Cursor& cursor = cursors_[least_];
    const Place passed = cursor.place;
    const bool has_ended = !cursor.advance();
    if (has_ended || cursor.place.hash >= alone_below_) catch_up(passed, has_ended);
  }

 private:
  struct Cursor {
    const Layer* layer;
    const Block* block;
    Record record;
    size_t size;  // Of the record, in words.
    Place place;

    // False at the layer's end.
    bool advance() {
      record.words += size;
      if (record.words == block->words.data() + block->words.size()) {
        if (block++ == &layer->blocks().back()) return false;
        record.words = block->words.data();
      }
      size = record.size(layer->width());
      place = {hash(record.key(), layer->mode()), record.key()};
      return true;
    }
  };

  void catch_up(Place passed, bool has_ended);
  void find_least();

  std::vector<Cursor> cursors_;
  size_t least_ = 0;
  uint64_t last_;
  uint64_t alone_below_ = 0;  // No other cursor is at a lower hash.
};

// Cuts all hashes into consecutive ranges that are worth a parallel item each.
std::vector<HashRange> shares_of(Layers layers);

// The records of `layers`, which is not empty, that lie in `ranges`, which ascend and are disjoint.
std::vector<Block> merged(
    Layers layers, std::span<const HashRange> ranges,
    absl::FunctionRef<bool(Key)> wanted = [](Key) { return true; });

}  // namespace tidecp::factors
