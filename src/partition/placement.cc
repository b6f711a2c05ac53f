#include "partition/placement.h"

#include <map>

namespace tidecp::partition {

Placement Placement::even(std::span<const NodeId> nodes, size_t tiles_per_node) {
  const size_t tiles = nodes.size() * tiles_per_node;
  std::vector<Edit> edits;
  edits.reserve(tiles);
  for (size_t tile = 0; tile < tiles; ++tile) {
    edits.push_back({((tile << 32) / tiles) << 32, nodes[tile / tiles_per_node]});
  }
  return Placement().edited(edits);
}

Placement Placement::edited(std::span<const Edit> edits) const {
  std::map<Position, std::optional<NodeId>> changed;
  for (const Edit& edit : edits) changed[edit.first] = edit.owner;

  Placement result;
  result.owners_[0] = owners_[0];
  const auto add = [&](Position first, std::optional<NodeId> owner) {
    if (!owner) return;
    if (first == 0) {
      result.owners_[0] = *owner;
    } else {
      result.firsts_.push_back(first);
      result.owners_.push_back(*owner);
    }
  };
  auto edit = changed.begin();
  for (size_t tile = 0; tile < size(); ++tile) {
    if (edit == changed.end() || edit->first != firsts_[tile]) add(firsts_[tile], owners_[tile]);
    for (; edit != changed.end() && edit->first <= range(tile).last; ++edit) {
      add(edit->first, edit->second);
    }
  }
  return result;
}

std::vector<Placement::Edit> Placement::edits_to(const Placement& target) const {
  std::vector<Edit> edits;
  size_t mine = 0;
  for (size_t tile = 0; tile < target.size(); ++tile) {
    const Range range = target.range(tile);
    const bool stays = mine < size() && firsts_[mine] == range.first;
    if (!stays || owners_[mine] != target.owners_[tile]) {
      edits.push_back({range.first, target.owners_[tile]});
    }
    for (mine += stays; mine < size() && firsts_[mine] <= range.last; ++mine) {
      edits.push_back({firsts_[mine], std::nullopt});
    }
  }
  return edits;
}

void Placement::write(wire::Writer& writer) const { writer.put(Placement().edits_to(*this)); }

Placement Placement::read(wire::Reader& reader) {
  return Placement().edited(reader.get<std::vector<Edit>>());
}

}  // namespace tidecp::partition
