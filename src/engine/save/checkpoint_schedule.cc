#include "engine/save/checkpoint_schedule.h"

#include <ranges>
#include <set>

#include "cluster/ledger/refusals.h"
#include "engine/save/checkpoint_plan.h"

FILE_RUNS_LOCKED

namespace tidecp::engine {
namespace {

constexpr const CheckpointPolicy& kPolicy = kCheckpointPolicy;

uint64_t log_bytes(const ledger::State& state) {
  return state.catalog.stripe_bytes +
         state.catalog.stripes.size() *
             (kPolicy.stripe_overhead_bytes + 64 * state.work.workers->size());
}

BinStage bin_stage(const Attempt& attempt, const SaveOccasion& occasion) {
  const ledger::State& state = attempt.state();
  if (occasion.store == nullptr || !scope_of_save(attempt, occasion).with_files) {
    return BinStage::kFilling;
  }
  Key open;
  for (const ledger::Saved& saved : state.catalog.checkpoints) {
    if (!saved.current.empty()) open = std::max(open, saved.checkpoint.times.first);
  }
  const Options& options = attempt.site.options;
  const uint64_t least_cells = least_period_cells(
      occasion.store->nonzeros(), options.least_checkpoint_bytes, state.retention.bins);
  return engine::bin_stage(*occasion.store, open, std::max(least_cells, options.files.least_cells));
}

double most_log_bytes(const Attempt& attempt, const SaveOccasion& occasion = {}) {
  // A checkpoint costs a message between every two nodes, so a large cluster lets its log grow
  // more.
  const size_t nodes = attempt.workers->size();
  const double least =
      occasion.idle ? 0 : attempt.site.options.least_log_bytes * std::max<size_t>(1, nodes / 8);
  const ledger::State& state = attempt.state();
  const BinStage stage = bin_stage(attempt, occasion);
  if (stage == BinStage::kClosed) return least;

  const std::optional<double> room = log_room_bytes(
      state, occasion.load_growth.value_or(1) * occasion.nonzeros, occasion.is_cells_only);
  const double stretch = stage == BinStage::kClosing ? kPolicy.closing_log_factor : 1;
  double most = stretch * usual_log_bytes(state.catalog, nodes);
  // No recovery in a load is quick, and each save would write much of the open bin again.
  if (occasion.load_growth) {
    most = room ? stretch * kPolicy.load_room_share * *room
                : std::max(kPolicy.least_logs_in_load * least,
                           kPolicy.log_share * state.catalog.checkpoint_bytes());
  } else if (room) {
    most = std::min(most, kPolicy.stream_room_share * *room);
  }
  return std::max(least, most);
}

// With all redundancy, and with each writer's own copy of its files.
double disk_bytes_of_checkpoints(const ledger::State& state) {
  double bytes = 0;
  for (const ledger::Saved& one : state.catalog.checkpoints) {
    for (const fragments::Receipt& it : one.checkpoint.receipts) bytes += it.coded_bytes();
    for (const ledger::SealedFile& it : one.checkpoint.files) bytes += it.identity.bytes;
  }
  ledger::ObjectNames objects;
  state.catalog.name_objects(objects);
  for (const fragments::ObjectId id : objects) bytes += state.objects.receipts.at(id).coded_bytes();
  return bytes;
}

bool is_wasteful(const ledger::Catalog& catalog) {
  return catalog.has_degraded_checkpoint() || catalog.degraded_bytes_per_node > 0;
}

const ledger::Saved& saved_model(const ledger::Catalog& catalog) {
  return catalog.checkpoints[catalog.model_place()];
}

// Under load the saved model is only a warm start.
bool model_is_due(const Attempt& attempt, bool idle) {
  const ledger::Catalog& catalog = attempt.state().catalog;
  const ledger::Saved& model = saved_model(catalog);
  // Saves come at about equal lengths of log.
  const double log_since = static_cast<double>(model.overlays) * catalog.stripe_bytes;
  return idle || !model.checkpoint.cells || is_weak(attempt.state(), model) ||
         log_since >= kPolicy.log_bytes_per_model_byte * model.checkpoint.bytes();
}

// An attempt may inherit old periods that are not sealed, above all from an earlier release.
bool is_sealing_owed(const Attempt& attempt, const SaveOccasion& occasion) {
  if (occasion.last_save == SaveOutcome::kMoreToSeal) return true;
  // Just after a recovery every period seems busy.
  if (!occasion.is_quiet && occasion.since_save < kPolicy.longest_wait_to_seal) return false;
  if (occasion.last_save) return occasion.last_save == SaveOutcome::kAwaitsQuiet;
  const auto could_be_sealed = [&](const ledger::Saved& saved) {
    const ledger::Checkpoint& checkpoint = saved.checkpoint;
    return !checkpoint.is_sealed() && checkpoint.times.last != tensor::Times().last &&
           checkpoint.cells >= attempt.site.options.files.least_cells * attempt.workers->size();
  };
  return std::ranges::any_of(attempt.state().catalog.checkpoints, could_be_sealed);
}

// Only a save frees the disk of what has expired. One short bin is not worth a save of the open
// one.
bool is_expiry_owed(const ledger::State& state, const SaveOccasion& occasion) {
  const std::optional<Key> start = state.latest()->figures.window_start;
  if (start <= state.catalog.saved_window_start) return false;
  const uint64_t expired = start->low - state.catalog.saved_window_start.value_or(Key()).low;
  return expired >= kPolicy.least_freed_share * state.window_seconds() || occasion.is_quiet ||
         occasion.since_save >= kPolicy.longest_wait_to_seal ||
         ledger::refuses_all(state.refusal());
}

}  // namespace

BinStage bin_stage(const tensor::CellStore& store, Key open, double least_cells) {
  // The plan judges by the cells of all workers, and must not find less than this one does.
  constexpr double kMargin = 1.25;
  struct Bin {
    double cells = 0;
    double busy = 0;
  };
  std::map<Key, Bin> bins;
  for (const tensor::Tile& tile : store.tiles()) {
    for (const auto& extent : tile.extents) bins[extent->times().last].cells += extent->nonzeros();
    for (const tensor::SlabPointer& slab : tile.slabs) {
      Bin& bin = bins[slab->times.last];
      bin.cells += slab->nonzeros();
      if (tile.is_busy(*slab)) bin.busy += slab->pieces();
    }
  }
  double later = 0;
  double busy = 0;
  std::optional<double> previous;
  for (const auto& [time, bin] : bins | std::views::reverse) {
    const bool is_quiet = 2 * kMargin * bin.busy < bin.cells;
    if (is_quiet && bin.cells >= kMargin * least_cells) {
      if (time >= open && later >= kMargin * kPolicy.least_later_share * bin.cells) {
        return BinStage::kClosed;
      }
      previous = previous.value_or(bin.cells);
    }
    later += bin.cells;
    if (!is_quiet) busy += bin.cells;
  }
  return previous && busy > kPolicy.nearly_closed_share * *previous ? BinStage::kClosing
                                                                    : BinStage::kFilling;
}

std::optional<double> log_room_bytes(const ledger::State& state, double nonzeros,
                                     bool is_cells_only) {
  const ledger::Catalog& catalog = state.catalog;
  const double saved = disk_bytes_of_checkpoints(state);
  const double room = kPolicy.most_bytes_per_nonzero * nonzeros - saved;
  const double least_room = kPolicy.least_log_room_share * saved;
  if (catalog.stripes.empty() || room < -least_room) return std::nullopt;

  // A byte of the log is coded, and a cluster may keep it once more as it was delivered. Its cells
  // are then sealed before it is freed, which takes about as much as two thirds of a byte.
  const fragments::Receipt& newest = catalog.stripes.back().receipt;
  const bool keeps_deliveries = newest.holders.size() > 1 && !is_cells_only;
  const double copies = 1.0 * newest.holders.size() / newest.k + keeps_deliveries + 2.0 / 3;
  return std::max(room, least_room) / copies;
}

double usual_log_bytes(const ledger::Catalog& catalog, size_t workers) {
  const double saved = catalog.checkpoint_bytes();
  double cells = 0;
  double largest_period = 0;
  std::set<Key> periods;
  for (const ledger::Saved& one : catalog.checkpoints | std::views::reverse) {
    const double its = one.checkpoint.cells.value_or(0);
    if (its > 0 && periods.insert(one.checkpoint.times.first).second) cells += its;
    largest_period = std::max(largest_period, its);
  }
  const double share = cells == 0 ? 1 : kPolicy.periods_that_count * largest_period / cells;
  const double counted =
      std::min(saved, std::max(share * saved, kPolicy.least_counted_bytes_per_worker * workers));
  const double quick_to_read =
      std::max(kPolicy.most_log_bytes_per_worker * workers, counted / workers);
  return std::max(std::min(kPolicy.log_share * counted, quick_to_read),
                  workers == 1 ? std::min(counted, kPolicy.lone_log_bytes) : 0);
}

bool checkpoint_is_due(const Attempt& attempt, const SaveOccasion& occasion) {
  const ledger::State& state = attempt.state();
  const ledger::Catalog& catalog = state.catalog;
  if (state.catalog.needs_repair || is_sealing_owed(attempt, occasion)) return true;
  if (!state.is_degraded() && is_wasteful(catalog)) return true;
  if (is_expiry_owed(state, occasion)) return true;
  const auto has_lost_files = [&](const auto& saved) { return is_lost(state, saved.checkpoint); };
  if (occasion.idle && (saved_model(catalog).checkpoint.version < state.latest_version() ||
                        std::ranges::any_of(catalog.checkpoints, has_lost_files))) {
    return true;
  }
  if (occasion.through == catalog.saved_through) return false;
  // Cells take less room than the log that made them, so a checkpoint may end a refusal.
  return ledger::refuses_all(state.refusal()) ||
         log_bytes(state) > most_log_bytes(attempt, occasion);
}

double foreseen_growth(const std::map<Key, int64_t>& nonzeros_by_time, uint64_t retained_bins) {
  double stored = 0;
  double largest = 0;
  for (const auto& [time, nonzeros] : nonzeros_by_time) {
    stored += nonzeros;
    largest = std::max<double>(largest, nonzeros);
  }
  return std::clamp(retained_bins * largest / std::max(stored, 1.0), 1.0,
                    kPolicy.most_foreseen_growth);
}

SaveScope scope_of_save(const Attempt& attempt, const SaveOccasion& occasion) {
  // The heirs of a node that is stopping would have to fetch any file that it wrote now.
  const ledger::State& state = attempt.state();
  const auto is_leaving = [&](NodeId node) { return state.is_stopping(node); };
  const Scatter at_rest = state.is_degraded() ? Scatter::kInMemory : Scatter::kAll;
  // The log must be freed even if sealing keeps failing.
  return {.with_model = model_is_due(attempt, occasion.idle),
          .with_files = occasion.last_save != SaveOutcome::kFailedToSeal &&
                        std::ranges::none_of(*attempt.workers, is_leaving),
          .is_quiet = occasion.is_quiet,
          .scatter = occasion.is_filling_a_host ? Scatter::kNone : at_rest};
}

double await_checkpoint_wave(const Attempt& attempt) {
  const ledger::State& state = attempt.state();
  const auto can_wait = [&] {
    const bool streaming = state.backlog.pending_entries > 0 &&
                           8 * state.backlog.pending_entries < attempt.version_entries();
    return streaming && !state.catalog.needs_repair && !ledger::refuses_all(state.refusal()) &&
           log_bytes(state) < kPolicy.log_overrun * most_log_bytes(attempt);
  };
  const ledger::StripeNumber last = state.catalog.last();
  // This throws once the attempt is over. Its relays are gone then, so the rest of the fragments
  // would have every node dial every other.
  attempt.wait_until(attempt.env().now() + kPolicy.longest_wave_gap,
                     [&] { return !can_wait() || state.catalog.last() > last; });
  if (!can_wait()) return std::numeric_limits<double>::infinity();
  return std::max(
      kPolicy.least_wave_bytes,
      kPolicy.wave_bytes_per_entry * state.backlog.pending_entries / attempt.workers->size());
}

bool log_outruns_checkpoints(const ledger::State& state, double nonzeros, uint64_t version_entries,
                             std::optional<uint64_t> ahead) {
  if (state.latest() == nullptr || 2 * state.backlog.pending_entries < version_entries)
    return false;
  const ledger::Catalog& catalog = state.catalog;
  // After a failure versions come first.
  if (state.catalog.needs_repair || state.is_degraded() || is_wasteful(catalog)) return false;
  const double logged = catalog.stripe_bytes;
  const double to_come = (kPolicy.admissions_to_come * version_entries + ahead.value_or(0)) *
                         logged / catalog.entries(catalog.saved_through, catalog.last());
  const std::optional<double> room = log_room_bytes(state, nonzeros, ahead.has_value());
  return logged > kPolicy.least_bounded_log_per_worker * state.work.workers->size() && room &&
         logged + to_come > *room;
}

}  // namespace tidecp::engine
