#include <atomic>

#include "tensor/kernels.h"
#include "tensor/loops.h"
#include "tensor/post.h"
#include "tensor/scatter.h"
#include "tensor/sieve.h"

namespace tidecp::tensor {
namespace {

// The sums by pair must stay in the cache, and cost little beside the cells.
constexpr size_t kMostPairs = 8192;
constexpr size_t kLeastPiecesPerPair = 64;

// The cells that are set aside take 24 bytes each, so they may be one in this many at most.
constexpr size_t kSetAsideOneIn = 8;

void reshape(const Cells& cells, Factors factors, int mode, Matrix& out) {
  const size_t rows = mode == 1 && factors.subset != nullptr
                          ? factors.subset->size() + 1
                          : std::max(cells.labels(mode).size(), factors[mode].rows());
  out.reset(rows, factors[mode == 0 ? 1 : 0].cols());
}

// Adds to `out` the sum over k below `count` of pair(k) times row k of `factor`.
template <class Pair>
void contract(Pair pair, const Matrix& factor, size_t count, std::span<float> out) {
  std::array<double, Matrix::kMaxColumns> sums;
  std::copy_n(out.begin(), out.size(), sums.begin());
  for (size_t k = 0; k < count; ++k) {
    const std::span<const float> sum = pair(k);
    for (size_t r = 0; r < out.size(); ++r) sums[r] += sum[r] * factor(k, r);
  }
  std::copy_n(sums.begin(), out.size(), out.begin());
}

}  // namespace

void mttkrp(const Cells& cells, Factors factors, int mode, Matrix& out) {
  const Operands operands = operands_of(cells, factors, mode);
  reshape(cells, factors, mode, out);
  if (out.cols() == 0) return;
  const Sieve sieve(cells, operands, cells.modes(), mode);
  scatter(cells, sieve, [](Block& /*block*/, size_t /*lane*/) {}, operands, mode, out);
}

// Call the last two modes port and time. A few ports have most cells, and for those one pass sums
// the other modes' products by (port, time). Either MTTKRP then follows from the sums. The cells of
// the other ports are set aside, so that only they are read twice.
struct Sweep::Pairs {
  size_t ports;
  size_t times;
  Matrix sums;  // By port and then time. All other ports come last as one, already multiplied.
  Post aside;

  std::span<const float> at(size_t port, size_t time) const {
    return sums.row(port * times + time);
  }

  // Returns false if there were too many cells to set aside. The sums are right even so.
  bool read(const Cells& cells, Factors factors);

  // The two MTTKRPs. `out` starts as zeros.
  void add_by_time(const Matrix& port_factor, Matrix& out) const;
  void add_by_port(const Operands& operands, const Matrix& time_factor, Matrix& out) const;
};

bool Sweep::Pairs::read(const Cells& cells, Factors factors) {
  const int time = cells.modes() - 1;
  const int port = time - 1;
  Operands operands = operands_of(cells, factors, time);
  const Sieve sieve(cells, operands, port, time);
  Matrix later_ports = factors[port];
  for (size_t i = 0; i < ports; ++i) std::ranges::fill(later_ports.row(i), 1.0F);
  operands.rows[port] = later_ports.data();

  const size_t most_aside = cells.pieces() / aside.lanes() / kSetAsideOneIn;
  aside.reserve(most_aside);
  std::atomic<bool> fits = true;
  const auto edit = [&](Block& block, size_t lane) {
    if (aside.sent(lane) <= most_aside) {
      aside.send(lane, block, cells_from(block, port, ports));
    } else {
      fits.store(false, std::memory_order_relaxed);
    }
    pair_indexes(block, port, ports, times);
  };
  scatter(cells, sieve, edit, operands, time, sums);
  return fits;
}

void Sweep::Pairs::add_by_time(const Matrix& port_factor, Matrix& out) const {
  for (size_t time = 0; time < times; ++time) {
    std::ranges::copy(at(ports, time), out.row(time).begin());
    contract([&](size_t port) { return at(port, time); }, port_factor, ports, out.row(time));
  }
}

void Sweep::Pairs::add_by_port(const Operands& operands, const Matrix& time_factor,
                               Matrix& out) const {
  parallel_for(aside.lanes(), [&](size_t lane, int /*slot*/) {
    Adder adder(operands, operands.modes - 2, out.data());
    aside.deliver(lane, adder);
    adder.finish();
  });
  for (size_t port = 0; port < ports; ++port) {
    contract([&](size_t time) { return at(port, time); }, time_factor, times, out.row(port));
  }
}

Sweep::Sweep() = default;
Sweep::~Sweep() = default;

void Sweep::mttkrp(const Cells& cells, Factors factors, int mode, Matrix& out) {
  const int time = cells.modes() - 1;
  const int port = time - 1;
  if (const std::unique_ptr<Pairs> pairs = std::move(pairs_); pairs && mode == port) {
    const Operands operands = operands_of(cells, factors, mode);
    reshape(cells, factors, mode, out);
    return pairs->add_by_port(operands, factors[time], out);
  }

  const size_t times = cells.labels(time).size();
  const size_t lanes = lanes_for(cells);
  const size_t most = std::min(kMostPairs, cells.pieces() / lanes / kLeastPiecesPerPair);
  const size_t rank = factors[0].cols();
  if (mode != time || times == 0 || most < times || rank == 0) {
    return tensor::mttkrp(cells, factors, mode, out);
  }
  const size_t ports = std::min(most / times, cells.labels(port).size());
  Pairs pairs{ports, times, Matrix((ports + 1) * times, rank), Post(lanes, port)};
  const bool fits = pairs.read(cells, factors);
  reshape(cells, factors, mode, out);
  pairs.add_by_time(factors[port], out);
  if (fits) pairs_ = std::make_unique<Pairs>(std::move(pairs));
}

}  // namespace tidecp::tensor
