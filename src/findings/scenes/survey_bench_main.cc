// Times the surveys of a team of threads on the standard stream, with all hours but the last
// sealed.
//
//     survey_bench [ENTRIES [HOURS [WORKERS [TILES [SOURCES]]]]]
//
// Given TILES, the team holds only the stream's largest proxy, in so many tiles for each worker.
// That is the hardest source of a tensor that is far too large for one machine. Given SOURCES, it
// holds so many of the busiest residents instead, of which a large cluster cuts a thousand.

#include <fmt/format.h>
#include <sys/resource.h>

#include <barrier>
#include <ctime>

#include "base/malloc_conf.h"
#include "findings/quick/quick_survey.h"
#include "findings/survey/deep_survey.h"
#include "sealed/test_files.h"
#include "tools/generator/standard_cells.h"
#include "tools/generator/stream.h"
#include "tools/study/thread_team.h"

namespace tidecp::findings {
namespace {

constexpr size_t kTilesOfWorker = 32;
constexpr uint64_t kBatchesInRound = 100;

Position position_of(const tensor::Entries& entries, size_t i) {
  return cell_position(flows::kFlowModes, Atom::kFibre,
                       [&](int mode) { return entries.keys[mode][i]; });
}

int64_t peak_megabytes() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_maxrss / 1000;
}

// Counts what one member does on a team.
class CountingTeam final : public Team {
 public:
  explicit CountingTeam(Team& team) : Team(team.members(), team.seat()), team_(team) {}

  std::vector<Bytes> exchange(std::vector<Bytes> outgoing) override {
    ++exchanges;
    for (const Bytes& it : outgoing) sent += it.size();
    return team_.exchange(std::move(outgoing));
  }
  Bytes reduce(Bytes mine, Merge merge) override {
    ++round_trips;
    return team_.reduce(std::move(mine), [&](Bytes earlier, Bytes later) {
      merged += later.size();
      return merge(std::move(earlier), std::move(later));
    });
  }
  Bytes broadcast(Bytes value) override { return team_.broadcast(std::move(value)); }

  uint64_t exchanges = 0;
  uint64_t round_trips = 0;
  uint64_t sent = 0;  // Bytes, in exchanges.
  uint64_t merged = 0;

 private:
  Team& team_;
};

class Bench {
 public:
  Bench(const generator::Spec& spec, size_t workers, size_t proxy_tiles, size_t residents)
      : stream_(spec),
        workers_(workers),
        residents_(residents),
        proxy_script_(proxy_tiles > 0 ? standard_script(spec) : nullptr),
        meeting_(static_cast<ptrdiff_t>(workers)) {
    const tensor::Entries sample =
        make(0, std::min<uint64_t>(stream_.batches(), residents_ > 0 ? 5000 : 50), 1);
    std::vector<Position> positions(sample.size());
    for (size_t i = 0; i < sample.size(); ++i) positions[i] = position_of(sample, i);
    std::ranges::sort(positions);
    const size_t step =
        positions.size() / ((proxy_tiles > 0 ? proxy_tiles : kTilesOfWorker) * workers);
    for (size_t i = step; i + step <= positions.size(); i += step) {
      const bool is_heavy = ((positions[i] ^ positions[i - step / 4]) & kSliceMask) == 0;
      cuts_.push_back(is_heavy ? positions[i] : positions[i] & kSliceMask);
    }
  }

  void run(Team& team) {
    tensor::CellStore store = empty_store(team);
    QuickSurveyor quickly;
    DeepSurveyor deeply;
    const uint64_t hours = stream_.spec().hours;
    uint64_t stamp = 0;
    for (uint64_t hour = 0, first = 0; hour < hours; ++hour) {
      // The first hours show which destinations are crowded.
      if (team.is_root() && 4 * hour <= 3 * hours) seconds_.clear();
      for (const uint64_t end = stream_.batches() * (hour + 1) / hours; first < end;) {
        const uint64_t last = std::min(first + kBatchesInRound * workers_ *
                                                   (residents_ > 0  ? 1000
                                                    : proxy_script_ ? 50
                                                                    : 1),
                                       end);
        const tensor::Cells changes =
            store.apply(own(team, std::exchange(first, last), last, 1), ++stamp);
        store.compact(10 * changes.pieces());
        time(team, "quick surveys", [&] { quickly.survey(team, store, changes, {}); });
      }
      const Key bin{0, generator::kStartSeconds + 3600 * hour};
      if (hour + 1 < hours) store.seal(sealed::written(store, {bin, bin}), stamp);
      time(team, "surveys of beacons",
           [&] { deeply.survey_beacons(team, store, {}, quickly.note_deep_start()); });
    }
    if (team.is_root()) report(stream_.spec().entries / 4, "an entry of the last quarter");
    if (team.is_root()) fmt::print("before a full survey: {} MB at most\n", peak_megabytes());
    deeply.adopt(quickly.busy());
    CountingTeam counted(team);
    time(team, "a full survey", [&] { deeply.survey_all(counted, store, {}, terms_); });
    if (team.is_root()) {
      fmt::print("after it: {} MB\n", peak_megabytes());
      fmt::print("its root merged {:.1f} MB in {} steps, and sent {:.1f} MB in {} exchanges\n",
                 counted.merged / 1e6, counted.round_trips, counted.sent / 1e6, counted.exchanges);
    }
    const tensor::Cells few =
        store.apply(own(team, stream_.batches() - 1, stream_.batches(), 100), ++stamp);
    time(team, "a full survey after 100 entries",
         [&] { deeply.survey_all(team, store, {}, terms_, &few); });
  }

