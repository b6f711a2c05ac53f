#include "tensor/tile.h"

#include <numeric>

#include "tensor/digest.h"
#include "tensor/merge.h"
#include "tensor/run_builder.h"

namespace tidecp::tensor {
namespace {

constexpr size_t kSampledCells = 8192;
constexpr size_t kSampledArrivals = 256;

// A cut moves by at most this share of a piece to keep a slice whole.
constexpr double kCutTolerance = 0.1;

// A cell is stored once, so only its first piece counts.
std::vector<Position> sample_stored(const Runs& runs, std::span<const Labels> labels) {
  std::vector<Position> positions;
  for (const Piece& piece : sample_evenly(runs, count_pieces(runs) / kSampledCells + 1)) {
    if (piece.before == 0) positions.push_back(position_of(piece.cell, labels));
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

Position position_of(const Tuple& cell, std::span<const Labels> labels) {
  return cell_position(static_cast<int>(labels.size()),
                       [&](int mode) { return labels[mode][cell[mode]]; });
}

std::map<size_t, RunPointer> deal(const Run& run, std::span<const Range> ranges,
                                  std::span<const Labels> labels) {
  std::map<size_t, RunBuilder> builders;
  const auto builder_at = [&](Position position) -> RunBuilder* {
    const size_t i = std::ranges::lower_bound(ranges, position, {}, &Range::last) - ranges.begin();
    if (i == ranges.size() || position < ranges[i].first) return nullptr;
    return &builders.try_emplace(i, run.kind(), run.size() / ranges.size()).first->second;
  };
  // Cells are sorted, and the source alone decides unless a range ends inside its slice.
  Index source = Dictionary::kAbsent;
  bool is_whole = false;
  RunBuilder* builder = nullptr;
  run.for_each([&](const Piece& piece) {
    if (piece.cell[0] != source) {
      source = piece.cell[0];
      const Range slice = slice_of(labels[0][source]);
      const auto next = std::ranges::lower_bound(ranges, slice.first, {}, &Range::last);
      is_whole = next == ranges.end() || next->first > slice.last || overlap(*next, slice) == slice;
      if (is_whole) builder = builder_at(slice.first);
    }
    if (!is_whole) builder = builder_at(position_of(piece.cell, labels));
    if (builder != nullptr) builder->add(piece);
  });
  std::map<size_t, RunPointer> dealt;
  for (auto& [i, built] : builders) {
    if (RunPointer finished = built.finish()) dealt[i] = std::move(finished);
  }
  return dealt;
}

int64_t Tile::nonzeros() const {
  int64_t sum = 0;
  for (const RunPointer& run : runs) sum += run->nonzeros();
  return sum;
}

size_t Tile::bytes() const {
  size_t sum = 0;
  for (const RunPointer& run : runs) sum += run->bytes();
  for (const Merge& merge : merges) {
    for (const RunPointer& run : merge.made) sum += run ? run->bytes() : 0;
  }
  return sum;
}

RunPointer Tile::add(Run::Kind kind, std::span<Piece> pieces, std::span<const Labels> labels,
                     bool sets) {
  if (pieces.empty()) return nullptr;
  pieces = sort_and_join(pieces);
  std::vector<uint64_t> hashes(pieces.size());
  for (size_t i = 0; i < pieces.size(); ++i) hashes[i] = hash_cell(pieces[i].cell);
  std::vector<uint32_t> pending(pieces.size());
  std::iota(pending.begin(), pending.end(), 0);
  for (size_t i = runs.size(); i-- > 0;) runs[i]->look_up(pieces, hashes, pending);
  for (Piece& piece : pieces) piece.after = Piece::sum(sets ? 0 : piece.before, piece.after);
  digest += digest_of(pieces, labels);
  RunPointer run = build_run(kind, pieces);
  if (run) runs.push_back(run);
  return run;
}

void Tile::note_arrivals(double entries, absl::FunctionRef<Position(uint64_t)> draw) {
  if (entries <= 0) return;
  arriving += entries;
  uint64_t state = digest + std::bit_cast<uint64_t>(arriving);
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
  if (runs.empty()) merges = part.merges;
  runs.insert(runs.end(), part.runs.begin(), part.runs.end());
  digest += part.digest;
  for (const auto& [time, stamp] : part.stamps) stamps[time] = std::max(stamps[time], stamp);
}

std::vector<Tile> Tile::split(std::span<const Range> ranges, std::span<const Labels> labels) const {
  if (ranges.size() == 1 && overlap(ranges[0], range) == range) return {*this};
  std::vector<Tile> parts(ranges.size());
  for (size_t i = 0; i < parts.size(); ++i) {
    parts[i].range = overlap(ranges[i], range);
    parts[i].stamps = stamps;
    parts[i].inherit_arrivals(arriving, recent, range);
  }
  for (const RunPointer& run : runs) {
    for (auto& [i, dealt] : deal(*run, ranges, labels)) {
      parts[i].digest += digest_of(*dealt, labels);
      parts[i].runs.push_back(std::move(dealt));
    }
  }
  return parts;
}

std::vector<Position> Tile::cuts(size_t pieces, Load load, std::span<const Labels> labels) const {
  std::vector<Position> sample = load == Load::kStored ? sample_stored(runs, labels) : recent;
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
