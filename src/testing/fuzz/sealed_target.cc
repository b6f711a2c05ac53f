// A sealed file, and a pack of the history, read in every way.

#include "history/pack.h"
#include "sealed/search.h"
#include "sealed/test_files.h"
#include "sealed/verify.h"
#include "tensor/kernels/kernels.h"
#include "testing/fuzz/target.h"

namespace tidecp::fuzz {
namespace {

void use_in_store(const std::shared_ptr<const sealed::Reader>& reader, Range range) {
  constexpr size_t kRank = 2;
  const sealed::Summary& summary = reader->summary();
  tensor::CellStore store(summary.modes, summary.values, summary.atom);
  tensor::CellStore(summary.modes, summary.values, summary.atom)
      .read_in(reader, {&range, 1}, {}, 0);
  store.attach(reader, {&range, 1}, {}, 0);
  tensor::Entries late(summary.modes);
  for (uint64_t i = 0; i < 4; ++i) {
    std::vector<Key> cell(summary.modes);
    cell[0] = cell[1] = {0, i};
    late.append(cell, 1);
  }
  store.apply(late, 1);
  store.keep_times({.last = {0, 0}});
  store.shed_all_dead_labels();
  std::vector<tensor::Matrix> factors;
  for (const tensor::Labels& labels : store.labels()) factors.emplace_back(labels.size(), kRank);
  tensor::Matrix out;
  tensor::mttkrp(store.cells(), factors, 1, out);
  store.find({}, 4);
}

// A node verifies a file only now and then, so every other use must be safe without that.
void read_sealed_file(BytesView bytes) {
  const auto file = std::make_shared<sealed::MemoryFile>(Bytes(bytes));
  const auto reader = std::make_shared<const sealed::Reader>(file, sealed::identify(*file));
  const Range range{Position{1} << 62, Position{3} << 62};
  sealed::Filter filter{range};
  filter.keys[1] = {{Key{0, 3}, Key{0, 9}}};
  filter.keys[2] = {{Key{}, Key{0, 1}}};
  sealed::search(*reader, filter, [](const tensor::Entries& cells) { return !cells.empty(); });
  sealed::totals_in(*reader, range);
  use_in_store(reader, range);
  sealed::verify(*reader);
}

std::vector<Bytes> sample_sealed_files() {
  std::vector<Bytes> files;
  for (int modes = kMinModes; modes <= kMaxModes; ++modes) {
    tensor::Entries entries(modes);
    for (uint64_t i = 0; i < 200; ++i) {
      std::vector<Key> cell(modes, Key{0, i % (modes - 1) / 3});
      cell[0] = {0, i % 11};
      cell[1] = {i % 50 == 0 ? i : 0, i % 7 == 0 ? i : i % 13};
      entries.append(cell, i == 0 && modes == kMinModes ? 0.5 : 1 + i % 3 + (i % 40 == 0) * 900);
    }
    tensor::CellStore store(modes, static_cast<tensor::Values>(modes % 3));
    store.apply(entries);
    for (const size_t page_cells : {40, 400}) {
      files.push_back(sealed::Sample(store, {page_cells, 2, 30}).file->bytes);
    }
  }
  return files;
}

// The first byte stands for the ledger, which says how long the contents are.
void read_pack(BytesView bytes) {
  wire::Reader reader(bytes);
  ledger::Pack pack{.times = {.last = {0, 1}}, .contents_bytes = reader.get<uint8_t>()};
  const BytesView object = reader.rest();
  pack.extent.bytes = object.size();
  const auto open = [&](fragments::Extent extent) -> std::shared_ptr<File> {
    check(extent.offset <= object.size() && extent.bytes <= object.size() - extent.offset,
          "a read stays within its object");
    return std::make_shared<sealed::MemoryFile>(Bytes(object.substr(extent.offset, extent.bytes)));
  };
  const history::Contents contents = history::read_contents(open, pack);
  history::read_models(open, pack, contents);
  history::files_for(open, pack, contents, {.keys = {flows::KeyRanges{{{0, 1}, {0, 3}}}}});
  for (const history::Contents::Entry& file : contents.files) {
    sealed::search(*history::open_file(open, pack, file), {},
                   [](const tensor::Entries& cells) { return !cells.empty(); });
  }
}

std::vector<Bytes> sample_packs() {
  const history::KeptModel::Component component{7, 2.5, {{{{0, 1}, 0.5F}}, {}, {{{0, 80}, 1}}}};
  const history::KeptModel model{0.4, {component, component}, {{{0, 0}, {1, 0}}, {{0, 2}, {1, 1}}}};
  Bytes rest = wire::encode(std::vector{model});
  history::Contents contents{{{{0, 0}, 200}}, {0, static_cast<uint32_t>(rest.size())}};
  std::vector<Bytes> packs;
  const std::vector<Bytes> files = sample_sealed_files();
  for (const Bytes& bytes : std::span(files).subspan(2, 2)) {
    sealed::MemoryFile file(bytes);
    contents.files.push_back({rest.size(), sealed::identify(file)});
    rest += bytes;
    if (!packs.empty()) {
      SoloTeam team(0);
      contents.index = {.rows = 2, .slices = {rest.size()}};
      rest += history::make_slice(team, contents.index, std::vector(2, Bytes(64, 'x')));
    }
    const Bytes encoded = contents.encode();
    packs.push_back(wire::encode(static_cast<uint8_t>(encoded.size())));
    packs.back().append(encoded).append(rest);
  }
  return packs;
}

}  // namespace

Targets sealed_targets() {
  return {{"sealed_file", read_sealed_file, sample_sealed_files},
          {"history_pack", read_pack, sample_packs}};
}

}  // namespace tidecp::fuzz
