#include "engine/recovery.h"

#include <spdlog/spdlog.h>

#include <bitset>
#include <ranges>

#include "base/parallel.h"
#include "cluster/ledger/ranges.h"
#include "cluster/ledger/releases.h"
#include "cp/gate.h"
#include "cp/update/waiting.h"
#include "engine/attempt/delivery.h"
#include "engine/attempt/tasks.h"
#include "engine/model/published_summary.h"
#include "engine/save/checkpoint.h"
#include "engine/save/stretch.h"

namespace tidecp::engine {
namespace {

using partition::Placement;

// A step of a replay reads about this many entries on each member, or a round's if that is less.
constexpr uint64_t kReplayStepEntries = 500'000;

// The steps that may be under way between two of its stages.
constexpr size_t kLeastAhead = 3;
constexpr size_t kMostAhead = 9;

constexpr int kSieveBits = 14;

struct Plan {
  fragments::NodeSet survivors;
  partition::Edits edits;
};

Plan plan_recovery(const Attempt& attempt, Team& team, const Placement& before,
                   const std::optional<Share>& kept) {
  const auto all = team.gather(kept ? std::optional(tile_loads(kept->store)) : std::nullopt);
  Plan plan;
  std::map<NodeId, TileLoads> by_owner;
  for (size_t seat = 0; seat < all.size(); ++seat) {
    const NodeId node = team.members()[seat];
    if (!all[seat]) continue;
    plan.survivors.insert(node);
    by_owner[node] = *all[seat];
  }
  if (team.is_root()) {
    plan.edits = deal_lost(before, by_owner, *attempt.heirs, attempt.site.options.strategy);
  }
  return team.agree(plan);
}

void store_replayed(const Attempt& attempt, const Stretch& stretch,
                    std::vector<tensor::Entries> entries, Share& share) {
  parallel_for(entries.size(),
               [&](size_t i, int /*slot*/) { stretch.drop_saved(entries[i], attempt.atom); });
  share.arrears->pay_for(attempt, entries, share.store);
  // Some of the restored cells have that stamp already, and stamps must not fall.
  share.store.compact(10 * share.store.apply(entries, share.through).pieces());
}

// Applies what the stripes of `stretch` have in `ranges`. Every member decodes a part of them,
// whether it needs any. One step's stripes are fetched, the last one's are dealt out, and the
// entries of the one before are stored, all at the same time.
void replay(const Attempt& attempt, Team& team, const Stretch& stretch,
            std::span<const Range> ranges, Share& share) {
  Env& env = attempt.env();
  const std::vector<ledger::StripeNumber> ends = team.agree(locked(env, [&] {
    attempt.insist_on_current();
    const uint64_t most = std::min(kReplayStepEntries * team.size(), attempt.version_entries());
    std::vector<ledger::StripeNumber> all{stretch.after};
    while (all.back() < stretch.through) {
      all.push_back(stripes_holding(most, attempt.state().catalog, all.back(), stretch.through));
    }
    return all;
  }));
  const size_t steps = ends.size() - 1;
  std::vector<std::vector<Fetched>> stripes(steps);
  std::vector<std::vector<tensor::Entries>> entries(steps);
  const auto owner = owners_within(ranges, *share.placement, team);
  // Most entries lie in no lost tile, and their first bits tell that without a search.
  std::bitset<1 << kSieveBits> may_be_lost;
  for (const auto [first, last] : ranges) {
    for (size_t i = first >> (64 - kSieveBits); i <= last >> (64 - kSieveBits); ++i) {
      may_be_lost.set(i);
    }
  }
  const auto seat_at = [&](Position at) {
    return may_be_lost[at >> (64 - kSieveBits)] ? owner(at) : team.size();
  };
  const std::array<Stage, 3> stages{
      [&](size_t i) {
        stripes[i] =
            locked(env, [&] { return fetch_own_stripes(attempt, team, ends[i], ends[i + 1]); });
      },
      [&](size_t i) {
        entries[i] =
            deliver(team, std::exchange(stripes[i], {}), share.window_start, attempt.atom, seat_at)
                .entries;
      },
      [&](size_t i) { store_replayed(attempt, stretch, std::move(entries[i]), share); }};
  // Storing pauses while it reads a period. If few entries are kept, the others can go on for long.
  const size_t ahead = std::clamp(share.placement->size() / ranges.size(), kLeastAhead, kMostAhead);
  run_pipeline(env, steps, stages, Priority::kNormal, ahead);
}

// Collective. Whether that version was computed by another release, whose nodes now stand by. They
// still serve its rows and cells, but no message asks them for its summary.
bool takes_over(const Attempt& attempt, Team& team, const ledger::Published& latest) {
  return team.agree(locked(attempt.env(), [&] {
    return ledger::standbys(attempt.state()).count_in(fragments::NodeSet(*latest.workers)) > 0;
  }));
}

// Adds the lost tiles' rows from whichever node has them. Returns how many tiles' rows were not
// there.
size_t fetch_rows(const Attempt& attempt, const ledger::Published& latest,
                  std::span<const Range> adopted, bool of_standbys, factors::Rows& rows) {
  std::map<NodeId, std::vector<Range>> by_owner;
  for (const Range range : adopted)
    by_owner[latest.placement->owner_at(range.first)].push_back(range);
  versions::Location location = latest.location();
  location.is_unwanted = [&] { return attempt.abandoned(); };  // The next waits for this node.
  location.is_away = [&](NodeId node) {
    return !std::ranges::binary_search(*attempt.workers, node);
  };
  size_t missing = 0;
  for (const auto& [owner, ranges] : by_owner) {
    const std::optional<NodeId> backup = location.backup_of(owner);
    try {
      if (!of_standbys && location.is_away(owner) && location.is_away(backup.value_or(owner))) {
        throw Error(Code::kGone, "its backup is away too");
      }
      rows = rows.with(locked(attempt.env(),
                              [&] { return attempt.site.reader.fetch(location, owner, ranges); }));
    } catch (const Error& error) {
      attempt.env().locked([&] { attempt.insist_on_current(); });
      spdlog::debug("the rows of node {} are lost: {}", owner, error.what());
      missing += ranges.size();
    }
  }
  return missing;
}

// A checkpoint's model may have components that have since been retired. They return as new ones.
void renew_retired_ids(const ledger::Figures& latest, cp::Summary& summary) {
  for (cp::ComponentId& id : summary.ids) {
    const bool published = std::ranges::count(latest.columns, id, &ledger::Column::id) > 0;
    if (id != cp::kNoComponent && !published) id = summary.next_id++;
  }
}

// A resume may have undone components, whose ids must not be used again.
cp::ComponentId least_new_id(const Attempt& attempt) {
  return locked(attempt.env(), [&] { return attempt.state().versions.least; });
}

void recover_model(const Attempt& attempt, Team& team, const ledger::Published& latest,
                   const ledger::Checkpoint& checkpoint, std::span<const Range> adopted,
                   const std::optional<Remembered>& known, Share& share) {
  const Bytes summary = team.broadcast(
      team.reduce(known ? wire::encode(*known) : Bytes(),
                  [](Bytes earlier, Bytes later) { return earlier.empty() ? later : earlier; }));
  double missing_tiles = 0;
  if (!summary.empty()) {
    auto remembered = wire::decode<Remembered>(summary);
    share.model.summary = std::move(remembered.summary);
    if (remembered.had_waiting_changes) cp::call_for_sweep(share.model.summary);
    missing_tiles = fetch_rows(attempt, latest, adopted, false, share.model.rows);
  }
  team.sum({&missing_tiles, 1});
  if (!summary.empty() && missing_tiles == 0) {
    share.model = cp::regroup(team, share.model);
    return;
  }

  // The checkpoint may have this very model. If it is older, it is still the better start when most
  // rows are gone.
  const bool is_latest = checkpoint.version == latest.version;
  if (is_latest || summary.empty() || 2 * missing_tiles > share.placement->size()) {
    share.model = restore_model(attempt, checkpoint, ranges_of(*share.placement, attempt.self()));
  }
  if (is_latest) return;
  share.model =
      cp::distrust(share.model, std::max(latest.figures.next_component_id, least_new_id(attempt)));
  renew_retired_ids(latest.figures, share.model.summary);
}

// The latest version's rows are a far better start than the saved model, and keep their ids.
void take_over_model(const Attempt& attempt, Team& team, const ledger::Published& latest,
                     const ledger::Checkpoint& checkpoint, Share& share) {
  const std::vector<Range> owned = ranges_of(*share.placement, attempt.self());
  cp::Model model = restore_model(attempt, checkpoint, {});
  double missing_tiles = fetch_rows(attempt, latest, owned, true, model.rows);
  team.sum({&missing_tiles, 1});
  if (2 * missing_tiles > share.placement->size()) {
    return recover_model(attempt, team, latest, checkpoint, owned, {}, share);
  }
  model.summary = published_summary(latest.figures, model.summary);
  share.model = cp::distrust(std::move(model));
}

// The newest checkpoint that has objects and is of the last save's stripes, or null.
const ledger::Checkpoint* last_written(const ledger::Catalog& saved, bool or_model) {
  for (const ledger::Saved& one : saved.checkpoints | std::views::reverse) {
    const ledger::Checkpoint& checkpoint = one.checkpoint;
    if (checkpoint.through != saved.newest().through) break;
    if (!checkpoint.writers.empty() && (or_model || !checkpoint.has_model)) return &checkpoint;
  }
  return nullptr;
}

// Collective. What the cells came to that were saved ahead of any version, if the save says.
std::optional<CellTotals> totals_saved_ahead(const Attempt& attempt, Team& team,
                                             const ledger::Catalog& saved, const Share& share) {
  std::optional<CellTotals> totals;
  const ledger::Checkpoint* last = last_written(saved, true);
  if (team.is_root() && last != nullptr && last->through == share.through &&
      last->window_start == share.window_start) {
    totals = restore_manifest(attempt, *last, last->writers.front()).whole;
  }
  return team.agree(totals);
}

// A tile that has moved or been cut since the last save is not in its last owner's manifest.
void expect_saved_cells(const Attempt& attempt, const Placement& before,
                        const ledger::Catalog& saved, Share& share) {
  const ledger::Checkpoint* last = last_written(saved, false);
  std::map<NodeId, Manifest> manifests;
  const auto saved_totals = [&](Range range, tensor::Times times) -> std::optional<CellTotals> {
    if (last == nullptr) return std::nullopt;
    const NodeId owner = before.owner_at(range.first);
    if (!manifests.contains(owner)) manifests[owner] = restore_manifest(attempt, *last, owner);
    return manifests[owner].totals_of(range, times);
  };
  share.arrears->expect(attempt, saved_totals, share.store);
}

// Checks the cells before any version can rest on them. It leaves some in arrears only if rounds
// can go on without them, and it is known what they should come to.
void settle_cells(const Attempt& attempt, Team& team, const ledger::Published& latest,
                  const ledger::Catalog& saved, bool ahead, Share& share) {
  const ledger::Figures& figures = latest.figures;
  if (cp::need(share.model.summary) == cp::Need::kRefreshNow ||
      figures.nonzeros < attempt.site.options.least_cells_in_arrears * team.size()) {
    share.arrears->pay_all(attempt, share.store);
  }
  expect_saved_cells(attempt, *latest.placement, saved, share);
  std::optional<CellTotals> totals{
      {static_cast<int64_t>(figures.nonzeros), figures.cell_digest, figures.energy}};
  if (ahead) totals = totals_saved_ahead(attempt, team, saved, share);
  if (totals) {
    share.arrears->open_account(*totals, share.store);
    share.arrears->check_expected(attempt, team, share.store);
  }
  if (!totals || share.arrears->audit(attempt, team, share.store)) share.arrears.reset();
}

}  // namespace

partition::Edits deal_lost(const Placement& before, const std::map<NodeId, TileLoads>& survivors,
                           std::span<const NodeId> workers, partition::Strategy strategy) {
  fragments::NodeSet owners;
  for (size_t tile = 0; tile < before.size(); ++tile) owners.insert(before.owner(tile));
  // After a restart of every node each takes its own tiles, which were balanced by their loads.
  // But a node that had none must take its part, since the others may be near their memory limit.
  const bool resume = survivors.empty() && std::ranges::includes(owners.list(), workers);
  std::vector<size_t> lost;
  for (size_t tile = 0; tile < before.size(); ++tile) {
    const NodeId owner = before.owner(tile);
    if (resume ? !std::ranges::binary_search(workers, owner) : !survivors.contains(owner)) {
      lost.push_back(tile);
    }
  }
  if (lost.empty()) return {};

  // A lost tile's load is unknown, so it is taken to be the mean of the others.
  TileLoads loads = in_tile_order(before, survivors);
  const partition::Load total = total_load(loads);
  const size_t known = std::max<size_t>(before.size() - lost.size(), 1);
  for (size_t tile = 0; tile < loads.size(); ++tile) {
    if (survivors.contains(before.owner(tile))) continue;
    loads[tile] = {static_cast<uint64_t>(total.stored) / known + 1, total.arriving / known};
  }
  const Placement dealt =
      before.edited(partition::assign_lost(before, loads, lost, workers, strategy));

  // An owner's neighbouring tiles share a list of keys in the checkpoints, which whoever adopts one
  // must read whole. The tiles count alike, so each heir takes its number of them in a row.
  std::vector<NodeId> heirs(lost.size());
  std::ranges::transform(lost, heirs.begin(), [&](size_t tile) { return dealt.owner(tile); });
  std::ranges::sort(heirs);
  std::ranges::stable_sort(lost, {}, [&](size_t tile) { return before.owner(tile); });
  partition::Edits edits(lost.size());
  for (size_t i = 0; i < lost.size(); ++i) edits[i] = {before.range(lost[i]).first, heirs[i]};
  return edits;
}

Share recover(const Attempt& attempt, Team& team, const std::optional<ledger::Published>& latest,
              std::optional<Share> kept, const std::optional<Remembered>& remembered) {
  if (!latest) {
    Share share(attempt.settings, attempt.atom);
    share.placement =
        Shared(Placement::even(team.members(), attempt.site.options.first_tiles_per_node));
    share.store.recut(ranges_of(*share.placement, attempt.self()));
    share.model.summary.next_id = std::max(share.model.summary.next_id, least_new_id(attempt));
    return share;
  }

  const Plan plan = plan_recovery(attempt, team, *latest->placement, kept);
  const bool survived = kept.has_value();
  Share share = survived ? *std::move(kept) : Share(attempt.settings, attempt.atom);
  share.placement = Shared(latest->placement->edited(plan.edits));
  const std::vector<Range> owned = ranges_of(*share.placement, attempt.self());
  share.store.recut(owned);
  std::vector<Range> lost;
  for (size_t tile = 0; tile < latest->placement->size(); ++tile) {
    if (plan.survivors.contains(latest->placement->owner(tile))) continue;
    lost.push_back(latest->placement->range(tile));
  }
  const std::vector<Range> adopted = ledger::intersection(owned, lost);

  const auto saved = locked(attempt.env(), [&] {
    attempt.insist_on_current();
    const ledger::Catalog& catalog = attempt.state().catalog;
    if (team.is_root() && !lost.empty()) {
      spdlog::info("rebuilding {} lost tiles, with {} MB of log", lost.size(),
                   catalog.stripe_bytes >> 20);
    }
    return ledger::Catalog{catalog.checkpoints, catalog.saved_through, catalog.saved_window_start};
  });
  const bool ahead = locked(attempt.env(), [&] { return attempt.state().is_saved_ahead(); });
  share.through = std::max(latest->through, saved.newest().through);
  share.window_start = std::max(latest->figures.window_start, saved.newest().window_start);
  if (!share.arrears) share.arrears.emplace();
  share.arrears->incur(Shared(saved.checkpoints), restore_cells, adopted, share.window_start);
  const Time started_at = attempt.env().now();
  for (const Stretch& stretch : stretches_to_replay(saved, share.through)) {
    if (!lost.empty()) replay(attempt, team, stretch, lost, share);
  }
  const Time replayed_at = attempt.env().now();
  const ledger::Checkpoint& saved_model = saved.checkpoints[saved.model_place()].checkpoint;
  if (takes_over(attempt, team, *latest) && plan.survivors.size() == 0) {
    take_over_model(attempt, team, *latest, saved_model, share);
  } else {
    recover_model(attempt, team, *latest, saved_model, adopted,
                  survived ? std::optional(Remembered{share.model.summary}) : remembered, share);
  }
  share.model.summary.next_id = std::max(share.model.summary.next_id, least_new_id(attempt));
  if (ahead) share.model = cp::distrust(share.model);
  const Time modelled_at = attempt.env().now();
  settle_cells(attempt, team, *latest, saved, ahead, share);
  if (team.is_root() && !lost.empty()) {
    spdlog::info("rebuilt them: {:.1f} s for the log and its bins, {:.1f} s for rows, and {}",
                 to_seconds(replayed_at - started_at), to_seconds(modelled_at - replayed_at),
                 share.arrears ? "other bins follow"
                               : fmt::format("{:.1f} s for other bins",
                                             to_seconds(attempt.env().now() - modelled_at)));
  }
  return share;
}

}  // namespace tidecp::engine
