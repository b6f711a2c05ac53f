#include "engine/save/checkpoint_schedule.h"

#include <ranges>
#include <set>

#include "cluster/ledger/refusals.h"
#include "engine/save/checkpoint_plan.h"

namespace tidecp::engine {
namespace {

constexpr const CheckpointPolicy& kPolicy = kCheckpointPolicy;

uint64_t log_bytes(const ledger::State& state) {
  return state.catalog.stripe_bytes +
         state.catalog.stripes.size() *
             (kPolicy.stripe_overhead_bytes + 64 * state.work.workers->size());
}

double most_log_bytes(const Attempt& attempt, const SaveOccasion& occasion = {}) {
  // A checkpoint costs a message between every two nodes, so a large cluster lets its log grow
  // more.
  const size_t nodes = attempt.workers->size();
  const double least =
      occasion.idle ? 0 : attempt.site.options.least_log_bytes * std::max<size_t>(1, nodes / 8);
  const double saved = attempt.state().catalog.checkpoint_bytes();
  // No recovery in a load is quick, and each save would write much of the open bin again.
  if (occasion.load_growth)
    return std::max(kPolicy.least_logs_in_load * least,
                    kPolicy.log_share * saved * *occasion.load_growth);
  return std::max(least, usual_log_bytes(attempt.state().catalog, nodes));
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
  return attempt.state().roster.protocol() >= kLevel6 &&
         std::ranges::any_of(attempt.state().catalog.checkpoints, could_be_sealed);
}

}  // namespace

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
  return std::min(kPolicy.log_share * counted, quick_to_read);
}

bool checkpoint_is_due(const Attempt& attempt, const SaveOccasion& occasion) {
  const ledger::State& state = attempt.state();
  const ledger::Catalog& catalog = state.catalog;
  if (state.catalog.needs_repair || is_sealing_owed(attempt, occasion)) return true;
  if (!state.is_degraded() && is_wasteful(catalog)) return true;
  if (state.latest()->figures.window_start > catalog.saved_window_start) return true;
  const auto has_lost_files = [&](const auto& saved) { return is_lost(state, saved.checkpoint); };
  if (occasion.idle && (saved_model(catalog).checkpoint.version < state.latest_version() ||
                        std::ranges::any_of(catalog.checkpoints, has_lost_files))) {
    return true;
  }
  if (occasion.through == catalog.saved_through) return false;
  // Cells take less room than the log that made them, so a checkpoint may end a refusal.
  return ledger::refuses_all(state.backlog.refusing) ||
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
  // The log must be freed even if sealing keeps failing.
  return {.with_model = model_is_due(attempt, occasion.idle),
          .with_files = attempt.state().roster.protocol() >= kLevel6 &&
                        occasion.last_save != SaveOutcome::kFailedToSeal,
          .is_quiet = occasion.is_quiet};
}

double await_checkpoint_wave(const Attempt& attempt) {
  const ledger::State& state = attempt.state();
  const auto can_wait = [&] {
    const bool streaming = state.backlog.pending_entries > 0 &&
                           8 * state.backlog.pending_entries < attempt.version_entries();
    return streaming && !state.catalog.needs_repair &&
           !ledger::refuses_all(state.backlog.refusing) &&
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

bool log_outruns_checkpoints(const ledger::State& state, double nonzeros,
                             uint64_t version_entries) {
  if (state.latest() == nullptr || state.work.workers->size() < kPolicy.least_bounded_workers ||
      2 * state.backlog.pending_entries < version_entries) {
    return false;
  }
  const ledger::Catalog& catalog = state.catalog;
  // After a failure versions come first.
  if (state.catalog.needs_repair || state.is_degraded() || is_wasteful(catalog)) return false;
  double saved = 0;
  for (const ledger::Saved& one : catalog.checkpoints) {
    for (const fragments::Receipt& receipt : one.checkpoint.receipts)
      saved += receipt.coded_bytes();
  }
  ledger::ObjectNames objects;
  catalog.name_objects(objects);
  for (const fragments::ObjectId id : objects) saved += state.objects.receipts.at(id).coded_bytes();
  double logged = 0;
  for (const ledger::Stripe& stripe : catalog.stripes) logged += stripe.receipt.coded_bytes();
  const double to_come = kPolicy.admissions_to_come * version_entries * logged /
                         catalog.entries(catalog.saved_through, catalog.last());
  return logged > kPolicy.log_share * saved &&
         logged > kPolicy.least_bounded_log_per_worker * state.work.workers->size() &&
         saved + logged + to_come > kPolicy.most_bytes_per_nonzero * nonzeros;
}

}  // namespace tidecp::engine
