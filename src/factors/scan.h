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
  void next();

 private:
  struct Cursor {
    const Layer* layer;
    const Block* block;
    Record record;
    size_t size;  // Of the record, in words.
    Place place;

    bool advance();  // False at the layer's end.
  };

  void find_least();

  std::vector<Cursor> cursors_;
  size_t least_ = 0;
  uint64_t last_;
};

// Cuts all hashes into consecutive ranges that are worth a parallel item each.
std::vector<HashRange> shares_of(Layers layers);

// The records of `layers`, which is not empty, that lie in `ranges`, which ascend and are disjoint.
std::vector<Block> merged(
    Layers layers, std::span<const HashRange> ranges,
    absl::FunctionRef<bool(Key)> wanted = [](Key) { return true; });

}  // namespace tidecp::factors
