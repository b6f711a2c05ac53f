// Compares layouts for a file of sealed cells: their sizes, their indexes, and an MTTKRP on each.
// It keeps everything in memory, and leaves out checksums and reads.

#include <CLI/CLI.hpp>
#include <fstream>
#include <numeric>

#include "base/malloc_conf.h"
#include "flows/batch.h"
#include "tensor/adder.h"
#include "tensor/cell_store.h"
#include "tensor/loops.h"
#include "tensor/run_builder.h"
#include "tools/generator/stream.h"

namespace tidecp::tensor {
namespace {

constexpr size_t kRank = 32;

struct Cell {
  Position position;
  std::array<Index, 5> column;  // The four modes, and the count.
};

struct Layout {
  const char* name;
  size_t page_cells;
  int lead;           // The mode by which a page is sorted first. -1 keeps the order of position.
  bool common_first;  // Destinations are numbered by frequency, and not by key.
};

double least_seconds(absl::FunctionRef<void()> work) {
  const auto now = [] {
    timespec time;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec + 1e-9 * time.tv_nsec;
  };
  double least = HUGE_VAL;
  for (int trial = 0; trial < 3; ++trial) {
    const double start = now();
    work();
    least = std::min(least, now() - start);
  }
  return least;
}

Coding encode_best(std::span<const Index> numbers, uint8_t* packed) {
  const size_t steps = encode_numbers(numbers, Style::kSteps, packed).bytes(numbers.size());
  const Coding patched = encode_numbers(numbers, Style::kPatched, packed);
  return patched.bytes(numbers.size()) <= steps ? patched
                                                : encode_numbers(numbers, Style::kSteps, packed);
}

size_t packed_size(std::span<const Index> numbers) {
  std::array<uint8_t, kMostColumnBytes> room;
  size_t bytes = 0;
  for (size_t i = 0; i < numbers.size(); i += kBlockCells) {
    const auto block = slice(numbers, i, kBlockCells);
    bytes += 5 + encode_best(block, room.data()).bytes(block.size());
  }
  return bytes;
}

std::vector<Matrix> make_factors(std::array<size_t, 4> rows) {
  std::vector<Matrix> factors;
  for (const size_t count : rows) {
    Matrix& factor = factors.emplace_back(count, kRank);
    std::fill_n(factor.data(), count * kRank, 0.5F);
  }
  return factors;
}

// Prints the time of a cell in the MTTKRP of each of the first three modes.
void time_mttkrp(const char* name, size_t cells, std::array<size_t, 4> rows, bool swapped,
                 absl::FunctionRef<void(Adder&)> feed) {
  if (swapped) std::swap(rows[0], rows[1]);
  const std::vector<Matrix> factors = make_factors(rows);
  Operands operands{.modes = 4, .stride = kRank};
  for (int mode = 0; mode < 4; ++mode) operands.rows[mode] = factors[mode].data();
  fmt::print(" | {}", name);
  for (int wanted = 0; wanted < 3; ++wanted) {
    const int mode = swapped && wanted < 2 ? 1 - wanted : wanted;
    Matrix out(rows[mode], kRank);
    fmt::print(" {:.1f}", 1e9 / cells * least_seconds([&] {
                            Adder adder(operands, mode, out.data());
                            feed(adder);
                            adder.finish();
                          }));
  }
}

class Trial {
 public:
  Trial(std::vector<Cell> cells, const std::vector<Labels>& labels, Layout layout)
      : cells_(std::move(cells)), labels_(labels), layout_(layout) {
    for (int mode = 0; mode < 4; ++mode) number(mode);
    for (size_t first = 0; first < cells_.size(); first += layout.page_cells) {
      add_page(slice(cells_, first, layout.page_cells));
    }
    packed_.resize(packed_.size() + kPackingSlack);
  }

  void report(bool timed) const {
    const double size = cells_.size();
    fmt::print("{:<12} {:>7}: bits src {:.1f} dst {:.1f} port {:.1f} time {:.1f} count {:.1f}",
               layout_.name, layout_.page_cells, bits_[0] / size, bits_[1] / size, bits_[2] / size,
               bits_[3] / size, bits_[4] / size);
    fmt::print(" | index dst {:.1f} port {:.1f}", index_bits(1) / size, index_bits(2) / size);
    if (timed) {
      std::array<size_t, 4> node, file;
      for (int m = 0; m < 4; ++m) node[m] = labels_[m].size(), file[m] = rows_[m].size();
      time_mttkrp("mapped", size, node, layout_.lead == 1, [&](Adder& to) { feed(to, true); });
      time_mttkrp("own rows", size, file, layout_.lead == 1, [&](Adder& to) { feed(to, false); });
    }
    fmt::print("\n");
    std::fflush(stdout);
  }

