#include "findings/survey.h"

#include <ranges>

#include "base/parallel.h"
#include "findings/caller_counter.h"
#include "findings/policy.h"
#include "findings/scans.h"
#include "findings/source_counter.h"
#include "tensor/block_kernels.h"
#include "tensor/run_builder.h"

namespace tidecp::findings {
namespace {

using flows::kDst;
using flows::kSrc;
using tensor::Index;

// What some tiles tell the root. The reports of disjoint tiles add up.
struct Report {
  std::vector<Finding> scans;           // Of sources that lie in one tile.
  std::map<Key, SourceCounts> sources;  // Those that the root must judge.
  std::map<Key, TargetCounts> targets;

  void add_source(const tensor::Tile& tile, Key source, SourceCounts counts) {
    if (counts.abandoned || is_split(tile, source)) return sources[source].add(counts);
    std::ranges::move(find_scans(source, counts), std::back_inserter(scans));
  }

  void add(Report other) {
    std::ranges::move(other.scans, std::back_inserter(scans));
    for (const auto& [source, counts] : other.sources) sources[source].add(counts);
    for (const auto& [destination, counts] : other.targets) targets[destination].add(counts);
    if (scans.size() <= kPolicy.most_current) return;
    std::ranges::stable_sort(scans, std::greater(), &Finding::score);
    scans.resize(kPolicy.most_current);
  }
};

// The sum of every member's reports, on the root.
Report sum(Team& team, std::vector<Report> reports) {
  Report mine;
  for (Report& report : reports) mine.add(std::move(report));
  const Bytes all = team.reduce(wire::encode(mine), [](BytesView earlier, BytesView later) {
    auto report = wire::decode<Report>(earlier);
    report.add(wire::decode<Report>(later));
    return wire::encode(report);
  });
  return team.is_root() ? wire::decode<Report>(all) : Report();
}

size_t share_of(const Team& team, size_t most) { return std::max<size_t>(most / team.size(), 16); }

// Queues the sources that are not waiting yet, and takes the first `most`. The others get a turn
// in later surveys.
std::vector<Key> take_turn(std::vector<Key>& waiting, std::span<const Key> tripped, size_t most) {
  const absl::flat_hash_set<Key> known(waiting.begin(), waiting.end());
  for (const Key source : tripped) {
    if (waiting.size() < kPolicy.most_waiting && !known.contains(source)) waiting.push_back(source);
  }
  const auto end = waiting.begin() + static_cast<ptrdiff_t>(std::min(most, waiting.size()));
  std::vector<Key> turn(waiting.begin(), end);
  waiting.erase(waiting.begin(), end);
  return turn;
}

// On every member, ascending: the root's `listed`, and about `most` of all members' `suspects`, the
// first of each.
std::vector<Key> pooled(Team& team, std::vector<Key> suspects, size_t most, std::set<Key> listed) {
  suspects.resize(std::min(suspects.size(), share_of(team, most)));
  for (const auto& keys : team.gather(suspects)) listed.insert(keys.begin(), keys.end());
  return team.agree(std::vector(listed.begin(), listed.end()));
}

// The sources of the scans that the book lists, or the destinations of its beacons.
std::set<Key> listed_hosts(const Book& book, bool beacons) {
  std::set<Key> hosts;
  for (const Book::Revision& it : book.revisions) {
    if (it.until == Book::kStill && (it.finding->kind == Kind::kBeacon) == beacons) {
      hosts.insert(std::get<1>(it.finding->subject()));
    }
  }
  return hosts;
}

SourceCounts count_quickly(const tensor::Runs& runs, Index source, SourceCounter& counter) {
  uint64_t cells = 0;
  for_each_fibre(runs, source, [&](const Fibre& fibre) {
    counter.add(fibre);
    cells += fibre.cells.size();
    return cells <= kPolicy.most_quickly_counted_cells;
  });
  if (cells <= kPolicy.most_quickly_counted_cells) return counter.finish();
  counter.abandon();
  return {.abandoned = true};
}

void count_sources(const tensor::CellStore& store, std::span<const Key> sources, Crowds& crowds,
                   const tensor::LabelSet& popular, std::span<Report> by_tile) {
  if (sources.empty()) return;
  const std::vector<Index> indexes = store.indexes_of(kSrc, sources);
  const std::vector<tensor::Labels> labels = store.labels();
  crowds.update(labels[kDst]);
  parallel_for(store.tiles().size(), [&](size_t i, int /*slot*/) {
    const tensor::Tile& tile = store.tiles()[i];
    std::optional<SourceCounter> counter;
    for (size_t s = 0; s < sources.size(); ++s) {
      const Range slice = slice_of(sources[s]);
      if (indexes[s] == tensor::Dictionary::kAbsent || slice.last < tile.range.first ||
          slice.first > tile.range.last) {
        continue;
      }
      if (!counter)
        counter.emplace(tile, labels, kPolicy.most_quickly_counted_cells, crowds, popular);
      by_tile[i].add_source(tile, sources[s], count_quickly(tile.runs(), indexes[s], *counter));
    }
  });
}

// Most destinations prove popular within the first tiles, and later tiles then pass over them.
void in_waves(size_t tiles, tensor::LabelSet& popular, const CallerCounter& callers,
              absl::FunctionRef<void(size_t tile)> count) {
  for (size_t first = 0, end = 0; first < tiles; first = end) {
    end = std::min(std::max(2 * first, tiles / 8 + 1), tiles);
    parallel_for(end - first, [&](size_t i, int /*slot*/) { count(first + i); });
    callers.mark_popular(popular);
  }
}

void count_everything(const tensor::CellStore& store, std::span<const tensor::Labels> labels,
                      const Crowds& crowds, tensor::LabelSet& popular, CallerCounter& callers,
                      std::span<Report> by_tile) {
  // Popularity is learnt anew. The first tiles would know none, so scans are judged by the old.
  const tensor::LabelSet were_popular = popular;
  std::ranges::fill(popular.words, 0);
  in_waves(store.tiles().size(), popular, callers, [&](size_t i) {
    const tensor::Tile& tile = store.tiles()[i];
    SourceCounter counter(tile, labels, tile.nonzeros(), crowds, were_popular);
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

Surveyed judge(const Report& report, Scope scope, uint64_t bin_seconds) {
  std::vector<Finding> found = report.scans;
  for (const auto& [source, counts] : report.sources) {
    if (counts.abandoned) {
      std::erase(*scope.sources, source);
    } else {
      std::ranges::move(find_scans(source, counts), std::back_inserter(found));
    }
  }
  for (const auto& [destination, counts] : report.targets) {
    if (counts.passed_over && !scope.is_full()) {
      scope.passed_over.push_back(destination);
    } else {
      std::ranges::move(find_beacons(destination, counts, bin_seconds), std::back_inserter(found));
    }
  }
  return {std::move(found), std::move(scope)};
}

}  // namespace

Surveyed Surveyor::survey(Team& team, Depth depth, const tensor::CellStore& store,
                          const tensor::Cells& changes, const Book& book) {
  std::vector<Key> tripped = take_turn(waiting_, tripwire_.watch(changes, store.nonzeros()),
                                       share_of(team, kPolicy.most_tripped));
  if (depth == Depth::kFull) waiting_.clear();
  std::vector<Report> reports(store.tiles().size() + 1);
  const std::vector<tensor::Labels> labels = store.labels();
  if (!labels[kDst].agrees_with(destinations_)) popular_ = {};
  destinations_ = labels[kDst];
  popular_.words.resize(destinations_.size() / 32 + 1);
  Scope scope{.beacons = depth != Depth::kQuick};
  if (depth != Depth::kFull) {
    // All members count each suspect, since any may hold a part of it.
    scope.sources = pooled(team, std::move(tripped), kPolicy.most_tripped,
                           scope.beacons ? listed_hosts(book, false) : std::set<Key>());
    count_sources(store, *scope.sources, tripwire_.crowds(), popular_, reports);
  }
  if (scope.beacons) {
    CallerCounter callers(store, labels, bin_seconds_);
    if (depth == Depth::kFull) {
      tripwire_.crowds().update(destinations_);
      count_everything(store, labels, tripwire_.crowds(), popular_, callers, reports);
    } else {
      count_callers(store, popular_, callers);
    }
    const std::vector<Key> targets =
        pooled(team, callers.suspects(), 4 * kPolicy.most_current, listed_hosts(book, true));
    reports.back().targets = callers.count(targets, popular_);
  }

  const Report all = sum(team, std::move(reports));
  std::vector<Key> too_large;
  for (const auto& [source, counts] : all.sources) {
    if (counts.abandoned) too_large.push_back(source);
  }
  tripwire_.ignore(team.agree(too_large));
  return judge(all, std::move(scope), bin_seconds_);
}

}  // namespace tidecp::findings
