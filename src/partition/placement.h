#pragma once

#include <span>
#include <vector>

#include "base/key.h"
#include "base/types.h"
#include "base/wire.h"

namespace tidecp::partition {

// Which node owns each tile. Tiles are ranges that cover all positions, numbered in order. A tile's
// owner holds the cells and the factor rows, of every mode, whose positions lie in it.
class Placement {
 public:
  // The tile that starts at `first` belongs to `owner`, or is joined to the tile before it.
  struct Edit {
    Position first;
    std::optional<NodeId> owner;
  };

  // One tile, owned by node 0.
  Placement() : firsts_{0}, owners_{0} {}

  // Equal ranges, with each node's side by side.
  static Placement even(std::span<const NodeId> nodes, size_t tiles_per_node);

  size_t size() const { return firsts_.size(); }
  NodeId owner(size_t tile) const { return owners_[tile]; }
  Range range(size_t tile) const {
    return {firsts_[tile], tile + 1 < size() ? firsts_[tile + 1] - 1 : ~Position{0}};
  }

  size_t tile_at(Position position) const {
    const Position* base = firsts_.data();
    for (size_t left = size(); left > 1; left -= left / 2) {
      base += __builtin_unpredictable(base[left / 2] <= position) ? left / 2 : 0;
    }
    return base - firsts_.data();
  }
  NodeId owner_at(Position position) const { return owners_[tile_at(position)]; }

  // The tiles that overlap `range`: the first, and one past the last.
  std::pair<size_t, size_t> tiles_in(Range range) const {
    return {tile_at(range.first), tile_at(range.last) + 1};
  }

  // An edit at a position inside a tile splits it. Later edits win.
  Placement edited(std::span<const Edit> edits) const;
  std::vector<Edit> edits_to(const Placement& target) const;

  void write(wire::Writer& writer) const;
  static Placement read(wire::Reader& reader);

  bool operator==(const Placement&) const = default;

 private:
  std::vector<Position> firsts_;
  std::vector<NodeId> owners_;
};

}  // namespace tidecp::partition
