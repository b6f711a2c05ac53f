// Times a store on the standard stream, and reports its size.

#include <CLI/CLI.hpp>

#include "base/malloc_conf.h"
#include "base/parallel.h"
#include "tensor/cell_store.h"
#include "tools/generator/stream.h"

namespace tidecp::tensor {
namespace {

struct Options {
  generator::Spec stream;
  uint64_t round_entries = 500'000;
  size_t tiles = 32;
  int threads = 1;
};

// Adds the time that `work` takes to `seconds`.
template <class Work>
auto timed(double& seconds, Work work) {
  const Time start = std::chrono::steady_clock::now();
  auto result = work();
  seconds += to_seconds(std::chrono::steady_clock::now() - start);
  return result;
}

CellStore empty_store(size_t tiles) {
  std::vector<Range> ranges(tiles);
  for (size_t i = 1; i < tiles; ++i) {
    ranges[i].first = ~Position{0} / tiles * i;
    ranges[i - 1].last = ranges[i].first - 1;
  }
  CellStore store(4, Values::kLog1p);
  store.recut(ranges);
  return store;
}

struct Totals {
  double entries = 0;
  double apply = 0;
  double narrow = 0;
  double compact = 0;
  double longest_compact = 0;
  double rewritten = 0;

  void print(const CellStore& store) const {
    const double nonzeros = store.nonzeros();
    const double ns = 1e9 / entries;
    fmt::print(
        "{:.0f}M nonzeros, {:.2f} bytes and {:.2f} pieces each, {:.1f} runs a tile; ns an entry: "
        "apply {:.0f}, narrow {:.0f}, compact {:.0f} ({:.1f} rewrites, longest {:.0f} ms)\n",
        nonzeros / 1e6, store.bytes() / nonzeros, store.cells().pieces() / nonzeros,
        1.0 * store.cells().runs().size() / store.tiles().size(), apply * ns, narrow * ns,
        compact * ns, rewritten / entries, longest_compact * 1e3);
    std::fflush(stdout);
  }
};

void fill(CellStore& store, const generator::Stream& stream, uint64_t round_entries) {
  Totals totals;
  for (uint64_t next = 0; next < stream.batches();) {
    std::vector<Entries> batches;
    uint64_t entries = 0;
    while (next < stream.batches() && entries < round_entries) {
      entries += batches.emplace_back(stream.batch(next++)).size();
    }
    const Cells changes = timed(totals.apply, [&] { return store.apply(batches); });
    timed(totals.narrow, [&] { return changes.narrowed(); });
    const double before = totals.compact;
    totals.rewritten += timed(totals.compact, [&] { return store.compact(10 * entries); });
    totals.longest_compact = std::max(totals.longest_compact, totals.compact - before);
    totals.entries += entries;
    if (totals.entries * 4 >= stream.spec().entries || next == stream.batches()) {
      std::exchange(totals, {}).print(store);
    }
  }
}

void run(const Options& options) {
  set_thread_count(options.threads);
  const generator::Stream stream(options.stream);
  const Entries batch = stream.batch(stream.batches() / 2);
  double write = 0;
  double read = 0;
  const Bytes bytes = timed(write, [&] { return wire::encode(batch); });
  timed(read, [&] { return wire::decode<Entries>(bytes); });
  fmt::print("an entry on the wire: {:.2f} bytes, write {:.0f} ns, read {:.0f} ns\n",
             1.0 * bytes.size() / batch.size(), 1e9 * write / batch.size(),
             1e9 * read / batch.size());

  CellStore store = empty_store(options.tiles);
  fill(store, stream, options.round_entries);

  double encode = 0;
  double adopt = 0;
  const double cells = store.tiles()[0].nonzeros();
  const Bytes tile = timed(encode, [&] { return store.encode(0); });
  timed(adopt, [&] {
    CellStore other = empty_store(options.tiles);
    other.adopt(std::array{CellStore::Part{{}, tile}});
    return other;
  });
  fmt::print(
      "a cell of an encoded tile of {:.0f}: {:.2f} bytes, encode {:.0f} ns, adopt {:.0f} ns\n",
      cells, tile.size() / cells, 1e9 * encode / cells, 1e9 * adopt / cells);

  double cut = 0;
  std::vector<Range> ranges;
  for (const Tile& held : store.tiles()) ranges.push_back(held.range);
  ranges[0].last -= 1;
  timed(cut, [&] { return store.recut(ranges), 0; });
  fmt::print("cutting that tile: {:.0f} ms\n", 1e3 * cut);
}

}  // namespace
}  // namespace tidecp::tensor

int main(int argc, char** argv) {
  tidecp::tensor::Options options;
  CLI::App app("Times a cell store on the standard stream");
  app.add_option("--entries", options.stream.entries);
  app.add_option("--batch", options.stream.batch_entries);
  app.add_option("--round", options.round_entries, "Entries applied at once")
      ->check(CLI::PositiveNumber);
  app.add_option("--tiles", options.tiles)->check(CLI::PositiveNumber);
  app.add_option("--threads", options.threads)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  tidecp::tensor::run(options);
}
