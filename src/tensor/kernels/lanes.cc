// The cells are dealt to *lanes*. Each lane has its own copy of the first rows, which are the
// hottest, since labels are numbered as they first appear, or in a file by frequency. Every later
// row has one owner. Lanes read their cells in waves and post those for later rows, and the owners
// add them a few waves behind.

#include "tensor/kernels/lanes.h"

#include <absl/cleanup/cleanup.h>

#include <atomic>

#include "tensor/kernels/post.h"

namespace tidecp::tensor {
namespace {

constexpr size_t kWavePiecesPerLane = size_t{1} << 16;
constexpr size_t kLagWaves = 2;

// The copies must cost little beside the cells: in time and in memory.
constexpr size_t kPiecesPerCopiedRow = 32;
constexpr size_t kCopiedFloats = size_t{1} << 21;  // For each thread.

// Posting costs more than small copies do, and pays only if each thread has half a wave.
constexpr size_t kPiecesPerSmallCopiedRow = 8;
constexpr size_t kSmallCopiesFloats = size_t{1} << 22;  // In all.
constexpr size_t kEnoughCopies = 8;  // So many do the work of any number of threads that post.

// Where copies are small, more lanes than threads let a fast thread make up for a slow one.
constexpr size_t kMostLanesPerThread = 4;

using Wave = std::vector<std::vector<Stretch>>;  // By lane.

// Deals stretches, each to the lightest lane, and starts a new wave once all hold `pieces`.
// Neighbours are alike in how many cold rows they name, so they must go to different lanes.
std::vector<Wave> deal(std::span<const Stretch> stretches, size_t lanes, size_t pieces) {
  std::vector<Wave> waves;
  std::vector<size_t> held(lanes, pieces);
  for (const Stretch& stretch : stretches) {
    if (std::ranges::min(held) >= pieces) {
      waves.emplace_back(lanes);
      held.assign(lanes, 0);
    }
    const auto lightest = std::ranges::min_element(held);
    *lightest += stretch.pieces();
    waves.back()[lightest - held.begin()].push_back(stretch);
  }
  return waves;
}

// A parallel_for in which item i starts only once those up to i - window have ended. Unlike a
// series of loops, it keeps threads busy while one is slow.
void parallel_in_window(size_t items, size_t window, absl::FunctionRef<void(size_t item)> body) {
  std::vector<std::atomic<int>> ended(items);
  parallel_for(items, [&](size_t item, int /*slot*/) {
    const absl::Cleanup end = [&] {
      ended[item] = 1;
      ended[item].notify_all();
    };
    // Items are taken in order, and these have themselves waited for all earlier ones.
    for (size_t back = window; back < 2 * window && back <= item; ++back)
      ended[item - back].wait(0);
    body(item);
  });
}

// Each lane's copy of the first rows. A lane clears its own, which so comes into its cache.
class Copies {
 public:
  Copies(size_t lanes, size_t rows, size_t stride)
      : rows_(rows), size_(rows * stride), floats_(lanes * size_) {}

  size_t rows() const { return rows_; }
  float* of(size_t lane) { return floats_.data() + lane * size_; }
  void clear(size_t lane) { std::fill_n(of(lane), size_, 0.0F); }

  void add_to(Matrix& out) const {
    constexpr size_t kChunkFloats = 8192;
    const std::span<float> sums(out.data(), size_);
    parallel_for(divide_up(size_, kChunkFloats), [&](size_t chunk, int /*slot*/) {
      const std::span<float> part = slice(sums, chunk * kChunkFloats, kChunkFloats);
      for (size_t first = chunk * kChunkFloats; first < floats_.size(); first += size_) {
        const float* own = floats_.data() + first;
        for (size_t i = 0; i < part.size(); ++i) part[i] += own[i];
      }
    });
  }

