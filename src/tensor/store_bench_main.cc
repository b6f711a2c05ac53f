// Times a store on the standard stream, and reports its size. Times are the processor's.

#include <CLI/CLI.hpp>
#include <thread>

#include "base/malloc_conf.h"
#include "base/parallel.h"
#include "flows/batch.h"
#include "sealed/test_files.h"
#include "tensor/store/cell_store.h"
#include "tools/generator/stream.h"

namespace tidecp::tensor {
namespace {

struct Options {
  generator::Spec stream{.hours = 12};
  uint64_t round_entries = 500'000;
  size_t tiles = 32;
  int threads = 1;
  uint64_t retained_bins = 8;
  int reports = 4;
  uint64_t scattered_times = 0;
  size_t cache_mb = 4000;
  bool seals = true;
};

// Adds the time that `work` takes to `seconds`.
template <class Work>
auto timed(double& seconds, Work work) {
  const std::clock_t start = std::clock();
  auto result = work();
  seconds += 1.0 * (std::clock() - start) / CLOCKS_PER_SEC;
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
  double compact = 0;
  double longest_compact = 0;
  double expire = 0;
  double write = 0;
  double swap = 0;
  double rewritten = 0;
  double most_bytes = 0;

  void print(const CellStore& store) const {
    const double nonzeros = store.nonzeros();
    const Cells cells = store.cells();
    fmt::print(
        "{:.0f}M nonzeros, {:.2f} bytes each ({:.2f} at most), {:.2f} pieces, {:.0f} runs a tile; "
        "ns an entry: apply {:.1f}, merge {:.1f} ({:.1f} rewrites, longest {:.0f} ms), expire "
        "{:.1f}, write files {:.1f}, swap them in {:.1f}\n",
        nonzeros / 1e6, store.bytes() / nonzeros, most_bytes / nonzeros, cells.pieces() / nonzeros,
        1.0 * cells.unsealed_runs().size() / store.tiles().size(), 1e9 * apply / entries,
        1e9 * compact / entries, rewritten / entries, longest_compact * 1e3, 1e9 * expire / entries,
        1e9 * write / entries, 1e9 * swap / entries);
    std::fflush(stdout);
  }
};

// Other threads make the batches, while nothing is timed.
std::vector<Entries> make_batches(const generator::Stream& stream, uint64_t first, uint64_t end) {
  constexpr size_t kMakers = 4;
  std::vector<Entries> batches(end - first);
  std::vector<std::jthread> makers;
  for (size_t maker = 0; maker < std::min(kMakers, batches.size()); ++maker) {
    makers.emplace_back([&, maker] {
      for (size_t i = maker; i < batches.size(); i += kMakers) batches[i] = stream.batch(first + i);
    });
  }
  makers.clear();
  return batches;
}

// Makes the stream a generic tensor: its times come in no order, and its counts are fractions.
void scatter_times(std::span<Entries> batches, uint64_t times) {
  for (Entries& batch : batches) {
    for (size_t i = 0; i < batch.size(); ++i) {
      batch.keys.back()[i].high = 1 + hash(batch.keys[1][i], batch.keys[0][i].low) % times;
      batch.keys.back()[i].low = 0;
      batch.counts[i] /= 7;
    }
  }
}

void fill(CellStore& store, const generator::Stream& stream, const Options& options) {
  const generator::Spec& spec = stream.spec();
  const uint64_t at_once = std::max<uint64_t>(options.round_entries / spec.batch_entries, 1);
  Totals totals;
  uint64_t dropped = 0;
  uint64_t sealed_bins = 0;
  uint64_t rounds_in_next_bin = 0;
  for (uint64_t first = 0; first < stream.batches(); first += at_once) {
    const uint64_t end = std::min(first + at_once, stream.batches());
    std::vector<Entries> batches = make_batches(stream, first, end);
    if (options.scattered_times > 0) scatter_times(batches, options.scattered_times);
    const uint64_t entries = stream.entries_before(end) - stream.entries_before(first);
    const std::vector<PackedEntries> packed(batches.begin(), batches.end());
    timed(totals.apply, [&] { return store.apply(packed, end); });
    totals.most_bytes = std::max<double>(totals.most_bytes, store.bytes());
    const double before = totals.compact;
    totals.rewritten += timed(totals.compact, [&] { return store.compact(10 * entries); });
    totals.longest_compact = std::max(totals.longest_compact, totals.compact - before);

    const uint64_t bins = generator::bin_sending(spec, stream.entries_before(end) - 1) + 1;
    if (options.seals && bins > sealed_bins + 1 &&
        ++rounds_in_next_bin > kStorePolicy.quiet_rounds) {
      rounds_in_next_bin = 0;
      const Key time{0, generator::kStartSeconds + sealed_bins++ * generator::bin_seconds(spec)};
      const auto file = timed(totals.write, [&] { return sealed::written(store, {time, time}); });
      timed(totals.swap, [&] { return store.seal(file, end), 0; });
    }
    if (bins > options.retained_bins + dropped) {
      dropped = bins - options.retained_bins;
      const Key start{0, generator::kStartSeconds + dropped * generator::bin_seconds(spec)};
      timed(totals.expire, [&] { return store.drop_before(start), 0; });
    }
    totals.entries += entries;
    if (totals.entries * options.reports >= spec.entries || end == stream.batches()) {
      std::exchange(totals, {}).print(store);
    }
  }
}

// What an entry costs on its way from a request's body to the store of one of nine nodes.
void time_intake(const generator::Stream& stream) {
  const flows::Schema schema = flows::Schema::flows(3600);
  const uint64_t batches = std::min(stream.batches(), 1 + 3'000'000 / stream.spec().batch_entries);
  std::map<std::string, double> seconds;
  for (uint64_t i = 0; i < batches; ++i) {
    const Bytes body = flows::encode_binary(schema, stream.batch(i));
    const Entries sent =
        timed(seconds["parse"], [&] { return flows::decode_binary(schema, Values::kLog1p, body); });
    timed(seconds["digest"], [&] { return sent.digest(); });
    const Bytes logged = timed(seconds["encode"], [&] { return wire::encode(sent); });
    const auto read = timed(seconds["decode"], [&] { return wire::decode<PackedEntries>(logged); });
    const auto parts = timed(seconds["scatter"], [&] {
      return read.scatter(9, Atom::kFibre, [](Position at) { return at % 9; });
    });
    timed(seconds["encode parts"], [&] { return wire::encode(parts); });
  }
  fmt::print("before the store, ns an entry:");
  for (const auto& [stage, spent] : seconds) {
    fmt::print(" {} {:.1f}", stage, 1e9 * spent / stream.entries_before(batches));
  }
  fmt::print("\n");
}

void run(const Options& options) {
  set_thread_count(options.threads);
  const generator::Stream stream(options.stream);
  time_intake(stream);
  CellStore store = empty_store(options.tiles);
  store.set_cache_bytes(options.cache_mb << 20);
  fill(store, stream, options);

  double decode = 0;
  const Cells all = store.cells();
  timed(decode, [&] { return all.visit([](const Block& /*block*/, int /*slot*/) {}), 0; });
  fmt::print("decoding a piece: {:.2f} ns\n", 1e9 * decode / all.pieces());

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
  ranges.insert(ranges.begin(), {0, ranges[0].last / 2});
  ranges[1].first = ranges[0].last + 1;
  timed(cut, [&] { return store.recut(ranges), 0; });
  fmt::print("halving that tile: {:.0f} ns a cell\n", 1e9 * cut / cells);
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
  app.add_option("--cache-mb", options.cache_mb, "For the counts of the open bin");
  app.add_option("--seal", options.seals, "Whether closed bins go into files");
  app.add_option("--hours", options.stream.hours);
  app.add_option("--retain", options.retained_bins, "Time bins kept");
  app.add_option("--reports", options.reports, "Lines of figures");
  app.add_option("--scatter-times", options.scattered_times,
                 "Make it a generic tensor with this many time labels");
  std::string scenario = "standard";
  app.add_option("--scenario", scenario);
  CLI11_PARSE(app, argc, argv);
  options.stream.scenario = tidecp::generator::scenario_named(scenario);
  tidecp::tensor::run(options);
}
