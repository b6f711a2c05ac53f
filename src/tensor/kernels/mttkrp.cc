#include <absl/container/flat_hash_map.h>

#include <map>
#include <numeric>

#include "tensor/columns/loops.h"
#include "tensor/kernels/file_mttkrp.h"
#include "tensor/kernels/kernels.h"
#include "tensor/kernels/scatter.h"
#include "tensor/kernels/sieve.h"
#include "tensor/runs/merge.h"
#include "tensor/store/store_policy.h"

namespace tidecp::tensor {
namespace {

// The sums by pair must stay in the cache, and cost little beside the cells.
constexpr size_t kMostPairs = 8192;
constexpr size_t kLeastPiecesPerPair = 64;

void reshape(const Cells& cells, Factors factors, int mode, Matrix& out) {
  const Subset* some = factors.subsets[mode];
  const size_t rows = some != nullptr ? some->size() + 1
                                      : std::max(cells.labels(mode).size(), factors[mode].rows());
  out.reset(rows, factors[mode == 0 ? 1 : 0].cols());
}

// Adds to `out` the sum over k below `count` of the product of the two rows(k).
template <class Rows>
void contract(Rows rows, size_t count, std::span<float> out) {
  std::array<double, Matrix::kMaxColumns> sums;
  std::copy_n(out.begin(), out.size(), sums.begin());
  for (size_t k = 0; k < count; ++k) {
    const auto [left, right] = rows(k);
    for (size_t r = 0; r < out.size(); ++r) sums[r] += left[r] * right[r];
  }
  std::copy_n(sums.begin(), out.size(), out.begin());
}

// The `count` indexes of a mode that a sample names most often, or those that it names twice.
std::vector<Index> commonest(const Cells& cells, int mode, size_t count) {
  constexpr size_t kSamplesEach = 2;
  const size_t labels = cells.labels(mode).size();
  std::vector<Index> indexes;
  if (labels <= count) {
    indexes.resize(labels);
    std::iota(indexes.begin(), indexes.end(), 0);
    return indexes;
  }
  std::map<Index, size_t> seen;
  const size_t step = std::max<size_t>(cells.pieces() / kSamplesEach / count, 1);
  for (const Piece& piece : sample_evenly(cells.runs(), step)) ++seen[piece.cell[mode]];
  for (const auto& [index, times] : seen) {
    if (times > 1) indexes.push_back(index);
  }
  std::ranges::stable_sort(indexes, std::greater(), [&](Index index) { return seen[index]; });
  indexes.resize(std::min(count, indexes.size()));
  return indexes;
}

}  // namespace

void mttkrp(const Cells& cells, Factors factors, int mode, Matrix& out) {
  const Operands operands = operands_of(cells, factors, mode);
  reshape(cells, factors, mode, out);
  if (out.cols() == 0) return;
  add_sealed_mttkrp(cells, operands, mode, out);
  const Cells unsealed = cells.unsealed();
  const Sieve sieve(unsealed, operands, cells.modes(), mode);
  const auto choose = [&](const Run& run, size_t number) { return sieve.choose(run, number); };
  const auto edit = [&](const Run& /*run*/, size_t /*number*/, Block& block) {
    keep_cells(sieve.sift(block), operands, block);
  };
  scatter(unsealed, {choose, edit}, operands, mode, out);
}

// Call the last two modes port and time. A few ports have most cells, and for those one pass sums
// the other modes' products by (port, time). Either MTTKRP then follows from the sums. The cells of
// the other ports are marked, with a bit for each piece, so that only they are worked on twice.
struct Sweep::Pairs {
  std::vector<Index> ports;  // The common ones.
  size_t times;
  Matrix sums;  // By port and then time. All other ports come last as one, already multiplied.
  absl::flat_hash_map<const Run*, Buffer<Marks>> others;  // By block.

  std::span<const float> at(size_t port, size_t time) const {
    return sums.row(port * times + time);
  }

  void read(const Cells& cells, Factors factors);

  // The two MTTKRPs. `out` starts as zeros.
  void add_by_time(const Matrix& port_factor, Matrix& out) const;
  void add_by_port(const Cells& cells, const Operands& operands, const Matrix& time_factor,
                   Matrix& out) const;
};

void Sweep::Pairs::read(const Cells& cells, Factors factors) {
  const int time = cells.modes() - 1;
  const int port = time - 1;
  Operands operands = operands_of(cells, factors, time);
  const Sieve sieve(cells, operands, port, time);
  const Index first_other = ports.size() * times;
  std::vector<Index> shifts(cells.labels(port).size(), first_other);
  Matrix other_ports = factors[port];
  for (size_t i = 0; i < ports.size(); ++i) {
    shifts[ports[i]] = i * times;
    std::ranges::fill(other_ports.row(ports[i]), 1.0F);
  }
  operands.rows[port] = other_ports.data();

  sums.reset(first_other + times, other_ports.cols());
  for (const RunPointer& run : cells.runs()) others[run.get()].assign(run->blocks(), {});
  const auto choose = [&](const Run& run, size_t number) { return sieve.choose(run, number); };
  const auto edit = [&](const Run& run, size_t number, Block& block) {
    Marks passed = sieve.sift(block);
    pair_indexes(block, port, shifts.data());
    const Marks rare = cells_from(block, time, first_other);
    keep_cells(passed, operands, block);
    passed &= rare;
    others.at(&run)[number] = passed;
  };
  scatter(cells, {choose, edit}, operands, time, sums);
}

void Sweep::Pairs::add_by_time(const Matrix& port_factor, Matrix& out) const {
  for (size_t time = 0; time < times; ++time) {
    std::ranges::copy(at(ports.size(), time), out.row(time).begin());
    const auto rows = [&](size_t i) { return std::pair(at(i, time), port_factor.row(ports[i])); };
    contract(rows, ports.size(), out.row(time));
  }
}

void Sweep::Pairs::add_by_port(const Cells& cells, const Operands& operands,
                               const Matrix& time_factor, Matrix& out) const {
  const auto choose = [&](const Run& run, size_t number) { return others.at(&run)[number]; };
  const auto edit = [&](const Run& /*run*/, size_t /*number*/, Block& block) {
    renumber_block(block, operands.subsets);
  };
  if (ports.size() < cells.labels(operands.modes - 2).size()) {
    scatter(cells, {choose, edit}, operands, operands.modes - 2, out);
  }
  for (size_t i = 0; i < ports.size(); ++i) {
    const auto rows = [&](size_t time) { return std::pair(at(i, time), time_factor.row(time)); };
    contract(rows, times, out.row(ports[i]));
  }
}

// For a file of one time, one pass sums the other modes' products by port. Either MTTKRP then
// follows from those sums. Other files are read twice, and so are those whose sums find no room.
struct Sweep::Files {
  struct Sums {
    Index time;
    std::vector<Index> ports;  // Those whose row is not all zeros.
    Matrix rows;
  };