 private:
  size_t rows_;
  size_t size_;
  Buffer<float> floats_;
};

void add_to_whole_copies(std::span<const Stretch> stretches, BlockSource read, size_t lanes,
                         const Operands& factors, int mode, Copies& copies) {
  const Wave wave = deal(stretches, lanes, ~size_t{0}).front();
  parallel_for(lanes, [&](size_t lane, int /*slot*/) {
    copies.clear(lane);
    Adder adder(factors, mode, copies.of(lane));
    read(wave[lane], [&](const Block& block) { adder.add(block); });
    adder.finish();
  });
}

void add_or_post(std::span<const Stretch> stretches, BlockSource read, size_t lanes,
                 const Operands& factors, int mode, Copies& copies, Matrix& out) {
  const size_t own_rows = copies.rows();
  const size_t tasks = 2 * lanes;  // The lanes, and then as many owners.
  std::vector<Adder> adders;
  adders.reserve(tasks);
  for (size_t i = 0; i < tasks; ++i)
    adders.emplace_back(factors, mode, i < lanes ? copies.of(i) : out.data());

  const std::vector<Wave> waves = deal(stretches, lanes, kWavePiecesPerLane);
  std::vector<Post> posts;
  while (posts.size() < std::min(2 * kLagWaves, waves.size())) posts.emplace_back(lanes, mode);
  const auto send = [&](size_t wave, size_t lane) {
    Post& post = posts[wave % posts.size()];
    post.forget(lane);
    if (wave == 0) copies.clear(lane);
    read(waves[wave][lane], [&](Block& block) {
      if (const Marks later = cells_from(block, mode, own_rows); !later.empty()) {
        post.send(lane, block, later);
        trim_block(block, factors.modes, mode, 0, own_rows);
      }
      adders[lane].add(block);
    });
  };
  const size_t steps = waves.size() + kLagWaves;
  parallel_in_window(steps * tasks, tasks, [&](size_t item) {
    const size_t step = item / tasks;
    const size_t task = item % tasks;
    if (task < lanes && step < waves.size()) send(step, task);
    if (task >= lanes && step >= kLagWaves)
      posts[(step - kLagWaves) % posts.size()].deliver(task - lanes, adders[task]);
    if (step + 1 == steps) adders[task].finish();
  });
}

}  // namespace

void add_all(std::span<const Stretch> stretches, BlockSource read, const Operands& factors,
             int mode, Matrix& out) {
  Adder adder(factors, mode, out.data());
  read(stretches, [&](const Block& block) { adder.add(block); });
  adder.finish();
}

void add_in_lanes(std::span<const Stretch> stretches, BlockSource read, size_t threads,
                  const Operands& factors, int mode, Matrix& out) {
  const size_t pieces = count_pieces(stretches);
  const auto rows_for = [&](size_t each_of) {
    return std::min(kCopiedFloats / out.stride(), pieces / kPiecesPerCopiedRow / each_of);
  };
  size_t rows_each = rows_for(threads);
  size_t lanes = threads * std::clamp<size_t>(rows_each / out.rows() / 4, 1, kMostLanesPerThread);
  if (out.rows() > rows_each) {
    const size_t posting = std::clamp<size_t>(2 * pieces / kWavePiecesPerLane, 1, threads);
    const size_t copying =
        std::min(pieces / kPiecesPerSmallCopiedRow, kSmallCopiesFloats / out.stride()) / out.rows();
    const bool copies_all = copying >= std::min(posting, kEnoughCopies);
    lanes = copies_all ? std::min(copying, threads) : posting;
    rows_each = copies_all ? out.rows() : rows_for(lanes);
  }
  if (lanes == 1) return add_all(stretches, read, factors, mode, out);
  Copies copies(lanes, std::min(out.rows(), rows_each), out.stride());
  if (out.rows() <= rows_each) {
    add_to_whole_copies(stretches, read, lanes, factors, mode, copies);
  } else {
    add_or_post(stretches, read, lanes, factors, mode, copies, out);
  }
  copies.add_to(out);
}

}  // namespace tidecp::tensor
