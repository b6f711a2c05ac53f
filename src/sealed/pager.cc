#include "sealed/pager.h"

#include <hwy/contrib/sort/vqsort.h>

#include <numeric>

#include "tensor/loops.h"

namespace tidecp::sealed {
namespace {

using tensor::Buffer;
using tensor::Index;
using tensor::kBlockCells;
using tensor::Run;
using tensor::Table;

// Where runs share a cell, the older comes first. They may have cells outside the range too.
void for_each_run(const tensor::Cells& cells, Range range, tensor::Extent::RunVisitor visitor) {
  for (const auto& extent : cells.extents()) extent->read(extent->pages(range), visitor);
  for (const tensor::RunPointer& run : cells.unsealed_runs()) visitor(*run);
}

// Removes the first slice from the sources, and those after it that keep their sizes within `most`.
template <class Source, class Size>
std::span<Source*> take_slices(std::span<Source*>& sources, Size Source::* size, size_t most) {
  size_t end = 0;
  for (size_t i = 0, sum = 0; i < sources.size(); ++i) {
    sum += sources[i]->*size;
    if (sum > most && end > 0) break;
    if (i + 1 == sources.size() || sources[i + 1]->slice != sources[i]->slice) end = i + 1;
  }
  return std::exchange(sources, sources.subspan(end)).first(end);
}

template <class Source, class Size>
size_t total(std::span<Source*> sources, Size Source::* size) {
  size_t sum = 0;
  for (const Source* source : sources) sum += source->*size;
  return sum;
}

Buffer<uint32_t> numbers_from(size_t first, size_t count) {
  Buffer<uint32_t> numbers(count);
  std::iota(numbers.begin(), numbers.end(), first);
  return numbers;
}

// Groups the positions into ranges of at most `most`, except where one position has more.
std::vector<Range> cut_into_pages(Buffer<uint32_t> positions, size_t most) {
  thread_local const hwy::Sorter sorter;
  sorter(positions.data(), positions.size(), hwy::SortAscending());
  std::vector<Range> ranges;
  for (auto first = positions.begin(), end = first; first != positions.end(); first = end) {
    end = positions.end() - first > most ? std::lower_bound(first, first + most, first[most])
                                         : positions.end();
    if (end == first) end = std::upper_bound(first, positions.end(), *first);
    ranges.push_back({*first, end[-1]});
  }
  return ranges;
}

}  // namespace

Pager::Pager(const Numbering& numbering, const Summary& summary, size_t page_cells,
             size_t band_bytes)
    : numbering_(numbering),
      summary_(summary),
      page_cells_(page_cells),
      band_pieces_(band_bytes / sizeof(Unpacked)),
      loose_(summary.modes),
      sorted_(summary.modes) {}

std::vector<EncodedPage> Pager::pages_of(const tensor::Cells& tile) {
  std::vector<Source*> all = list_sources(tile);
  for (Sources left = all; !left.empty();) {
    Sources band = take_slices(left, &Source::pieces, band_pieces_);
    unpack_band(tile, band);
    while (!band.empty()) {
      const Sources some = take_slices(band, &Source::cells, page_cells_);
      total(some, &Source::cells) > page_cells_ ? divide_slice(some) : add_whole_slices(some);
    }
  }
  return std::exchange(pages_, {});
}

std::vector<Pager::Source*> Pager::list_sources(const tensor::Cells& tile) {
  sources_.clear();
  std::array<Index, kBlockCells> indexes;
  Run::Births births;
  for_each_run(tile, {}, [&](const Run& run) {
    for (size_t block = 0; block < run.blocks(); ++block) {
      run.read_ahead(block);
      run.decode(block, 0, indexes);
      run.decode_births(block, births);
      const auto count = [&](size_t first, size_t end) {
        Source& source = sources_[indexes[first]];
        source.pieces += end - first;
        source.cells += std::reduce(births.begin() + first, births.begin() + end);
      };
      tensor::for_each_group(tensor::slice(indexes, 0, run.block_size(block)), count);
    }
  });
  std::vector<Source*> listed;
  for (auto& [index, source] : sources_) {
    if (source.cells == 0) continue;
    source.number = numbering_.numbers[0][index];
    source.slice = row_position(0, tile.labels(0)[index]);
    listed.push_back(&source);
  }
  std::ranges::sort(listed, {}, [](const Source* it) { return it->slice | it->number; });
  return listed;
}

void Pager::unpack_band(const tensor::Cells& tile, Sources sources) {
  size_t pieces = 0;
  for (Source* source : sources) source->end = std::exchange(pieces, pieces + source->pieces);
  band_.clear();
  band_.reserve(pieces > band_pieces_ ? pieces : std::min(std::bit_ceil(pieces), band_pieces_));
  band_.resize(pieces);
  const Range range{sources.front()->slice, sources.back()->slice | ~kSliceMask};
  for_each_run(tile, range, [&](const Run& run) { unpack_run(run, range); });
}

void Pager::unpack_run(const Run& run, Range slices) {
  std::array<Index, kBlockCells> sources;
  std::array<const Index*, kMaxModes - 1> columns;
  for (size_t block = 0; block < run.blocks(); ++block) {
    loose_.resize(0);
    const auto decode = [&] {
      run.append_blocks(block, block + 1, loose_);
      columns.fill(loose_.index[1].data());
      for (int mode = 1; mode < loose_.modes; ++mode) {
        tensor::translate_cold(numbering_.numbers[mode].data(), loose_.index[mode]);
        columns[mode - 1] = loose_.index[mode].data();
      }
    };
    const auto unpack = [&](size_t first, size_t end) {
      Source& source = sources_.at(sources[first]);
      if (source.cells == 0 || !slices.contains(source.slice)) return;
      if (loose_.size() == 0) decode();
      Unpacked* next = &band_[std::exchange(source.end, source.end + end - first)];
      const auto [a, b, c, d] = columns;
      const double* const counts = loose_.after.data();
      for (size_t i = first; i < end; ++i) *next++ = {{a[i], b[i], c[i], d[i]}, counts[i]};
    };
    run.read_ahead(block);
    run.decode(block, 0, sources);
    tensor::for_each_group(tensor::slice(sources, 0, run.block_size(block)), unpack);
  }
}

void Pager::take(Sources sources, std::span<const uint32_t> pieces) {
  loose_.resize(pieces.size());
  std::ranges::fill(loose_.before, 0);
  for (size_t place = 0, row = 0; place < sources.size(); ++place) {
    const size_t end = std::ranges::lower_bound(pieces, sources[place]->end) - pieces.begin();
    std::fill(loose_.index[0].begin() + std::exchange(row, end), loose_.index[0].begin() + end,
              place);
  }
  const Unpacked* const band = band_.data();
  std::ranges::transform(pieces, loose_.after.begin(), [&](uint32_t i) { return band[i].count; });
  for (int mode = 1; mode < loose_.modes; ++mode) {
    std::ranges::transform(pieces, loose_.index[mode].begin(),
                           [&](uint32_t i) { return band[i].numbers[mode - 1]; });
  }
}

// The sort is quickest if all modes fit in a word, so it sees a source's rank and not its number.
bool Pager::sort_taken(Sources sources) {
  Buffer<Index> numbers(sources.size());
  std::ranges::transform(sources, numbers.begin(), &Source::number);
  std::ranges::sort(numbers);
  Buffer<Index> ranks(sources.size());
  for (size_t i = 0; i < ranks.size(); ++i) {
    ranks[i] = std::ranges::lower_bound(numbers, sources[i]->number) - numbers.begin();
  }
  tensor::translate(ranks.data(), loose_.index[0]);
  tensor::sort_keeping_last(loose_, sorted_);
  tensor::translate(numbers.data(), sorted_.index[0]);
  const size_t cells = sorted_.size();
  sorted_.drop_unchanged();
  return sorted_.size() == cells;
}

void Pager::add_whole_slices(Sources sources) {
  const size_t first = sources[0]->end - sources[0]->pieces;
  take(sources, numbers_from(first, sources.back()->end - first));
  sort_taken(sources);
  add_page(sorted_, range_of(sorted_, numbering_.keys, summary_.atom));
}

// The lower half of the position of each piece of a slice.
Buffer<uint32_t> Pager::low_positions(Sources sources) {
  constexpr size_t kAtOnce = 2048;
  const size_t first = sources[0]->end - sources[0]->pieces;
  Buffer<uint32_t> lows(sources.back()->end - first);
  for (size_t done = 0; done < lows.size(); done += kAtOnce) {
    take(sources, numbers_from(first + done, std::min(kAtOnce, lows.size() - done)));
    for (int mode = 1; mode < loose_.modes; ++mode) {
      for (Index& number : loose_.index[mode]) number *= number != Numbering::kNoNumber;
    }
    std::ranges::copy(positions_of(loose_, numbering_.keys, summary_.atom), &lows[done]);
  }
  return lows;
}

void Pager::divide_slice(Sources sources) {
  Buffer<uint32_t> lows = low_positions(sources);
  const size_t page_pieces = page_cells_ * lows.size() / total(sources, &Source::cells);
  const std::vector<Range> ranges = cut_into_pages(lows, std::min(page_pieces, kMostPageCells));
  for (uint32_t& low : lows) {
    low = tensor::first_failing(0, ranges.size(), [&](size_t i) { return ranges[i].last < low; });
  }
  const tensor::Groups groups(lows, ranges.size());
  const Position slice = sources[0]->slice;
  const size_t first = sources[0]->end - sources[0]->pieces;
  for (size_t i = 0; i < ranges.size(); ++i) {
    Buffer<uint32_t> pieces(groups[i].size());
    std::ranges::transform(groups[i], pieces.begin(), [&](uint32_t it) { return first + it; });
    take(sources, pieces);
    const bool is_whole = sort_taken(sources);
    if (sorted_.size() == 0) continue;
    const Range range = is_whole ? Range{slice | ranges[i].first, slice | ranges[i].last}
                                 : range_of(sorted_, numbering_.keys, summary_.atom);
    if (range.first != range.last) {
      add_page(sorted_, range);
      continue;
    }
    for (size_t row = 0; row < sorted_.size(); row += page_cells_) {
      loose_.resize(0);
      loose_.append(sorted_, row, std::min(row + page_cells_, sorted_.size()));
      add_page(loose_, range);
    }
  }
}

void Pager::add_page(const Table& cells, Range range) {
  pages_.push_back({encode_page(cells), range, totals_of(cells, numbering_.keys, summary_.values)});
  pages_.back().bytes.shrink_to_fit();
}

}  // namespace tidecp::sealed