  std::vector<Sums> kept;
  size_t kept_bytes = 0;
  Extents others;

  void add_by_time(const Cells& cells, Factors factors, Matrix& out);
  void add_by_port(const Cells& cells, Factors factors, Matrix& out) const;
};

void Sweep::Files::add_by_time(const Cells& cells, Factors factors, Matrix& out) {
  const int time = cells.modes() - 1;
  const int port = time - 1;
  Operands operands = operands_of(cells, factors, time);
  Matrix ones(operands.sizes[time], out.cols());
  for (size_t i = 0; i < ones.rows(); ++i) std::ranges::fill(ones.row(i), 1.0F);
  operands.rows[time] = ones.data();
  Matrix by_port(0, out.cols());  // All zeros between files.
  FileSieve::for_each(cells, labels_with_rows(operands, port), [&](const FileSieve& sieve) {
    const std::span<const Index> times = sieve.extents()[0]->binding().indexes(time);
    if (times.size() > 1 || kept_bytes > kStorePolicy.most_copied_bytes ||
        operands.sizes[port] * kStorePolicy.cells_for_copied_row >
            count_pieces(sieve.stretches())) {
      std::ranges::copy(sieve.extents(), std::back_inserter(others));
      return add_mttkrp(sieve, operands, time, out);
    }
    if (by_port.rows() == 0) by_port.reset(operands.sizes[port], out.cols());
    add_mttkrp(sieve, operands, port, by_port);
    Sums& sums = kept.emplace_back(Sums{times[0], LabelSet::nonzero(by_port).indexes()});
    sums.rows.reset(sums.ports.size(), out.cols());
    kept_bytes += sums.ports.size() * out.stride() * sizeof(float);
    for (size_t i = 0; i < sums.ports.size(); ++i)
      std::ranges::swap_ranges(by_port.row(sums.ports[i]), sums.rows.row(i));
    const auto rows = [&](size_t i) {
      return std::pair(sums.rows.row(i), factors[port].row(sums.ports[i]));
    };
    contract(rows, sums.ports.size(), out.row(sums.time));
  });
}

void Sweep::Files::add_by_port(const Cells& cells, Factors factors, Matrix& out) const {
  const int port = cells.modes() - 2;
  for (const Sums& sums : kept) {
    const std::span<const float> of_time = factors.back().row(sums.time);
    for (size_t i = 0; i < sums.ports.size(); ++i) {
      for (size_t r = 0; r < out.cols(); ++r) out(sums.ports[i], r) += sums.rows(i, r) * of_time[r];
    }
  }
  add_sealed_mttkrp({cells.values(), cells.labels(), {}, others}, operands_of(cells, factors, port),
                    port, out);
}

Sweep::Sweep() = default;
Sweep::~Sweep() = default;

void Sweep::mttkrp(const Cells& cells, Factors factors, int mode, Matrix& out) {
  of_runs(cells.unsealed(), factors, mode, out);
  const std::unique_ptr<Files> files = std::move(files_);
  if (cells.extents().empty() || out.cols() == 0) return;
  if (files && mode == cells.modes() - 2) return files->add_by_port(cells, factors, out);
  if (mode < cells.modes() - 1)
    return add_sealed_mttkrp(cells, operands_of(cells, factors, mode), mode, out);
  files_ = std::make_unique<Files>();
  files_->add_by_time(cells, factors, out);
}

void Sweep::of_runs(const Cells& cells, Factors factors, int mode, Matrix& out) {
  const int time = cells.modes() - 1;
  const int port = time - 1;
  if (const std::unique_ptr<Pairs> pairs = std::move(pairs_); pairs && mode == port) {
    const Operands operands = operands_of(cells, factors, mode);
    reshape(cells, factors, mode, out);
    return pairs->add_by_port(cells, operands, factors[time], out);
  }

  const size_t times = cells.labels(time).size();
  const size_t most =
      std::min(kMostPairs, cells.pieces() / threads_at_hand() / kLeastPiecesPerPair);
  const size_t rank = factors[0].cols();
  if (mode != time || times == 0 || most < times || rank == 0) {
    return tensor::mttkrp(cells, factors, mode, out);
  }
  pairs_ = std::make_unique<Pairs>(Pairs{commonest(cells, port, most / times), times});
  pairs_->read(cells, factors);
  reshape(cells, factors, mode, out);
  pairs_->add_by_time(factors[port], out);
}

}  // namespace tidecp::tensor
