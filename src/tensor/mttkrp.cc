// An MTTKRP scatters into rows that any cell may name. It is split into *lanes*, one a thread. Each
// lane has its own copy of the first rows, which are the hottest, since labels are numbered as they
// first appear. Every later row has one owning lane. Work goes in waves: lanes read their cells and
// post those for later rows to the owners, and then the owners add them. So there are no locks, and
// the order of every sum is fixed.

#include "tensor/adder.h"
#include "tensor/kernels.h"
#include "tensor/stretch.h"

namespace tidecp::tensor {
namespace {

constexpr uint32_t kGroupRows = 16;
constexpr size_t kLeastLanePieces = 8192;
constexpr size_t kWavePiecesPerLane = size_t{1} << 19;
constexpr size_t kMostOwnFloats = size_t{1} << 21;

template <class Use>
void for_each_block(std::span<const Stretch> stretches, Use use) {
  for (const auto [run, first, last] : stretches) {
    for (size_t block = first; block < last; ++block) {
      if (block + 1 < run->blocks()) run->prefetch(block + 1);
      use(*run, block);
    }
  }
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

// A cell on its way to the lane that owns its output row.
struct Letter {
  Tuple cell;
  float value;
};

class alignas(64) Lane {
 public:
  Lane(const Operands& factors, int mode, size_t lanes, size_t own_rows, Matrix& out)
      : modes_(factors.modes),
        mode_(mode),
        own_(own_rows, out.cols()),
        own_adder_(factors, mode, own_.data()),
        out_adder_(factors, mode, out.data()),
        mail_(lanes) {}

  void read(std::span<const Stretch> stretches) {
    for (auto& letters : mail_) letters.clear();
    for_each_block(stretches, [&](const Run& run, size_t b) {
      Block& block = own_adder_.next();
      run.decode(b, block);
      post_later_rows(block);
      own_adder_.push();
    });
  }

  void receive(const Lane& from, size_t self) {
    const std::span<const Letter> letters = from.mail_[self];
    for (size_t first = 0; first < letters.size(); first += kBlockCells) {
      Block& block = out_adder_.next();
      block.size = std::min(kBlockCells, letters.size() - first);
      for (size_t i = 0; const Letter& letter : letters.subspan(first, block.size)) {
        __builtin_prefetch(&letter + kBlockCells);
        for (int mode = 0; mode < kMaxModes; ++mode) block.index[mode][i] = letter.cell[mode];
        block.value[i++] = letter.value;
      }
      out_adder_.push();
    }
  }

  void finish() {
    own_adder_.finish();
    out_adder_.finish();
  }

  const Matrix& own() const { return own_; }

 private:
  void post_later_rows(Block& block) {
    split_block(block, modes_, mode_, own_.rows(), later_);
    const size_t lanes = mail_.size();
    for (size_t i = 0; i < later_.size; ++i) {
      // Rows are dealt in groups, so that a processor fetching ahead takes no other lane's rows.
      const uint32_t group = later_.index[mode_][i] / kGroupRows;
      Letter& letter = mail_[uint64_t{group * 0x9e3779b9U} * lanes >> 32].emplace_back();
      __builtin_prefetch(&letter + 16, 1);
      for (int mode = 0; mode < kMaxModes; ++mode) letter.cell[mode] = later_.index[mode][i];
      letter.value = later_.value[i];
    }
  }

  int modes_;
  int mode_;
  Matrix own_;
  Adder own_adder_;
  Adder out_adder_;
  Block later_{};
  std::vector<Buffer<Letter>> mail_;  // For each owner.
};

void add_in_lanes(std::span<const Stretch> left, size_t pieces, size_t count,
                  const Operands& factors, int mode, Matrix& out) {
  // The copies must cost little beside the cells.
  const size_t own_rows = std::min({out.rows(), kMostOwnFloats / out.stride(), pieces / count / 8});
  std::vector<std::unique_ptr<Lane>> lanes(count);
  parallel_for(count, [&](size_t lane, int /*slot*/) {
    lanes[lane] = std::make_unique<Lane>(factors, mode, count, own_rows, out);
  });

  const size_t waves = own_rows == out.rows() ? 1 : divide_up(pieces, count * kWavePiecesPerLane);
  while (!left.empty()) {
    const auto shares = deal(left, count, divide_up(pieces, count * waves));
    parallel_for(count, [&](size_t lane, int /*slot*/) { lanes[lane]->read(shares[lane]); });
    parallel_for(count, [&](size_t lane, int /*slot*/) {
      for (const auto& from : lanes) lanes[lane]->receive(*from, lane);
    });
  }

  parallel_for(count, [&](size_t lane, int /*slot*/) { lanes[lane]->finish(); });
  parallel_for(count, [&](size_t part, int /*slot*/) {
    const size_t first = own_rows * part / count * out.stride();
    const size_t last = own_rows * (part + 1) / count * out.stride();
    for (const auto& lane : lanes) {
      for (size_t i = first; i < last; ++i) out.data()[i] += lane->own().data()[i];
    }
  });
}

}  // namespace

void mttkrp(const Cells& cells, Factors factors, int mode, Matrix& out) {
  const Operands operands = operands_of(cells, factors, mode);
  out.reset(std::max(cells.labels(mode).size(), factors[mode].rows()),
            factors[mode == 0 ? 1 : 0].cols());
  if (out.cols() == 0) return;
  const std::vector<Stretch> stretches = stretches_of(cells.runs());
  const size_t pieces = cells.pieces();
  const size_t lanes = std::min<size_t>(thread_count(), pieces / kLeastLanePieces);
  if (lanes > 1) return add_in_lanes(stretches, pieces, lanes, operands, mode, out);

  Adder adder(operands, mode, out.data());
  for_each_block(stretches, [&](const Run& run, size_t block) {
    run.decode(block, adder.next());
    adder.push();
  });
  adder.finish();
}

}  // namespace tidecp::tensor
