// MTTKRP and predictions.
//
// An MTTKRP scatters into rows that any cell may name. It is split into *lanes*, one a thread. Each
// lane has its own copy of the first rows, which are the hottest, since labels are numbered as they
// first appear. Every later row has one owning lane. Work goes in waves: lanes read their cells and
// post those for later rows to the owners, and then the owners add them. So there are no locks, and
// the order of every sum is fixed.

#include <absl/container/flat_hash_map.h>

#include "tensor/block_kernels.h"
#include "tensor/kernels.h"
#include "tensor/sieve.h"
#include "tensor/stretch.h"

namespace tidecp::tensor {
namespace {

constexpr size_t kLeastLanePieces = 8192;
constexpr size_t kWavePiecesPerLane = size_t{1} << 17;
constexpr size_t kMostOwnFloats = size_t{1} << 21;

// Leaves out the mode `unread`.
Operands operands_of(const Cells& cells, Factors factors, int unread = -1) {
  check(factors.size() == cells.modes(), "there is a factor for each mode");
  const Matrix& any = factors[unread == 0 ? 1 : 0];
  Operands operands{cells.modes(), any.stride()};
  for (int mode = 0; mode < cells.modes(); ++mode) {
    operands.sizes[mode] = cells.labels(mode).size();
    if (mode == unread) continue;
    check(factors[mode].cols() == any.cols(), "factors have one rank");
    check(factors[mode].rows() >= cells.labels(mode).size(), "a factor has a row for each label");
    operands.rows[mode] = factors[mode].data();
  }
  return operands;
}

// Adds blocks into some rows. A float stops growing after 2^24 like terms, so about once in
// kSpillPeriod cells it moves the row of a random cell into doubles. However hot a row is, its
// floats then sum about that many terms, and the cold rows cost nothing.
class Adder {
 public:
  Adder(const Operands& factors, int mode, float* out)
      : factors_(factors), mode_(mode), out_(out) {}

  void add(const Block& block, const Block& next) {
    add_products(block, next, factors_, mode_, out_);
    const size_t drawn = mix(++blocks_) % kSpillPeriod;
    if (drawn >= block.size) return;
    float* row = out_ + block.index[mode_][drawn] * factors_.stride;
    const auto [place, is_new] = places_.try_emplace(row, spilled_.size());
    if (is_new) spilled_.resize(spilled_.size() + factors_.stride);
    for (size_t r = 0; r < factors_.stride; ++r)
      spilled_[place->second + r] += std::exchange(row[r], 0);
  }

  void add(std::span<const Block> blocks) {
    for (size_t i = 0; i < blocks.size(); ++i)
      add(blocks[i], blocks[std::min(i + 1, blocks.size() - 1)]);
  }

  void finish() {
    for (const auto& [row, place] : places_) {
      for (size_t r = 0; r < factors_.stride; ++r)
        row[r] = static_cast<float>(row[r] + spilled_[place + r]);
    }
  }

 private:
  static constexpr size_t kSpillPeriod = 2048;

  Operands factors_;
  int mode_;
  float* out_;
  uint64_t blocks_ = 0;
  absl::flat_hash_map<float*, size_t> places_;
  std::vector<double> spilled_;
};

// Calls use(block, next) for each block in turn.
template <class Use>
void read_ahead(std::span<const Stretch> stretches, const Sieve& sieve, Use use) {
  std::array<Block, 2> blocks;
  size_t read = 0;
  for (const auto [run, first, last] : stretches) {
    for (size_t b = first; b < last; ++b) {
      if (b + 1 < run->blocks()) run->prefetch(b + 1);
      Block& next = blocks[read % 2];
      run->decode(b, next);
      sieve.apply(next);
      if (next.size > 0 && read++ > 0) use(blocks[read % 2], next);
    }
  }
  blocks[read % 2].size = 0;
  if (read > 0) use(blocks[(read - 1) % 2], blocks[read % 2]);
}

// Takes stretches off the front until they hold `pieces`.
std::span<const Stretch> take(std::span<const Stretch>& left, size_t pieces) {
  size_t taken = 0;
  for (size_t held = 0; taken < left.size() && held < pieces; ++taken) held += left[taken].pieces();
  const auto front = left.first(taken);
  left = left.subspan(taken);
  return front;
}

class Lane {
 public:
  Lane(const Operands& factors, int mode, size_t lanes, size_t own_rows, Matrix& out)
      : modes_(factors.modes),
        mode_(mode),
        own_(own_rows, out.cols()),
        own_adder_(factors, mode, own_.data()),
        out_adder_(factors, mode, out.data()),
        mail_(lanes + 1) {}

