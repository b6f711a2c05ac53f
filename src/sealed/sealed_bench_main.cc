// Seals one hour of the standard stream, or a batch of flows, and measures the file: its size, its
// memory, an MTTKRP beside one on the store's runs, and searches. All times are of one thread's
// processor time, and the least of several trials.

#include <fcntl.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <fstream>
#include <random>

#include "base/malloc_conf.h"
#include "env/os/descriptor.h"
#include "env/os/scratch_folder.h"
#include "flows/batch.h"
#include "sealed/search.h"
#include "sealed/test_files.h"
#include "sealed/verify.h"
#include "tensor/kernels/kernels.h"
#include "tensor/runs/run_builder.h"
#include "tools/generator/stream.h"

namespace tidecp::sealed {
namespace {

using tensor::CellStore;

constexpr size_t kTiles = 32;
constexpr size_t kRank = 32;

struct Options {
  uint64_t entries = 60'000'000;
  uint64_t nodes = 1;
  std::string csv;
  std::vector<size_t> page_cells{Policy().page_cells};
  std::vector<size_t> tier_growth{Policy().tier_growth};
  int trials = 5;
};

// Like a file of Disk::open_cached(), but it needs no Env, and counts its reads.
class CachedFile final : public File {
 public:
  explicit CachedFile(const std::filesystem::path& path)
      : fd_(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600), path.native()) {}

  uint64_t size() override { return checked(lseek(fd_.get(), 0, SEEK_END)); }
  Bytes read(uint64_t offset, size_t size) override {
    Bytes bytes(size, '\0');
    bytes.resize(checked(pread(fd_.get(), bytes.data(), size, offset)));
    ++reads;
    read_bytes += bytes.size();
    return bytes;
  }
  void write(uint64_t offset, BytesView bytes) override {
    checked(pwrite(fd_.get(), bytes.data(), bytes.size(), offset));
  }
  void truncate(uint64_t size) override { checked(ftruncate(fd_.get(), size)); }
  void reserve(uint64_t /*size*/) override {}
  void sync() override { checked(fdatasync(fd_.get())); }
  void uncache() override { posix_fadvise(fd_.get(), 0, 0, POSIX_FADV_DONTNEED); }
  void read_ahead(uint64_t offset, size_t size) override {
    posix_fadvise(fd_.get(), offset, size, POSIX_FADV_WILLNEED);
  }

  uint64_t reads = 0;
  uint64_t read_bytes = 0;

 private:
  static int64_t checked(int64_t result) { return os::checked(result, "use", "the sealed file"); }

