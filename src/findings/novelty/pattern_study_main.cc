// Searches a generated stream for patterns after each hour, on a team of threads. It prints the
// processor time, and where each planted attack of the last day ranks.
//
//     pattern_study [ENTRIES [HOURS [WORKERS [SEED [SCENARIO [PRINTED]]]]]]

#include <fmt/format.h>

#include <barrier>
#include <ctime>
#include <set>

#include "base/malloc_conf.h"
#include "findings/novelty/detector.h"
#include "findings/patterns/ranking.h"
#include "flows/schema.h"
#include "sealed/test_files.h"
#include "tools/generator/stream.h"
#include "tools/study/thread_team.h"

namespace tidecp::patterns {
namespace {

constexpr uint64_t kTilesOfWorker = 32;
constexpr uint64_t kHour = 3600;
constexpr uint64_t kDay = 24;

struct Attack {
  explicit Attack(const generator::Campaign& it)
      : name(fmt::format("{} {}", kind_name(it.kind), it.name)),
        first(generator::kStartSeconds + kHour * it.first_bin),
        end(generator::kStartSeconds + kHour * it.end_bin) {
    for (uint64_t i = 0; i < it.sources.count; ++i) labels[0].insert(it.sources[i]);
    for (uint64_t i = 0; i < it.destinations.count; ++i) labels[1].insert(it.destinations[i]);
    for (const uint16_t port : it.ports) labels[2].insert({0, port});
  }

  // Whether over half of the block's weight lies in its labels and hours.
  bool owns(const Block& block) const {
    const auto share_of = [](const auto& items, auto weight_of, auto is_own) {
      double own = 0;
      double all = 0;
      for (const auto& it : items) {
        all += weight_of(it);
        own += is_own(it) ? weight_of(it) : 0;
      }
      return own / all;
    };
    double share = share_of(
        block.periods, [](auto& it) { return it.second.weight; },
        [&](auto& it) { return first <= it.first && it.first < end; });
    for (int mode = 0; mode < kLabelModes && share > 0.5; ++mode) {
      share *= share_of(
          block.factors.at(mode).loadings, [](auto& it) { return it.weight; },
          [&](auto& it) { return labels.at(mode).contains(it.label); });
    }
    return share > 0.5;
  }

  std::string name;
  uint64_t first;
  uint64_t end;
  std::array<std::set<Key>, kLabelModes> labels;
  size_t place = SIZE_MAX;  // Of its best pattern.
};

std::vector<Attack> attacks_of(const generator::Stream& stream) {
  std::vector<Attack> attacks;
  for (const generator::Campaign& it : stream.campaigns()) {
    using enum generator::Kind;
    const bool is_harmless =
        it.kind == kService || it.kind == kPoller || it.kind == kNovelty || !is_planted(it.kind);
    if (!is_harmless && it.first_bin + kDay >= stream.spec().hours) attacks.emplace_back(it);
  }
  return attacks;
}

void report(const generator::Stream& stream, const Detector::Result& listed, size_t printed) {
  std::vector<Attack> attacks = attacks_of(stream);
  std::vector<Block> blocks;
  std::vector<Merit> merits;
  for (const Shared<Pattern>& it : listed.patterns)
    merits.push_back(
        Merit::of(it->id, blocks.emplace_back(it->whole()), listed.progress.newest(), kHour));
  for (size_t place = 0; const auto [index, score] : rank(merits)) {
    const Block& block = blocks[index];
    std::string owner;
    for (Attack& it : attacks) {
      if (!it.owns(block)) continue;
      it.place = std::min(it.place, place);
      owner = it.name;
    }
    if (place++ >= printed) continue;
    const auto first = [&](int mode) { return block.factors.at(mode).span.first; };
    fmt::print("{:4} {:.3f} {:6.0f} nats, {} x {} x {} x {}, {} flows, anchor {}, {} {} {} {}\n",
               place, score, merits[index].surprise, block.label_count(0), block.label_count(1),
               block.label_count(2), block.periods.size(), block.flows,
               static_cast<int>(block.anchors.begin()->first.kind), flows::format_address(first(0)),
               flows::format_address(first(1)), first(2).low, owner);
  }
  std::map<std::string, std::string> places;
  for (const Attack& it : attacks)
    places[it.name] += it.place == SIZE_MAX ? " -" : fmt::format(" {}", it.place + 1);
  for (const auto& [name, text] : places) fmt::print("{}:{}\n", name, text);
  fmt::print("{} patterns, {} attacks", blocks.size(), attacks.size());
  for (const size_t first : {20, 50, 100, 1000}) {
    fmt::print(", {} in the first {}",
               std::ranges::count_if(attacks, [&](auto& it) { return it.place < first; }), first);
  }
  fmt::print("\n");
}

class Study {
 public:
  Study(const generator::Spec& spec, size_t workers)
      : stream(spec), workers_(workers), meeting_(static_cast<ptrdiff_t>(workers)) {}

