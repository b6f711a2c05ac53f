#include "sealed/pager.h"

#include <hwy/contrib/sort/vqsort.h>

#include <numeric>

#include "tensor/columns/loops.h"
#include "tensor/runs/digest.h"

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

std::vector<EncodedPage> Pager::pages_of(const tensor::Cells& tile, Range range) {
  for (Sources left = count_sources(tile, range); !left.empty();) {
    Sources band = take_slices(left, pieces_before_, band_pieces_);
    unpack_band(tile, band);
    while (!band.empty()) {
      const Sources some = take_slices(band, cells_before_, page_cells_);
      if (cells_in(some) == 0) continue;
      cells_in(some) > page_cells_ ? divide_slice(some) : add_whole_slices(some);
    }
  }
  return std::exchange(pages_, {});
}

void Pager::find_places(Sources some, std::span<Index> indexes) const {
  tensor::translate_cold(numbering_.numbers[0].data(), indexes);
  const uint32_t first = first_source_ + some.first;
  for (Index& place : indexes) place = std::min(place - first, some.end - some.first);
}

Pager::Sources Pager::take_slices(Sources& sources, std::span<const uint32_t> sum_before,
                                  size_t most) const {
  const uint32_t first = sources.first;
  const auto fits = [&](size_t i) { return sum_before[i + 1] - sum_before[first] <= most; };
  const auto cuts_slice = [&](uint32_t end) {
    return end < sources.end && slice_at(end) == slice_at(end - 1);
  };
  uint32_t end = tensor::first_failing(first, sources.end, fits);
  while (end > first && cuts_slice(end)) --end;
  while (end == first || cuts_slice(end)) ++end;
  sources.first = end;
  return {first, end};
}

Pager::Sources Pager::count_sources(const tensor::Cells& tile, Range range) {
  const Buffer<uint64_t>& all = numbering_.sources;
  const auto first = std::ranges::lower_bound(all, range.first & kSliceMask);
  const auto end = std::ranges::upper_bound(all, range.last | ~kSliceMask);
  first_source_ = first - all.begin();
  const Sources sources{0, static_cast<uint32_t>(end - first)};

  // The lower half counts a source's pieces, and the upper its cells.
  Buffer<uint64_t> sums(sources.end + 1, 0);
  std::array<Index, kBlockCells> indexes;
  Run::Births births;
  for_each_run(tile, {}, [&](const Run& run) {
    for (size_t block = 0; block < run.blocks(); ++block) {
      run.read_ahead(block);
      run.decode(block, 0, indexes);
      const std::span places = tensor::slice(indexes, 0, run.block_size(block));
      find_places(sources, places);
      run.decode_births(block, births);
      for (size_t i = 0; i < places.size(); ++i)
        sums[places[i]] += (static_cast<uint64_t>(births[i]) << 32) + 1;
    }
  });
  std::exclusive_scan(sums.begin(), sums.end(), sums.begin(), uint64_t{0});
  pieces_before_.assign(sums.begin(), sums.end());
  cells_before_.resize(sums.size());
  std::ranges::transform(sums, cells_before_.begin(), [](uint64_t sum) { return sum >> 32; });
  return sources;
}

// Each step would miss the cache, so all pieces of a block take one before any takes the next.
void Pager::unpack_band(const tensor::Cells& tile, Sources sources) {
  band_start_ = pieces_before_[sources.first];
  const size_t pieces = first_piece(sources.end);
  band_.clear();
  band_.reserve(1 +
                (pieces > band_pieces_ ? pieces : std::min(std::bit_ceil(pieces), band_pieces_)));
  band_.resize(pieces + 1);  // The last takes the pieces of all other sources.
  const uint32_t elsewhere = sources.end - sources.first;
  Buffer<uint32_t> next(elsewhere + 1);
  for (uint32_t i = 0; i < next.size(); ++i) next[i] = first_piece(sources.first + i);

  const auto unpack = [&](Table& table) {
    for (int mode = 1; mode < table.modes; ++mode) {
      for (const Index index : table.index[mode])
        __builtin_prefetch(&numbering_.numbers[mode][index]);
    }
    find_places(sources, table.index[0]);
    for (Index& place : table.index[0]) {
      place = std::exchange(next[place], next[place] + (place != elsewhere));
      __builtin_prefetch(&band_[place], 1);
    }
    std::array<const Index*, kMaxModes - 1> columns;
    columns.fill(table.index[1].data());
    for (int mode = 1; mode < table.modes; ++mode) {
      tensor::translate(numbering_.numbers[mode].data(), table.index[mode]);
      columns[mode - 1] = table.index[mode].data();
    }
    const auto [a, b, c, d] = columns;
    const Index* const places = table.index[0].data();
    const double* const counts = table.after.data();
    Unpacked* const band = band_.data();
    for (size_t i = 0, size = table.size(); i < size; ++i)
      band[places[i]] = {{a[i], b[i], c[i], d[i]}, counts[i]};
  };
  const Range range{slice_at(sources.first), slice_at(sources.end - 1) | ~kSliceMask};
  for_each_run(tile, range, [&](const Run& run) { run.for_each_table(unpack, 2); });
}

