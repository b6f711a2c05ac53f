// No bin goes early, and none stays that should go. The judge has only the manual's rule, the
// acknowledgements and the answers to a query.

#include "env/os/scratch_folder.h"
#include "testing/simulation/scenario_test.h"
#include "testing/simulation/simulated_link.h"
#include "tools/backup/restore.h"

namespace tidecp::simulation {
namespace {

constexpr uint64_t kWidth = 5;  // Of a bin, in seconds.
constexpr uint64_t kFirstBin = 1'000'000;
constexpr uint64_t kBusy = 10;  // The cells that make a bin no part of a gap.

using Counts = std::map<uint64_t, uint64_t>;  // By bin.

// A batch has the first so many cells of each of its bins, so two may repeat each other's.
tensor::Entries rows_of(const Counts& batch) {
  tensor::Entries entries(flows::kFlowModes);
  for (const auto& [bin, cells] : batch) {
    for (uint64_t i = 0; i < cells; ++i)
      entries.append({{0, i % 20}, {0, i / 20}, {0, 1}, {0, (kFirstBin + bin) * kWidth}}, 1);
  }
  return entries;
}

// Old logs with busy stretches, heartbeats and silences, cut up and sent in an untidy order.
std::vector<Counts> draw_batches(sim::Random& random) {
  std::vector<Counts> batches;
  uint64_t bin = 0;
  for (uint64_t stretch = 3 + random.below(4); stretch > 0; --stretch) {
    const bool is_heartbeat = random.chance(0.4);
    const uint64_t cells = is_heartbeat ? 1 + random.below(kBusy - 1) : kBusy + random.below(80);
    if (batches.empty() || random.chance(0.8)) batches.emplace_back();
    for (uint64_t left = 1 + random.below(is_heartbeat ? 25 : 6); left > 0; --left) {
      if (random.chance(0.1) && !batches.back().empty()) batches.emplace_back();
      batches.back()[bin++] = cells;
    }
    if (random.chance(0.5)) bin += random.below(random.chance(0.5) ? 3 : 60);
  }
  for (uint64_t again = random.below(3); again > 0; --again) {
    batches.push_back(batches[random.below(batches.size())]);
  }
  for (uint64_t swaps = random.below(batches.size() + 1); swaps > 0; --swaps) {
    std::swap(batches[random.below(batches.size())], batches[random.below(batches.size())]);
  }
  return batches;
}

class Judge {
 public:
  // The history has so many bins from now on, or all if that is 0. The stored ones count as new.
  void begin(uint64_t span, Time now) {
    span_ = span;
    for (Time& since : std::views::values(since_)) since = now;
  }

  void note_sent(const Counts& batch, Time now) {
    for (const auto& [bin, cells] : batch) {
      sent_[bin] = std::max(sent_[bin], cells);
      since_.try_emplace(bin, now);
    }
  }

  // The rows that fell outside are the oldest.
  void note_acknowledged(const Counts& batch, uint64_t outside) {
    for (const auto& [bin, cells] : batch) {
      if (outside == 0) {
        owed_[bin] += cells;
        cells_[bin] = std::max(cells_[bin], cells);
      }
      outside -= std::min(outside, cells);
    }
  }

  const Counts& owed() const { return owed_; }
  uint64_t newest() const { return sent_.rbegin()->first; }

  // `owed` is from before the query began.
  void check(const Counts& owed, const Counts& stored, Time now) {
    for (const auto& [bin, rows] : owed) {
      const uint64_t found = stored.contains(bin) ? stored.at(bin) : 0;
      if (found >= rows) continue;
      EXPECT_TRUE(may_go(bin, now)) << "bin " << bin << " has " << found << " of " << rows
                                    << " rows after " << to_seconds(now - since_[bin]) << " s";
      owed_.erase(bin);
    }
  }

 private:
  bool may_go(uint64_t bin, Time now) const {
    if (span_ == 0 || newest() < bin + span_) return false;
    if (now >= since_.at(bin) + std::chrono::seconds(span_ * kWidth) - 1s) return true;
    return !has_gap(bin + 1, bin + span_) || is_stray(bin);
  }

  bool is_idle(uint64_t bin) const { return !sent_.contains(bin) || sent_.at(bin) < kBusy; }

  bool has_gap(uint64_t first, uint64_t last) const {
    for (uint64_t bin = first; bin < last; ++bin) {
      if (is_idle(bin) && is_idle(bin + 1)) return true;
    }
    return false;
  }

  // Whether it has under ten cells together with the later bins that have a gap before the next
  // busy one.
  bool is_stray(uint64_t bin) const {
    uint64_t sum = 0;
    for (auto next = cells_.find(bin); next != cells_.end(); ++next) {
      const uint64_t at = next->first;
      if (at != bin && !(is_idle(at) && is_idle(at + 1) && is_idle(at + 2))) break;
      sum += next->second;
    }
    return sum < kBusy;
  }

  uint64_t span_ = 0;
  Counts sent_;   // Cells.
  Counts cells_;  // That were acknowledged as stored.
  Counts owed_;   // Their rows, until they have gone.
  std::map<uint64_t, Time> since_;
};

// The parameter is a seed. Every third has a restore.
class TimelyExpiry : public Scenario, public testing::WithParamInterface<uint64_t> {
 protected:
  void TearDown() override {}  // The clients' record lacks these batches.

