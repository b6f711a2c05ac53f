// How files enter and leave a store.

#include <ranges>

#include "base/ranges.h"
#include "tensor/columns/loops.h"
#include "tensor/labels/renumbering.h"
#include "tensor/store/cell_store.h"

namespace tidecp::tensor {
namespace {

// A binding has all of its file's labels, unless those of other parts have been shed.
bool serves_any_part(const Binding& binding) { return !binding.has_absent(); }

// Tile::seal() within some ranges, since the tile may have grown after the file was written.
void seal_within(Tile& tile, std::span<const Range> ranges, const Extents& fresh, Times times,
                 Stamp stamp, const CellStore& store) {
  const std::vector<Labels> labels = store.labels();
  Tile whole{.range = tile.range};
  for (Tile& part : tile.split(cut_at(tile.range, ranges), labels, store.atom())) {
    if (contains(ranges, part.range.first)) {
      Extents own = fresh;
      std::erase_if(own, [&](const auto& it) { return !part.range.contains(it->range().first); });
      part.seal(own, times, stamp, labels);
    }
    whole.join(part);
  }
  if (whole.digest() != tile.digest() || whole.nonzeros() != tile.nonzeros()) {
    throw Error(Code::kConflict, "a sealed file differs from the cells that it was to replace");
  }
  tile.slabs = std::move(whole.slabs);
  tile.extents = std::move(whole.extents);
}

}  // namespace

void CellStore::add_extents(const Extents& foreign, const std::vector<Labels>& their_labels) {
  if (foreign.empty()) return;
  const std::vector<Renumbering> named =
      Renumbering::of({}, their_labels, foreign, Renumbering::Files::kUnread);
  std::vector<std::vector<Index>> own(modes());
  parallel_for_locking(modes(), [&](size_t mode, int /*slot*/) {
    own[mode] = dictionaries_[mode]->add(named[mode].keys(their_labels[mode]));
  });
  const Extents bound = rebind(foreign, labels(), [&](int mode, std::span<Index> indexes) {
    named[mode].apply_if_named(indexes);
    for (Index& index : indexes) index = index == Dictionary::kAbsent ? index : own[mode][index];
  });
  for (const ExtentPointer& extent : bound) {
    tiles_[tile_at(tiles_, extent->range().first)].extents.push_back(extent);
  }
}

std::vector<Range> CellStore::parts_to_attach(const CellFile& file,
                                              std::span<const Range> ranges) const {
  const CellFile::Summary& summary = file.summary();
  if (summary.modes != modes() || summary.values != values_ || summary.atom != atom_) {
    throw Error(Code::kCorrupt, "a sealed file is of another kind of tensor");
  }
  const std::vector<Range> wanted = coalesced(ranges);
  const auto is_wanted = [&](Range part) {
    return contains(wanted, part.first) && !file.pages_meeting(part).empty();
  };
  std::vector<Range> parts;
  for (const Tile& tile : tiles_) {
    std::ranges::copy_if(cut_at(tile.range, wanted), std::back_inserter(parts), is_wanted);
  }
  return parts;
}

BindingPointer CellStore::bind(std::shared_ptr<const CellFile> file, Stamp stamp) {
  for (const ExtentPointer& extent : extents()) {
    if (extent->file() == file && extent->stamp() == stamp && serves_any_part(extent->binding()))
      return extent->binding_pointer();
  }
  return Binding::of(std::move(file), stamp, dictionaries_);
}

void CellStore::attach_parts(const BindingPointer& binding, std::span<const Range> parts,
                             Times times) {
  Extents extents(parts.size());
  parallel_for(parts.size(),
               [&](size_t i, int /*slot*/) { extents[i] = Extent::of(binding, parts[i], times); });
  std::erase(extents, nullptr);
  for (const ExtentPointer& extent : extents) {
    tiles_[tile_at(tiles_, extent->range().first)].extents.push_back(extent);
  }
}

void CellStore::attach(std::shared_ptr<const CellFile> file, std::span<const Range> ranges,
                       Times times, Stamp stamp) {
  const std::vector<Range> parts = parts_to_attach(*file, ranges);
  if (!parts.empty()) attach_parts(bind(std::move(file), stamp), parts, times);
}

// The binding serves only these pages, so no extent may keep it.
void CellStore::read_in(const std::shared_ptr<const CellFile>& file, std::span<const Range> ranges,
                        Times times, Stamp stamp) {
  const std::vector<Range> parts = parts_to_attach(*file, ranges);
  if (parts.empty()) return;
  std::vector<uint32_t> pages;
  for (const Range part : parts) std::ranges::copy(file->pages_meeting(part), back_inserter(pages));
  pages.erase(std::unique(pages.begin(), pages.end()), pages.end());
  CellStore cells = blank();
  cells.attach_parts(Binding::of(file, stamp, dictionaries_, pages), parts, times);
  cells.load(times);
  join(cells);
}

void CellStore::share_bindings(std::span<Tile> tiles) {
  std::map<std::pair<const CellFile*, Stamp>, BindingPointer> first;
  for (Tile& tile : tiles) {
    for (ExtentPointer& extent : tile.extents) {
      if (!serves_any_part(extent->binding())) continue;
      const BindingPointer& shared =
          first.try_emplace({extent->file().get(), extent->stamp()}, extent->binding_pointer())
              .first->second;
      if (shared != extent->binding_pointer()) extent = extent->rebound(shared);
    }
  }
}

void CellStore::seal(std::shared_ptr<const CellFile> file, Stamp stamp, Times window) {
  if (!window.meets(file->summary().times)) return;
  const Times times = overlap(window, file->summary().times);
  const std::vector<Range> ranges = coalesced(file->summary().tiles);
  for (const Extents& of_file : by_binding(extents())) of_file[0]->binding().forget_inverse();
  CellStore filed = blank();
  const auto has_file = [&](const Tile& blank) {
    const Extents& held = tiles_[tile_at(tiles_, blank.range.first)].extents;
    return std::ranges::any_of(
        held, [&](const ExtentPointer& it) { return it->file() == file && it->stamp() >= stamp; });
  };
  std::erase_if(filed.tiles_, has_file);
  if (const std::vector<Range> parts = filed.parts_to_attach(*file, ranges); !parts.empty())
    filed.attach_parts(bind(std::move(file), stamp), parts, times);
  std::vector<Tile> tiles = tiles_;
  parallel_for(filed.tiles_.size(), [&](size_t i, int /*slot*/) {
    const Tile& fresh = filed.tiles_[i];
    seal_within(tiles[tile_at(tiles_, fresh.range.first)], ranges, fresh.extents, times, stamp,
                *this);
  });
  share_bindings(tiles);
  tiles_ = std::move(tiles);
}

CellStore::Taken CellStore::take_files_of(const CellStore& copy,
                                          std::span<const RunPointer> changes) {
  if (dictionaries_ != copy.dictionaries_) return {.left = tiles_.size()};
  const std::vector<Labels> labels = this->labels();
  std::vector<size_t> places;
  std::vector<Range> ranges;
  Taken taken;
  for (size_t i = 0; i < tiles_.size(); ++i) {
    const auto same = std::ranges::lower_bound(copy.tiles_, tiles_[i].range, {}, &Tile::range);
    if (same == copy.tiles_.end() || same->range != tiles_[i].range) {
      ++taken.left;
    } else if (tiles_[i].last_time_filed_unlike(*same)) {
      places.push_back(i);
      ranges.push_back(same->range);
    }
  }
  if (places.empty()) return taken;
  std::vector<std::map<size_t, RunPointer>> dealt(changes.size());
  parallel_for(changes.size(),
               [&](size_t i, int /*slot*/) { dealt[i] = deal(changes[i], ranges, labels, atom_); });
  std::vector<Runs> by_tile(places.size());
  for (const auto& [i, run] : dealt | std::views::join) by_tile[i].push_back(run);
  std::vector<uint8_t> is_taken(places.size());
  parallel_for(places.size(), [&](size_t i, int /*slot*/) {
    const Tile& same = copy.tiles_[tile_at(copy.tiles_, ranges[i].first)];
    is_taken[i] = tiles_[places[i]].take_files_of(same, by_tile[i], labels);
  });
  taken.swapped = std::ranges::count(is_taken, 1);
  taken.left += places.size() - taken.swapped;
  return taken;
}

void CellStore::load(Times times) {
  load_if([&](const Extent& extent) { return extent.times().meets(times); });
}

void CellStore::load_if(absl::FunctionRef<bool(const Extent&)> is_due) {
  std::vector<Tile> tiles = tiles_;
  parallel_for(tiles.size(), [&](size_t i, int /*slot*/) {
    Extents due = tiles[i].extents;
    std::erase_if(due, [&](const ExtentPointer& it) { return !is_due(*it); });
    tiles[i].load(due);
  });
  tiles_ = std::move(tiles);
}

std::vector<std::shared_ptr<const CellFile>> CellStore::files() const {
  std::vector<std::shared_ptr<const CellFile>> all;
  for (const Extents& of_binding : by_binding(extents())) {
    if (std::ranges::count(all, of_binding[0]->file()) == 0) all.push_back(of_binding[0]->file());
  }
  return all;
}

size_t CellStore::unsealed(Times times) const {
  return sum([&](const Tile& tile) {
    size_t pieces = 0;
    for (const SlabPointer& slab : tile.slabs_meeting(times)) pieces += slab->pieces();
    return pieces;
  });
}

}  // namespace tidecp::tensor