  uint64_t cells() const { return stream_.cells_before(stream_.batches()); }

  void report(uint64_t units, std::string_view unit) {
    for (const auto& [name, seconds] : std::exchange(seconds_, {}))
      fmt::print("{}: {:.2f} s, {:.1f} ns {}\n", name, seconds, 1e9 * seconds / units, unit);
  }

 private:
  tensor::CellStore empty_store(const Team& team) const {
    std::vector<Range> ranges;
    for (size_t i = team.seat(); i < cuts_.size(); i += workers_)
      ranges.push_back({cuts_[i], (i + 1 < cuts_.size() ? cuts_[i + 1] : 0) - 1});
    tensor::CellStore store(flows::kFlowModes, tensor::Values::kLog1p);
    store.recut(ranges);
    return store;
  }

  tensor::Entries make(uint64_t first, uint64_t end, uint64_t one_in) const {
    if (!proxy_script_) return stream_.sample(first, end, one_in);
    const generator::Spec& spec = stream_.spec();
    const uint64_t bin = bin_sending(spec, stream_.entries_before(std::midpoint(first, end)));
    const std::vector lanes = proxy_script_->lanes(bin);
    const auto kind = residents_ > 0 ? generator::Kind::kChatter : generator::Kind::kProxy;
    generator::Lane lane =
        *std::ranges::find(lanes, kind, [](auto& it) { return it.campaign->kind; });
    generator::Campaign some = *lane.campaign;
    if (residents_ > 0) {
      lane.fresh = lane.fresh * residents_ / std::exchange(some.sources.count, residents_);
      lane.cells = std::make_shared<generator::NoiseCells>(some, bin, lane.fresh);
    }
    const auto cell_at = [&](uint64_t batch) {
      return batch * spec.hours * lane.fresh / stream_.batches();
    };
    tensor::Entries entries(flows::kFlowModes);
    for (uint64_t cell = cell_at(first); cell < cell_at(end); ++cell) {
      const generator::Flow flow = (*lane.cells)[cell % lane.fresh];
      entries.append(
          {flow.src, flow.dst, Key{0, flow.port}, Key{0, generator::kStartSeconds + 3600 * bin}},
          flow.count);
    }
    return entries;
  }

  // Each member makes some of the batches, and gets its own entries of all.
  std::vector<tensor::Entries> own(const Team& team, uint64_t first, uint64_t end,
                                   uint64_t one_in) {
    const auto start_of = [&](size_t seat) { return first + (end - first) * seat / workers_; };
    const tensor::Entries made = make(start_of(team.seat()), start_of(team.seat() + 1), one_in);
    meeting_.arrive_and_wait();
    for (auto& inbox : inboxes_) inbox[team.seat()] = tensor::Entries(flows::kFlowModes);
    for (size_t i = 0; i < made.size(); ++i) {
      const size_t tile = std::ranges::upper_bound(cuts_, position_of(made, i)) - cuts_.begin() - 1;
      const auto& keys = made.keys;
      inboxes_[tile % workers_][team.seat()].append(
          {keys[0][i], keys[1][i], keys[2][i], keys[3][i]}, made.counts[i]);
    }
    meeting_.arrive_and_wait();
    return inboxes_[team.seat()];
  }

  // Adds the processor time of all members.
  void time(const Team& team, const std::string& name, absl::FunctionRef<void()> survey) {
    meeting_.arrive_and_wait();
    const std::clock_t start = std::clock();
    meeting_.arrive_and_wait();
    survey();
    meeting_.arrive_and_wait();
    if (team.is_root())
      seconds_[name] += static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
    meeting_.arrive_and_wait();
  }

  const generator::Stream stream_;
  const size_t workers_;
  const size_t residents_;
  // The nodes of a large cluster are small, and give surveys the least memory. Others have 4 GB.
  const Terms terms_{.memory_bytes = workers_ > 16 ? 32U << 20 : 400U << 20};
  const std::unique_ptr<generator::Script> proxy_script_;
  std::vector<Position> cuts_{0};  // Where each tile starts. They go to the members in turn.
  std::barrier<> meeting_;
  std::vector<std::vector<tensor::Entries>> inboxes_{
      workers_, {workers_, tensor::Entries(flows::kFlowModes)}};
  std::map<std::string, double> seconds_;
};

}  // namespace
}  // namespace tidecp::findings

int main(int argc, char** argv) {
  const auto argument = [&](int i, uint64_t usual) {
    return argc > i ? std::stoul(argv[i]) : usual;
  };
  const size_t workers = argument(3, 1);
  tidecp::findings::Bench bench({.entries = argument(1, 70'000'000), .hours = argument(2, 8)},
                                workers, argument(4, 0), argument(5, 0));
  const auto traffic =
      tidecp::study::run_team(workers, [&](tidecp::Team& team) { bench.run(team); });
  bench.report(bench.cells(), "a cell");
  fmt::print("all of them sent {:.1f} MB\n", traffic.bytes / 1e6);
}
