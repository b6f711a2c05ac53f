// How files enter and leave a store.

#include "tensor/cell_store.h"
#include "tensor/loops.h"
#include "tensor/renumbering.h"

namespace tidecp::tensor {
namespace {

// The same positions as these ascending ranges, in as few as can be.
std::vector<Range> coalesced(std::span<const Range> ranges) {
  std::vector<Range> few;
  for (const Range range : ranges) {
    if (few.empty() || few.back().last + 1 != range.first) few.push_back(range);
    few.back().last = range.last;
  }
  return few;
}

bool contain(std::span<const Range> ascending, Position position) {
  const auto found = std::ranges::lower_bound(ascending, position, {}, &Range::last);
  return found != ascending.end() && found->contains(position);
}

// Null if no tile uses the file. A binding has all of its file's labels, so it serves any part.
BindingPointer binding_in(std::span<const Tile> tiles, const CellFile& file, Stamp stamp) {
  for (const Tile& tile : tiles) {
    for (const ExtentPointer& extent : tile.extents) {
      if (extent->file().get() == &file && extent->stamp() == stamp)
        return extent->binding_pointer();
    }
  }
  return nullptr;
}

// Tile::seal() within some ranges, since the tile may have grown after the file was written.
void seal_within(Tile& tile, std::span<const Range> ranges, const Extents& fresh, Times times,
                 Stamp stamp, const CellStore& store) {
  const std::vector<Labels> labels = store.labels();
  Tile whole{.range = tile.range};
  for (Tile& part : tile.split(cut_at(tile.range, ranges), labels, store.atom())) {
    if (contain(ranges, part.range.first)) {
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

void CellStore::attach(std::shared_ptr<const CellFile> file, std::span<const Range> ranges,
                       Times times, Stamp stamp) {
  const CellFile::Summary& summary = file->summary();
  if (summary.modes != modes() || summary.values != values_ || summary.atom != atom_) {
    throw Error(Code::kCorrupt, "a sealed file is of another kind of tensor");
  }
  const std::vector<Range> wanted = coalesced(ranges);
  std::vector<Range> parts;
  for (const Tile& tile : tiles_) {
    std::ranges::copy_if(cut_at(tile.range, wanted), std::back_inserter(parts),
                         [&](Range part) { return contain(wanted, part.first); });
  }
  if (parts.empty()) return;
  const BindingPointer known = binding_in(tiles_, *file, stamp);
  const BindingPointer binding = known ? known : Binding::to_own_keys(std::move(file), stamp);
  Extents extents(parts.size());
  parallel_for(parts.size(),
               [&](size_t i, int /*slot*/) { extents[i] = Extent::of(binding, parts[i], times); });
  std::erase(extents, nullptr);
  if (!known) return add_extents(extents, binding->labels());
  for (const ExtentPointer& extent : extents) {
    tiles_[tile_at(tiles_, extent->range().first)].extents.push_back(extent);
  }
}

void CellStore::share_bindings(std::span<Tile> tiles) {
  std::map<std::pair<const CellFile*, Stamp>, BindingPointer> first;
  for (Tile& tile : tiles) {
    for (ExtentPointer& extent : tile.extents) {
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
    return std::ranges::any_of(held, [&](const ExtentPointer& it) { return it->file() == file; });
  };
  std::erase_if(filed.tiles_, has_file);
  filed.attach(std::move(file), ranges, times, stamp);
  std::vector<Tile> tiles = tiles_;
  parallel_for(filed.tiles_.size(), [&](size_t i, int /*slot*/) {
    const Tile& fresh = filed.tiles_[i];
    seal_within(tiles[tile_at(tiles_, fresh.range.first)], ranges, fresh.extents, times, stamp,
                *this);
  });
  share_bindings(tiles);
  tiles_ = std::move(tiles);
}

void CellStore::load(Times times) {
  std::vector<Tile> tiles = tiles_;
  parallel_for(tiles.size(),
               [&](size_t i, int /*slot*/) { tiles[i].load(tiles[i].extents_meeting(times)); });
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
