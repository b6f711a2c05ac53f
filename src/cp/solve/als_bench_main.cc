// Times exact ALS sweeps on a FROSTT .tns file, as the peers do. bench/peers/ drives it.

#include <CLI/CLI.hpp>
#include <charconv>
#include <fstream>

#include "base/malloc_conf.h"
#include "base/parallel.h"
#include "cp/solve/als.h"
#include "tensor/store/cell_store.h"

namespace tidecp::cp {
namespace {

using tensor::CellStore;
using tensor::Entries;
using tensor::Values;

constexpr size_t kBatchEntries = 1'000'000;
constexpr size_t kTiles = 16;

struct Options {
  std::string path;
  int rank = 32;
  int threads = 1;
  int sweeps = 5;
  bool log1p = false;
  bool sparse = false;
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
CellStore load(const std::string& path, bool log1p, const partition::Placement& placement) {
  std::ifstream in(path);
  Entries batch = read_batch(in);
  if (batch.empty()) throw Error(Code::kInvalid, "{} has no cells", path);
  CellStore store(batch.modes(), log1p ? Values::kLog1p : Values::kCount);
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

void run(const Options& options) {
  set_thread_count(options.threads);
  const auto placement = partition::Placement::even(std::array{NodeId{0}}, kTiles);
  const CellStore store = load(options.path, options.log1p, placement);
  const tensor::Cells cells = store.cells();
  fmt::print("nonzeros {} runs {} bytes/nonzero {:.2f}\n", cells.nonzeros(), cells.runs().size(),
             static_cast<double>(store.bytes()) / cells.nonzeros());

  SoloTeam team;
  Als als({team, placement, {cells.modes(), options.rank}}, cells);
  Factors factors = als.random(options.rank, 1);
  for (int i = 0; i < options.sweeps; ++i) {
    const Time start = std::chrono::steady_clock::now();
    als.sweep(factors, options.sparse ? Restraint::kNone : Restraint::kExact);
    const double fit = als.fit(factors);
    const double seconds = to_seconds(std::chrono::steady_clock::now() - start);
    fmt::print("sweep {} seconds {:.4f} fit {:.6f}\n", i, seconds, fit);
  }
  als.measure(factors);
  fmt::print("recomputed fit {:.6f}\n", als.fit(factors));
}

}  // namespace
}  // namespace tidecp::cp

int main(int argc, char** argv) {
  tidecp::cp::Options options;
  CLI::App app("Times exact ALS sweeps on a .tns file");
  app.add_option("file", options.path)->required()->check(CLI::ExistingFile);
  app.add_option("--rank", options.rank)->check(CLI::Range(1, 256));
  app.add_option("--threads", options.threads)->check(CLI::PositiveNumber);
  app.add_option("--sweeps", options.sweeps);
  app.add_flag("--log1p", options.log1p, "The values are log1p of whole counts: store the counts");
  app.add_flag("--sparse", options.sparse, "Zero negligible entries, as a refresh does");
  CLI11_PARSE(app, argc, argv);
  try {
    tidecp::cp::run(options);
  } catch (const tidecp::Error& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}
