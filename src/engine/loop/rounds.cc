#include "engine/loop/rounds.h"

#include <spdlog/spdlog.h>

#include "cp/gate.h"
#include "cp/update/waiting.h"
#include "engine/loop/publishing.h"
#include "engine/save/deferral.h"

namespace tidecp::engine {
namespace {

// Merging runs may rewrite this many cells for each that a round changed.
constexpr size_t kCompactionRatio = 10;

// For each hub. A larger round is bound by its work, which the lattice spreads over all workers.
constexpr uint64_t kMostEntriesByHubs = 300'000;

constexpr Duration kThrottleLapses = 6s;

constexpr Duration kLoggedHold = 1500ms;

void tally_store(const Share& share, Tally& tally) {
  const TileLoads loads = tile_loads(share.store);
  tally.load = total_load(loads);
  tally.tiles = loads.size();
  tally.unsealed = share.store.unsealed();
  tally.cells = CellTotals::of(share.store) + share.old_periods.deferred_totals();
  for (const partition::TileLoad& load : loads) {
    tally.largest_tile.stored = std::max<double>(tally.largest_tile.stored, load.stored);
    tally.largest_tile.arriving = std::max(tally.largest_tile.arriving, load.arriving);
  }
}

double share_of_positions(const tensor::CellStore& store) {
  double positions = 0;
  for (const tensor::Tile& tile : store.tiles())
    positions += 1.0 + (tile.range.last - tile.range.first);
  return std::ldexp(positions, -64);
}

void note_evenness(std::span<const Tally> tallies, partition::Evenness& evenness) {
  std::vector<uint64_t> arrived(tallies.size());
  std::ranges::transform(tallies, arrived.begin(), &Tally::arrived);
  evenness.add_round(arrived);
}

}  // namespace

Rounds::Rounds(const Attempt& attempt, net::PeerTeam& team, Progress& progress, Share share)
    : worker_{attempt, team, progress, std::move(share)} {}

// Collective. The root may have restarted, or have sat out the last attempts.
PaceMemory Rounds::newest_pace() {
  const auto own = locked(env_, [this]() LOCKED { return progress_.pace; });
  const auto decode = [](BytesView bytes) { return wire::decode<decltype(Progress::pace)>(bytes); };
  const auto newer = [&](Bytes one, Bytes other) {
    return decode(other).first > decode(one).first ? other : one;
  };
  const Bytes newest = team_.reduce(wire::encode(own), newer);
  return team_.is_root() ? decode(newest).second : PaceMemory();
}

void Rounds::run() {
  share_.has_old_summary = false;  // The recovery has taken another worker's.
  note_share();
  team_.use_hubs();
  for (bool first = true;; first = false) {
    phase_.emplace("await", attempt_.number, team_.calls());
    Step step;
    Routes routes;
    const auto choose = [&]() LOCKED {
      step = await_step();
      routes = routes_for(step, first);
    };
    if (team_.is_root()) env_.locked(choose);
    std::tie(step, routes) = team_.agree(std::pair(step, routes));
    phase_->go_on_to(step.through > share_.through ? "before" : "other step");
    // New hubs have the time of this step to open their connections.
    if (!routes.hubs.empty()) env_.locked([&] { team_.dial(routes.hubs); });
    team_.set_light(routes.is_light);
    take(step, first);
    if (!routes.hubs.empty()) team_.use_hubs(routes.hubs);
  }
}

// The first step sends all rows, and a refresh's end may take in minutes of the stream.
Rounds::Routes Rounds::routes_for(const Step& step, bool is_first) {
  if (!team_.has_hubs()) return {};
  const uint64_t entries = attempt_.state().catalog.entries(share_.through, step.through);
  return {!is_first && step.round != RoundKind::kCellsOnly &&
              refreshes_.encoded_command().empty() &&
              entries <= kMostEntriesByHubs * team_.hubs().seats().size(),
          hub_choice_.improve(team_.hubs())};
}

Step Rounds::await_step() {
  for (;;) {
    for (JobKind* kind : kinds_) kind->collect();
    attempt_.insist_on_current();  // A newer attempt may have dropped the stripes after the share.
    std::optional<Step> step = scheduler_.decide(share_, unpublished_);
    team_.note_idle();
    if (step) step->labels = std::exchange(counted_labels_, {});
    if (step) return *step;
    attempt_.site.ledger.consensus().changed().wait(env_.now() + scheduler_.longest_sleep());
  }
}

void Rounds::take(const Step& step, bool is_first) {
  const Time started_at = env_.now();
  const Duration waited_before = locked(env_, [&]() LOCKED {
    for (JobKind* kind : kinds_) kind->collect();
    attempt_.site.writer.resting_writers = step.resting_writers;
    net::Throttle& throttle = attempt_.site.rpc.throttle();
    step.bulk_bytes_per_second
        ? throttle.limit(*step.bulk_bytes_per_second, started_at + kThrottleLapses)
        : throttle.lift();
    // The root has moved on to this version, so the one before it is published.
    std::erase_if(progress_.staged,
                  [&](const auto& staged) { return staged.first.first + 1 < step.version; });
    return team_.waited();
  });

  if (step.commands.size() != kinds_.size())
    throw Error(Code::kCorrupt, "the root has other kinds of jobs");
  for (size_t i = 0; i < kinds_.size(); ++i) kinds_[i]->set_command(step.commands[i]);
  if (step.labels) census_.announce(*step.labels);
  const bool has_round = step.through > share_.through;
  bool changed = is_first || has_round;
  Tally tally;
  changed |= ask_kinds(&JobKind::before_round, step);
  const size_t pieces = has_round ? absorb(step, tally) : 0;
  if (has_round) phase_->go_on_to("after");
  const bool changed_later = ask_kinds(&JobKind::after_round, step);
  changed |= changed_later;

  if (has_round) last_round_entries_ = tally.arrived;
  refreshes_.set_priority(last_round_entries_, checks_.running_since().has_value(),
                          surveys_.is_late());
  std::optional<Early> early = std::exchange(early_, {});
  if (changed_later || (early && early->calls != team_.calls())) early.reset();
  is_staged_ &= !changed;
  const bool stages = early || (!is_staged_ && step.publishes && !worker_.gate_closed());
  if (stages) phase_->go_on_to("stage");
  if (early) {
    check(share_.model.rows.records_beyond(early->rows) == 0,
          "a round stores the rows that it announced");
    staging_.confirm_early(step.version);
  } else if (stages) {
    staging_.stage(step.version);
  }
  is_staged_ |= stages;
  note_share();
  // The tallies also tell the root that all have staged.
  std::vector<Tally> tallies;
  if (changed || stages) tallies = early ? std::move(early->tallies) : gather(tally);
  env_.locked([&]() LOCKED {
    const Duration took = env_.now() - started_at;
    progress_.round_time += took;
    progress_.busy_time += took - (team_.waited() - waited_before);
    progress_.pace = {attempt_.number, step.pace};
    progress_.refreshing_since =
        refreshes_.is_running() ? refreshes_.running_since() : checks_.running_since();
    if (!team_.is_root()) return;
    if (has_round) note_evenness(tallies, progress_.evenness);
    if (has_round && team_.has_hubs()) hub_choice_.note_round(tallies);
    if (changed || stages) scheduler_.note_tallies(std::move(tallies));
    unpublished_ |= changed;
    if (unpublished_ && is_staged_ && step.publishes)
      unpublished_ = !publish(attempt_, share_, scheduler_.tallies(), staging_.was_early());
  });

  if (has_round) phase_->go_on_to("merge");
  if (share_.store.compact(kCompactionRatio * pieces) > 0) staging_.keep(step.version);
}

Duration Rounds::waited() const {
  return locked(env_, [this]() LOCKED { return team_.waited(); });
}

// Has each kind do that part of the step, and returns whether the share may have changed. A worker
// that only waited for others logs nothing, unless it is the root.
bool Rounds::ask_kinds(bool (JobKind::*part)(const Step&), const Step& step) {
  const Duration waited_before = waited();
  bool changed = false;
  for (JobKind* kind : kinds_) {
    const Time began = env_.now();
    changed |= (kind->*part)(step);
    const Duration took = env_.now() - began;
    if (took < kLoggedHold) continue;
    const Duration own = took - std::min(took, waited() - waited_before);
    if (team_.is_root() || own >= kLoggedHold) {
      spdlog::info("{} held up the rounds for {:.1f} s, of which {:.1f} s were this node's work",
                   kind->name(), to_seconds(took), to_seconds(own));
    }
  }
  return changed;
}

std::vector<Tally> Rounds::gather(Tally tally) {
  tally_store(share_, tally);
  tally.fullness = attempt_.site.fullness();
  tally.waking = locked(env_, [this] { return team_.take_waking(); });
  const auto counts = locked(env_, [this]() LOCKED { return attempt_.state().batches.counts; });
  if (counts.may_be_fractions() && !share_.old_periods.has_cold())
    tally.imprint = imprint_.of(share_.store);
  return team_.gather(tally);
}

void Rounds::note_share() {
  // The table of counts lives on a budget, and gives way when the share grows.
  const uint64_t stored_bytes =
      share_.store.bytes() - share_.store.cached_bytes() + share_.model.rows.bytes();
  const size_t dead_labels = dead_labels_.count(share_);
  const std::optional<uint64_t> most_rows =
      census_.most_rows(share_.store.labels(), share_of_positions(share_.store));
  env_.locked([&]() LOCKED {
    progress_.gate_closed = worker_.gate_closed();
    progress_.refresh_presses = refreshes_.is_expiring() || cp::sweep_presses(share_.model.summary);
    progress_.awaits_search = cp::is_inherited(share_.model.summary);
    progress_.stored_through = share_.through;
    progress_.stored_cells = share_.store.nonzeros();
    progress_.stored_bytes = stored_bytes;
    progress_.stored_labels = share_.store.label_count();
    progress_.dead_labels = dead_labels;
    progress_.most_rows = most_rows;
  });
}

// A round: entries go to their tiles and become changes, and the changes update the model.
size_t Rounds::absorb(const Step& step, Tally& tally) {
  Deliveries deliveries(worker_, step);
  phase_->go_on_to("deliver");
  tensor::Cells changes = store(deliveries.take_next(), tally);
  while (share_.through < step.through) {
    phase_->go_on_to("merge");
    share_.store.compact(kCompactionRatio * std::exchange(changes, {}).pieces());
    phase_.emplace("deliver", attempt_.number, share_.through << 32);  // No step has that number.
    changes = store(deliveries.take_next(), tally);
  }
  phase_->go_on_to("model");
  update_model(step, changes, tally);
  env_.locked([&]() LOCKED {
    ++progress_.rounds;
    progress_.entries_applied += tally.arrived;
    progress_.entries_routed += tally.routed;
  });
  return changes.pieces();
}

tensor::Cells Rounds::store(Deliveries::Part part, Tally& tally) {
  phase_->go_on_to("apply");
  tally.routed += part.routed;
  tally.routing += part.routing;
  for (const tensor::PackedEntries& entries : part.entries) {
    tally.arrived += entries.size();
    tally.newest_time = std::max(tally.newest_time, entries.times().bounds().second);
  }
  const Time began = env_.now();
  tensor::Cells changes = apply_entries(attempt_, part.entries, part.through, share_);
  tally.applying += env_.now() - began;
  for (JobKind* kind : kinds_) kind->note_entries(part.entries);
  part.entries = {};
  share_.through = part.through;
  for (JobKind* kind : kinds_) kind->note_changes(changes);
  imprint_.note(changes);
  return changes;
}

// All of the share but its model must be that of the new version already.
void Rounds::update_model(const Step& step, const tensor::Cells& changes, const Tally& tally) {
  const std::function stage_early = [&](const factors::Rows& rows) {
    staging_.stage_early(step.version, rows);
    early_ = {rows, gather(tally), team_.calls() + team_.calls_in_a_sum()};
  };
  cp::Context context = worker_.context();
  if (team_.size() > 1 && step.round == RoundKind::kStagedEarly)
    context.before_last_sum = &stage_early;
  // A large tensor leaves it to the flushes to read old cells.
  std::optional<tensor::Cells> all;
  if (!share_.lacks_files && !cp::may_lag(context, share_.model)) all = share_.store.cells();
  const cp::Accounts before = share_.model.summary.accounts;
  if (step.round == RoundKind::kCellsOnly || !before.trusted()) {
    share_.model = cp::distrust(share_.model);
    if (team_.size() > 1) counted_labels_ = census_.take(team_, share_.store.labels());
  } else {
    share_.model = cp::absorb(context, share_.model, changes, all ? &*all : nullptr);
  }
  // The model of a running refresh will take these changes in, and a new doubt would void it.
  if (!before.trusted() && refreshes_.is_running())
    share_.model.summary.accounts.now.doubts = before.now.doubts;
}

}  // namespace tidecp::engine
