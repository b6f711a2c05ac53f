#include "testing/simulation/trial.h"

#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include "cluster/ledger/restoration.h"
#include "testing/simulation/liveness.h"
#include "testing/simulation/promises.h"

namespace tidecp::simulation {
namespace {

constexpr Duration kWatchPeriod = 100ms;

// A message without the words that hold digits, which are what varies.
std::string kind_of(std::string_view message) {
  std::string kind;
  for (const auto part : std::views::split(message, ' ')) {
    const std::string_view word(part.begin(), part.end());
    if (word.find_first_of("0123456789") == word.npos) {
      kind.append(kind.empty() ? "" : " ").append(word);
    }
  }
  return kind;
}

class MarkingSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  MarkingSink(Cluster& cluster, bool verbose) : cluster_(cluster), verbose_(verbose) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    const std::string_view text(message.payload.data(), message.payload.size());
    if (message.level > spdlog::level::trace) cluster_.mark(kind_of(text));
    if (!verbose_) return;
    const std::optional<NodeId> node = cluster_.world().current_node();
    fmt::print("{:9.4f} {:>4} {}\n", to_seconds(cluster_.now().time_since_epoch()),
               node ? fmt::format("n{}", *node) : "", text);
  }
  void flush_() override {}

  Cluster& cluster_;
  const bool verbose_;
};

void mark_state(Cluster& cluster, const ledger::State& state) {
  const auto mark_if = [&](bool happened, const char* name) {
    if (happened) cluster.marks()[name] = 1;
  };
  const ledger::Catalog& catalog = state.catalog;
  mark_if(catalog.saved_through > 0, "a checkpoint was recorded");
  for (const ledger::Saved& saved : catalog.checkpoints) {
    const ledger::Checkpoint& checkpoint = saved.checkpoint;
    mark_if(!checkpoint.parts.empty(), "a checkpoint was one joint object");
    mark_if(checkpoint.is_sealed(), "a bin was sealed in files");
    if (checkpoint.bytes() == 0 || checkpoint.has_model) continue;
    mark_if(checkpoint.overlay.has_value(), "an overlay held late rows");
    mark_if(checkpoint.is_lasting_overlay() && saved.overlays > 1, "an overlay outlived a save");
    mark_if(checkpoint.is_lasting_overlay() && checkpoint.times.last.high != 0,
            "the open bin was saved as a chain");
    mark_if(saved.overlays > 3, "a sealed bin outlived several saves");
    mark_if(checkpoint.through > catalog.saved_through && checkpoint.attempt != state.work.attempt,
            "a save was cut short");
    const auto leaves_gap = [](const auto& tile, const auto& next) {
      return tile.range.last + 1 != next.range.first;
    };
    mark_if(std::ranges::adjacent_find(checkpoint.tiles, leaves_gap) != checkpoint.tiles.end(),
            "checkpoints rolled");
  }
  mark_if(catalog.has_degraded_checkpoint(), "a checkpoint was written while degraded");
  mark_if(catalog.is_damaged(), "the log was damaged");
  mark_if(state.catalog.needs_repair && state.roster.changing,
          "a new membership waited for a checkpoint");
  mark_if(!catalog.stripes.empty() && !catalog.stripes.back().repeats.empty(),
          "a stripe held a batch that was already admitted");
  if (state.latest() == nullptr) return;
  const ledger::Published& latest = *state.latest();
  const ledger::Published& oldest = *state.versions.retained.begin()->second.published;
  mark_if(latest.figures.window_start.has_value(), "a window was set");
  mark_if(!state.history.parts.late.empty(), "the history had late stripes");
  mark_if(state.history.filing && !state.history.filing->late.empty(),
          "rows came for a bin that was being filed");
  mark_if(!state.history.holds.empty(), "a reader held folded stripes");
  if (oldest.attempt != latest.attempt) return;
  mark_if(latest.placement->size() > oldest.placement->size(), "tiles were split");
  // Only a whole tile counts, since cutting and merging tiles also give positions new owners.
  const auto moved = [&](size_t tile) {
    const Range range = latest.placement->range(tile);
    const size_t before = oldest.placement->tile_at(range.first);
    return oldest.placement->range(before) == range &&
           oldest.placement->owner(before) != latest.placement->owner(tile);
  };
  mark_if(std::ranges::any_of(std::views::iota(size_t{0}, latest.placement->size()), moved),
          "tiles were moved");
}

