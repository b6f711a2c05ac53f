#include "engine/lost_rows.h"

#include <spdlog/spdlog.h>

#include "cluster/ledger/releases.h"
#include "cp/gate.h"
#include "cp/update/owed.h"
#include "cp/update/waiting.h"
#include "engine/attempt/tasks.h"
#include "engine/model/published_summary.h"
#include "engine/save/restore.h"

namespace tidecp::engine {
namespace {

constexpr size_t kFetchesAtOnce = 4;

// Collective. Whether that version was computed by another release, whose nodes now stand by. They
// still serve its rows and cells, but no message asks them for its summary.
bool takes_over(const Attempt& attempt, Team& team, const ledger::Published& latest) {
  return team.agree(locked(attempt.env(), [&]() LOCKED {
    return ledger::standbys(attempt.state()).count_in(fragments::NodeSet(*latest.workers)) > 0;
  }));
}

using RangesByOwner = std::map<NodeId, std::vector<Range>>;

// Collective. The owners whose rows some member wants, and which the team has only in fragments.
// Each gets the seat of a member that has the memory to rebuild them.
std::map<NodeId, size_t> choose_rebuilders(const Attempt& attempt, Team& team,
                                           const versions::Location& location,
                                           const RangesByOwner& wanted) {
  enum Count : uint8_t { kWanted, kWhole, kCoded, kCounts };
  const std::vector<NodeId>& owners = *location.workers;
  std::vector<double> counts(kCounts * owners.size());
  attempt.env().locked([&]() LOCKED {
    versions::Holder& holder = attempt.site.holder;
    for (size_t i = 0; i < owners.size(); ++i) {
      const versions::Holding share = location.share_of(owners[i]);
      const bool is_asked =
          attempt.self() == owners[i] || attempt.self() == location.backup_of(owners[i]);
      counts[kCounts * i + kWanted] = wanted.contains(owners[i]);
      counts[kCounts * i + kWhole] = is_asked && holder.holds(share);
      counts[kCounts * i + kCoded] = holder.coded().has_fragments(share);
    }
  });
  team.sum(counts);
  std::vector<NodeId> lacking;
  for (size_t i = 0; i < owners.size(); ++i) {
    const double* its = &counts[kCounts * i];
    if (its[kWanted] > 0 && its[kWhole] == 0 && its[kCoded] > 0) lacking.push_back(owners[i]);
  }
  // They lie far apart, since neighbours often share a machine. The root comes last.
  const std::vector<NodeId>& heirs = *attempt.heirs;
  std::map<NodeId, size_t> seats;
  for (size_t i = 0; i < lacking.size(); ++i)
    seats[lacking[i]] = team.seat_of(heirs[heirs.size() - 1 - i * heirs.size() / lacking.size()]);
  return seats;
}

// Collective. Adds the wanted rows of owners that are lost together with their backups, and takes
// those owners off the list. One member rebuilds each owner's rows, and deals them to all heirs.
void rebuild_rows(const Attempt& attempt, Team& team, const versions::Location& location,
                  RangesByOwner& wanted, factors::Rows& rows) {
  const std::map<NodeId, size_t> seats = choose_rebuilders(attempt, team, location, wanted);
  if (seats.empty()) return;
  std::vector<Bytes> requests(team.size());
  for (const auto& one : wanted) {
    if (seats.contains(one.first)) requests[seats.at(one.first)] += wire::encode(one);
  }
  requests = team.exchange(std::move(requests));

  std::map<NodeId, factors::Rows> rebuilt =
      attempt.site.holder.coded().rebuild_in_team(team, location, seats);
  std::vector<Bytes> replies(team.size());
  for (size_t seat = 0; seat < team.size(); ++seat) {
    for (wire::Reader reader(requests[seat]); !reader.rest().empty();) {
      const auto [owner, ranges] = reader.get<std::pair<NodeId, std::vector<Range>>>();
      if (rebuilt.contains(owner))
        replies[seat] += wire::encode(std::pair(owner, rebuilt.at(owner).within(ranges)));
    }
  }
  rebuilt.clear();
  for (const Bytes& reply : team.exchange(std::move(replies))) {
    for (wire::Reader reader(reply); !reader.rest().empty();) {
      const auto [owner, its] = reader.get<std::pair<NodeId, factors::Rows>>();
      rows = rows.with(its);
      wanted.erase(owner);
    }
  }
}

// Collective. Adds the lost tiles' rows from whichever node has them. Returns how many tiles' rows
// were not there.
size_t fetch_rows(const Attempt& attempt, Team& team, const ledger::Published& latest,
                  std::span<const Range> adopted, factors::Rows& rows) {
  RangesByOwner by_owner;
  for (const Range range : adopted)
    by_owner[latest.placement->owner_at(range.first)].push_back(range);
  rebuild_rows(attempt, team, latest.location(), by_owner, rows);
  versions::Location location = latest.location();
  location.is_unwanted = [&]() LOCKED {
    return attempt.abandoned();
  };  // The next waits for this node.
  location.is_away = [&](NodeId node) {
    return !std::ranges::binary_search(*attempt.workers, node);
  };
  const std::vector<std::pair<NodeId, std::vector<Range>>> owners(by_owner.begin(), by_owner.end());
  std::vector<std::optional<factors::Rows>> fetched(owners.size());
  const auto fetch = [&](size_t task) {
    attempt.env().locked([&]() LOCKED {
      for (size_t i = task; i < owners.size(); i += kFetchesAtOnce) {
        const auto& [owner, ranges] = owners[i];
        if (const auto held = attempt.site.holder.find(latest.version, latest.attempt, owner)) {
          fetched[i] =
              unlocked(attempt.env(), [&, &ranges = ranges] { return held->within(ranges); });
          continue;
        }
        try {
          fetched[i] = attempt.site.reader.fetch(location, owner, ranges);
        } catch (const Error& error) {
          attempt.insist_on_current();
          spdlog::debug("the rows of node {} are lost: {}", owner, error.what());
        }
      }
    });
  };
  run_together(attempt.env(), std::min(owners.size(), kFetchesAtOnce), fetch, Priority::kNormal);
  size_t missing = 0;
  for (size_t i = 0; i < owners.size(); ++i) {
    if (fetched[i]) {
      rows = rows.with(*fetched[i]);
    } else {
      missing += owners[i].second.size();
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

void gather_model(const Attempt& attempt, Team& team, const ledger::Published& latest,
                  const ledger::Checkpoint& checkpoint, std::span<const Range> adopted,
                  const std::optional<Remembered>& known, Share& share) {
  const Bytes summary = from_any(team, known ? wire::encode(*known) : Bytes());
  double missing_tiles = 0;
  cp::Legacy legacy;
  if (!summary.empty()) {
    auto remembered = wire::decode<Remembered>(summary);
    share.model.summary = std::move(remembered.summary);
    share.checked_through = remembered.checked_through;
    legacy = std::move(remembered.legacy);
    missing_tiles = fetch_rows(attempt, team, latest, adopted, share.model.rows);
  }
  team.sum({&missing_tiles, 1});
  if (!summary.empty() && missing_tiles == 0) {
    share.model = cp::regroup(share.model, std::move(legacy));
    return;
  }

  // The checkpoint may have this very model. If it is older, it is still the better start when most
  // rows are gone.
  const bool is_latest = checkpoint.version == latest.version;
  if (is_latest || summary.empty() || 2 * missing_tiles > share.placement->size()) {
    share.model = restore_model(attempt, checkpoint, ranges_of(*share.placement, attempt.self()));
  }
  if (is_latest) return;
  if (team.is_root()) spdlog::warn("some rows are lost, so a full refresh solves them again");
  share.model =
      cp::distrust(share.model, std::max(latest.figures.next_component_id, least_new_id(attempt)));
  renew_retired_ids(latest.figures, share.model.summary);
}

// The latest version's rows are a far better start than the saved model, and keep their ids.
void take_over_model(const Attempt& attempt, Team& team, const ledger::Published& latest,
                     const ledger::Checkpoint& checkpoint, Share& share) {
  const std::vector<Range> owned = ranges_of(*share.placement, attempt.self());
  cp::Model model = restore_model(attempt, checkpoint, {});
  double missing_tiles = fetch_rows(attempt, team, latest, owned, model.rows);
  team.sum({&missing_tiles, 1});
  if (2 * missing_tiles > share.placement->size()) {
    return gather_model(attempt, team, latest, checkpoint, owned, {}, share);
  }
  model.summary = published_summary(latest.figures, model.summary);
  share.model = cp::distrust(std::move(model));
}

// A checkpoint, and the log of release 0.5.0, have no watch, so only a full refresh could open the
// gate. This one says that nothing is known beyond the books. A look can then open it too.
void begin_watch(Share& share) {
  const cp::Summary& summary = share.model.summary;
  const cp::Accounts& accounts = summary.accounts;
  constexpr double kUnsweptShare = 0.2;  // A full refresh is then due.
  cp::WatchFigures figures{
      .looked = accounts.checked,
      .probes = cp::Probes{.through = accounts.checked, .lost_lead = summary.energy},
      .swept = accounts.now.changed - (summary.exact ? 0 : kUnsweptShare * summary.energy)};
  figures.looked.changed -= std::max(accounts.owed, 0.0) / cp::kLeadPerTurnover;
  figures.looked.reach -= std::max(accounts.owed, 0.0) / cp::kLeadPerTurnover;
  share.model.watch = std::make_shared<const cp::Watch>(cp::resume_watch(figures, share.model));
  share.checked_through = share.through;
}

}  // namespace

cp::ComponentId least_new_id(const Attempt& attempt) {
  return locked(attempt.env(), [&]() LOCKED { return attempt.state().versions.least; });
}

void recover_model(const Attempt& attempt, Team& team, const ledger::Published& latest,
                   const ModelRemains& remains, Share& share) {
  if (takes_over(attempt, team, latest) && !remains.has_survivors) {
    take_over_model(attempt, team, latest, remains.saved, share);
  } else {
    gather_model(attempt, team, latest, remains.saved, remains.adopted, remains.known, share);
  }
  share.model.summary.next_id = std::max(share.model.summary.next_id, least_new_id(attempt));
  const cp::Context context = attempt.context(team, *share.placement);
  if (cp::is_inherited(share.model.summary) || !cp::may_lag(context, share.model)) return;
  if (!share.model.watch) begin_watch(share);
  share.model = cp::owe_rows(share.model);
}

}  // namespace tidecp::engine
