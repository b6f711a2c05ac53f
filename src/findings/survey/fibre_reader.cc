#include "findings/survey/fibre_reader.h"

#include "base/parallel.h"
#include "sealed/selection.h"

namespace tidecp::findings {
namespace {

using flows::kDst;
using flows::kSrc;
using tensor::Tile;

// The cells of the pages that lie in one slice each, by the start of that.
std::map<Position, uint64_t> wide_slices(const Tile& tile, Range within) {
  std::map<Position, uint64_t> cells;
  for (const tensor::ExtentPointer& extent : tile.extents) {
    for (const uint32_t page : extent->pages(within)) {
      const auto [first, last] = extent->file()->page_range(page);
      if ((first & kSliceMask) == (last & kSliceMask))
        cells[first & kSliceMask] += extent->file()->page_totals(page).nonzeros;
    }
  }
  return cells;
}

// The parts into which the large slices are cut, ascending.
std::vector<Range> parts_of_slices(const Tile& tile, Range within, uint64_t most_cells) {
  std::vector<Range> parts;
  for (const auto& [slice, cells] : wide_slices(tile, within)) {
    if (cells <= most_cells) continue;
    const Range held = overlap(tile.range, {slice, slice | ~kSliceMask});
    const uint64_t width = held.last - held.first + 1;
    const uint64_t count = std::min(cells / most_cells + 1, width);
    for (uint64_t i = 0; i < count; ++i)
      parts.push_back({held.first + width * i / count, held.first + width * (i + 1) / count - 1});
  }
  return parts;
}

}  // namespace

tensor::LabelSet FibreReader::set_of(int mode, std::span<const Key> keys) const {
  tensor::LabelSet set(labels[mode].size());
  for (const tensor::Index index : store.indexes_of(mode, keys)) {
    if (index < labels[mode].size()) set.insert(index);
  }
  return set;
}

void FibreReader::for_each_piece(size_t tile, absl::FunctionRef<void(const Tile&)> visitor) const {
  const Tile& whole = store.tiles()[tile];
  const std::vector ranges =
      tensor::cut_at(whole.range, parts_of_slices(whole, {}, terms.piece_cells));
  for (const Tile& piece : whole.split(ranges, labels, store.atom())) visitor(piece);
}

void FibreReader::read_source(size_t tile, tensor::Index source, tensor::Selection selection,
                              Visitor visitor) const {
  const Tile& whole = store.tiles()[tile];
  const std::vector parts =
      parts_of_slices(whole, slice_of(labels[kSrc][source]), terms.piece_cells);
  if (parts.empty()) return for_each_fibre(whole, labels, source, visitor);
  bool wants_more = true;
  for (const Tile& piece : whole.split(parts, labels, store.atom())) {
    for_each_fibre(piece, labels, selection, [&](const Fibre& fibre) {
      return wants_more = fibre.src != source || visitor(fibre);
    });
    if (!wants_more) return;
  }
}

uint64_t FibreReader::sealed_cells(size_t tile, Key source) const {
  return wide_slices(store.tiles()[tile], slice_of(source))[slice_of(source).first];
}

void FibreReader::read_destinations(std::span<const Key> destinations, std::optional<Key> source,
                                    absl::FunctionRef<void(int, const Fibre&)> visitor) const {
  const tensor::LabelSet wanted = set_of(kDst, destinations);
  if (wanted.size() == 0) return;
  const flows::KeyRanges keys(runs_of(destinations));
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
    const sealed::Selection named(static_cast<const sealed::Reader&>(*bindings[i]->file()),
                                  std::array{range}, {nullptr, &keys});
    pages.assign(named.pages().begin(), named.pages().end());
  });
  parallel_for(store.tiles().size(), [&](size_t i, int slot) {
    const Tile& tile = store.tiles()[i];
    if (tile.range.last < range.first || tile.range.first > range.last) return;
    read(tile, {kDst, &wanted, &in_files}, [&](const Fibre& it) {
      if (!source || labels[kSrc][it.src] == source) visitor(slot, it);
    });
  });
}

}  // namespace tidecp::findings
