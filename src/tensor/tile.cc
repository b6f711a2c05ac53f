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
                       [&](int mode) { return labels[mode].keys()[cell[mode]]; });
}

bool RangeTest::operator()(const Tuple& cell) {
  if (cell[0] != source_) {
    source_ = cell[0];
    slice_.first = row_position(0, labels_[0].keys()[source_]);
    slice_.last = slice_.first | ~kSliceMask;
  }
  if (slice_.last < range_.first || slice_.first > range_.last) return false;
  if (range_.first <= slice_.first && slice_.last <= range_.last) return true;
  return range_.contains(position_of(cell, labels_));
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

RunPointer Tile::add(Run::Kind kind, std::span<Piece> pieces, std::span<const Labels> labels) {
  if (pieces.empty()) return nullptr;
  pieces = sort_and_join(pieces);
  std::vector<uint64_t> hashes(pieces.size());
  for (size_t i = 0; i < pieces.size(); ++i) hashes[i] = hash_cell(pieces[i].cell);
  std::vector<uint32_t> pending(pieces.size());
  std::iota(pending.begin(), pending.end(), 0);
  for (size_t i = runs.size(); i-- > 0;) runs[i]->look_up(pieces, hashes, pending);
  for (Piece& piece : pieces) piece.after = Piece::sum(piece.before, piece.after);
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

void Tile::inherit(const Tile& other, std::span<const Labels> labels) {
  inherit_arrivals(other.arriving, other.recent, range);
  if (range.first <= other.range.first && other.range.last <= range.last) {
    if (runs.empty()) merges = other.merges;
    runs.insert(runs.end(), other.runs.begin(), other.runs.end());
    digest += other.digest;
    return;
  }
  RangeTest is_inside(range, labels);
  for (const RunPointer& run : other.runs) {
    const RunPointer kept =
        rewrite(*run, run->kind(), [&](const Piece& piece) { return is_inside(piece.cell); });
    if (!kept) continue;
    runs.push_back(kept);
    digest += digest_of(*kept, labels);
  }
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
