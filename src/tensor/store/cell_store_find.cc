// Drill-down: from some labels to their strongest cells.

#include "tensor/cells/walk.h"
#include "tensor/columns/loops.h"
#include "tensor/runs/merge.h"
#include "tensor/store/cell_store.h"

namespace tidecp::tensor {
namespace {

// The indexes that a search allows in each mode, ascending. No list allows any.
using Allowed = std::array<std::optional<std::vector<Index>>, kMaxModes>;

bool allows(const Allowed& allowed, const Tuple& cell) {
  for (int mode = 1; mode < kMaxModes; ++mode) {
    if (allowed[mode] && !std::ranges::binary_search(*allowed[mode], cell[mode])) return false;
  }
  return true;
}

// Keeps the best of what it is offered. Ties go by key, so that every node agrees on them.
class Strongest {
 public:
  // With `after`, only keys decide, and it takes only the cells that follow those.
  Strongest(size_t limit, std::span<const Labels> labels,
            const std::optional<std::vector<Key>>& after, const CellStore::Admits& admits)
      : limit_(limit), labels_(labels), after_(after), admits_(admits) {}

  void offer(const Piece& piece) {
    if (floor_ && !is_stronger(piece, *floor_)) return;
    if (after_ && !follows(piece, *after_)) return;
    if (admits_ && !is_admitted(piece)) return;
    pieces_.push_back(piece);
    if (pieces_.size() / 2 > limit_) floor_ = best().back();
  }

  const std::vector<Piece>& best() {
    std::ranges::sort(pieces_,
                      [this](const Piece& a, const Piece& b) { return is_stronger(a, b); });
    pieces_.resize(std::min(pieces_.size(), limit_));
    return pieces_;
  }

 private:
  bool is_admitted(const Piece& piece) const {
    std::array<Key, kMaxModes> keys;
    for (size_t mode = 0; mode < labels_.size(); ++mode)
      keys[mode] = labels_[mode][piece.cell[mode]];
    return admits_({keys.data(), labels_.size()});
  }

  bool follows(const Piece& piece, std::span<const Key> keys) const {
    for (size_t mode = 0; mode < std::min(keys.size(), labels_.size()); ++mode) {
      const Key key = labels_[mode][piece.cell[mode]];
      if (key != keys[mode]) return key > keys[mode];
    }
    return keys.empty();
  }

  bool is_stronger(const Piece& a, const Piece& b) const {
    if (!after_ && std::abs(a.after) != std::abs(b.after))
      return std::abs(a.after) > std::abs(b.after);
    for (size_t mode = 0; mode < labels_.size(); ++mode) {
      const Labels& keys = labels_[mode];
      if (a.cell[mode] != b.cell[mode]) return keys[a.cell[mode]] < keys[b.cell[mode]];
    }
    return false;
  }

  size_t limit_;
  std::span<const Labels> labels_;
  std::optional<std::vector<Key>> after_;
  const CellStore::Admits& admits_;
  std::vector<Piece> pieces_;
  std::optional<Piece> floor_;
};

void search(const Tile& tile, const Allowed& allowed, const Labels& sources, Selection selection,
            Strongest& strongest) {
  const auto offer = [&](const Table& table) {
    for (size_t row = 0; row < table.size(); ++row) {
      if (table.after[row] != 0 && allows(allowed, table.cell(row)))
        strongest.offer(table.piece(row));
    }
  };
  if (!allowed[0]) return walk(tile, sources, selection, offer);
  for (const Index source : *allowed[0]) {
    const Range slice = slice_of(sources[source]);
    if (tile.range.last < slice.first || slice.last < tile.range.first) continue;
    const Runs runs = runs_with_source(tile, sources[source]);
    Merger merger(runs, {source}, {source + 1});
    while (const Table* table = merger.next_table()) offer(*table);
  }
}

}  // namespace

std::vector<Index> CellStore::indexes_of(int mode, std::span<const Key> keys) const {
  std::vector<Index> indexes(keys.size());
  dictionaries_[mode]->find(keys, indexes);
  return indexes;
}

std::vector<CellStore::Found> CellStore::find(std::span<const std::vector<Key>> wanted,
                                              size_t limit,
                                              const std::optional<std::vector<Key>>& after,
                                              const Admits& admits) const {
  if (limit == 0) return {};
  Allowed allowed;
  for (size_t mode = 0; mode < std::min<size_t>(wanted.size(), modes()); ++mode) {
    if (wanted[mode].empty()) continue;
    std::vector<Index>& indexes = allowed[mode].emplace(indexes_of(mode, wanted[mode]));
    std::erase(indexes, Dictionary::kAbsent);
    std::ranges::sort(indexes);
    indexes.erase(std::unique(indexes.begin(), indexes.end()), indexes.end());
  }

  const std::vector<Labels> labels = this->labels();
  Selection selection;
  LabelSet selected;
  for (int mode = 1; mode < modes() && !allowed[0] && selection.labels == nullptr; ++mode) {
    if (!allowed[mode]) continue;
    selected = LabelSet::of(labels[mode].size(), *allowed[mode]);
    selection = {mode, &selected};
  }
  std::vector<Strongest> by_slot(thread_count(), Strongest(limit, labels, after, admits));
  parallel_for(tiles_.size(), [&](size_t tile, int slot) {
    search(tiles_[tile], allowed, labels[0], selection, by_slot[slot]);
  });
  Strongest overall(limit, labels, after, admits);
  for (Strongest& strongest : by_slot) {
    for (const Piece& piece : strongest.best()) overall.offer(piece);
  }

  std::vector<Found> found;
  for (const Piece& piece : overall.best()) {
    found.push_back({{}, piece.after});
    for (int mode = 0; mode < modes(); ++mode)
      found.back().keys.push_back(labels[mode][piece.cell[mode]]);
  }
  return found;
}

}  // namespace tidecp::tensor