  os::Descriptor fd_;
};

double seconds_of(absl::FunctionRef<void()> work) {
  const auto now = [] {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec + 1e-9 * time.tv_nsec;
  };
  const double start = now();
  work();
  return now() - start;
}

// Runs each in turn, several times over, so that all meet the same load on the machine.
std::vector<double> least_seconds(int trials, const std::vector<std::function<void()>>& works) {
  std::vector<double> least(works.size(), HUGE_VAL);
  for (int trial = 0; trial < trials; ++trial) {
    for (size_t i = 0; i < works.size(); ++i) least[i] = std::min(least[i], seconds_of(works[i]));
  }
  return least;
}

// One node's tiles of the stream's second hour.
CellStore load(const Options& options) {
  CellStore store(flows::kFlowModes, tensor::Values::kLog1p);
  if (!options.csv.empty()) {
    std::ifstream in(options.csv);
    if (!in) throw Error(Code::kInvalid, "cannot open {}", options.csv);
    store.apply(flows::decode_csv(flows::Schema::flows(3600), store.values(),
                                  Bytes(std::istreambuf_iterator(in), {})));
    return store;
  }
  const Position width = ~Position{0} / kTiles / options.nodes;
  std::vector<Range> tiles;
  for (size_t i = 0; i < kTiles * options.nodes; i += options.nodes) {
    tiles.push_back({i * width, (i + 1) * width - 1});
  }
  store.recut(tiles);
  const generator::Stream stream(
      {.entries = 3 * options.entries, .batch_entries = 500'000, .hours = 3});
  const Key hour{0, generator::kStartSeconds + 3600};
  const auto node_of = [&](Position position) { return position / width % options.nodes; };
  for (uint64_t i = stream.batches() / 3; i < 2 * stream.batches() / 3; ++i) {
    tensor::Entries batch = stream.batch(i);
    batch.keep_times(hour, hour);
    store.apply(batch.scatter(1, store.atom(), node_of)[0]);
    store.compact(10 * batch.size() / options.nodes);
  }
  return store;
}

// Each tile as the store would keep it once it is sealed.
tensor::Runs sealed_runs(const CellStore& store) {
  tensor::Runs runs;
  for (const tensor::Tile& tile : store.tiles()) {
    const tensor::Cells cells =
        tensor::Cells(store.values(), store.labels(), tile.unsealed_runs()).merged();
    if (cells.empty()) continue;
    runs.push_back(tensor::rewrite(*cells.runs()[0],
                                   {store.modes(), store.values(), tensor::Run::Role::kSealed},
                                   [](const tensor::Piece& /*piece*/) { return true; }));
  }
  return runs;
}

void report_size(const Directory& directory, Identity identity, double cells) {
  double pages = 0;
  for (const PageEntry& page : directory.pages) pages += page.part.bytes;
  fmt::print("  bytes a cell: {:.2f} in the file, {:.2f} in pages; keys and index by mode:",
             identity.bytes / cells, pages / cells);
  const auto bytes = [](const auto& entries) {
    double sum = 0;
    for (const auto& entry : entries) sum += entry.part.bytes;
    return sum;
  };
  for (const Mode& mode : directory.modes) {
    fmt::print(" {:.2f}+{:.2f}", bytes(mode.keys) / cells, bytes(mode.index) / cells);
  }
  fmt::print("\n");
}

// `filed` has the same cells and labels as `in_runs`, in a file.
void report_kernels(const tensor::Cells& in_runs, const tensor::Cells& filed, File& file,
                    int trials) {
  const auto compare = [&](std::string_view name, auto pass) {
    const std::vector<double> least =
        least_seconds(trials, {[&] { pass(in_runs); }, [&] { pass(filed); }});
    fmt::print("  {}, ns a cell: runs {:.2f}, file {:.2f}\n", name,
               1e9 * least[0] / filed.nonzeros(), 1e9 * least[1] / filed.nonzeros());
  };
  compare("decoding",
          [](const tensor::Cells& cells) { cells.visit([](const tensor::Block&, int) {}); });
  // A refresh mostly has rows only for some sources and destinations.
  for (const uint64_t one_in : {1, 4}) {
    std::deque<tensor::Subset> kept;
    tensor::Subsets subsets{};
    std::vector<tensor::Matrix> factors;
    for (int mode = 0; mode < filed.modes(); ++mode) {
      size_t rows = filed.labels(mode).size();
      if (one_in > 1 && mode < 2) {
        subsets[mode] = &kept.emplace_back(
            tensor::LabelSet::where(rows, [&](size_t i) { return mix(i + 1) % one_in == 0; }));
        rows = subsets[mode]->size() + 1;
      }
      std::fill_n(factors.emplace_back(rows, kRank).data(), rows * kRank, 0.5F);
    }
    tensor::Matrix out;
    for (int mode = 0; mode < filed.modes(); ++mode) {
      compare(fmt::format("MTTKRP of mode {}, one host in {}", mode, one_in),
              [&](const tensor::Cells& cells) { mttkrp(cells, {factors, subsets}, mode, out); });
    }
    file.sync();
    compare("of mode 0, with the file dropped from the page cache",
            [&](const tensor::Cells& cells) {
              if (&cells == &filed) file.uncache();
              mttkrp(cells, {factors, subsets}, 0, out);
            });
    if (one_in > 1)
      compare("among those", [&](const tensor::Cells& cells) { cells.among(subsets); });
  }
}

void report_searches(const Reader& reader, CachedFile& file, int trials) {
  // Runs each filter once in a trial, and prints the mean.
  const auto time = [&](std::string_view name, const std::vector<Filter>& filters) {
    double cells = 0;
    const auto run = [&] {
      cells = file.reads = file.read_bytes = 0;
      for (const Filter& filter : filters) {
        search(reader, filter, [&](const tensor::Entries& found) {
          cells += found.size();
          return true;
        });
      }
    };
    const double least = least_seconds(trials, {run})[0];
    const double count = filters.size();
    fmt::print("  {}: {:.3f} ms, {:.0f} cells, {:.0f} reads, {:.0f} kB\n", name,
               1e3 * least / count, cells / count, file.reads / count,
               file.read_bytes / count / 1e3);
  };
  std::mt19937_64 random(1);
  const auto draw = [&](int mode, size_t filters, size_t keys_each) {
    const std::vector<Key> keys = reader.read_keys(mode);
    std::vector<Filter> drawn(filters);
    for (Filter& filter : drawn) {
      std::vector<flows::KeyRange> wanted;
      for (size_t i = 0; i < keys_each; ++i) {
        const Key key = keys[random() % keys.size()];
        wanted.push_back({key, key});
      }
      filter.keys[mode].emplace(wanted);
    }
    return drawn;
  };
  const auto only = [](int mode, Key key) {
    Filter filter;
    filter.keys[mode] = {{key, key}};
    return std::vector{filter};
  };
  const std::vector<Key> destinations = reader.read_keys(flows::kDst);
  std::vector<Filter> by_traffic;
  for (int i = 0; i < 30; ++i) {
    const std::vector<PageEntry>& pages = reader.directory().pages;
    std::vector<tensor::Index> numbers;
    scan(reader, {pages[random() % pages.size()].range}, [&](const tensor::Block& block) {
      std::copy_n(block.index[flows::kDst].begin(), block.size, std::back_inserter(numbers));
    });
    by_traffic.push_back(only(flows::kDst, destinations[numbers[random() % numbers.size()]])[0]);
  }
  time("a random cell's destination", by_traffic);
  time("a source", draw(flows::kSrc, 500, 1));
  time("a destination", draw(flows::kDst, 500, 1));
  time("an absent destination", only(flows::kDst, flows::ipv4(0x80000000)));
  time("the busiest destination", only(flows::kDst, destinations[0]));
  time("10,000 destinations", draw(flows::kDst, 1, 10'000));
  time("a port", draw(flows::kPort, 100, 1));
}

void measure(const CellStore& store, const tensor::Runs& runs, const Policy& policy, int trials) {
  fmt::print("pages of {} cells, tiers that grow {} times\n", policy.page_cells,
             policy.tier_growth);
  const double cells = store.nonzeros();
  const os::ScratchFolder folder;
  const auto file = std::make_shared<CachedFile>(folder / "sealed");
  Identity identity;
  std::shared_ptr<const Reader> reader;
  CellStore filed = store;
  const double write = seconds_of([&] { identity = write_file(*file, store, {}, policy); });
  const double open = seconds_of([&] { reader = std::make_shared<Reader>(file, identity); });
  const double bind = seconds_of([&] { filed.seal(reader, 0); });
  const double check = seconds_of([&] { verify_checksums(*reader); });
  verify(*reader);
  report_size(reader->directory(), identity, cells);
  fmt::print("  heap, bytes a cell: {:.3f}\n", (filed.bytes() - filed.blank().bytes()) / cells);
  fmt::print("  ns a cell: write {:.0f}, verify {:.0f}; ms: open {:.2f}, bind {:.1f}\n",
             1e9 * write / cells, 1e9 * check / cells, 1e3 * open, 1e3 * bind);
  report_kernels({store.values(), store.labels(), runs}, filed.cells(), *file, trials);
  report_searches(*reader, *file, trials);
  std::fflush(stdout);
}

// What a file for each tile would cost, judged by the tile of middle size.
void measure_one_tile(CellStore store) {
  std::vector<tensor::Tile> tiles = store.tiles();
  std::ranges::sort(tiles, {}, &tensor::Tile::nonzeros);
  store.recut({&tiles[tiles.size() / 2].range, 1});
  const auto reader = written(store);
  const double cells = store.nonzeros();
  store.seal(reader, 0);
  fmt::print("one tile of {} cells; heap {:.2f} bytes a cell\n", cells,
             (store.bytes() - store.blank().bytes()) / cells);
  report_size(reader->directory(), reader->identity(), cells);
}

void run(const Options& options) {
  const CellStore store = load(options);
  const tensor::Runs runs = sealed_runs(store);
  double bytes = 0;
  for (const tensor::RunPointer& run : runs) bytes += run->bytes();
  fmt::print("{} cells and {} labels; sealed runs take {:.2f} bytes a cell\n", store.nonzeros(),
             store.label_count(), bytes / store.nonzeros());
  measure_one_tile(store);
  for (const size_t page_cells : options.page_cells) {
    for (const size_t tier_growth : options.tier_growth) {
      measure(store, runs, {page_cells, tier_growth}, options.trials);
    }
  }
}

}  // namespace
}  // namespace tidecp::sealed

int main(int argc, char** argv) {
  tidecp::sealed::Options options;
  CLI::App app("Measures a sealed file");
  app.add_option("--entries", options.entries, "Of the standard stream in an hour")
      ->check(CLI::Range(uint64_t{1'000'000}, uint64_t{10'000'000'000}));
  app.add_option("--nodes", options.nodes, "Keep the share of one of so many nodes")
      ->check(CLI::PositiveNumber);
  app.add_option("--csv", options.csv, "A batch of flows to use in place of the stream");
  app.add_option("--page-cells", options.page_cells, "Each is tried")
      ->check(CLI::Range(size_t{1}, tidecp::sealed::kMostPageCells));
  app.add_option("--tier-growth", options.tier_growth, "Each is tried")
      ->check(CLI::Range(2, 1'000'000));
  app.add_option("--trials", options.trials)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  tidecp::sealed::run(options);
}
