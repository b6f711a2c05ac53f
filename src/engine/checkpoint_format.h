#pragma once

// A checkpoint is one coded object from each worker. Its segments can be read alone: the model's
// summary, then for each of the worker's tiles the cells and the rows, where it has those.

#include "cluster/ledger/catalog.h"
#include "engine/share.h"

namespace tidecp::engine {

struct Segment {
  enum class Kind : uint8_t { kSummary, kCells, kRows };

  Kind kind;
  Range range;
};

// What each writer's object holds, in order.
std::vector<std::vector<Segment>> lay_out(const ledger::Checkpoint& checkpoint);

// Only the `first_writer` writes the summary.
Bytes encode_segment(const ledger::Checkpoint& checkpoint, const Share& share, bool first_writer,
                     Segment segment);

// A segment to read, and what is wanted of it. It borrows the checkpoint.
struct Extract {
  const ledger::Checkpoint* checkpoint;
  fragments::SegmentRef segment;
  std::vector<ledger::Region> wanted;
};

// The segments of that kind which have anything in `wanted`.
std::vector<Extract> locate(const ledger::Checkpoint& checkpoint, Segment::Kind kind,
                            std::span<const ledger::Region> wanted);

// The segments that hold the current cells of `ranges`, in the order in which to adopt them.
std::vector<Extract> locate_cells(std::span<const ledger::Saved> checkpoints,
                                  std::span<const Range> ranges);

// Each of `segments` is the bytes of that extract.
void adopt_cells(std::span<const Extract> extracts, std::span<const Bytes> segments,
                 tensor::CellStore& store);
factors::Rows decode_rows(const Extract& extract, BytesView segment);
cp::Summary decode_summary(BytesView segment);

}  // namespace tidecp::engine
