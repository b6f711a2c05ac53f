#include "tensor/runs/digest.h"

#include "tensor/columns/hashing.h"
#include "tensor/columns/loops.h"

namespace tidecp::tensor {

Position position_of(const Tuple& cell, std::span<const Labels> labels, Atom atom) {
  return cell_position(static_cast<int>(labels.size()), atom,
                       [&](int mode) { return labels[mode][cell[mode]]; });
}

// This is cell_position(), a column at a time.
Buffer<Position> positions_of(const Table& table, std::span<const Labels> labels, Atom atom) {
  Buffer<Position> positions(table.size(), 0);
  std::array<Key, 256> room;
  for (size_t first = 0; first < table.size(); first += room.size()) {
    const std::span keys = slice(room, 0, table.size() - first);
    for (int mode = 1; mode < table.modes - (atom == Atom::kFibre); ++mode) {
      labels[mode].gather(slice(table.index[mode], first, keys.size()), keys.data());
      if (mode + 1 == table.modes) std::ranges::transform(keys, keys.begin(), segment_of);
      chain_hashes(keys, &positions[first]);
    }
  }
  for_each_group(std::span(table.index[0]), [&](size_t first, size_t end) {
    const Position slice = row_position(0, labels[0][table.index[0][first]]);
    for (size_t i = first; i < end; ++i) positions[i] = slice | (positions[i] & ~kSliceMask);
  });
  return positions;
}

Buffer<uint64_t> names_of(const Table& table, std::span<const Labels> labels) {
  Buffer<uint64_t> names(table.size());
  std::ranges::fill(names, 0);
  std::array<Key, 256> keys;
  for (int mode = 0; mode < table.modes; ++mode) {
    for (size_t first = 0; first < table.size(); first += keys.size()) {
      const auto indexes = slice(table.index[mode], first, keys.size());
      if (frame_of(indexes).width == 0) {
        const uint64_t term = hash(labels[mode][indexes[0]], mode);
        for (uint64_t& name : slice(names, first, indexes.size())) name += term;
        continue;
      }
      labels[mode].gather(indexes, keys.data());
      add_hashes(slice(keys, 0, indexes.size()), mode, &names[first]);
    }
  }
  return names;
}

uint64_t digest_of(const Run& run, std::span<const Labels> labels) {
  uint64_t sum = 0;
  run.for_each_table([&](const Table& table) {
    sum += digest_changes(names_of(table, labels), table.before.data(), table.after.data());
  });
  return sum;
}

}  // namespace tidecp::tensor
