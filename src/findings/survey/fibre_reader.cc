#include "findings/survey/fibre_reader.h"

#include "base/parallel.h"
#include "findings/runs.h"
#include "flows/unsure.h"

namespace tidecp::findings {

using flows::kDst;
using flows::kPort;
using flows::kSrc;
using tensor::Tile;

std::vector<Key> keys_named(const tensor::Cells& cells, int mode) {
  if (cells.empty()) return {};
  const std::vector<tensor::Index> indexes = cells.named(mode);
  std::vector<Key> keys(indexes.size());
  cells.labels(mode).gather(indexes, keys.data());
  return keys;
}

double share_of(Key source, Range range) {
  const Range held = overlap(range, slice_of(source));
  return static_cast<double>(held.last - held.first + 1) / static_cast<double>(~kSliceMask + 1);
}

FibreReader::FibreReader(const tensor::CellStore& store, const Terms& terms)
    : store(store), terms(terms), labels(store.labels()), unsure_ports_(labels[kPort].size()) {
  for (tensor::Index port = 0; port < labels[kPort].size(); ++port) {
    if (flows::is_unsure(labels[kPort][port])) unsure_ports_.insert(port);
  }
}

// The cells of the pages and of the blocks that lie in one slice each, by the start of that.
std::map<Position, uint64_t> FibreReader::cells_by_slice(const Tile& tile, Range within) const {
  std::map<Position, uint64_t> cells;
  for (const tensor::ExtentPointer& extent : tile.extents) {
    for (const uint32_t page : extent->pages(within)) {
      const auto [first, last] = extent->file()->page_range(page);
      if ((first & kSliceMask) == (last & kSliceMask))
        cells[first & kSliceMask] += extent->file()->page_totals(page).nonzeros;
    }
  }
  constexpr size_t kStep = 64;  // Blocks.
  for (const tensor::RunPointer& run : tile.unsealed_runs()) {
    for (size_t block = 0; block + kStep < run->blocks(); block += kStep) {
      const tensor::Index source = run->span_of(block).first;
      if (run->span_of(block + kStep).first != source) continue;
      if (const Position slice = slice_of(labels[kSrc][source]).first; within.contains(slice))
        cells[slice] += kStep * tensor::kBlockCells;
    }
  }
  return cells;
}

// Those in which the large slices are read, ascending.
std::vector<Range> FibreReader::parts_of_slices(const Tile& tile, Range within) const {
  std::vector<Range> parts;
  for (const auto& [slice, cells] : cells_by_slice(tile, within)) {
    if (cells <= terms.piece_cells) continue;
    const Range held = overlap(tile.range, {slice, slice | ~kSliceMask});
    const uint64_t width = held.last - held.first + 1;
    const uint64_t count = std::min(cells / terms.piece_cells + 1, width);
    for (uint64_t i = 0; i < count; ++i)
      parts.push_back({held.first + width * i / count, held.first + width * (i + 1) / count - 1});
  }
  return parts;
}

std::vector<Position> FibreReader::wide_slices() const {
  std::vector<Position> slices;
  for (const Tile& tile : store.tiles()) {
    for (const Position end : {tile.range.first, tile.range.last + 1}) {
      if ((end & ~kSliceMask) != 0) slices.push_back(end & kSliceMask);
    }
    for (const Range part : parts_of_slices(tile, {})) slices.push_back(part.first & kSliceMask);
  }
  make_distinct(slices);
  return slices;
}

tensor::LabelSet FibreReader::set_of(int mode, std::span<const Key> keys) const {
  tensor::LabelSet set(labels[mode].size());
  for (const tensor::Index index : store.indexes_of(mode, keys)) {
    if (index < labels[mode].size()) set.insert(index);
  }
  return set;
}

void FibreReader::read_piece(const Tile& piece, tensor::Selection selection, FibreJoiner& joiner,
                             BundleVisitor visitor) const {
  const Networks& good = terms.known_good.hosts();
  const auto add = [&](const tensor::Streak& it) {
    if (good.empty() || !good.contains(labels[kSrc][it.source])) joiner.add(it);
  };
  tensor::walk_unsorted(piece, labels[kSrc], selection, add,
                        [&] { joiner.finish(piece.range, visitor); });
}

void FibreReader::read(size_t tile, const tensor::LabelSet* sources, BundleVisitor visitor) const {
  const tensor::Selection selection{kSrc, sources};
  const Tile& whole = store.tiles()[tile];
  std::vector<Range> parts = parts_of_slices(whole, {});
  if (sources != nullptr && !parts.empty()) {
    std::set<Position> slices;
    for (const tensor::Index source : sources->indexes())
      slices.insert(slice_of(labels[kSrc][source]).first);
    std::erase_if(parts, [&](Range it) { return !slices.contains(it.first & kSliceMask); });
  }
  FibreJoiner joiner(labels, unsure_ports_);
  if (parts.empty()) return read_piece(whole, selection, joiner, visitor);
  for (const Tile& piece : whole.split(tensor::cut_at(whole.range, parts), labels, store.atom()))
    read_piece(piece, selection, joiner, visitor);
}

void FibreReader::read_narrow(size_t tile, const tensor::LabelSet* sources,
                              std::span<const Position> wide, const uint32_t* by_host,
                              BundleVisitor visitor) const {
  FibreJoiner joiner(labels, unsure_ports_, by_host);
  read_piece(store.tiles()[tile], {.labels = sources, .skipped = wide}, joiner, visitor);
}

void FibreReader::read_source(std::span<const size_t> tiles, tensor::Index source,
                              SlotVisitor visitor) const {
  const Key key = labels[kSrc][source];
  if (terms.known_good.hosts().contains(key)) return;
  std::vector<std::vector<Tile>> cut(tiles.size());
  parallel_for(tiles.size(), [&](size_t i, int /*slot*/) {
    const Tile& whole = store.tiles()[tiles[i]];
    if (const std::vector parts = parts_of_slices(whole, slice_of(key)); !parts.empty())
      cut[i] = whole.split(parts, labels, store.atom());
  });
  std::vector<const Tile*> pieces;
  for (size_t i = 0; i < tiles.size(); ++i) {
    if (cut[i].empty()) pieces.push_back(&store.tiles()[tiles[i]]);
    for (const Tile& it : cut[i]) pieces.push_back(&it);
  }
  parallel_for(pieces.size(), [&](size_t i, int slot) {
    FibreJoiner joiner(labels, unsure_ports_);
    tensor::walk_source(*pieces[i], labels, source, std::bind_front(&FibreJoiner::add, &joiner));
    joiner.finish(pieces[i]->range, [&](const Bundle& it) { visitor(slot, it); });
  });
}

std::vector<size_t> FibreReader::tiles_of(Key source) const {
  const Range slice = slice_of(source);
  const std::vector<Tile>& all = store.tiles();
  std::vector<size_t> places;
  for (auto it = std::ranges::partition_point(
           all, [&](const Tile& tile) { return tile.range.last < slice.first; });
       it != all.end() && it->range.first <= slice.last; ++it) {
    places.push_back(it - all.begin());
  }
  return places;
}

uint64_t FibreReader::least_cells(size_t tile, Key source) const {
  return cells_by_slice(store.tiles()[tile], slice_of(source))[slice_of(source).first];
}

void FibreReader::read_destinations(std::span<const Key> destinations, std::optional<Key> source,
                                    SlotVisitor visitor) const {
  if (destinations.empty()) return;
  const flows::KeyRanges keys(runs_of(destinations));
  read_destinations(set_of(kDst, destinations), &keys, source, visitor);
}

void FibreReader::read_destinations(const tensor::LabelSet& wanted, const flows::KeyRanges* keys,
                                    std::optional<Key> source, SlotVisitor visitor) const {
  if (wanted.size() == 0) return;
  const Range range = source ? slice_of(*source) : Range();
  std::map<const tensor::Binding*, tensor::Selection::InFile> in_files;
  std::vector<const tensor::Binding*> bindings;
  for (const Tile& tile : store.tiles()) {
    for (const tensor::ExtentPointer& it : tile.extents) {
      if (in_files.try_emplace(&it->binding()).second) bindings.push_back(&it->binding());
    }
  }
  parallel_for(bindings.size(), [&](size_t i, int /*slot*/) {
    const std::span indexes = bindings[i]->indexes(kDst);
    auto& [pages, numbers] = in_files.at(bindings[i]);
    numbers = tensor::LabelSet(indexes.size());
    for (size_t number = 0; number < indexes.size(); ++number) {
      if (indexes[number] < labels[kDst].size() && wanted.contains(indexes[number]))
        numbers.insert(number);
    }
    if (numbers.size() == 0) return;
    // So many would name most pages, and the index would cost more than it saves.
    pages = bindings[i]->file()->pages_meeting(range);
    if (keys == nullptr || numbers.size() > pages.size()) return;
    const sealed::Selection named(static_cast<const sealed::Reader&>(*bindings[i]->file()),
                                  std::array{range}, {nullptr, keys});
    pages.assign(named.pages().begin(), named.pages().end());
  });
  parallel_for(store.tiles().size(), [&](size_t i, int slot) {
    const Tile& tile = store.tiles()[i];
    if (tile.range.last < range.first || tile.range.first > range.last) return;
    FibreJoiner joiner(labels, unsure_ports_);
    read_piece(tile, {kDst, &wanted, &in_files}, joiner, [&](const Bundle& it) {
      if (!source || it.source == source) visitor(slot, it);
    });
  });
}

}  // namespace tidecp::findings