// These are only a cache, so any number may rot at any time.
void rot_a_copy(Cluster& cluster) {
  if (cluster.plan().copy_rot_chance > 0 &&
      cluster.random().chance(cluster.plan().copy_rot_chance)) {
    cluster.machine(cluster.any_of(cluster.members()))
        .drive()
        .flip_byte(engine::FileCache::kPrefix);
  }
}

}  // namespace

Trial::Trial(const Plan& plan, bool verbose) : cluster(plan) {
  spdlog::default_logger()->sinks() = {std::make_shared<MarkingSink>(cluster, verbose)};
  spdlog::set_level(verbose ? spdlog::level::trace : spdlog::level::debug);
  cluster.world().spawn([this] {
    for (;; cluster.world().run_for(kWatchPeriod)) watch();
  });
}

Trial::~Trial() { spdlog::default_logger()->sinks().clear(); }

void Trial::play() {
  clients.start();
  if (cluster.random().chance(0.8)) cluster.world().run_for(4s);
  for (int step = 0; step < cluster.plan().fault_steps; ++step) nemesis.step();
  conclude();
}

void Trial::conclude() {
  nemesis.heal();
  require(clients.finish(300s), "a client of the healed cluster never got its answer");
  nemesis.strike_all();
  demand_convergence(cluster, clients);
  check_promises();
  spdlog::info("every promise was kept");
  demand_tidiness(cluster);
  watch();
}

void Trial::watch() {
  for (const NodeId node : cluster.members()) {
    const std::vector<std::string>& deaths = cluster.machine(node).deaths();
    for (size_t& seen = deaths_seen_[node]; seen < deaths.size(); ++seen) {
      require(deaths[seen].find("sync") != std::string::npos, "node {} died: {}", node,
              deaths[seen]);
    }
  }
  const ledger::State& state = cluster.newest_state();
  if (state.latest() != nullptr) {
    fewest_workers_ = std::min(fewest_workers_, state.latest()->workers->size());
  }
  require(state.catalog.is_damaged() || state.catalog.is_safe(std::array{state.roster.voters()}),
          "the log would not survive a minority of the voters");
  for (const fragments::ObjectId object : objects_to_back_up(state)) {
    require(state.objects.contains(object), "a book names an object that was freed");
  }
  check_fragments(*std::next(cluster.members().begin(), ++watches_ % cluster.members().size()));
  mark_state(cluster, state);
  rot_a_copy(cluster);
  cluster.absentees();
}

// Once a node has been audited, it has every fragment that the ledger counts on it for.
void Trial::check_fragments(NodeId id) {
  node::Node* node = cluster.node(id);
  if (node == nullptr || nemesis.is_rotten(id) || !node->cluster().is_ready()) return;
  const ledger::State& state = node->ledger().state();
  require(!state.roster.find(id)->audited ||
              (node->log().audit(state.receipts()).empty() && node->objects().audit().empty()),
          "node {} lacks a fragment that the ledger counts on", id);
}

void Trial::check_promises() {
  const History& history = clients.history();
  check_acknowledged_means_included(history);
  check_exact_coverage(history);
  check_archives(history);
  check_identical_factors(history);
  check_versions_stay(history, cluster.world().stops(), fewest_workers_ > 1);
  check_backpressure(history);
  check_events(history);
}

}  // namespace tidecp::simulation
