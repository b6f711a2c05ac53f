#include "engine/save/checkpoint.h"

#include <spdlog/spdlog.h>

#include "cluster/ledger/refusals.h"
#include "engine/save/checkpoint_format.h"
#include "engine/save/checkpoint_plan.h"
#include "engine/save/checkpoint_schedule.h"
#include "engine/save/joint_object.h"
#include "engine/save/sealing.h"

namespace tidecp::engine {
namespace {

using ledger::Checkpoint;

// Collective. Returns the index of the last record that the root has applied, once this member has.
uint64_t catch_up(const Attempt& attempt, Team& team) {
  Env& env = attempt.env();
  const auto applied = [&]() LOCKED { return attempt.site.ledger.consensus().applied_index(); };
  const uint64_t index = team.agree(locked(env, applied));
  env.locked(
      [&]() LOCKED { attempt.wait_until(kNever, [&]() LOCKED { return applied() >= index; }); });
  return index;
}

// A sealed cell takes about twice the disk of another, so sealing stops well before batches would
// be refused.
uint64_t room_for_files(const Attempt& attempt) {
  return locked(attempt.env(), [&]() LOCKED {
    const uint64_t room = attempt.site.log.spare_bytes();
    const uint64_t kept = kCheckpointPolicy.room_kept_share * attempt.env().disk().used_bytes();
    return room - std::min(room, kept);
  });
}

// Collective. Only the root gets the plan.
SavePlan make_plan(const Attempt& attempt, Team& team, const Share& share, SaveScope scope) {
  uint64_t retained_bins = 0;
  bool may_chain = false;
  ledger::Catalog catalog;
  std::vector<Period> periods;
  if (team.is_root()) {
    attempt.env().locked([&]() LOCKED {
      spdlog::info("saving the tensor, after {} MB of log",
                   attempt.state().catalog.stripe_bytes >> 20);
      catalog.checkpoints = attempt.state().catalog.checkpoints;
      periods = periods_of(attempt.state());
      retained_bins = attempt.state().retention.bins;
      // A whole period takes less disk than a chain, and one that cannot be sealed must be cut.
      may_chain = scope.with_files && attempt.state().refusal() != ledger::Refusal::kDisk;
    });
  }
  periods = team.agree(periods);
  const auto add = [](const Bytes& earlier, const Bytes& later) {
    auto sum = wire::decode<Inventory>(earlier);
    sum.add(wire::decode<Inventory>(later));
    return wire::encode(sum);
  };
  Inventory mine = Inventory::of(share.store, periods, scope.scatter);
  if (scope.is_quiet) mine.busy.clear();
  if (scope.with_files) mine.least_room_bytes = room_for_files(attempt);
  const Bytes inventory = team.reduce(wire::encode(mine), add);
  if (!team.is_root()) return {};
  const Options& options = attempt.site.options;
  return plan_save({catalog, periods, wire::decode<Inventory>(inventory), *share.placement,
                    options.least_checkpoint_bytes * team.size(), scope.with_model,
                    scope.with_files ? &options.files : nullptr, team.size(), retained_bins,
                    may_chain});
}

// Collective. Gives each member the root's checkpoint, but only the root keeps the tiles of others,
// since a list of all is a megabyte in a large cluster.
Checkpoint deal_out(Team& team, Checkpoint whole) {
  std::vector<std::vector<Checkpoint::Tile>> by_seat(team.size());
  std::vector<Checkpoint::Tile> all = std::exchange(whole.tiles, {});
  std::vector<Bytes> parts(team.size());
  if (team.is_root()) {
    for (const Checkpoint::Tile& tile : all) by_seat[team.seat_of(tile.writer)].push_back(tile);
    std::ranges::transform(by_seat, parts.begin(), wire::encode<std::vector<Checkpoint::Tile>>);
  }
  Checkpoint checkpoint = team.agree(whole);
  const Bytes own = std::move(team.exchange(std::move(parts)).front());
  checkpoint.tiles = team.is_root() ? std::move(all) : wire::decode<decltype(all)>(own);
  return checkpoint;
}

// Collective. Returns false if the members are to write an object each. Otherwise it sets the parts
// on the root, unless the write fails.
bool write_jointly(const Attempt& attempt, Team& team, ObjectEncoder& encoder,
                   Checkpoint& checkpoint) {
  const net::Topology& topology = attempt.site.rpc.topology();
  if (!topology.is_wide(team.size())) return false;
  std::optional<Bytes> part =
      encode_part(encoder, team.size() * kCheckpointPolicy.most_joint_bytes_per_node);
  double too_large = part ? 0 : 1;
  team.sum({&too_large, 1});
  if (too_large > 0) return false;

  std::vector<fragments::Extent> mine;
  try {
    mine = attempt.site.objects.write_together(team, {objects::file_of(*std::move(part))},
                                               [&]() LOCKED { attempt.insist_on_current(); });
  } catch (const Error& error) {
    attempt.env().locked([&]() LOCKED { attempt.insist_on_current(); });
    if (team.is_root()) spdlog::warn("could not write a checkpoint: {}", error.what());
  }
  std::ranges::copy(team.gather(mine) | std::views::join, std::back_inserter(checkpoint.parts));
  return true;
}

// Collective. Sets the writers, and on the root the receipts or parts of those that succeeded.
void write_objects(const Attempt& attempt, Team& team, const Share& share, Checkpoint& checkpoint) {
  Env& env = attempt.env();
  ledger::Ledger& ledger = attempt.site.ledger;
  checkpoint.writers = team.members();
  // Each checkpoint has a later era than the one before. So they share no file, and the freeing of
  // one never voids the next.
  catch_up(attempt, team);
  const CellTotals all = CellTotals::of_team(team, share.store);
  ObjectEncoder object(checkpoint, share, team.seat(), kCheckpointPolicy.most_list_bytes,
                       team.is_root() ? std::optional(all) : std::nullopt);
  if (write_jointly(attempt, team, object, checkpoint)) return;
  const auto produce = [&](size_t segment) LOCKED {
    attempt.insist_on_current();
    return unlocked(env, [&] { return object.take(segment); });
  };
  std::optional<fragments::Receipt> mine;
  env.locked([&]() LOCKED {
    fragments::Targets targets = ledger.targets();
    if (attempt.site.rpc.topology().is_sparse(team.size())) {
      targets.await_wave = [&] { return await_checkpoint_wave(attempt); };
    }
    try {
      mine = attempt.site.log.write(targets, object.segments(), produce,
                                    fragments::Patience::kThorough);
    } catch (const Error& error) {
      attempt.insist_on_current();
      spdlog::warn("could not write a checkpoint: {}", error.what());
    }
  });
  for (const auto& receipt : team.gather(mine)) {
    if (receipt) checkpoint.receipts.push_back(*receipt);
  }
}

// Returns whether the checkpoint is in the catalog. Needs the lock.
bool record(const Attempt& attempt, const Checkpoint& checkpoint) LOCKED {
  const bool written = checkpoint.is_written();
  const auto recorded = [&]() LOCKED {
    const Checkpoint& newest = attempt.state().catalog.newest();
    const auto id = &fragments::Receipt::id;
    return written && newest.through == checkpoint.through &&
           newest.window_start == checkpoint.window_start && newest.files == checkpoint.files &&
           newest.parts == checkpoint.parts &&
           std::ranges::equal(newest.receipts, checkpoint.receipts, {}, id, id);
  };
  try {
    if (written) attempt.site.ledger.propose(checkpoint);
    if (!recorded()) attempt.site.ledger.propose(ledger::Discard{});
  } catch (const Error& error) {
    spdlog::warn("could not record a checkpoint: {}", error.what());
  }
  return recorded();
}

// Collective. Fills in what the plan left open.
SaveOutcome write_and_record(const Attempt& attempt, Team& team, const Share& share,
                             Version version, Checkpoint& checkpoint) {
  checkpoint.attempt = attempt.number;
  checkpoint.version = version;
  checkpoint.through = share.through;
  checkpoint.window_start = share.window_start;
  std::optional<FileHold> hold;
  if (checkpoint.is_sealed()) {
    hold = write_files(attempt, team, share, checkpoint);
    if (!hold) return SaveOutcome::kFailedToSeal;
  } else if (team.agree(!checkpoint.tiles.empty())) {
    write_objects(attempt, team, share, checkpoint);
  }
  const bool recorded = team.agree(team.is_root() && locked(attempt.env(), [&]() LOCKED {
                                     return record(attempt, checkpoint);
                                   }));
  if (hold) catch_up(attempt, team);  // A file is kept by what this member's own ledger says.
  return recorded ? SaveOutcome::kComplete : SaveOutcome::kFailed;
}

void report(const SavePlan& plan) {
  uint64_t rows = 0;
  uint64_t sealed = 0;
  uint64_t open = 0;
  uint64_t changes = 0;
  for (const Checkpoint& it : plan.checkpoints) {
    uint64_t& cells = it.is_sealed() ? sealed : open;
    (it.has_model ? rows : it.overlay ? changes : cells) += it.bytes();
  }
  spdlog::info(
      "saved {} MB of rows, {} MB of sealed files, {} MB of whole bins and {} MB of changes to "
      "others",
      rows >> 20, sealed >> 20, open >> 20, changes >> 20);
}

}  // namespace

bool swap_in_files(const Attempt& attempt, Share& share) {
  const auto saved = locked(attempt.env(), [&]() LOCKED {
    attempt.insist_on_current();
    return attempt.state().catalog.checkpoints;
  });
  const auto is_ahead = [&](const ledger::Saved& it) {
    return it.checkpoint.through > share.through;
  };
  return std::ranges::none_of(saved, is_ahead) &&
         attempt.saved_files().swap_in(saved, share.window(), share.store);
}

bool save_times(const Attempt& attempt, Team& team, const Share& share, Version version,
                tensor::Times times) {
  Checkpoint checkpoint{
      .tiles = all_tiles(*share.placement, true), .has_model = false, .times = times};
  return is_recorded(write_and_record(attempt, team, share, version, checkpoint));
}

SaveOutcome save(const Attempt& attempt, Team& team, Share share, Version version,
                 SaveScope scope) {
  // The snapshot keeps alive what the rounds have replaced since, so it lets go of all that it can.
  share.unchecked = {};
  share.model.waiting.reset();
  share.model.open.reset();
  // After a rollback or a move, cells that are sealed may be in memory, and would seem scattered.
  swap_in_files(attempt, share);

  SavePlan plan = make_plan(attempt, team, share, scope);
  Checkpoint dealt;
  for (size_t next = 0;; ++next) {
    Checkpoint& checkpoint = team.is_root() ? plan.checkpoints.at(next) : dealt;
    checkpoint = deal_out(team, std::move(checkpoint));
    if (!checkpoint.has_model) share.model = {};
    const SaveOutcome outcome = write_and_record(attempt, team, share, version, checkpoint);
    if (!is_recorded(outcome)) return outcome;
    if (checkpoint.ends_save()) break;
  }
  if (team.is_root()) report(plan);
  return team.agree(plan.outcome);
}

}  // namespace tidecp::engine
