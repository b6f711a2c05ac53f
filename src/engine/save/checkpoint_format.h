#pragma once

// A checkpoint that is not sealed is one coded object from each worker. Its segments can be read
// alone: a head, then for each of the worker's tiles the cells and the rows, where it has those.
// Tiles that share a list of keys follow a segment with that list.

#include "cluster/ledger/catalog.h"
#include "engine/attempt/cell_totals.h"
#include "engine/attempt/share.h"
#include "tensor/labels/shared_keys.h"

namespace tidecp::engine {

struct Segment {
  enum class Kind : uint8_t { kSummary, kKeys, kCells, kRows };

  Kind kind;
  Range range;
};

// An object's first segment.
struct Head {
  std::optional<CellTotals> tensor;  // Only the first writer has it.
  // Release 0.5.0 listed the totals of each tile's periods here. Nothing reads them.
  std::vector<std::pair<Range, std::vector<std::pair<tensor::Times, CellTotals>>>> tiles;
  std::optional<cp::Summary> summary;  // Only the first writer of a model has it.
};

// What each writer's object holds, in order.
std::vector<std::vector<Segment>> lay_out(const ledger::Checkpoint& checkpoint);

// Makes the segments of one writer's object. It borrows the checkpoint and the share.
class ObjectEncoder {
 public:
  // Tiles whose list of keys would be longer than `most_list_bytes` get an empty one instead.
  ObjectEncoder(const ledger::Checkpoint& checkpoint, const Share& share, size_t writer,
                size_t most_list_bytes, std::optional<CellTotals> tensor);

  size_t segments() const { return layout_.size(); }

  // Ask in order, starting again at 0 if need be. It makes a few at a time, on all threads.
  Bytes take(size_t segment);

 private:
  Bytes encode(Segment segment) const;
  Bytes encode_head() const;
  void share_keys(size_t segment);

  const ledger::Checkpoint& checkpoint_;
  const Share& share_;
  const size_t writer_;
  const size_t most_list_bytes_;
  const std::optional<CellTotals> tensor_;
  const std::vector<Segment> layout_;
  std::optional<tensor::SharedKeys> keys_;
  Bytes encoded_keys_;
  std::map<size_t, Bytes> ready_;
};

// It borrows the checkpoint.
struct SegmentPlace {
  const ledger::Checkpoint* checkpoint = nullptr;
  size_t writer = 0;  // Its place among the writers.
  size_t segment = 0;

  friend auto operator<=>(const SegmentPlace&, const SegmentPlace&) = default;
};

// A segment to read, and what is wanted of it.
struct Extract {
  SegmentPlace segment;
  std::vector<ledger::Region> wanted;
  std::optional<SegmentPlace> keys;  // The segment that lists its keys.
};

// The segments of that kind which have anything in `wanted`.
std::vector<Extract> locate(const ledger::Checkpoint& checkpoint, Segment::Kind kind,
                            std::span<const ledger::Region> wanted);

// The segments that hold the current cells of `region`, in the order in which to adopt them.
std::vector<Extract> locate_cells(std::span<const ledger::Saved> checkpoints,
                                  const ledger::Region& region);

// Returns the bytes of each of these segments.
using ReadSegments = absl::FunctionRef<std::vector<Bytes>(std::span<const SegmentPlace>)>;

// Reads a few at a time, so that memory stays bounded and every thread has one to decode.
void adopt_cells(std::span<const Extract> extracts, ReadSegments read, tensor::CellStore& store);
void adopt_rows(std::span<const Extract> extracts, ReadSegments read, factors::Rows& rows);
Head decode_head(BytesView segment);

}  // namespace tidecp::engine