  // What it costs a pass to copy the rows into the file's order, or to look its keys up again.
  void report_labels() const {
    const Matrix all(labels_[1].size(), kRank);
    Matrix own(rows_[1].size(), kRank);
    const double copy = least_seconds([&] {
      for (size_t i = 0; i < rows_[1].size(); ++i) {
        std::ranges::copy(all.row(rows_[1][i]), own.row(i).begin());
      }
    });
    Dictionary dictionary;
    dictionary.add(labels_[1].to_vector());
    std::vector<Key> keys(rows_[1].size());
    labels_[1].gather(rows_[1], keys.data());
    std::vector<Index> found(keys.size());
    const double find = least_seconds([&] { dictionary.find(keys, found); });
    fmt::print("{} cells, labels {} {} {} {}; ns a label: copy a row {:.1f}, find a key {:.1f}\n",
               cells_.size(), rows_[0].size(), rows_[1].size(), rows_[2].size(), rows_[3].size(),
               1e9 * copy / keys.size(), 1e9 * find / keys.size());
  }

 private:
  void number(int mode) {
    const Labels& keys = labels_[mode];
    std::vector<size_t> uses(keys.size());
    for (const Cell& cell : cells_) ++uses[cell.column[mode]];
    std::vector<Index>& rows = rows_[mode];
    for (Index i = 0; i < keys.size(); ++i) {
      if (uses[i] > 0) rows.push_back(i);
    }
    std::ranges::sort(rows, {}, [&](Index i) { return keys[i]; });
    if (mode == 0) std::ranges::sort(rows, {}, [&](Index i) { return hash(keys[i]); });
    if (mode > 0 && layout_.common_first) {
      std::ranges::stable_sort(rows, std::greater(),
                               [&](Index i) { return std::bit_width(uses[i]); });
    }
    std::vector<Index> numbers(keys.size());
    for (Index i = 0; i < rows.size(); ++i) numbers[rows[i]] = i;
    for (Cell& cell : cells_) cell.column[mode] = numbers[cell.column[mode]];
  }

  void add_page(std::span<Cell> page) {
    if (layout_.lead >= 0) {
      std::ranges::sort(page, {}, [&](const Cell& cell) {
        const auto& at = cell.column;
        return std::pair(uint64_t{at[layout_.lead]} << 32 | at[1 - layout_.lead],
                         uint64_t{at[2]} << 32 | at[3]);
      });
    }
    for (size_t first = 0; first < page.size(); first += kBlockCells) {
      const auto block = slice(page, first, kBlockCells);
      for (int k = 0; k < 5; ++k) {
        std::array<Index, kBlockCells> numbers;
        for (size_t i = 0; i < block.size(); ++i) numbers[i] = block[i].column[k];
        const size_t at = packed_.size();
        packed_.resize(at + kMostColumnBytes);
        const Coding coding = encode_best(slice(numbers, 0, block.size()), &packed_[at + 8]);
        std::memcpy(&packed_[at], &coding, 8);
        packed_.resize(at + 8 + coding.bytes(block.size()));
        bits_[k] += 8 * (packed_.size() - at);
      }
    }
  }

  // Of each label's list of pages.
  size_t index_bits(int mode) const {
    std::vector<std::vector<Index>> pages(rows_[mode].size());
    for (size_t i = 0; i < cells_.size(); ++i) {
      auto& list = pages[cells_[i].column[mode]];
      const Index page = i / layout_.page_cells;
      if (list.empty() || list.back() != page) list.push_back(page);
    }
    std::vector<Index> steps, sizes;
    for (const auto& list : pages) {
      sizes.push_back(list.size());
      for (size_t i = 0; i < list.size(); ++i) steps.push_back(list[i] - (i ? list[i - 1] + 1 : 0));
    }
    return 8 * (packed_size(steps) + packed_size(sizes));
  }

  void feed(Adder& adder, bool mapped) const {
    const uint8_t* next = packed_.data();
    Block block;
    alignas(64) std::array<uint32_t, kBlockCells> counts;
    for (size_t first = 0; first < cells_.size(); first += kBlockCells) {
      block.size = std::min(kBlockCells, cells_.size() - first);
      for (int line = 0; line < 8; ++line) __builtin_prefetch(next + 1536 + 64 * line);
      for (int k = 0; k < 5; ++k) {
        Column column{.packed = next + 8, .size = block.size};
        std::memcpy(&column.coding, next, 8);
        next += 8 + column.coding.bytes(block.size);
        Index* out =
            k == 4 ? counts.data() : block.index[layout_.lead == 1 && k < 2 ? 1 - k : k].data();
        column.numbers(out);
        if (!mapped || k == 4) continue;
        const Index* rows = rows_[k].data();
        if (column.coding.width == 0) {
          std::fill_n(out, kBlockCells, rows[out[0]]);
          continue;
        }
#pragma clang loop vectorize(disable) unroll_count(8)
        for (size_t i = 0; i < block.size; ++i) out[i] = rows[out[i]];
      }
      block.value.fill(0);
      add_values(block, counts, 1, ValueTable::of(Values::kLog1p));
      adder.add(block);
    }
  }

