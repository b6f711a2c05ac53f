#pragma once

#include <algorithm>
#include <cstddef>

namespace tidecp::tensor {

// See journal/cell-storage.md for what was measured.
struct StorePolicy {
  // A time bin with this many cells in a tile gets a slab of its own.
  size_t least_slab_cells = 8192;

  // A slab of several bins is divided into slabs of at least this share of the tile. So a round
  // that names thousands of bins makes only some dozens of runs in a tile.
  double least_divided_share = 1.0 / 32;

  // A slab is busy in a round that gives it this share of what the tile's busiest gets. It is quiet
  // after so many of the tile's rounds in which it was not.
  double busy_share = 1.0 / 8;
  size_t quiet_rounds = 8;

  // Young runs are merged into the base when they have this share of its pieces. Tiles fill at the
  // same rate, so each scales the first by a factor of its own, or all would merge at once.
  double busy_young_share = 1;
  double quiet_young_share = 1.0 / 8;
  double stagger = 0.3;

  // Sealing leaves the newest runs as they are, up to this share of the slab.
  double spared_share = 1.0 / 128;

  // A young run is merged with the later ones when they are this many times its size.
  double tier_ratio = 7;

  // No look-up searches a fresh run, so from this size on those are merged at the higher ratio.
  size_t large_fresh_pieces = 2048;
  double fresh_tier_ratio = 23;

  // A quiet slab with fresh runs is left unmerged for so many rounds, since a save may seal it.
  size_t fresh_rounds = 96;

  // A slab gets a CountTable in a round that brings it this many cells, and this share of those
  // that it has. The table holds the first multiple of its pieces, or the second of the last bin's.
  size_t least_counted_cells = 64;
  double least_counted_share = 1.0 / 2000;
  double table_growth = 2;
  double table_margin = 1.2;

  // A round makes tables for, or merges the fresh runs of, about so many cells: the first figure,
  // and the second for each of its entries.
  size_t rebuilt_cells = 8'000'000;
  size_t rebuilt_cells_per_entry = 64;

  // A run, and a merge into a base, cost about as much as this many pieces, however small they are.
  size_t least_run_pieces = 64;
  size_t least_base_pieces = 1024;

  // Threads make the segments of a large base side by side.
  size_t segment_pieces = size_t{1} << 19;

  // A pass over a file copies the rows of a mode if it reads this many cells for each, and if they
  // take no more than this. See journal/sealed-files.md.
  size_t cells_for_copied_row = 16;
  size_t most_copied_bytes = size_t{128} << 20;
};

inline constexpr StorePolicy kStorePolicy;

constexpr size_t least_divided_cells(size_t tile_cells) {
  return std::max<size_t>(kStorePolicy.least_slab_cells,
                          kStorePolicy.least_divided_share * tile_cells);
}

}  // namespace tidecp::tensor