void Pager::take(Sources sources, std::span<const uint32_t> pieces) {
  loose_.resize(pieces.size());
  std::ranges::fill(loose_.before, 0);
  const bool is_whole = pieces.size() == first_piece(sources.end) - first_piece(sources.first);
  // A source's first row gets a step, and their running sum gives the places.
  Buffer<Index>& places = loose_.index[0];
  std::ranges::fill(places, 0);
  for (uint32_t source = sources.first + 1; source < sources.end; ++source) {
    const size_t row = is_whole
                           ? first_piece(source) - pieces[0]
                           : std::ranges::lower_bound(pieces, first_piece(source)) - pieces.begin();
    if (row < places.size()) ++places[row];
  }
  std::inclusive_scan(places.begin(), places.end(), places.begin());
  const Unpacked* const band = band_.data();
  std::ranges::transform(pieces, loose_.after.begin(), [&](uint32_t i) { return band[i].count; });
  for (int mode = 1; mode < loose_.modes; ++mode) {
    std::ranges::transform(pieces, loose_.index[mode].begin(),
                           [&](uint32_t i) { return band[i].numbers[mode - 1]; });
  }
}

// The sort is quickest if all modes fit in a word, so it sees a source's rank and not its number.
bool Pager::sort_taken(Sources sources) {
  Buffer<uint64_t> words(sources.end - sources.first);
  for (uint32_t i = 0; i < words.size(); ++i)
    words[i] = uint64_t{number_at(sources.first + i)} << 32 | i;
  thread_local const hwy::Sorter sorter;
  sorter(words.data(), words.size(), hwy::SortAscending());
  Buffer<Index> numbers(words.size());
  Buffer<Index> ranks(words.size());
  for (size_t rank = 0; rank < words.size(); ++rank) {
    numbers[rank] = words[rank] >> 32;
    ranks[static_cast<Index>(words[rank])] = rank;
  }
  tensor::translate(ranks.data(), loose_.index[0]);
  tensor::sort_keeping_last(loose_, sorted_);
  tensor::translate(numbers.data(), sorted_.index[0]);
  const size_t cells = sorted_.size();
  sorted_.drop_unchanged();
  return sorted_.size() == cells;
}

// Only the cells of the first and the last slice need their positions.
void Pager::add_whole_slices(Sources sources) {
  while (cells_in({sources.first, sources.first + 1}) == 0) ++sources.first;
  while (cells_in({sources.end - 1, sources.end}) == 0) --sources.end;
  const size_t first = first_piece(sources.first);
  take(sources, numbers_from(first, first_piece(sources.end) - first));
  sort_taken(sources);
  Table ends(sorted_.modes);
  const Buffer<Index>& numbers = sorted_.index[0];
  for (uint32_t source = sources.first; source < sources.end; ++source) {
    const Position slice = slice_at(source);
    if (slice != slice_at(sources.first) && slice != slice_at(sources.end - 1)) continue;
    const auto rows = std::ranges::equal_range(numbers, number_at(source));
    ends.append(sorted_, rows.begin() - numbers.begin(), rows.end() - numbers.begin());
  }
  add_page(sorted_, range_of(ends, numbering_.keys, summary_.atom));
}

// The lower half of the position of each piece of a slice.
Buffer<uint32_t> Pager::low_positions(Sources sources) {
  constexpr size_t kAtOnce = 2048;
  const size_t first = first_piece(sources.first);
  Buffer<uint32_t> lows(first_piece(sources.end) - first);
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
  const size_t page_pieces = page_cells_ * lows.size() / cells_in(sources);
  const std::vector<Range> ranges = cut_into_pages(lows, std::min(page_pieces, kMostPageCells));
  for (uint32_t& low : lows) {
    low = tensor::first_failing(0, ranges.size(), [&](size_t i) { return ranges[i].last < low; });
  }
  const tensor::Groups groups(lows, ranges.size());
  const Position slice = slice_at(sources.first);
  const size_t first = first_piece(sources.first);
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
  Buffer<uint64_t> names(cells.size(), 0);
  for (int mode = 0; mode < cells.modes; ++mode) {
    const uint64_t* const terms = numbering_.terms[mode].data();
    const Index* const numbers = cells.index[mode].data();
#pragma clang loop vectorize(disable) unroll_count(8)
    for (size_t i = 0; i < names.size(); ++i) names[i] += terms[numbers[i]];
  }
  pages_.push_back({encode_page(cells), range, totals_of(cells, names, summary_.values)});
  pages_.back().bytes.shrink_to_fit();
}

}  // namespace tidecp::sealed
