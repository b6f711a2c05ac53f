#include "tensor/store/arrival.h"

#include <numeric>

#include "tensor/columns/hashing.h"
#include "tensor/columns/loops.h"
#include "tensor/runs/run_builder.h"
#include "tensor/store/store_policy.h"

namespace tidecp::tensor {
namespace {

// Cells are sorted this many blocks at a time, and then those are merged.
constexpr size_t kBlocksAtOnce = 128;

// The range that holds the whole slice of every source, if there is one.
std::optional<size_t> sole_range(const Labels& sources, std::span<const Range> ranges) {
  Range all{~Position{0}, 0};
  for (size_t i = 0; i < sources.size(); ++i) {
    const Range slice = slice_of(sources[i]);
    all = {std::min(all.first, slice.first), std::max(all.last, slice.last)};
  }
  const auto found = std::ranges::lower_bound(ranges, all.last, {}, &Range::last);
  if (found == ranges.end() || found->first > all.first) return std::nullopt;
  return found - ranges.begin();
}

}  // namespace

// Only the keys of the cells that are kept may enter the dictionaries.
Arrival::Arrival(size_t tile, Stamp stamp, Cells cells, bool names_all)
    : tile_(tile), stamp_(stamp), cells_(std::move(cells)) {
  std::vector<std::vector<Index>> named(cells_.modes());
  if (!names_all) named = cells_.named();
  for (int mode = 0; mode < cells_.modes(); ++mode) {
    if (names_all) {
      named[mode].resize(cells_.labels(mode).size());
      std::iota(named[mode].begin(), named[mode].end(), 0);
    }
    modes_[mode].named = std::move(named[mode]);
  }
}

std::vector<Arrival> Arrival::divide(const Cells& cells, Stamp stamp, Range keep, Times times,
                                     std::span<const Tile> tiles, Atom atom) {
  const auto is_wanted = [&](Key time) { return times.contains(time); };
  const std::vector<Key> named = cells.labels().back().to_vector();
  if (cells.empty() || std::ranges::none_of(named, is_wanted)) return {};
  Runs runs = cells.runs();
  if (!std::ranges::all_of(named, is_wanted)) {
    runs = counts_by_time(runs, {&times, 1}, cells.labels().back(), runs[0]->kind());
    std::erase(runs, nullptr);
  }
  std::vector<Range> ranges(tiles.size());
  std::ranges::transform(tiles, ranges.begin(), &Tile::range);
  ranges = cut_at(keep, ranges);
  const std::optional<size_t> sole = sole_range(cells.labels(0), ranges);
  std::map<size_t, Runs> by_range;
  for (const RunPointer& run : runs) {
    for (auto& [i, dealt] :
         sole ? std::map{std::pair(*sole, run)} : deal(run, ranges, cells.labels(), atom)) {
      by_range[i].push_back(dealt);
    }
  }
  std::vector<Arrival> arrivals;
  arrivals.reserve(by_range.size());
  for (const auto& [i, dealt] : by_range) {
    arrivals.push_back({tile_at(tiles, ranges[i].first), stamp,
                        Cells(cells.values(), cells.labels(), dealt), dealt == cells.runs()});
  }
  return arrivals;
}

void Arrival::find_keys(int mode, const Dictionary& dictionary) {
  auto& [named, indexes, terms] = modes_[mode];
  indexes.resize(named.size());
  terms.resize(cells_.labels(mode).size());
  std::array<Key, 1024> room;
  std::array<uint64_t, room.size()> hashes;
  for (size_t first = 0; first < named.size(); first += room.size()) {
    const std::span some = slice(named, first, room.size());
    cells_.labels(mode).gather(some, room.data());
    const std::span keys = slice(room, 0, some.size());
    dictionary.find(keys, slice(indexes, first, some.size()));
    hash_keys(keys, mode, hashes.data());
    for (size_t i = 0; i < some.size(); ++i) terms[some[i]] = hashes[i];
  }
}

void Arrival::add_keys(int mode, Dictionary& dictionary) {
  Mode& known = modes_[mode];
  dictionary.add_absent([&](size_t i) { return cells_.labels(mode)[known.named[i]]; },
                        known.indexes);
}

void Arrival::tally(const Table& table, std::span<Bin> bins) const {
  Buffer<uint64_t> names(table.size());
  std::ranges::fill(names, 0);
  for (int mode = 0; mode < table.modes; ++mode) {
    const uint64_t* const terms = modes_[mode].terms.data();
    for (size_t i = 0; i < names.size(); ++i) names[i] += terms[table.index[mode][i]];
  }
  const Buffer<Index>& times = table.index[table.modes - 1];
  for (size_t first = 0, end = 0; first < table.size(); first = end) {
    while (end < table.size() && times[end] == times[first]) ++end;
    Bin& bin = bins[times[first]];
    bin.pieces += static_cast<int64_t>(end - first);
    bin.digest +=
        digest_changes(slice(names, first, end - first), &table.before[first], &table.after[first]);
  }
}

std::vector<Slab> Arrival::take_slabs(const Labels& times) {
  const Run::Kind kind{cells_.modes(), cells_.values()};
  std::array<Buffer<Index>, kMaxModes> in_store;
  for (int mode = 0; mode < kind.modes; ++mode) {
    const Mode& known = modes_[mode];
    in_store[mode].resize(cells_.labels(mode).size());
    for (size_t i = 0; i < known.named.size(); ++i)
      in_store[mode][known.named[i]] = known.indexes[i];
  }
  const Labels own_times = cells_.labels().back();
  std::vector<Bin> bins(own_times.size());
  Table sorted(kind.modes);
  Runs runs;
  const auto translate = [&](Table& table) {
    if (old_counts_ == OldCounts::kUnknown) std::ranges::fill(table.before, 0);
    if (old_counts_ == OldCounts::kZeros && std::ranges::count(table.before, 0) != table.size()) {
      throw Error(Code::kCorrupt, "an encoded tile holds changes");
    }
    tally(table, bins);
    for (int mode = 0; mode < kind.modes; ++mode) {
      gather(in_store[mode].data(), table.index[mode], table.index[mode].data());
    }
    sort_and_join(table, sorted);
    runs.push_back(build_run(kind, sorted));
  };
  const size_t pieces = cells_.pieces();
  // Merging slows down with thousands of runs.
  const size_t at_once = std::max(kBlocksAtOnce, pieces / kBlockCells / kBlocksAtOnce);
  for (const RunPointer& run : cells_.runs()) run->for_each_table(translate, at_once);
  cells_ = {};
  modes_ = {};

  std::map<Key, int64_t> by_time;
  for (size_t i = 0; i < bins.size(); ++i) {
    if (bins[i].pieces > 0) by_time[own_times[i]] += bins[i].pieces;
  }
  const std::vector<Times> groups = group_times(by_time, least_divided_cells(pieces));
  const Runs bases = counts_by_time(runs, groups, times, kind.as(Run::Role::kSealed, stamp_));
  std::vector<Slab> slabs;
  for (size_t i = 0; i < groups.size(); ++i) slabs.emplace_back(groups[i]).add(bases[i]);
  for (size_t i = 0; i < bins.size(); ++i) {
    if (bins[i].pieces == 0) continue;
    slabs[std::ranges::lower_bound(groups, own_times[i], {}, &Times::last) - groups.begin()]
        .digest += bins[i].digest;
  }
  return slabs;
}

}  // namespace tidecp::tensor
