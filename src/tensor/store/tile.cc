#include "tensor/store/tile.h"

#include "tensor/columns/loops.h"
#include "tensor/runs/digest.h"
#include "tensor/runs/merge.h"
#include "tensor/runs/run_builder.h"

namespace tidecp::tensor {
namespace {

constexpr size_t kSampledCells = 8192;
constexpr size_t kSampledArrivals = 256;

// A cut moves by at most this share of a piece to keep a slice whole.
constexpr double kCutTolerance = 0.1;

// A cell is stored once, so only its first piece counts. The cells of a page are taken to be spread
// evenly over its range if it is a small part of the tile, which saves reading it.
std::vector<Position> sample_stored(const Tile& tile, std::span<const Labels> labels, Atom atom) {
  constexpr size_t kLeastPagesUnread = 256;
  const size_t pieces = tile.pieces();
  const size_t step = pieces / kSampledCells + 1;
  std::vector<Position> positions;
  for (const Piece& piece : sample_evenly(tile.unsealed_runs(), step)) {
    if (piece.before == 0) positions.push_back(position_of(piece.cell, labels, atom));
  }
  size_t i = step / 2;
  const auto take = [&](size_t cells, auto position_at) {
    for (; i < cells; i += step) positions.push_back(position_at());
    i -= cells;
  };
  for (const ExtentPointer& extent : tile.extents) {
    for (const uint32_t page : extent->pages()) {
      const size_t cells = extent->file()->page_totals(page).nonzeros;
      const Range range = extent->file()->page_range(page);
      if (cells * kLeastPagesUnread <= pieces && extent->has_all_of(page)) {
        take(cells, [&] { return range.first + (range.last - range.first) / cells * i; });
        continue;
      }
      extent->read({&page, 1}, [&](const Run& run) {
        take(run.size(), [&] { return position_of(run.at(i).cell, labels, atom); });
      });
    }
  }
  return positions;
}

// A cut near the sample's item `wanted`: at either end of its slice, or else of its position.
Position cut_near(std::span<const Position> sample, size_t wanted, double tolerance) {
  for (const Position mask : {kSliceMask, ~Position{0}}) {
    const Position start = sample[wanted] & mask;
    const size_t first = std::ranges::lower_bound(sample, start) - sample.begin();
    const size_t last = std::ranges::upper_bound(sample, start | ~mask) - sample.begin();
    const bool after = last < sample.size() && (first == 0 || last - wanted < wanted - first);
    if ((after ? last - wanted : wanted - first) <= tolerance || mask != kSliceMask) {
      return after ? sample[last] & mask : start;
    }
  }
  crash("the last mask always gives a cut");
}

// The place of each piece's range, or the number of ranges if it lies in none. Cells are sorted,
// and the source alone decides unless a range ends inside its slice.
Buffer<uint32_t> ranges_of(const Run& run, std::span<const Range> ranges,
                           std::span<const Labels> labels, Atom atom) {
  const auto first_from = [&](Position position) {
    return first_failing(0, ranges.size(), [&](size_t i) { return ranges[i].last < position; });
  };
  const auto place_of = [&](Position position) {
    const size_t place = first_from(position);
    return place < ranges.size() && ranges[place].first <= position ? place : ranges.size();
  };
  Buffer<uint32_t> places;
  places.reserve(run.size());
  Table cut(run.kind().modes);
  run.for_each_table([&](const Table& table) {
    for_each_streak(std::span(table.index[0]), [&](size_t first, size_t end) {
      const Range slice = slice_of(labels[0][table.index[0][first]]);
      const size_t next = first_from(slice.first);
      if (next == ranges.size() || ranges[next].first > slice.last ||
          overlap(ranges[next], slice) == slice) {
        return places.resize(places.size() + end - first, place_of(slice.first));
      }
      cut.resize(0);
      cut.append(table, first, end);
      std::ranges::transform(positions_of(cut, labels, atom), std::back_inserter(places), place_of);
    });
  });
  return places;
}

// What a slab has in each range that gets any. Its base and its young runs stay apart.
std::map<size_t, Slab> split_slab(const Slab& slab, std::span<const Range> ranges,
                                  std::span<const Labels> labels, Atom atom) {
  std::map<size_t, Slab> parts;
  size_t pieces = 0;
  for (const RunPointer& run : slab.runs()) {
    for (auto& [i, dealt] : deal(run, ranges, labels, atom)) {
      pieces += dealt->size();
      parts.try_emplace(i, slab.times).first->second.add(std::move(dealt));
    }
  }
  // If no cell is lost, the largest part has the digest that the others leave.
  Slab* largest = nullptr;
  for (auto& [i, part] : parts) {
    part.busy_at = slab.busy_at;
    if (pieces == slab.pieces() && (largest == nullptr || part.pieces() > largest->pieces()))
      largest = &part;
  }
  uint64_t left = slab.digest;
  for (auto& [i, part] : parts) {
    if (&part == largest) continue;
    for (const RunPointer& run : part.runs()) part.digest += digest_of(*run, labels);
    left -= part.digest;
  }
  if (largest != nullptr) largest->digest = left;
  return parts;
}

}  // namespace

size_t tile_at(std::span<const Tile> tiles, Position position) {
  size_t tile = 0;
  for (size_t left = tiles.size(); left > 1; left -= left / 2) {
    tile += __builtin_unpredictable(tiles[tile + left / 2].range.first <= position) ? left / 2 : 0;
  }
  if (tiles.empty() || !tiles[tile].range.contains(position)) {
    throw Error(Code::kInvalid, "no tile here holds position {:#x}", position);
  }
  return tile;
}

std::vector<Range> cut_at(Range whole, std::span<const Range> ranges) {
  std::vector<Range> parts{whole};
  const auto cut_before = [&](Position first) {
    if (first <= parts.back().first || first > whole.last) return;
    parts.back().last = first - 1;
    parts.push_back({first, whole.last});
  };
  for (const Range range : ranges) {
    cut_before(range.first);
    cut_before(range.last + 1);
  }
  return parts;
}

std::map<size_t, RunPointer> deal(const RunPointer& run, std::span<const Range> ranges,
                                  std::span<const Labels> labels, Atom atom) {
  const Buffer<uint32_t> places = ranges_of(*run, ranges, labels, atom);
  std::vector<size_t> counts(ranges.size() + 1);
  for (const uint32_t place : places) ++counts[place];
  std::map<size_t, RunBuilder> builders;
  for (size_t i = 0; i < ranges.size(); ++i) {
    if (counts[i] == run->size()) return {{i, run}};
    if (counts[i] > 0) builders.try_emplace(i, run->kind(), counts[i]);
  }
  if (builders.empty()) return {};
  Table part(run->kind().modes);
  size_t done = 0;
  run->for_each_table([&](const Table& table) {
    const Groups rows(slice(places, std::exchange(done, done + table.size()), table.size()),
                      counts.size());
    for (auto& [i, builder] : builders) {
      part.gather(table, rows[i]);
      builder.add(part);
    }
  });
  std::map<size_t, RunPointer> dealt;
  for (auto& [i, built] : builders) dealt[i] = built.finish();
  return dealt;
}

Totals Tile::sealed() const {
  Totals totals;
  for (const ExtentPointer& extent : extents) totals += extent->totals();
  return totals;
}

Extents Tile::extents_meeting(Times times) const {
  Extents some;
  for (const ExtentPointer& extent : extents) {
    if (extent->times().meets(times)) some.push_back(extent);
  }
  return some;
}

Runs Tile::unsealed_runs() const {
  Runs all;
  for (const SlabPointer& slab : slabs)
    all.insert(all.end(), slab->runs().begin(), slab->runs().end());
  return all;
}

std::span<const SlabPointer> Tile::slabs_meeting(Times times) const {
  const auto is_before = [&](const SlabPointer& slab) { return slab->times.last < times.first; };
  const auto meets = [&](const SlabPointer& slab) { return slab->times.first <= times.last; };
  const auto first = std::ranges::partition_point(slabs, is_before);
  return {first, std::partition_point(first, slabs.end(), meets)};
}

void Tile::replace(size_t slab, std::vector<Slab> others) {
  auto place = slabs.erase(slabs.begin() + slab);
  for (Slab& other : others)
    place = ++slabs.insert(place, std::make_shared<Slab>(std::move(other)));
}

void Tile::note_arrivals(double entries, absl::FunctionRef<Position(uint64_t)> draw) {
  if (entries <= 0) return;
  arriving += entries;
  uint64_t state = digest() + std::bit_cast<uint64_t>(arriving);
  const auto random = [&] { return mix(++state); };
  const double rounding = static_cast<double>(random() >> 11) * 0x1p-53;
  const size_t replaced =
      recent.empty()
          ? kSampledArrivals
          : std::min<size_t>(kSampledArrivals, kSampledArrivals * (entries / arriving) + rounding);
  recent.resize(kSampledArrivals);
  for (size_t i = 0; i < replaced; ++i) {
    std::swap(recent[i], recent[i + random() % (kSampledArrivals - i)]);
    recent[i] = draw(random());
  }
}

void Tile::inherit_arrivals(double entries, std::span<const Position> sample, Range part) {
  std::vector<Position> inside;
  std::ranges::copy_if(sample, std::back_inserter(inside),
                       [&](Position at) { return range.contains(at) && part.contains(at); });
  if (inside.empty()) return;
  size_t drawn = 0;
  note_arrivals(entries * (static_cast<double>(inside.size()) / sample.size()),
                [&](uint64_t /*random*/) { return inside[drawn++ % inside.size()]; });
}

void Tile::join(const Tile& part) {
  inherit_arrivals(part.arriving, part.recent, range);
  rounds = std::max(rounds, part.rounds);
  if (counts.bytes() == 0) counts = part.counts;
  extents.insert(extents.end(), part.extents.begin(), part.extents.end());
  std::vector<SlabPointer> all;
  const auto first_time = [](const SlabPointer& slab) { return slab->times.first; };
  std::ranges::merge(slabs, part.slabs, std::back_inserter(all), {}, first_time, first_time);
  slabs.clear();
  for (SlabPointer& slab : all) {
    if (slabs.empty() || !slabs.back()->times.meets(slab->times)) {
      slabs.push_back(std::move(slab));
      continue;
    }
    auto joined = std::make_shared<Slab>(*slabs.back());
    joined->join(*slab);
    slabs.back() = std::move(joined);
  }
}

std::vector<Tile> Tile::split(std::span<const Range> ranges, std::span<const Labels> labels,
                              Atom atom) const {
  if (ranges.size() == 1 && overlap(ranges[0], range) == range) return {*this};
  std::vector<Tile> parts(ranges.size());
  for (size_t i = 0; i < parts.size(); ++i) {
    parts[i].range = overlap(ranges[i], range);
    parts[i].rounds = rounds;
    parts[i].inherit_arrivals(arriving, recent, range);
    for (const ExtentPointer& extent : extents) {
      if (auto part = Extent::part_of(extent, ranges[i])) parts[i].extents.push_back(part);
    }
  }
  for (const SlabPointer& slab : slabs) {
    for (auto& [i, part] : split_slab(*slab, ranges, labels, atom)) {
      parts[i].slabs.push_back(std::make_shared<Slab>(std::move(part)));
    }
  }
  return parts;
}

std::vector<Position> Tile::cuts(size_t pieces, Load load, std::span<const Labels> labels,
                                 Atom atom) const {
  std::vector<Position> sample =
      load == Load::kStored ? sample_stored(*this, labels, atom) : recent;
  std::ranges::sort(sample);
  std::vector<Position> found;
  for (size_t k = 1; k < pieces && !sample.empty(); ++k) {
    const double tolerance = kCutTolerance * sample.size() / pieces;
    const Position cut = cut_near(sample, k * sample.size() / pieces, tolerance);
    if (cut > (found.empty() ? sample.front() : found.back())) found.push_back(cut);
  }
  return found;
}

}  // namespace tidecp::tensor
