#include "engine/save/checkpoint.h"

#include <spdlog/spdlog.h>

#include "engine/save/checkpoint_format.h"
#include "engine/save/checkpoint_plan.h"
#include "engine/save/checkpoint_schedule.h"

namespace tidecp::engine {
namespace {

using ledger::Checkpoint;

// A ReadSegments that borrows the attempt.
auto reader(const Attempt& attempt) {
  return [&attempt](std::span<const fragments::SegmentRef> segments) {
    return locked(attempt.env(), [&] {
      attempt.insist_on_current();
      return attempt.site.log.read(segments);
    });
  };
}

Head read_head(const Attempt& attempt, const fragments::Receipt& object) {
  return decode_head(reader(attempt)(std::array{fragments::SegmentRef{&object, 0}}).front());
}

// Collective. Only the root gets the plan.
std::vector<Checkpoint> make_plan(const Attempt& attempt, Team& team, const Share& share,
                                  bool with_model) {
  ledger::Catalog catalog;
  std::vector<Period> periods;
  if (team.is_root()) {
    attempt.env().locked([&] {
      spdlog::info("saving the tensor, after {} MB of log",
                   attempt.state().catalog.stripe_bytes >> 20);
      catalog.checkpoints = attempt.state().catalog.checkpoints;
      periods = periods_of(attempt.state());
    });
  }
  periods = team.agree(periods);
  const auto add = [](const Bytes& earlier, const Bytes& later) {
    auto sum = wire::decode<Inventory>(earlier);
    sum.add(wire::decode<Inventory>(later));
    return wire::encode(sum);
  };
  const Bytes inventory = team.reduce(wire::encode(Inventory::of(share.store, periods)), add);
  if (!team.is_root()) return {};
  return plan_save({catalog, periods, wire::decode<Inventory>(inventory), *share.placement,
                    attempt.site.options.least_checkpoint_bytes * team.size(), with_model});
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

// Collective. Only the root's `is_last` counts.
Manifest make_manifest(const Attempt& attempt, Team& team, const Share& share,
                       const Checkpoint& checkpoint, bool is_last) {
  Manifest manifest;
  for (const CellTotals& part : team.gather(CellTotals::of(share.store))) {
    manifest.whole = manifest.whole.value_or(CellTotals()) + part;
  }
  // A recovery reads a small tensor whole.
  const bool is_large = std::cmp_greater_equal(4 * share.store.nonzeros(),
                                               attempt.site.options.least_cells_in_arrears);
  if (!team.agree(is_last) || !is_large) return manifest;
  std::set<Key> starts{checkpoint.times.first, share.window_start.value_or(Key())};
  attempt.env().locked([&] {
    for (const ledger::Saved& saved : attempt.state().catalog.checkpoints) {
      starts.insert(saved.checkpoint.times.first);
    }
  });
  manifest.tiles = Manifest::list(share.store, starts);
  return manifest;
}

// Collective. Sets the writers, and on the root the receipts of those that succeeded.
void write_objects(const Attempt& attempt, Team& team, const Share& share, Checkpoint& checkpoint,
                   bool is_last) {
  Env& env = attempt.env();
  ledger::Ledger& ledger = attempt.site.ledger;
  checkpoint.writers = team.members();
  // Each checkpoint has a later era than the one before. So they share no file, and the freeing of
  // one never voids the next.
  const auto applied = [&] { return ledger.consensus().applied_index(); };
  const fragments::Era era = team.agree(locked(env, applied));
  env.locked([&] { attempt.wait_until(kNever, [&] { return applied() >= era; }); });
  ObjectEncoder object(checkpoint, share, team.seat(), kCheckpointPolicy.most_list_bytes,
                       make_manifest(attempt, team, share, checkpoint, is_last));
  const auto produce = [&](size_t segment) {
    attempt.insist_on_current();
    return unlocked(env, [&] { return object.take(segment); });
  };
  std::optional<fragments::Receipt> mine;
  env.locked([&] {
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
bool record(const Attempt& attempt, const Checkpoint& checkpoint) {
  const bool written = checkpoint.receipts.size() == checkpoint.writers.size();
  const auto recorded = [&] {
    const Checkpoint& newest = attempt.state().catalog.newest();
    const auto id = &fragments::Receipt::id;
    return written && newest.through == checkpoint.through &&
           newest.window_start == checkpoint.window_start &&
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
bool write_and_record(const Attempt& attempt, Team& team, const Share& share, Version version,
                      Checkpoint& checkpoint, bool is_last) {
  checkpoint.attempt = attempt.number;
  checkpoint.version = version;
  checkpoint.through = share.through;
  checkpoint.window_start = share.window_start;
  if (team.agree(!checkpoint.tiles.empty()))
    write_objects(attempt, team, share, checkpoint, is_last);
  return team.agree(team.is_root() &&
                    locked(attempt.env(), [&] { return record(attempt, checkpoint); }));
}

}  // namespace

bool save_times(const Attempt& attempt, Team& team, const Share& share, Version version,
                tensor::Times times) {
  Checkpoint checkpoint{
      .tiles = all_tiles(*share.placement, true), .has_model = false, .times = times};
  return write_and_record(attempt, team, share, version, checkpoint, true);
}

bool write_checkpoints(const Attempt& attempt, Team& team, Share share, Version version,
                       bool with_model) {
  // The snapshot keeps alive what the rounds have replaced since, so it lets go of all that it can.
  share.recent = share.settling = {};
  share.model.waiting.reset();
  std::vector<Checkpoint> plan = make_plan(attempt, team, share, with_model);
  std::array<uint64_t, 3> bytes{};  // Of the model, of whole periods and of the overlay.
  for (size_t next = 0;; ++next) {
    Checkpoint checkpoint =
        deal_out(team, team.is_root() ? std::move(plan.at(next)) : Checkpoint());
    if (!checkpoint.has_model) share.model = {};
    // An overlay with no tiles has no objects.
    const bool is_last =
        checkpoint.overlay || (next + 2 == plan.size() && plan.back().tiles.empty());
    if (!write_and_record(attempt, team, share, version, checkpoint, is_last)) return false;
    bytes[checkpoint.has_model ? 0 : 1 + checkpoint.overlay.has_value()] += checkpoint.bytes();
    if (checkpoint.overlay) break;
  }
  if (team.is_root()) {
    spdlog::info("saved {} MB of rows, {} MB of whole bins and {} MB of changes to others",
                 bytes[0] >> 20, bytes[1] >> 20, bytes[2] >> 20);
  }
  return true;
}

Manifest restore_manifest(const Attempt& attempt, const Checkpoint& checkpoint, NodeId writer) {
  const auto found = std::ranges::find(checkpoint.writers, writer);
  if (found == checkpoint.writers.end()) return {};
  return read_head(attempt, checkpoint.receipts[found - checkpoint.writers.begin()]).manifest;
}

void restore_cells(const Attempt& attempt, std::span<const ledger::Saved> checkpoints,
                   const ledger::Region& region, tensor::CellStore& store) {
  adopt_cells(locate_cells(checkpoints, region), reader(attempt), store);
}

cp::Model restore_model(const Attempt& attempt, const Checkpoint& checkpoint,
                        std::span<const Range> ranges) {
  cp::Model model = Share(attempt.settings, attempt.atom).model;
  if (checkpoint.writers.empty()) return model;
  Head head = read_head(attempt, checkpoint.receipts[0]);
  if (!head.summary) throw Error(Code::kCorrupt, "a checkpoint of the model has no summary");
  model.summary = *std::move(head.summary);
  const ledger::Region wanted{.ranges = {ranges.begin(), ranges.end()}};
  adopt_rows(locate(checkpoint, Segment::Kind::kRows, {&wanted, 1}), reader(attempt), model.rows);
  return model;
}

}  // namespace tidecp::engine