  std::vector<Cell> cells_;
  std::vector<Labels> labels_;
  Layout layout_;
  std::array<std::vector<Index>, 4> rows_;  // The node's index for each of the file's numbers.
  Buffer<uint8_t> packed_;
  std::array<size_t, 5> bits_{};
};

void compare(const CellStore& store, bool timed) {
  const std::vector<Labels> labels = store.labels();
  std::vector<Cell> cells;
  Runs runs;
  size_t bytes = 0;
  for (const Tile& tile : store.tiles()) {
    if (tile.nonzeros() == 0) continue;
    const Cells merged = Cells(store.values(), labels, tile.runs()).merged();
    runs.push_back(
        rewrite(*merged.runs()[0], {4, store.values(), Run::Role::kSealed}, [&](Piece& p) {
          cells.push_back(
              {position_of(p.cell, labels, Atom::kFibre),
               {p.cell[0], p.cell[1], p.cell[2], p.cell[3], static_cast<Index>(p.after)}});
          return true;
        }));
    bytes += runs.back()->bytes();
  }
  std::ranges::sort(cells, {}, &Cell::position);
  Trial(cells, labels, {"", 4096, -1, false}).report_labels();
  Trial({cells.begin(), cells.begin() + cells.size() / 32}, labels, {"", 4096, -1, false})
      .report_labels();
  for (const Layout layout : std::initializer_list<Layout>{{"position", 4096, -1, false},
                                                           {"src,key", 4096, 0, false},
                                                           {"src,common", 4096, 0, true},
                                                           {"src,common", 65536, 0, true},
                                                           {"dst,key", 65536, 1, false},
                                                           {"dst,common", 65536, 1, true},
                                                           {"dst,key", 1 << 19, 1, false},
                                                           {"dst,common", 1 << 19, 1, true}}) {
    const Trial trial(cells, labels, layout);
    fmt::print("run {:.1f} bits", 8.0 * bytes / cells.size());
    time_mttkrp("run", cells.size(),
                {labels[0].size(), labels[1].size(), labels[2].size(), labels[3].size()}, false,
                [&](Adder& adder) {
                  Block block;
                  for (const RunPointer& run : runs) {
                    for (size_t i = 0; i < run->blocks(); ++i) {
                      run->read_ahead(i);
                      run->decode(i, block);
                      adder.add(block);
                    }
                  }
                });
    fmt::print("\n");
    trial.report(timed);
  }
}

}  // namespace
}  // namespace tidecp::tensor

int main(int argc, char** argv) {
  using namespace tidecp;
  uint64_t entries = 60'000'000;
  uint64_t nodes = 1;
  std::string csv;
  CLI::App app("Compares layouts for a file of sealed cells");
  app.add_option("--entries", entries, "Of the standard stream in an hour");
  app.add_option("--nodes", nodes, "Keep the share of one of so many nodes");
  app.add_option("--csv", csv, "A batch of flows to use instead");
  CLI11_PARSE(app, argc, argv);

  tensor::CellStore store(4, tensor::Values::kLog1p);
  std::vector<Range> ranges;
  const Position tile = ~Position{0} / 32 / nodes;
  for (size_t i = 0; i < 32; ++i) ranges.push_back({i * nodes * tile, (i * nodes + 1) * tile - 1});
  if (csv.empty()) {
    store.recut(ranges);
    const generator::Stream stream({.entries = 3 * entries, .batch_entries = 500'000, .hours = 3});
    const Key hour{0, generator::kStartSeconds + 3600};
    for (uint64_t i = stream.batches() / 3; i < 2 * stream.batches() / 3; ++i) {
      tensor::Entries batch = stream.batch(i);
      batch.keep_times(hour, hour);
      store.apply(
          batch.scatter(1, Atom::kFibre, [&](Position at) { return at / tile % nodes; })[0]);
      store.compact(5'000'000 / nodes);
    }
  } else {
    std::ifstream in(csv);
    store.apply(flows::decode_csv(flows::Schema::flows(3600), store.values(),
                                  Bytes(std::istreambuf_iterator(in), {})));
  }
  tensor::compare(store, csv.empty());
}
