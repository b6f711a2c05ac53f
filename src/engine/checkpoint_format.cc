#include "engine/checkpoint_format.h"

#include "base/bytes.h"
#include "cluster/ledger/ranges.h"

namespace tidecp::engine {
namespace {

using ledger::Checkpoint;
using ledger::Region;

constexpr uint32_t kFormat = 1;

template <class T>
Bytes stamped(const T& value) {
  return wire::encode(kFormat) + compress(wire::encode(value));
}

template <class T>
T unstamped(BytesView bytes) {
  wire::Reader reader(bytes);
  reader.format("a checkpoint", 1, kFormat);
  return wire::decode<T>(decompress(reader.rest()));
}

// An overlay's segment has a string for each of its periods, empty if the tile has no change there.
Bytes encode_cells(const Checkpoint& checkpoint, const tensor::CellStore& store, size_t tile) {
  if (!checkpoint.overlay) return store.encode(tile, checkpoint.times);
  Bytes bytes;
  for (const auto& [times, since] : *checkpoint.overlay) {
    const bool changed = store.changed(tile, times, since) > 0;
    bytes += wire::encode(changed ? store.encode(tile, times, since) : Bytes());
  }
  return bytes;
}

std::vector<std::pair<tensor::Times, BytesView>> split_cells(const Checkpoint& checkpoint,
                                                             BytesView segment) {
  if (!checkpoint.overlay) return {{checkpoint.times, segment}};
  std::vector<std::pair<tensor::Times, BytesView>> periods;
  wire::Reader reader(segment);
  for (const Checkpoint::Changes& changes : *checkpoint.overlay) {
    const BytesView cells = reader.raw(reader.count());
    if (!cells.empty()) periods.emplace_back(changes.times, cells);
  }
  return periods;
}

// Each range of a segment costs a pass over it.
std::vector<Range> join_adjacent(std::span<const Range> ranges) {
  std::vector<Range> joined;
  for (const Range range : ranges) {
    if (joined.empty() || joined.back().last + 1 != range.first) joined.push_back(range);
    joined.back().last = range.last;
  }
  return joined;
}

}  // namespace

std::vector<std::vector<Segment>> lay_out(const Checkpoint& checkpoint) {
  const std::vector<NodeId>& writers = checkpoint.writers;
  std::vector<std::vector<Segment>> objects(writers.size(), {{Segment::Kind::kSummary}});
  if (writers.empty()) return objects;
  for (const Checkpoint::Tile& tile : checkpoint.tiles) {
    auto& segments = objects.at(std::ranges::lower_bound(writers, tile.writer) - writers.begin());
    if (tile.has_cells) segments.push_back({Segment::Kind::kCells, tile.range});
    if (checkpoint.has_model) segments.push_back({Segment::Kind::kRows, tile.range});
  }
  return objects;
}

Bytes encode_segment(const Checkpoint& checkpoint, const Share& share, bool first_writer,
                     Segment segment) {
  if (segment.kind == Segment::Kind::kCells) {
    return encode_cells(checkpoint, share.store,
                        tensor::tile_at(share.store.tiles(), segment.range.first));
  }
  if (segment.kind == Segment::Kind::kRows) {
    return stamped(share.model.rows.within({&segment.range, 1}));
  }
  return checkpoint.has_model && first_writer ? stamped(share.model.summary) : Bytes(1, '\0');
}

std::vector<Extract> locate(const Checkpoint& checkpoint, Segment::Kind kind,
                            std::span<const Region> wanted) {
  std::vector<Extract> extracts;
  const std::vector<std::vector<Segment>> objects = lay_out(checkpoint);
  for (size_t writer = 0; writer < objects.size(); ++writer) {
    for (size_t i = 0; i < objects[writer].size(); ++i) {
      if (objects[writer][i].kind != kind) continue;
      Extract extract{&checkpoint, {&checkpoint.receipts[writer], i}};
      for (const Region& region : wanted) {
        const auto ranges = ledger::intersection({&objects[writer][i].range, 1}, region.ranges);
        if (!ranges.empty()) extract.wanted.push_back({region.times, join_adjacent(ranges)});
      }
      if (!extract.wanted.empty()) extracts.push_back(std::move(extract));
    }
  }
  return extracts;
}

std::vector<Extract> locate_cells(std::span<const ledger::Saved> checkpoints,
                                  std::span<const Range> ranges) {
  std::vector<Extract> extracts;
  for (const ledger::Saved& saved : checkpoints) {
    std::vector<Region> wanted = saved.current;
    for (Region& region : wanted) region.ranges = ledger::intersection(ranges, region.ranges);
    std::ranges::move(locate(saved.checkpoint, Segment::Kind::kCells, wanted),
                      std::back_inserter(extracts));
  }
  return extracts;
}

void adopt_cells(std::span<const Extract> extracts, std::span<const Bytes> segments,
                 tensor::CellStore& store) {
  std::vector<tensor::CellStore::Part> parts;
  for (size_t i = 0; i < extracts.size(); ++i) {
    for (const auto& [times, cells] : split_cells(*extracts[i].checkpoint, segments[i])) {
      for (const Region& region : extracts[i].wanted) {
        if (!region.times.meets(times)) continue;
        for (const Range range : region.ranges) parts.push_back({range, cells, region.times});
      }
    }
  }
  store.adopt(parts);
}

factors::Rows decode_rows(const Extract& extract, BytesView segment) {
  return unstamped<factors::Rows>(segment).within(extract.wanted.front().ranges);
}

cp::Summary decode_summary(BytesView segment) { return unstamped<cp::Summary>(segment); }

}  // namespace tidecp::engine
