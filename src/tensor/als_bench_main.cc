// Times exact ALS sweeps on a FROSTT .tns file, as the peers do. bench/peers/ drives it.

#include <CLI/CLI.hpp>
#include <Eigen/Cholesky>
#include <charconv>
#include <fstream>

#include "base/malloc_conf.h"
#include "base/parallel.h"
#include "partition/placement.h"
#include "tensor/cell_store.h"
#include "tensor/kernels.h"

namespace tidecp::tensor {
namespace {

constexpr size_t kBatchEntries = 1'000'000;
constexpr size_t kTiles = 16;

struct Options {
  std::string path;
  size_t rank = 32;
  int threads = 1;
  int sweeps = 5;
  bool log1p = false;
};

void parse_line(const std::string& line, Entries& entries) {
  std::vector<double> fields;
  fields.reserve(kMaxModes + 1);
  for (const char *at = line.data(), *end = at + line.size(); at < end;) {
    const auto [next, failure] = std::from_chars(at, end, fields.emplace_back());
    if (failure != std::errc()) throw Error(Code::kInvalid, "cannot read the line '{}'", line);
    at = next + 1;
  }
  const size_t modes = fields.size() - 1;
  if (modes < kMinModes || modes > kMaxModes || (!entries.empty() && modes != entries.modes())) {
    throw Error(Code::kInvalid, "the line '{}' has the wrong number of fields", line);
  }
  std::array<Key, kMaxModes> cell;
  for (size_t mode = 0; mode < modes; ++mode) cell[mode].low = static_cast<uint64_t>(fields[mode]);
  entries.append(std::span(cell).first(modes), fields.back());
}

Entries read_batch(std::istream& in) {
  Entries entries;
  for (std::string line; entries.size() < kBatchEntries && std::getline(in, line);) {
    if (!line.starts_with('#')) parse_line(line, entries);
  }
  return entries;
}

// The store is left as ingest leaves it, with several runs in a tile.
CellStore load(const std::string& path, bool log1p) {
  std::ifstream in(path);
  Entries batch = read_batch(in);
  if (batch.empty()) throw Error(Code::kInvalid, "{} has no cells", path);
  CellStore store(batch.modes(), log1p ? Values::kLog1p : Values::kCount);
  const auto placement = partition::Placement::even(std::array{NodeId{0}}, kTiles);
  std::vector<Range> ranges(kTiles);
  for (size_t tile = 0; tile < kTiles; ++tile) ranges[tile] = placement.range(tile);
  store.recut(ranges);
  for (; !batch.empty(); batch = read_batch(in)) {
    for (double& count : batch.counts) count = log1p ? std::round(std::expm1(count)) : count;
    store.apply(batch);
    store.compact(10 * batch.size());
  }
  return store;
}

double seconds_since(Time start) { return to_seconds(std::chrono::steady_clock::now() - start); }

// Solves each mode from the last to the first, A = MTTKRP (* of the others' Grams)^-1, and returns
// the fit.
double sweep(const Cells& cells, std::vector<Matrix>& factors, std::vector<Eigen::MatrixXd>& grams,
             std::vector<double>& mttkrp_seconds) {
  const auto rank = grams[0].rows();
  double model_energy = 0;
  double inner = 0;
  Sweep products_of;
  for (int mode = cells.modes(); mode-- > 0;) {
    Eigen::MatrixXd others = Eigen::MatrixXd::Ones(rank, rank);
    for (int k = 0; k < cells.modes(); ++k) {
      if (k != mode) others = others.cwiseProduct(grams[k]);
    }
    const Time start = std::chrono::steady_clock::now();
    products_of.mttkrp(cells, factors, mode, factors[mode]);
    mttkrp_seconds[mode] = seconds_since(start);

    Eigen::MatrixXd ridged = others;
    ridged.diagonal() *= 1 + 1e-7;
    multiply(factors[mode], ridged.ldlt().solve(Eigen::MatrixXd::Identity(rank, rank)),
             factors[mode]);
    grams[mode] = gram(factors[mode]);
    model_energy = others.cwiseProduct(grams[mode]).sum();
    inner = ridged.cwiseProduct(grams[mode]).sum();  // A'MTTKRP is A'A times the normal matrix.
  }
  return 1 - std::sqrt(std::max(0.0, 1 + (model_energy - 2 * inner) / cells.energy()));
}

void run(const Options& options) {
  set_thread_count(options.threads);
  const CellStore store = load(options.path, options.log1p);
  const Cells cells = store.cells();
  fmt::print("nonzeros {} runs {} bytes/nonzero {:.2f}\n", cells.nonzeros(), cells.runs().size(),
             static_cast<double>(store.bytes()) / cells.nonzeros());

  uint64_t drawn = 0;
  std::vector<Matrix> factors;
  std::vector<Eigen::MatrixXd> grams;
  for (int mode = 0; mode < cells.modes(); ++mode) {
    Matrix& factor = factors.emplace_back(cells.labels(mode).size(), options.rank);
    const float scale = 1 / std::sqrt(static_cast<float>(factor.rows()));
    for (size_t i = 0; i < factor.rows(); ++i) {
      for (float& value : factor.row(i))
        value = scale * 0x1p-24F * static_cast<float>(mix(++drawn) >> 40);
    }
    grams.push_back(gram(factor));
  }

  std::vector<double> mttkrp_seconds(cells.modes());
  for (int i = 0; i < options.sweeps; ++i) {
    const Time start = std::chrono::steady_clock::now();
    const double fit = sweep(cells, factors, grams, mttkrp_seconds);
    fmt::print("sweep {} seconds {:.4f} fit {:.6f} mttkrp {:.4f}\n", i, seconds_since(start), fit,
               fmt::join(mttkrp_seconds, " "));
  }
}

}  // namespace
}  // namespace tidecp::tensor

int main(int argc, char** argv) {
  tidecp::tensor::Options options;
  CLI::App app("Times exact ALS sweeps on a .tns file");
  app.add_option("file", options.path)->required()->check(CLI::ExistingFile);
  app.add_option("--rank", options.rank)->check(CLI::Range(1, 256));
  app.add_option("--threads", options.threads)->check(CLI::PositiveNumber);
  app.add_option("--sweeps", options.sweeps);
  app.add_flag("--log1p", options.log1p, "The values are log1p of whole counts: store the counts");
  CLI11_PARSE(app, argc, argv);
  try {
    tidecp::tensor::run(options);
  } catch (const tidecp::Error& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}
