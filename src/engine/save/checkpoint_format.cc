#include "engine/save/checkpoint_format.h"

#include "base/bytes.h"
#include "base/parallel.h"
#include "base/ranges.h"
#include "tensor/columns/loops.h"

namespace tidecp::engine {
namespace {

using ledger::Checkpoint;
using ledger::Region;

constexpr uint32_t kFormat = 1;
constexpr uint32_t kHeadFormat = 2;  // In format 1 a head is a summary, or a single zero.

template <class T>
Bytes stamped(const T& value, uint32_t format = kFormat) {
  return wire::encode(format) + compress(wire::encode(value));
}

template <class T>
T unstamped(BytesView bytes) {
  wire::Reader reader(bytes);
  reader.format("a checkpoint", 1, kFormat);
  return wire::decode<T>(decompress(reader.rest()));
}

// An overlay's segment has a string for each of its periods, empty if the tile has no change there.
Bytes encode_overlay(const Checkpoint& checkpoint, const tensor::CellStore& store, size_t tile) {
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

size_t segments_at_once() { return std::max(8, 2 * thread_count()); }

uint64_t usual_bytes(const SegmentPlace& place) {
  const Checkpoint& checkpoint = *place.checkpoint;
  if (!checkpoint.parts.empty()) {
    return checkpoint.parts[place.writer].bytes * checkpoint.parts.size() / checkpoint.tiles.size();
  }
  const fragments::Receipt& receipt = checkpoint.receipts[place.writer];
  return receipt.bytes / std::max<uint32_t>(receipt.segments, 1);
}

// Removes the extracts to read next, which are of one checkpoint. A read asks k holders however
// little it wants, and in a large cluster k is hundreds and segments are small. So those go many at
// a time.
std::span<const Extract> take_some(std::span<const Extract>& extracts) {
  constexpr uint64_t kEnoughBytes = 4 << 20;
  size_t count = 0;
  for (uint64_t bytes = 0;
       count < extracts.size() && (count < segments_at_once() || bytes < kEnoughBytes); ++count) {
    if (extracts[count].segment.checkpoint != extracts[0].segment.checkpoint) break;
    bytes += usual_bytes(extracts[count].segment);
  }
  return std::exchange(extracts, extracts.subspan(count)).first(count);
}

std::vector<SegmentPlace> segments_of(std::span<const Extract> extracts) {
  std::vector<SegmentPlace> segments(extracts.size());
  std::ranges::transform(extracts, segments.begin(), &Extract::segment);
  return segments;
}

using KeyLists = std::map<SegmentPlace, tensor::SharedKeys>;

// The lists that the extracts need. It reads those that are not `known`.
KeyLists read_key_lists(std::span<const Extract> extracts, ReadSegments read, KeyLists known) {
  KeyLists lists;
  std::vector<SegmentPlace> unknown;
  for (const Extract& extract : extracts) {
    if (!extract.keys) continue;
    lists.insert(known.extract(*extract.keys));
    const bool is_listed = !unknown.empty() && unknown.back() == extract.keys;
    if (!is_listed && !lists.contains(*extract.keys)) unknown.push_back(*extract.keys);
  }
  if (unknown.empty()) return lists;
  const std::vector<Bytes> bytes = read(unknown);
  for (size_t i = 0; i < bytes.size(); ++i) {
    lists.emplace(unknown[i], wire::decode<tensor::SharedKeys>(decompress(bytes[i])));
  }
  return lists;
}

void add_parts(const Extract& extract, BytesView segment, const KeyLists& lists,
               std::vector<tensor::CellStore::Part>& parts) {
  const tensor::SharedKeys* keys = extract.keys ? &lists.at(*extract.keys) : nullptr;
  for (const auto& [times, cells] : split_cells(*extract.segment.checkpoint, segment)) {
    for (const Region& region : extract.wanted) {
      if (!region.times.meets(times)) continue;
      for (const Range range : region.ranges) parts.push_back({range, cells, region.times, keys});
    }
  }
}

}  // namespace

std::vector<std::vector<Segment>> lay_out(const Checkpoint& checkpoint) {
  const std::vector<NodeId>& writers = checkpoint.writers;
  std::vector<std::vector<Segment>> objects(writers.size(), {{Segment::Kind::kSummary}});
  if (writers.empty()) return objects;
  for (const Checkpoint::Tile& tile : checkpoint.tiles) {
    auto& segments = objects.at(std::ranges::lower_bound(writers, tile.writer) - writers.begin());
    const size_t sharing = checkpoint.tiles_sharing_keys;
    if (sharing > 0 && (segments.size() - 1) % (sharing + 1) == 0) {
      segments.push_back({Segment::Kind::kKeys});
    }
    if (tile.has_cells) segments.push_back({Segment::Kind::kCells, tile.range});
    if (checkpoint.has_model) segments.push_back({Segment::Kind::kRows, tile.range});
  }
  return objects;
}

ObjectEncoder::ObjectEncoder(const Checkpoint& checkpoint, const Share& share, size_t writer,
                             size_t most_list_bytes, std::optional<CellTotals> tensor)
    : checkpoint_(checkpoint),
      share_(share),
      writer_(writer),
      most_list_bytes_(most_list_bytes),
      tensor_(tensor),
      layout_(lay_out(checkpoint)[writer]) {}

Bytes ObjectEncoder::take(size_t segment) {
  if (auto ready = ready_.extract(segment)) return std::move(ready.mapped());
  if (layout_[segment].kind == Segment::Kind::kKeys) share_keys(segment);
  size_t end = segment + 1;
  while (end < std::min(layout_.size(), segment + thread_count()) &&
         layout_[end].kind != Segment::Kind::kKeys) {
    ++end;
  }
  std::vector<Bytes> made(end - segment);
  parallel_for(made.size(),
               [&](size_t i, int /*slot*/) { made[i] = encode(layout_[segment + i]); });
  ready_.clear();
  for (size_t i = 1; i < made.size(); ++i) ready_[segment + i] = std::move(made[i]);
  return std::move(made.front());
}

void ObjectEncoder::share_keys(size_t segment) {
  const std::vector<tensor::Tile>& tiles = share_.store.tiles();
  tensor::Runs runs;
  tensor::Extents extents;
  for (const Segment cells : tensor::slice(layout_, segment + 1, checkpoint_.tiles_sharing_keys)) {
    const tensor::Tile& tile = tiles[tensor::tile_at(tiles, cells.range.first)];
    for (const tensor::SlabPointer& slab : tile.slabs_meeting(checkpoint_.times)) {
      runs.insert(runs.end(), slab->runs().begin(), slab->runs().end());
    }
    std::ranges::move(tile.extents_meeting(checkpoint_.times), std::back_inserter(extents));
  }
  encoded_keys_ = wire::encode(keys_.emplace(runs, share_.store.labels(), extents));
  if (encoded_keys_.size() > most_list_bytes_) encoded_keys_ = wire::encode(keys_.emplace());
}

Bytes ObjectEncoder::encode(Segment segment) const {
  if (segment.kind == Segment::Kind::kKeys) return compress(encoded_keys_);
  if (segment.kind == Segment::Kind::kCells) {
    const size_t tile = tensor::tile_at(share_.store.tiles(), segment.range.first);
    return checkpoint_.overlay
               ? encode_overlay(checkpoint_, share_.store, tile)
               : share_.store.encode(tile, checkpoint_.times, {}, keys_ ? &*keys_ : nullptr);
  }
  if (segment.kind == Segment::Kind::kRows) {
    return stamped(share_.model.rows.within({&segment.range, 1}));
  }
  return encode_head();
}

Bytes ObjectEncoder::encode_head() const {
  std::optional<cp::Summary> summary;
  if (checkpoint_.has_model && writer_ == 0) summary = share_.model.summary;
  return stamped(Head{tensor_, {}, std::move(summary)}, kHeadFormat);
}

std::vector<Extract> locate(const Checkpoint& checkpoint, Segment::Kind kind,
                            std::span<const Region> wanted) {
  std::vector<Extract> extracts;
  const std::vector<std::vector<Segment>> objects = lay_out(checkpoint);
  for (size_t writer = 0; writer < objects.size(); ++writer) {
    std::optional<SegmentPlace> keys;
    for (size_t i = 0; i < objects[writer].size(); ++i) {
      if (objects[writer][i].kind == Segment::Kind::kKeys) keys = {&checkpoint, writer, i};
      if (objects[writer][i].kind != kind) continue;
      Extract extract{{&checkpoint, writer, i}, {}, keys};
      for (const Region& region : wanted) {
        const auto ranges = intersection({&objects[writer][i].range, 1}, region.ranges);
        // Each range of a segment costs a pass over it.
        if (!ranges.empty()) extract.wanted.push_back({region.times, coalesced(ranges)});
      }
      if (!extract.wanted.empty()) extracts.push_back(std::move(extract));
    }
  }
  return extracts;
}

std::vector<Extract> locate_cells(std::span<const ledger::Saved> checkpoints,
                                  const Region& region) {
  std::vector<Extract> extracts;
  for (const ledger::Saved& saved : checkpoints) {
    std::vector<Region> wanted;
    for (const auto& [times, ranges] : saved.current) {
      if (!times.meets(region.times)) continue;
      wanted.push_back(
          {{std::max(times.first, region.times.first), std::min(times.last, region.times.last)},
           intersection(region.ranges, ranges)});
    }
    if (wanted.empty()) continue;
    std::ranges::move(locate(saved.checkpoint, Segment::Kind::kCells, wanted),
                      std::back_inserter(extracts));
  }
  return extracts;
}

void adopt_cells(std::span<const Extract> extracts, ReadSegments read, tensor::CellStore& store) {
  KeyLists lists;
  while (!extracts.empty()) {
    const auto some = take_some(extracts);
    lists = read_key_lists(some, read, std::move(lists));
    const std::vector<Bytes> segments = read(segments_of(some));
    std::vector<tensor::CellStore::Part> parts;
    for (size_t i = 0; i < some.size(); ++i) add_parts(some[i], segments[i], lists, parts);
    store.adopt(parts);
  }
}

void adopt_rows(std::span<const Extract> extracts, ReadSegments read, factors::Rows& rows) {
  while (!extracts.empty()) {
    const auto some = take_some(extracts);
    const std::vector<Bytes> segments = read(segments_of(some));
    for (size_t i = 0; i < some.size(); ++i) {
      rows = rows.with(unstamped<factors::Rows>(segments[i]).within(some[i].wanted.front().ranges));
    }
  }
}

Head decode_head(BytesView segment) {
  wire::Reader reader(segment);
  const uint32_t format = reader.format("a checkpoint", 0, kHeadFormat);
  if (format == kHeadFormat) return wire::decode<Head>(decompress(reader.rest()));
  return format == kFormat ? Head{.summary = unstamped<cp::Summary>(segment)} : Head();
}

}  // namespace tidecp::engine
