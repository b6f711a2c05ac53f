// An MTTKRP scatters into rows that any cell may name. Threads share it without locks, and the
// order of every sum is fixed.
//
// Runs are sorted by mode 0, so there each thread takes a range of rows. Otherwise the work is
// split into *lanes*, one a thread. Each lane has its own copy of the first rows, which are the
// hottest, since labels are numbered as they first appear. Every later row has one owning lane.
// Work goes in waves: lanes read their cells and post those for later rows, and then the owners add
// them.

#include "tensor/scatter.h"

#include "tensor/merge.h"
#include "tensor/post.h"
#include "tensor/stretch.h"

namespace tidecp::tensor {
namespace {

constexpr size_t kLeastLanePieces = 8192;
constexpr size_t kWavePiecesPerLane = size_t{1} << 19;
constexpr size_t kUsualOwnFloats = size_t{1} << 21;
constexpr size_t kRangesPerLane = 8;

template <class Edit>
void add_stretch(Stretch stretch, const Sieve& sieve, Adder& adder, Edit edit) {
  const auto [run, first, last] = stretch;
  for (size_t block = first; (block = sieve.next_block(*run, block, last)) < last; ++block) {
    run->read_ahead(block);
    run->decode(block, adder.next());
    sieve.sift(adder.next());
    edit(adder.next(), block);
    adder.push();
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

void add_range(const Cells& cells, Index from, Index end, const Sieve& sieve, Adder& adder) {
  for (const RunPointer& run : cells.runs()) {
    if (!run->overlaps({from}, {end})) continue;
    const Stretch stretch{run.get(), run->block_of({from}), run->block_of({end}) + 1};
    add_stretch(stretch, sieve, adder, [&](Block& block, size_t number) {
      if (number == stretch.first || number + 1 == stretch.last)
        trim_block(block, cells.modes(), 0, from, end);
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

struct alignas(64) Lane {
  Lane(const Operands& factors, int mode, size_t own_rows, Matrix& out)
      : own(own_rows, out.cols()),
        own_adder(factors, mode, own.data()),
        out_adder(factors, mode, out.data()) {}

  Matrix own;
  Adder own_adder;
  Adder out_adder;
};

void add_in_lanes(std::span<const Stretch> left, size_t pieces, size_t count, const Sieve& sieve,
                  BlockEdit edit, const Operands& factors, int mode, Matrix& out) {
  // The copies must cost little beside the cells: in time, and beyond the usual size in memory.
  const size_t own_floats = std::max(kUsualOwnFloats, pieces / count / sizeof(float));
  const size_t own_rows = std::min({out.rows(), own_floats / out.stride(), pieces / count / 8});
  std::vector<std::unique_ptr<Lane>> lanes(count);
  parallel_for(count, [&](size_t lane, int /*slot*/) {
    lanes[lane] = std::make_unique<Lane>(factors, mode, own_rows, out);
  });

  Post post(count, mode);
  const bool posts = own_rows < out.rows();
  const size_t waves = posts ? divide_up(pieces, count * kWavePiecesPerLane) : 1;
  while (!left.empty()) {
    const auto shares = deal(left, count, divide_up(pieces, count * waves));
    parallel_for(count, [&](size_t lane, int /*slot*/) {
      post.forget(lane);
      for (const Stretch& stretch : shares[lane]) {
        add_stretch(stretch, sieve, lanes[lane]->own_adder, [&](Block& block, size_t /*number*/) {
          edit(block, lane);
          const Marks later = posts ? cells_from(block, mode, own_rows) : Marks();
          if (later.empty()) return;
          post.send(lane, block, later);
          trim_block(block, factors.modes, mode, 0, own_rows);
        });
      }
    });
    parallel_for(count, [&](size_t lane, int /*slot*/) {
      post.deliver(lane, lanes[lane]->out_adder);
      if (!left.empty()) return;
      lanes[lane]->own_adder.finish();
      lanes[lane]->out_adder.finish();
    });
  }

  constexpr size_t kChunkFloats = 8192;
  const std::span<float> sums(out.data(), own_rows * out.stride());
  parallel_for(divide_up(sums.size(), kChunkFloats), [&](size_t chunk, int /*slot*/) {
    const std::span<float> part = slice(sums, chunk * kChunkFloats, kChunkFloats);
    for (const auto& lane : lanes) {
      const float* own = lane->own.data() + chunk * kChunkFloats;
      for (size_t i = 0; i < part.size(); ++i) part[i] += own[i];
    }
  });
}

}  // namespace

size_t lanes_for(const Cells& cells) {
  return std::clamp<size_t>(cells.pieces() / kLeastLanePieces, 1, thread_count());
}

void scatter(const Cells& cells, const Sieve& sieve, BlockEdit edit, const Operands& factors,
             int mode, Matrix& out) {
  const std::vector<Stretch> stretches = stretches_of(cells.runs());
  const size_t lanes = lanes_for(cells);
  if (lanes == 1) {
    Adder adder(factors, mode, out.data());
    for (const Stretch& stretch : stretches) {
      add_stretch(stretch, sieve, adder, [&](Block& block, size_t /*number*/) { edit(block, 0); });
    }
    return adder.finish();
  }
  const auto bounds = mode == 0 ? range_bounds(cells, lanes) : std::vector<Index>();
  if (bounds.empty())
    return add_in_lanes(stretches, cells.pieces(), lanes, sieve, edit, factors, mode, out);
  parallel_for(bounds.size() - 1, [&](size_t range, int /*slot*/) {
    Adder adder(factors, mode, out.data());
    add_range(cells, bounds[range], bounds[range + 1], sieve, adder);
  });
}

}  // namespace tidecp::tensor
