// The packed values inside stripes, checkpoints and the messages of a team.

#include "factors/rows.h"
#include "tensor/kernels/kernels.h"
#include "tensor/store/cell_store.h"
#include "testing/fuzz/scene.h"
#include "testing/fuzz/target.h"

namespace tidecp::fuzz {
namespace {

using tensor::Values;

constexpr Range kEverywhere{0, ~Position{0}};
constexpr std::array<size_t, 3> kSampleSizes{1, 30, 600};

template <class Make>
auto of_each_size(Make make) {
  return [make] {
    std::vector<Bytes> samples;
    samples.reserve(kSampleSizes.size());
    for (const size_t size : kSampleSizes) samples.push_back(make(sample_flows(size, size)));
    return samples;
  };
}

void run_kernels(const tensor::Cells& cells) {
  std::vector<tensor::Matrix> factors;
  factors.reserve(cells.modes());
  for (int mode = 0; mode < cells.modes(); ++mode)
    factors.emplace_back(cells.labels(mode).size(), 2);
  tensor::Matrix out;
  for (int mode = 0; mode < cells.modes(); ++mode) tensor::mttkrp(cells, factors, mode, out);
  tensor::inner_products(cells, factors);
}

void use_entries(BytesView bytes) {
  const auto entries = wire::decode<tensor::Entries>(bytes);
  check(wire::decode<tensor::Entries>(wire::encode(entries)) == entries, "entries round-trip");
  tensor::CellStore store(flows::kFlowModes, Values::kLog1p);
  store.apply(entries);
}

std::vector<Bytes> make_entries() {
  std::vector<Bytes> samples = of_each_size(wire::encode<tensor::Entries>)();
  samples.push_back(tensor::PackedEntries(sample_flows(8192, 0)).compressed());
  return samples;
}

void use_cells(BytesView bytes) {
  const auto cells = wire::decode<tensor::Cells>(bytes);
  run_kernels(cells);
  wire::encode(
      tensor::Cells::concat(std::array{cells, wire::decode<tensor::Cells>(bytes)}).merged());
}

void use_tile(BytesView bytes) {
  tensor::CellStore store(flows::kFlowModes, Values::kLog1p);
  store.adopt(std::array{tensor::CellStore::Part{kEverywhere, bytes}});
  store.apply(sample_flows(10, 0));
  store.compact(1'000'000);
  store.cuts(0, 2, tensor::Load::kStored);
  run_kernels(store.cells());
  store.encode(0);
}

Bytes make_tile(const tensor::Entries& entries) {
  tensor::CellStore store(entries.modes(), Values::kLog1p);
  store.apply(entries);
  return store.encode(0);
}

void use_rows(BytesView bytes) {
  const auto rows = wire::decode<factors::Rows>(bytes);
  for (int mode = 0; mode < rows.modes(); ++mode) {
    const factors::Table table = rows.all(mode);
    tensor::Matrix gathered;
    rows.gather(mode, table.keys, gathered);
    rows.page(mode, std::nullopt, 10);
    if (rows.width() > 0) rows.top(mode, 0, 3);
  }
  wire::encode(rows.with(rows.front(kEverywhere, 100).first));
}

factors::Table make_table(const tensor::Entries& entries) {
  factors::Table table{{}, tensor::Matrix(entries.size(), 3)};
  for (size_t i = 0; i < entries.size(); ++i) {
    table.keys.push_back({entries.keys[flows::kDst][i].high, i});
    table.values.row(i)[i % 3] = static_cast<float>(entries.counts[i] - 1);
  }
  return table;
}

Bytes make_rows(const tensor::Entries& entries) {
  const factors::Table table = make_table(entries);
  return wire::encode(factors::Rows(entries.modes(), 3).with(1, table.keys, table.values));
}

}  // namespace

Targets value_targets() {
  return {
      {"entries", use_entries, make_entries},
      {"cells", use_cells, of_each_size([](const tensor::Entries& entries) {
         return wire::encode(tensor::Cells::of(entries, Values::kLog1p));
       })},
      {"tile", use_tile, of_each_size(make_tile)},
      {"rows", use_rows, of_each_size(make_rows)},
      {"table", [](BytesView bytes) { wire::encode(wire::decode<factors::Table>(bytes)); },
       of_each_size(
           [](const tensor::Entries& entries) { return wire::encode(make_table(entries)); })},
  };
}

}  // namespace tidecp::fuzz
