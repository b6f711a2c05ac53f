#pragma once

#include "sealed/directory.h"
#include "tensor/store/cell_store.h"

namespace tidecp::sealed {

// A reader needs none of these. See journal/sealed-files.md for what was measured.
struct Policy {
  // Smaller pages make a look-up read less, and the index larger.
  size_t page_cells = 4096;

  // Destinations and ports are numbered in *tiers*, the commonest first, so that the numbers of
  // most cells are short. Each tier ends this many times as far on as the one before. Keys ascend
  // within a tier, so finding one reads a part for each tier.
  size_t tier_growth = 4;

  // A part of an index ends once it lists this many pages.
  size_t index_part_pages = 8192;

  // An index that would take more memory than this is made in several passes over the pages.
  size_t index_bytes = size_t{160} << 20;

  // All threads together hold this much of unpacked cells, unless one slice of a tile needs more.
  size_t unpacked_bytes = size_t{192} << 20;
};

// Replaces the file's contents by the store's nonzeros of those times. It does not sync. It works
// on all threads. Each holds the pages of two tiles.
// Throws what the file throws, or a file under the store.
Identity write_file(File& file, const tensor::CellStore& store, tensor::Times times = {},
                    const Policy& policy = {});

}  // namespace tidecp::sealed
