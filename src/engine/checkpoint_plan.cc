#include "engine/checkpoint_plan.h"

namespace tidecp::engine {
namespace {

// The log may grow to this share of the checkpoints. Recovering one node reads all of it, so each
// worker's part is bounded too, though not below what that node's own cells take to read.
constexpr double kLogShare = 0.25;
constexpr double kMostLogBytesPerWorker = 192 << 20;

// A paced checkpoint sends this much for each entry admitted, from all workers together. It then
// ends when the log is about 1.6 times as long as it may grow, and hurries past the second number.
constexpr double kWaveBytesPerEntry = 200;
constexpr double kLogOverrun = 1.8;
constexpr double kLeastWaveBytes = 128 << 10;
constexpr Duration kLongestWaveGap = 3s;

// The disks must stay under 30 bytes a nonzero, with the checkpoint that is being written. Fewer
// nodes code less efficiently, and a tensor of a few full admissions is mostly log anyway.
constexpr double kMostBytesPerNonzero = 26;
constexpr size_t kLeastBoundedWorkers = 9;
constexpr uint64_t kLeastBoundedAdmissions = 5;

// Under a backlog, this many more full admissions reach the disks whatever the rounds do.
constexpr double kAdmissionsToCome = 3;

constexpr uint64_t kMostParts = 16;
constexpr uint64_t kStripeOverheadBytes = 8 << 10;
constexpr uint64_t kMostDegradedBytesPerNode = 1ULL << 30;

uint64_t log_bytes(const ledger::State& state) {
  return state.catalog.stripe_bytes +
         state.catalog.stripes.size() * (kStripeOverheadBytes + 64 * state.workers->size());
}

double most_log_bytes(const Attempt& attempt, bool idle) {
  // A checkpoint costs a message between every two nodes, so a large cluster lets its log grow
  // more.
  const size_t nodes = attempt.workers->size();
  const double least =
      idle ? 0 : attempt.site.options.least_log_bytes * std::max<size_t>(1, nodes / 8);
  const double saved = attempt.state().catalog.checkpoint_bytes();
  const double quick_to_read = std::max(kMostLogBytesPerWorker * nodes, saved / nodes);
  return std::max(least, std::min(kLogShare * saved, quick_to_read));
}

bool is_wasteful(const ledger::Catalog& catalog) {
  return catalog.has_degraded_checkpoint() || catalog.degraded_bytes_per_node > 0;
}

struct Turn {
  size_t place;  // In the catalog, of the oldest checkpoint that the tile depends on.
  size_t round;  // Among tiles of one place the owners alternate, so all have as much to write.
  size_t tile;

