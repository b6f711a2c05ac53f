#pragma once

#include <absl/container/flat_hash_map.h>

#include "sealed/numbering.h"
#include "tensor/extent.h"

namespace tidecp::sealed {

struct EncodedPage {
  Bytes bytes;
  Range range;
  Totals totals;
};

// Makes the pages of one tile after another, on one thread. It borrows what it is given.
//
// A page ends where a slice does, unless that slice is too large for a page. So a source is found
// in one page, and threads can take pages that share no source.
//
// The runs are not merged first. It unpacks their pieces of one *band* of positions at a time, in
// the order of the sources, and the one sort of each page also joins the pieces of a cell.
class Pager {
 public:
  // A band takes at most `band_bytes`, unless it is a single slice.
  Pager(const Numbering& numbering, const Summary& summary, size_t page_cells, size_t band_bytes);

  std::vector<EncodedPage> pages_of(const tensor::Cells& tile);

 private:
  struct Source {
    tensor::Index number = 0;
    Position slice = 0;
    int64_t cells = 0;
    size_t pieces = 0;
    size_t end = 0;  // Of its pieces in `band_`.
  };
  using Sources = std::span<Source*>;  // They ascend by slice.

  struct Unpacked {
    std::array<tensor::Index, kMaxModes - 1> numbers;  // In the modes after the first.
    double count;
  };

  std::vector<Source*> list_sources(const tensor::Cells& tile);
  void unpack_band(const tensor::Cells& tile, Sources sources);
  void unpack_run(const tensor::Run& run, Range slices);
  void add_whole_slices(Sources sources);
  void divide_slice(Sources sources);
  tensor::Buffer<uint32_t> low_positions(Sources sources);

  // Fills `loose_` with these ascending pieces of `band_`. Mode 0 gets places in `sources`.
  void take(Sources sources, std::span<const uint32_t> pieces);

  // Turns those into the cells of `sorted_`. Returns false if any piece led to no cell.
  bool sort_taken(Sources sources);
  void add_page(const tensor::Table& cells, Range range);

  const Numbering& numbering_;
  const Summary& summary_;
  const size_t page_cells_;
  const size_t band_pieces_;
  absl::flat_hash_map<tensor::Index, Source> sources_;  // By the store's index.
  tensor::Buffer<Unpacked> band_;
  tensor::Table loose_;
  tensor::Table sorted_;
  std::vector<EncodedPage> pages_;
};

}  // namespace tidecp::sealed
