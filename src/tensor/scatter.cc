// An MTTKRP scatters into rows that any cell may name. Threads share it without locks, and the
// order of every sum is fixed.
//
// Runs are sorted by mode 0, so there each thread takes a range of rows. Otherwise the work is
// split into *lanes*, one a thread. Each lane has its own copy of the first rows, which are the
// hottest, since labels are numbered as they first appear. Every later row has one owning lane.
// That lane looks at every block, and unpacks only its own cells.

#include "tensor/scatter.h"

#include "tensor/adder.h"
#include "tensor/merge.h"
#include "tensor/stretch.h"

namespace tidecp::tensor {
namespace {

constexpr size_t kLeastLanePieces = 8192;
constexpr size_t kCellsPerCopiedRow = 32;
constexpr size_t kUsualOwnFloats = size_t{1} << 21;
constexpr size_t kRangesPerLane = 8;

// Adds the chosen cells that are also among those of narrow(number).
template <class Narrow>
void add_stretch(Stretch stretch, Reading reading, Adder& adder, Narrow narrow) {
  const auto [run, first, last] = stretch;
  Block block{};
  for (size_t number = first; number < last; ++number) {
    Marks cells = reading.choose(*run, number);
    if (cells.empty()) continue;
    run->read_ahead(number);
    narrow(number, block, cells);
    if (cells.empty()) continue;
    run->decode(number, cells, block);
    reading.edit(*run, number, block);
    adder.add(block);
  }
}

// The first index of each range of mode 0, and then the end. Empty if ranges would not pay: when
// one slice is too heavy, or runs are so short that many blocks would be read twice.
std::vector<Index> range_bounds(const Cells& cells, size_t lanes) {
  constexpr size_t kSamplesPerRange = 16;
  const size_t ranges = kRangesPerLane * lanes;
  const size_t pieces = cells.pieces();
  if (cells.runs().size() * ranges * kBlockCells > pieces / 4) return {};
  std::vector<Piece> sample = sample_evenly(cells.runs(), pieces / ranges / kSamplesPerRange);
  std::ranges::sort(sample, precedes, &Piece::cell);
  std::vector<Index> bounds{0};
  for (size_t i = 0, held = 0; i < sample.size(); ++i) {
    if (held >= kSamplesPerRange && sample[i].cell[0] != sample[i - 1].cell[0]) {
      bounds.push_back(sample[i].cell[0]);
      held = 0;
    }
    if (++held > sample.size() / lanes) return {};
  }
  bounds.push_back(cells.labels(0).size());
  return bounds;
}

void add_range(const Cells& cells, Index from, Index end, Reading reading, Adder& adder) {
  for (const RunPointer& run : cells.runs()) {
    if (!run->overlaps({from}, {end})) continue;
    const Stretch stretch{run.get(), run->block_of({from}), run->block_of({end}) + 1};
    add_stretch(stretch, reading, adder, [&](size_t number, Block& block, Marks& chosen) {
      if (number != stretch.first && number + 1 != stretch.last) return;
      run->decode(number, 0, block.index[0]);
      chosen &= cells_within(block.index[0].data(), {.first = from, .end = end});
    });
  }
  adder.finish();
}

// Deals stretches off the front, each to the lightest share, until all hold `pieces`. Neighbours
// are alike in how many cold rows they name, so they must go to different lanes.
std::vector<std::vector<Stretch>> deal(std::span<const Stretch>& left, size_t lanes,
                                       size_t pieces) {
  std::vector<std::vector<Stretch>> shares(lanes);
  std::vector<size_t> held(lanes);
  for (; !left.empty(); left = left.subspan(1)) {
    const auto lightest = std::ranges::min_element(held);
    if (*lightest >= pieces) break;
    *lightest += left.front().pieces();
    shares[lightest - held.begin()].push_back(left.front());
  }
  return shares;
}

// Adds each lane's copy of the first rows to `out`.
void add_copies(const Matrix& copies, size_t lanes, Matrix& out) {
  constexpr size_t kChunkFloats = 8192;
  const std::span<float> sums(out.data(), copies.rows() / lanes * out.stride());
  parallel_for(divide_up(sums.size(), kChunkFloats), [&](size_t chunk, int /*slot*/) {
    const std::span<float> part = slice(sums, chunk * kChunkFloats, kChunkFloats);
    for (size_t lane = 0; lane < lanes; ++lane) {
      const float* own = copies.data() + lane * sums.size() + chunk * kChunkFloats;
      for (size_t i = 0; i < part.size(); ++i) part[i] += own[i];
    }
  });
}

void add_in_lanes(const Cells& cells, Reading reading, size_t threads, const Operands& factors,
                  int mode, Matrix& out) {
  // The copies must cost little beside the cells: in time, and beyond the usual size in memory.
  const size_t pieces = cells.pieces();
  const size_t most_floats = std::max(kUsualOwnFloats * threads, pieces / sizeof(float));
  const size_t most_rows = std::min(most_floats / out.stride(), pieces / kCellsPerCopiedRow);
  const size_t lanes = threads * std::clamp<size_t>(most_rows / threads / out.rows() / 4, 1, 4);
  const Index own_rows = std::min(out.rows(), most_rows / lanes);
  Matrix copies(lanes * own_rows, out.cols());
  const size_t owners = own_rows < out.rows() ? threads : 0;
  const std::vector<Stretch> stretches = stretches_of(cells.runs());
  std::span left(stretches);
  const auto shares = deal(left, lanes, pieces);
  parallel_for(owners + lanes, [&](size_t item, int /*slot*/) {
    const bool owns = item < owners;
    const size_t lane = item - owners;
    Adder adder(factors, mode, owns ? out.data() : copies.row(lane * own_rows).data());
    const Rows rows =
        owns ? Rows{own_rows, ~Index{0}, uint32_t(item), uint32_t(owners)} : Rows{0, own_rows};
    for (const Stretch& stretch : owns ? stretches : shares[lane]) {
      add_stretch(stretch, reading, adder, [&](size_t number, Block& block, Marks& chosen) {
        if (owners == 0) return;
        stretch.run->decode(number, mode, block.index[mode]);
        chosen &= cells_within(block.index[mode].data(), rows);
      });
    }
    adder.finish();
  });
  add_copies(copies, lanes, out);
}

}  // namespace

void scatter(const Cells& cells, Reading reading, const Operands& factors, int mode, Matrix& out) {
  const size_t lanes = std::clamp<size_t>(cells.pieces() / kLeastLanePieces, 1, thread_count());
  if (lanes == 1) {
    Adder adder(factors, mode, out.data());
    for (const Stretch& stretch : stretches_of(cells.runs())) {
      add_stretch(stretch, reading, adder, [](size_t, Block&, Marks&) {});
    }
    return adder.finish();
  }
  const auto bounds = mode == 0 ? range_bounds(cells, lanes) : std::vector<Index>();
  if (bounds.empty()) return add_in_lanes(cells, reading, lanes, factors, mode, out);
  parallel_for(bounds.size() - 1, [&](size_t range, int /*slot*/) {
    Adder adder(factors, mode, out.data());
    add_range(cells, bounds[range], bounds[range + 1], reading, adder);
  });
}

}  // namespace tidecp::tensor