  void found_with(uint64_t window, uint64_t history) {
    Plan plan = calm_plan(random_.chance(0.5) ? 1 : 3);
    plan.seed = random_.below(1'000'000);
    plan.compute = random_.chance(0.5) ? 200us : 20ms;
    plan.options.settings.schema = flows::Schema::flows(kWidth);
    plan.options.retain_seconds = window * kWidth;
    plan.options.history_seconds = history * kWidth;
    trial_.reset();
    trial_.emplace(plan, std::getenv("TIDECP_VERBOSE") != nullptr);
    const auto is_up = [&] { return state().work.workers->size() == plan.nodes; };
    ASSERT_TRUE(world().run_until(is_up, 60s, 10ms));
    span_ = history;
    judge_.begin(span_, world().now());
  }

  void ask_until_answered(absl::FunctionRef<void(node::Node&)> request) {
    const Time deadline = world().now() + 120s;
    while (const auto error = cluster().ask(cluster().any_of(cluster().members()), request)) {
      ASSERT_LT(world().now(), deadline) << error->what();
      world().run_for(100ms);
    }
  }

  void send(const Counts& batch) {
    judge_.note_sent(batch, world().now());
    const uint64_t seq = batches_++;
    serve::Acknowledgement answer;
    ask_until_answered(
        [&](node::Node& node) { answer = node.batches().put("p", seq, rows_of(batch)); });
    judge_.note_acknowledged(batch, answer.outside_history);
    version_ = std::max(version_, answer.version);
  }

  Counts look() {
    const Counts owed = judge_.owed();
    const Version least = version_;
    EXPECT_TRUE(world().run_until([&] { return state().latest_version() >= least; }, 120s, 10ms));
    Counts stored;
    const auto by_bin = [](const serve::View& view) {
      return query::Query{.times = {view.info().history_start.value_or(Key())}, .group_by = {3}};
    };
    for (Version seen = 0; seen < least && !HasFailure();) {
      ask_until_answered([&](node::Node& node) {
        const serve::Answer answer = node.queries().ask(node.versions().view({}), by_bin,
                                                        query::Order::kLabels, 0, 1000, {});
        seen = answer.heading.version;
        stored.clear();
        answer.page.for_each([&](std::span<const Key> keys, const query::Total& total) {
          stored[keys[0].low / kWidth - kFirstBin] = total.count.value();
        });
      });
    }
    judge_.check(owed, stored, world().now());
    return stored;
  }

  void watch_for(Duration duration) {
    for (const Time end = world().now() + duration; world().now() < end; world().run_for(2s))
      look();
  }

  // Many come while the one before is still moving the window.
  void load(std::span<const Counts> batches) {
    for (const Counts& batch : batches) {
      send(batch);
      if (random_.chance(0.6)) {
        world().run_for(random_.between(0ms, random_.chance(0.5) ? 100ms : 2500ms));
        continue;
      }
      if (random_.chance(0.2)) {
        const NodeId node = cluster().any_of(cluster().members());
        cluster().stop(node);
        cluster().start(node);
      }
      watch_for(random_.between(1s, 25s));
    }
  }

  // The backup lies on a shelf for longer than any span.
  void move_to_another_cluster(uint64_t window) {
    const os::ScratchFolder scratch;
    backup::Folder folder(scratch / "backup", backup::Folder::Use::kWrite);
    SimulatedLink from(cluster());
    backup::back_up(from, folder);
    watch_for(10s);  // What was about to go has gone.
    const uint64_t history = std::array{uint64_t{0}, span_, span_ + 10}[random_.below(3)];
    found_with(history == 0 ? 0 : window, history);
    for (const NodeId node : cluster().members()) {
      cluster().machine(node).conditions().wall_skew_seconds = 1'000'000;
    }
    world().run_for(5s);
    SimulatedLink to(cluster());
    backup::restore(to, folder);
    watch_for(10s);
  }

  sim::Random random_{GetParam()};
  Judge judge_;
  uint64_t span_ = 0;
  uint64_t batches_ = 0;
  Version version_ = 0;
};

TEST_P(TimelyExpiry, NoBinGoesEarlyAndNoneStays) {
  const uint64_t window = 2 + random_.below(4);
  found_with(window, window + (random_.chance(0.3) ? 0 : 4 + random_.below(10)));
  const std::vector<Counts> batches = draw_batches(random_);
  const size_t first_part = 1 + random_.below(batches.size());
  load(std::span(batches).first(first_part));
  if (GetParam() % 3 == 0) move_to_another_cluster(window);
  load(std::span(batches).subspan(first_part));

  const uint64_t newest = judge_.newest() + 1 + random_.below(30);
  send({{newest, 200}});
  watch_for(std::chrono::seconds(span_ * kWidth) + 25s);
  if (span_ != 0) EXPECT_GT(look().begin()->first + span_, newest);
}

INSTANTIATE_TEST_SUITE_P(Seed, TimelyExpiry, testing::Range<uint64_t>(0, 40));

}  // namespace
}  // namespace tidecp::simulation