  void run(Team& team) {
    const uint64_t width = UINT64_MAX / (kTilesOfWorker * workers_) + 1;
    std::vector<Range> ranges;
    for (uint64_t i = team.seat(); i < kTilesOfWorker * workers_; i += workers_)
      ranges.push_back({i * width, i + 1 < kTilesOfWorker * workers_ ? (i + 1) * width - 1 : ~0UL});
    tensor::CellStore store(flows::kFlowModes, tensor::Values::kLog1p);
    store.recut(ranges);
    Detector detector;
    const uint64_t hours = stream.spec().hours;
    for (uint64_t hour = 0, batch = 0; hour < hours; ++hour) {
      // A search comes as the last hour closes, and finds the next a third full.
      const uint64_t end = stream.batches() * (3 * hour + 1) / (3 * hours);
      const tensor::Cells changes =
          store.apply(own_entries(team, std::exchange(batch, end), end, width), hour + 1);
      store.compact(SIZE_MAX);
      const Key last{0, generator::kStartSeconds + kHour * (hour - 1)};
      if (hour > 0) store.seal(sealed::written(store, {last, last}), hour + 1);
      if (hour >= kDay) store.drop_before({0, last.low - kHour * (kDay - 2)});
      search(team, store, changes, detector, hour < kDay ? first_day : later, /*is_hurried=*/true);
    }
    const tensor::Cells changes =
        store.apply(own_entries(team, stream.batches() * (3 * hours - 2) / (3 * hours),
                                stream.batches(), width),
                    hours + 1);
    search(team, store, changes, detector, hours <= kDay ? first_day : later, /*is_hurried=*/false);
    bytes += detector.bytes();
    cells += store.nonzeros();
  }

  const generator::Stream stream;
  Detector::Result listed;
  double first_day = 0;  // Processor seconds.
  double later = 0;
  uint64_t pass_bytes = 0;  // The root's, in a late search.
  std::atomic<uint64_t> bytes = 0;
  std::atomic<uint64_t> cells = 0;

 private:
  tensor::Entries own_entries(const Team& team, uint64_t first, uint64_t end, uint64_t width) {
    tensor::Entries all = stream.sample(first, end, 1);
    if (workers_ == 1) return all;
    tensor::Entries own(flows::kFlowModes);
    for (size_t i = 0; i < all.size(); ++i) {
      const auto key = [&](int mode) { return all.keys[mode][i]; };
      if (cell_position(flows::kFlowModes, Atom::kFibre, key) / width % workers_ == team.seat())
        own.append({key(0), key(1), key(2), key(3)}, all.counts[i]);
    }
    return own;
  }

  void search(Team& team, const tensor::CellStore& store, const tensor::Cells& changes,
              Detector& detector, double& seconds, bool is_hurried) {
    const tensor::Cells late = changes.filter([&](const tensor::Block& block, size_t i) {
      return changes.labels(flows::kHour)[block.index[flows::kHour][i]].low <=
             listed.progress.newest();
    });
    meeting_.arrive_and_wait();
    const std::clock_t start = std::clock();
    mallctl("thread.peak.reset", nullptr, nullptr, nullptr, 0);
    const size_t kept = detector.bytes();
    Detector::Result next = detector.search(
        team, store, listed, {.window_bins = kDay, .late = late, .is_hurried = is_hurried});
    uint64_t peak = 0;
    size_t size = sizeof peak;
    mallctl("thread.peak.read", &peak, &size, nullptr, 0);
    // A search that makes new tables does not show what a pass takes.
    if (team.is_root() && detector.bytes() < 1.1 * kept) pass_bytes = peak;
    meeting_.arrive_and_wait();
    if (team.is_root()) {
      seconds += static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
      listed = std::move(next);
    }
    meeting_.arrive_and_wait();
  }

  const size_t workers_;
  std::barrier<> meeting_;
};

}  // namespace
}  // namespace tidecp::patterns

int main(int argc, char** argv) {
  namespace generator = tidecp::generator;
  using tidecp::patterns::kDay;
  const auto argument = [&](int i, uint64_t usual) {
    return argc > i ? std::stoul(argv[i]) : usual;
  };
  const generator::Spec spec{.seed = argument(4, 1),
                             .entries = argument(1, 20'000'000),
                             .hours = argument(2, 48),
                             .scenario = generator::scenario_named(argc > 5 ? argv[5] : "hunt")};
  tidecp::patterns::Study study(spec, argument(3, 1));
  const auto traffic =
      tidecp::study::run_team(argument(3, 1), [&](tidecp::Team& team) { study.run(team); });
  tidecp::patterns::report(study.stream, study.listed, argument(6, 0));
  const double of_hour = 1e-9 * static_cast<double>(spec.entries) / spec.hours;
  fmt::print("ns an entry: {:.0f} on the first day",
             study.first_day / of_hour / std::min(spec.hours, kDay));
  if (spec.hours > kDay)
    fmt::print(", and {:.0f} later", study.later / of_hour / (spec.hours - kDay));
  fmt::print("\nbytes: {:.2f} kept for each cell, and {:.1f} sent for each entry\n",
             1.0 * study.bytes / study.cells, 1.0 * traffic.bytes / spec.entries);
  fmt::print("MB: {:.0f} kept, and {:.0f} more on the root during a search\n", study.bytes / 1e6,
             study.pass_bytes / 1e6);
}