  auto operator<=>(const Turn&) const = default;
};

std::vector<Turn> order_tiles(const ledger::Catalog& catalog,
                              const partition::Placement& placement) {
  std::vector<Turn> turns(placement.size());
  for (size_t place = catalog.checkpoints.size(); place-- > 0;) {
    for (const Range range : catalog.checkpoints[place].current) {
      for (auto [tile, end] = placement.tiles_in(range); tile < end; ++tile) {
        turns[tile] = {place, 0, tile};
      }
    }
  }
  std::map<std::pair<size_t, NodeId>, size_t> rounds;
  for (Turn& turn : turns) turn.round = rounds[{turn.place, placement.owner(turn.tile)}]++;
  std::ranges::sort(turns);
  return turns;
}

}  // namespace

bool checkpoint_is_due(const Attempt& attempt, bool idle) {
  const ledger::State& state = attempt.state();
  const ledger::Catalog& catalog = state.catalog;
  if (state.needs_repair) return true;
  if (state.is_degraded()) {
    // Near a bare majority each node would store a whole copy of the tensor.
    const size_t k = state.workers->size() - largest_minority(state.roster.voters().size());
    const uint64_t bytes = catalog.checkpoint_bytes() + catalog.stripe_bytes;
    if (bytes / std::max<size_t>(k, 1) > kMostDegradedBytesPerNode) return false;
  } else if (is_wasteful(catalog)) {
    return true;
  }
  const ledger::Checkpoint& oldest = catalog.oldest();
  if (state.latest()->figures.window_start != oldest.window_start) return true;
  if (state.published_through() == oldest.through) return false;
  // Cells take less room than the log that made them, so a checkpoint may end a refusal.
  return !state.refusing.empty() || log_bytes(state) > most_log_bytes(attempt, idle);
}

double await_checkpoint_wave(const Attempt& attempt) {
  const ledger::State& state = attempt.state();
  const auto can_wait = [&] {
    const bool streaming =
        state.pending_entries > 0 && 8 * state.pending_entries < attempt.version_entries();
    return streaming && !attempt.abandoned() && !state.needs_repair && state.refusing.empty() &&
           log_bytes(state) < kLogOverrun * most_log_bytes(attempt, false);
  };
  const ledger::StripeNumber last = state.catalog.last();
  attempt.site.ledger.wait_until(attempt.env().now() + kLongestWaveGap,
                                 [&] { return !can_wait() || state.catalog.last() > last; });
  if (!can_wait()) return std::numeric_limits<double>::infinity();
  return std::max(kLeastWaveBytes,
                  kWaveBytesPerEntry * state.pending_entries / attempt.workers->size());
}

bool log_outruns_checkpoints(const ledger::State& state, uint64_t version_entries) {
  if (state.latest() == nullptr || state.workers->size() < kLeastBoundedWorkers ||
      state.latest()->figures.nonzeros < kLeastBoundedAdmissions * version_entries ||
      2 * state.pending_entries < version_entries) {
    return false;
  }
  const ledger::Catalog& catalog = state.catalog;
  // After a failure versions come first.
  if (state.needs_repair || state.is_degraded() || is_wasteful(catalog)) return false;
  double saved = 0;
  for (const ledger::Saved& one : catalog.checkpoints) {
    for (const fragments::Receipt& receipt : one.checkpoint.receipts)
      saved += receipt.coded_bytes();
  }
  double logged = 0;
  for (const ledger::Stripe& stripe : catalog.stripes) logged += stripe.receipt.coded_bytes();
  const double to_come = kAdmissionsToCome * version_entries * logged /
                         catalog.entries(catalog.oldest().through, catalog.last());
  return logged > kLogShare * saved &&
         saved + logged + to_come > kMostBytesPerNonzero * state.latest()->figures.nonzeros;
}

std::vector<ledger::Checkpoint> plan_checkpoints(const ledger::Catalog& catalog,
                                                 const partition::Placement& placement,
                                                 uint64_t least_bytes) {
  const std::vector<Turn> turns = order_tiles(catalog, placement);
  const size_t parts = std::clamp<uint64_t>(catalog.checkpoint_bytes() / least_bytes, 1,
                                            std::min<uint64_t>(kMostParts, turns.size()));
  std::vector<size_t> part_of(turns.size());
  for (size_t i = 0; i < turns.size(); ++i) part_of[turns[i].tile] = i * parts / turns.size();
  // The model must be of one version, so one part has all of it: the first that could free the
  // last.
  const auto due = std::ranges::lower_bound(turns, catalog.model_place(), {}, &Turn::place);
  const size_t model_part = due == turns.end() ? parts - 1 : part_of[due->tile];

  std::vector<ledger::Checkpoint> checkpoints(parts, {.tiles = {}, .has_model = false});
  checkpoints[model_part].has_model = true;
  for (size_t tile = 0; tile < placement.size(); ++tile) {
    const Range range = placement.range(tile);
    const NodeId owner = placement.owner(tile);
    checkpoints[part_of[tile]].tiles.push_back({range, owner, true});
    if (part_of[tile] != model_part) checkpoints[model_part].tiles.push_back({range, owner, false});
  }
  return checkpoints;
}

}  // namespace tidecp::engine
