#include "findings/deep_survey.h"

#include "base/parallel.h"
#include "findings/caller_counter.h"
#include "findings/policy.h"
#include "findings/source_counter.h"
#include "tensor/block_kernels.h"
#include "tensor/run_builder.h"

namespace tidecp::findings {
namespace {

using flows::kDst;
using flows::kSrc;
using tensor::Index;

// Most destinations prove popular within the first tiles, and later tiles then pass over them.
void in_waves(size_t tiles, tensor::LabelSet& popular, const CallerCounter& callers,
              absl::FunctionRef<void(size_t tile)> count) {
  for (size_t first = 0, end = 0; first < tiles; first = end) {
    end = std::min(std::max(2 * first, tiles / 8 + 1), tiles);
    parallel_for(end - first, [&](size_t i, int /*slot*/) { count(first + i); });
    callers.mark_popular(popular);
  }
}

std::vector<Report> count_everything(const tensor::CellStore& store,
                                     std::span<const tensor::Labels> labels,
                                     tensor::LabelSet& popular, CallerCounter& callers) {
  Crowds crowds;
  crowds.update(labels[kDst]);
  BusyHosts busy;
  busy.update(store, {});
  std::vector<Report> by_tile(store.tiles().size());
  in_waves(store.tiles().size(), popular, callers, [&](size_t i) {
    const tensor::Tile& tile = store.tiles()[i];
    SourceCounter counter(tile, labels, tile.nonzeros(), crowds, busy);
    std::optional<Index> source;
    const auto finish = [&] {
      if (source) by_tile[i].add_source(tile, labels[kSrc][*source], counter.finish());
    };
    for_each_fibre(tile.runs(), std::nullopt, [&](const Fibre& fibre) {
      if (fibre.src != source) finish();
      source = fibre.src;
      counter.add(fibre);
      if (!popular.contains(fibre.dst) || fibre.cells.size() >= kPolicy.popular_target_bins)
        callers.add(i, fibre);
      return true;
    });
    finish();
  });
  return by_tile;
}

// Null if nothing is left. Most blocks are left after a look at one column.
tensor::RunPointer without(const tensor::Run& run, const tensor::LabelSet& destinations) {
  tensor::RunBuilder builder(run.kind().as(tensor::Run::Role::kPassing, 0), 0);
  tensor::Block block{};
  tensor::Run::Pieces pieces;
  for (size_t b = 0; b < run.blocks(); ++b) {
    run.read_ahead(b);
    block.size = run.block_size(b);
    run.decode(b, kDst, block.index[kDst]);
    const tensor::Marks passed = tensor::cells_in(block, kDst, destinations.words.data());
    tensor::Marks kept = tensor::Marks::first(block.size);
    for (size_t word = 0; word < kept.words.size(); ++word) kept.words[word] &= ~passed.words[word];
    if (kept.empty()) continue;
    run.decode_indexes(b, block);
    run.decode_counts(b, kept, pieces);
    kept.for_each([&](size_t i) {
      pieces[i].cell = {};
      for (int mode = 0; mode < flows::kFlowModes; ++mode)
        pieces[i].cell[mode] = block.index[mode][i];
      builder.add(pieces[i]);
    });
  }
  return builder.finish();
}

void count_callers(const tensor::CellStore& store, tensor::LabelSet& popular,
                   CallerCounter& callers) {
  in_waves(store.tiles().size(), popular, callers, [&](size_t i) {
    tensor::Runs runs = store.tiles()[i].runs();
    for (tensor::RunPointer& run : runs) run = without(*run, popular);
    std::erase(runs, nullptr);
    for_each_fibre(runs, std::nullopt, [&](const Fibre& fibre) {
      callers.add(i, fibre);
      return true;
    });
  });
}

// The suspects go to the root in turns, so that no message is large.
void add_beacons(Team& team, const CallerCounter& callers, const tensor::LabelSet& popular,
                 std::set<Key> listed, uint64_t bin_seconds, Surveyed& surveyed) {
  std::vector<Key> waiting = callers.suspects();
  for (bool is_last = false; !is_last;) {
    const Turn turn = take_turn(team, waiting, kPolicy.most_targets, std::exchange(listed, {}));
    is_last = turn.is_last;
    std::erase_if(waiting, [&](Key it) { return std::ranges::binary_search(turn.hosts, it); });
    const Report all = sum(team, {{.targets = callers.count(turn.hosts, popular)}});
    for (const auto& [destination, counts] : all.targets) {
      if (counts.passed_over && !surveyed.scope.is_full()) {
        surveyed.scope.passed_over.push_back(destination);
      } else {
        std::ranges::move(find_beacons(destination, counts, bin_seconds),
                          std::back_inserter(surveyed.findings));
      }
    }
  }
  std::ranges::sort(surveyed.scope.passed_over);
}

}  // namespace

Surveyed DeepSurveyor::survey(Team& team, Depth depth, const tensor::CellStore& store,
                              const Book& book) {
  const std::vector<tensor::Labels> labels = store.labels();
  // A full survey learns anew which destinations are popular.
  if (depth == Depth::kFull || !labels[kDst].agrees_with(destinations_)) popular_ = {};
  destinations_ = labels[kDst];
  popular_.words.resize(destinations_.size() / 32 + 1);
  CallerCounter callers(store, labels, bin_seconds_);
  Surveyed surveyed;
  if (depth == Depth::kFull) {
    surveyed.findings = sum(team, count_everything(store, labels, popular_, callers)).all_scans();
  } else {
    surveyed.scope.sources.emplace();
    count_callers(store, popular_, callers);
  }
  add_beacons(team, callers, popular_, listed_hosts(book, true), bin_seconds_, surveyed);
  drop_sweeps(surveyed.findings, book);
  return surveyed;
}

}  // namespace tidecp::findings