  void read(std::span<const Stretch> stretches, const Sieve& sieve) {
    for (auto& blocks : mail_) blocks.clear();
    Buffer<Block>& mine = mail_.back();
    read_ahead(stretches, sieve, [&](const Block& block, const Block& next) {
      const auto targets = slice(block.index[mode_], 0, block.size);
      if (std::ranges::max(targets) < own_.rows()) return own_adder_.add(block, next);
      for (size_t i = 0; i < block.size; ++i) post(block, i);
    });
    own_adder_.add(mine);
  }

  void receive(const Lane& from, size_t self) { out_adder_.add(from.mail_[self]); }

  void finish() {
    own_adder_.finish();
    out_adder_.finish();
  }

  const Matrix& own() const { return own_; }

 private:
  void post(const Block& block, size_t i) {
    const Index target = block.index[mode_][i];
    const size_t owner = uint64_t{target * 0x9e3779b9U} * (mail_.size() - 1) >> 32;
    Buffer<Block>& blocks =
        mail_[__builtin_unpredictable(target < own_.rows()) ? mail_.size() - 1 : owner];
    if (blocks.empty() || blocks.back().size == kBlockCells) blocks.emplace_back();
    Block& to = blocks.back();
    for (int mode = 0; mode < modes_; ++mode) to.index[mode][to.size] = block.index[mode][i];
    to.value[to.size++] = block.value[i];
  }

  int modes_;
  int mode_;
  Matrix own_;
  Adder own_adder_;
  Adder out_adder_;
  std::vector<Buffer<Block>> mail_;  // For each owner, and last for this lane's own rows.
};

void add_in_lanes(std::span<const Stretch> left, size_t pieces, size_t count, const Sieve& sieve,
                  const Operands& factors, int mode, Matrix& out) {
  // The copies must cost little beside the cells.
  const size_t own_rows = std::min({out.rows(), kMostOwnFloats / out.stride(), pieces / count / 8});
  std::vector<std::unique_ptr<Lane>> lanes(count);
  parallel_for(count, [&](size_t lane, int /*slot*/) {
    lanes[lane] = std::make_unique<Lane>(factors, mode, count, own_rows, out);
  });

  const size_t waves = own_rows == out.rows() ? 1 : divide_up(pieces, count * kWavePiecesPerLane);
  std::vector<std::span<const Stretch>> shares(count);
  while (!left.empty()) {
    for (auto& share : shares) share = take(left, divide_up(pieces, count * waves));
    parallel_for(count, [&](size_t lane, int /*slot*/) { lanes[lane]->read(shares[lane], sieve); });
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
  const Sieve sieve(cells, factors, mode);
  const std::vector<Stretch> stretches = stretches_of(cells.runs());
  const size_t pieces = cells.pieces();
  const size_t lanes = std::min<size_t>(thread_count(), pieces / kLeastLanePieces);
  if (lanes > 1) return add_in_lanes(stretches, pieces, lanes, sieve, operands, mode, out);

  Adder adder(operands, mode, out.data());
  read_ahead(stretches, sieve,
             [&](const Block& block, const Block& next) { adder.add(block, next); });
  adder.finish();
}

void predict(const Cells& cells, Factors factors, PredictionVisitor visitor) {
  const Operands operands = operands_of(cells, factors);
  cells.visit([&](const Block& block, int slot) {
    std::array<float, kBlockCells> predicted;
    predict_block(block, operands, predicted.data());
    visitor(block, slice(predicted, 0, block.size), slot);
  });
}

Eigen::VectorXd inner_products(const Cells& cells, Factors factors) {
  const auto smallest = std::ranges::min_element(factors, {}, &Matrix::rows);
  Matrix products;
  mttkrp(cells, factors, static_cast<int>(smallest - factors.begin()), products);
  return cross(products, *smallest).diagonal();
}

}  // namespace tidecp::tensor
