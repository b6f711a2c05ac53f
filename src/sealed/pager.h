#pragma once

#include "sealed/numbering.h"
#include "tensor/files/extent.h"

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

  static size_t bytes_to_unpack(size_t pieces) { return pieces * sizeof(Unpacked); }

  std::vector<EncodedPage> pages_of(const tensor::Cells& tile, Range range);

 private:
  // Some of the tile's sources, by their places in Numbering::sources less `first_source_`.
  struct Sources {
    uint32_t first;
    uint32_t end;

    bool empty() const { return first == end; }
  };

  struct Unpacked {
    std::array<tensor::Index, kMaxModes - 1> numbers;  // In the modes after the first.
    double count;
  };

  Position slice_at(uint32_t source) const {
    return numbering_.sources[first_source_ + source] & kSliceMask;
  }
  tensor::Index number_at(uint32_t source) const {
    return numbering_.sources[first_source_ + source];
  }
  size_t first_piece(uint32_t source) const { return pieces_before_[source] - band_start_; }
  size_t cells_in(Sources some) const {
    return cells_before_[some.end] - cells_before_[some.first];
  }

  // Replaces indexes by places within `some`. All others get the place after the last.
  void find_places(Sources some, std::span<tensor::Index> indexes) const;

  // Removes the first slice, and those after it that keep a sum within `most`.
  Sources take_slices(Sources& sources, std::span<const uint32_t> sum_before, size_t most) const;

  Sources count_sources(const tensor::Cells& tile, Range range);
  void unpack_band(const tensor::Cells& tile, Sources sources);
  void add_whole_slices(Sources sources);
  void divide_slice(Sources sources);
  tensor::Buffer<uint32_t> low_positions(Sources sources);

  // Fills `loose_` with these ascending pieces of `band_`. Mode 0 gets places within `sources`.
  void take(Sources sources, std::span<const uint32_t> pieces);

  // Turns those into the cells of `sorted_`. Returns false if any piece led to no cell.
  bool sort_taken(Sources sources);
  void add_page(const tensor::Table& cells, Range range);

  const Numbering& numbering_;
  const Summary& summary_;
  const size_t page_cells_;
  const size_t band_pieces_;
  uint32_t first_source_ = 0;
  tensor::Buffer<uint32_t> pieces_before_;  // Both go by source, and end with the tile's total.
  tensor::Buffer<uint32_t> cells_before_;
  tensor::Buffer<Unpacked> band_;
  size_t band_start_ = 0;  // The tile's pieces before it.
  tensor::Table loose_;
  tensor::Table sorted_;
  std::vector<EncodedPage> pages_;
};

}  // namespace tidecp::sealed
