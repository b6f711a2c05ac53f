#include "engine/recovery.h"

#include <spdlog/spdlog.h>

#include "base/parallel.h"
#include "cluster/ledger/ranges.h"
#include "cp/waiting.h"
#include "engine/checkpoint.h"
#include "engine/delivery.h"
#include "engine/rebalance.h"
#include "engine/stretch.h"

namespace tidecp::engine {
namespace {

using partition::Placement;

// Each step of a replay waits for the slowest reader, and few of its entries are kept. So it may
// read as much as this many rounds.
constexpr size_t kMostRoundsAtOnce = 8;

constexpr double kEnergyTolerance = 1e-5;  // Values are rounded to floats, by up to 6e-8.

struct Plan {
  fragments::NodeSet survivors;
  partition::Edits edits;
};

partition::Edits deal_lost(const Attempt& attempt, const Team& team, const Placement& before,
                           const std::map<NodeId, TileLoads>& survivors) {
  std::vector<size_t> lost;
  fragments::NodeSet owners;
  for (size_t tile = 0; tile < before.size(); ++tile) {
    if (!survivors.contains(before.owner(tile))) lost.push_back(tile);
    owners.insert(before.owner(tile));
  }
  // After a restart of every node each takes its own tiles, which were balanced by their loads.
  // But a node that had none must take its part, since the others may be near their memory limit.
  if (survivors.empty() && std::ranges::equal(owners.list(), team.members())) return {};

  // A lost tile's load is unknown, so it is taken to be the mean of the others.
  TileLoads loads = in_tile_order(before, survivors);
  const partition::Load total = total_load(loads);
  const size_t known = std::max<size_t>(before.size() - lost.size(), 1);
  for (const size_t tile : lost) {
    loads[tile] = {static_cast<uint64_t>(total.stored) / known + 1, total.arriving / known};
  }
  return partition::assign_lost(before, loads, lost, team.members(), attempt.site.options.strategy);
}

Plan plan_recovery(const Attempt& attempt, Team& team, const Placement& before,
                   const std::optional<Share>& kept) {
  std::optional<TileLoads> mine;
  if (kept) mine = tile_loads(kept->store);
  const auto all = team.gather(mine);
  Plan plan;
  std::map<NodeId, TileLoads> by_owner;
  for (size_t seat = 0; seat < all.size(); ++seat) {
    if (!all[seat]) continue;
    plan.survivors.insert(team.members()[seat]);
    by_owner[team.members()[seat]] = *all[seat];
  }
  if (team.is_root()) plan.edits = deal_lost(attempt, team, before, by_owner);
  return team.agree(plan);
}

// Applies what the stripes of `stretch` have in `ranges`. Every member decodes a part of them,
// whether it needs any.
void replay(const Attempt& attempt, Team& team, const Stretch& stretch,
            std::span<const Range> ranges, size_t rounds_at_once, Share& share) {
  const auto seat_at = owners_within(ranges, *share.placement, team);
  for (ledger::StripeNumber after = stretch.after; after < stretch.through;) {
    const auto through = team.agree(locked(attempt.env(), [&] {
      attempt.insist_on_current();
      ledger::StripeNumber end = after;
      for (size_t i = 0; i < rounds_at_once; ++i) end = round_end(attempt, end, stretch.through);
      return end;
    }));
    auto entries = deliver(attempt, team, after, through, share.window_start, seat_at).entries;
    parallel_for(entries.size(), [&](size_t i, int /*slot*/) { stretch.drop_saved(entries[i]); });
    // Some of the restored cells have that stamp already, and stamps must not fall.
    share.store.compact(10 * share.store.apply(entries, share.through).pieces());
    after = through;
  }
}

void rebuild_cells(const Attempt& attempt, Team& team, const ledger::Catalog& catalog,
                   std::span<const Range> lost, std::span<const Range> adopted, Share& share) {
  const Time started_at = attempt.env().now();
  restore_cells(attempt, catalog.checkpoints, adopted, share.store);
  if (share.window_start != catalog.saved_window_start)
    share.store.drop_before(*share.window_start);

  const Time restored_at = attempt.env().now();
  const size_t rounds_at_once =
      std::clamp<size_t>(share.placement->size() / lost.size(), 1, kMostRoundsAtOnce);
  for (const Stretch& stretch : stretches_to_replay(catalog, share.through)) {
    replay(attempt, team, stretch, lost, rounds_at_once, share);
  }
  if (!team.is_root()) return;
  spdlog::info("rebuilt them: {:.1f} s for the checkpoints, and {:.1f} s for the log",
               to_seconds(restored_at - started_at), to_seconds(attempt.env().now() - restored_at));
}

// Adds the lost tiles' rows from their second copies. Returns how many tiles' rows were not there.
size_t fetch_rows(const Attempt& attempt, const ledger::Published& latest,
                  std::span<const Range> adopted, factors::Rows& rows) {
  std::map<NodeId, std::vector<Range>> by_owner;
  for (const Range range : adopted)
    by_owner[latest.placement->owner_at(range.first)].push_back(range);
  versions::Location location = latest.location();
  location.is_unwanted = [&] { return attempt.abandoned(); };  // The next waits for this node.
  size_t missing = 0;
  for (const auto& [owner, ranges] : by_owner) {
    const std::optional<NodeId> backup = location.backup_of(owner);
    try {
      if (!backup || !std::ranges::binary_search(*attempt.workers, *backup)) {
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

void recover_model(const Attempt& attempt, Team& team, const ledger::Published& latest,
                   const ledger::Checkpoint& checkpoint, std::span<const Range> adopted,
                   bool survived, Share& share) {
  const Bytes summary = team.broadcast(
      team.reduce(survived ? wire::encode(share.model.summary) : Bytes(),
                  [](Bytes earlier, Bytes later) { return earlier.empty() ? later : earlier; }));
  double missing_tiles = 0;
  if (!summary.empty()) {
    share.model.summary = wire::decode<cp::Summary>(summary);
    missing_tiles = fetch_rows(attempt, latest, adopted, share.model.rows);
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
  share.model = cp::distrust(share.model, latest.figures.next_component_id);
  renew_retired_ids(latest.figures, share.model.summary);
}

// The last line of defence: never build on cells that differ from those of the published version.
void check_cells(const Attempt& attempt, Team& team, const ledger::Figures& published,
                 const tensor::CellStore& store) {
  ledger::Figures found;
  for (const ledger::Figures& part :
       team.gather(ledger::Figures{.nonzeros = static_cast<uint64_t>(store.nonzeros()),
                                   .cell_digest = store.digest(),
                                   .energy = store.energy()})) {
    found.nonzeros += part.nonzeros;
    found.cell_digest += part.cell_digest;
    found.energy += part.energy;
  }
  const ledger::CountKinds counts = locked(attempt.env(), [&] { return attempt.state().counts; });
  if (!team.agree(have_same_cells(published, found, attempt.settings, counts))) {
    throw Error(Code::kCorrupt, "the recovered cells differ from those of the latest version");
  }
}

}  // namespace

bool have_same_cells(const ledger::Figures& published, const ledger::Figures& found,
                     const ledger::Settings& settings, ledger::CountKinds counts) {
  const bool same_number = found.nonzeros == published.nonzeros;
  const bool flows = settings.schema.is_flows();
  if (!counts.inexact && (flows || !counts.unknown)) {
    return same_number && found.cell_digest == published.cell_digest;
  }
  // Rounded sums depend on their order, which changes the digest. With both signs, the order also
  // decides whether a cell cancels exactly, and the rounding is relative to what cancelled.
  const bool may_cancel = !flows && settings.values == tensor::Values::kCount &&
                          (counts.unknown || counts.negative_squares > 0);
  if (!same_number && !may_cancel) return false;
  if (counts.unknown && published.energy == 0) return true;  // That release published none.
  const double slack = kEnergyTolerance * (std::abs(published.energy) + counts.negative_squares);
  return std::abs(found.energy - published.energy) <= slack;
}

Share recover(const Attempt& attempt, Team& team, const std::optional<ledger::Published>& latest,
              std::optional<Share> kept) {
  if (!latest) {
    Share share(attempt.settings);
    share.placement =
        Shared(Placement::even(team.members(), attempt.site.options.first_tiles_per_node));
    share.store.recut(ranges_of(*share.placement, attempt.self()));
    return share;
  }

  const Plan plan = plan_recovery(attempt, team, *latest->placement, kept);
  const bool survived = kept.has_value();
  Share share = survived ? *std::move(kept) : Share(attempt.settings);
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
  if (!lost.empty()) rebuild_cells(attempt, team, saved, lost, adopted, share);
  recover_model(attempt, team, *latest, saved.checkpoints[saved.model_place()].checkpoint, adopted,
                survived, share);
  if (ahead) {
    share.model = cp::distrust(share.model);
  } else {
    check_cells(attempt, team, latest->figures, share.store);
  }
  return share;
}

}  // namespace tidecp::engine
