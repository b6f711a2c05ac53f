#include "cluster/ledger/restoration.h"

#include <fmt/ranges.h>

#include "base/bytes.h"
#include "cluster/ledger/formats/formats.h"

namespace tidecp::ledger {
namespace {

// Calls `visit(receipt)` for each stripe and checkpoint, and for some twice.
template <class AnyState, class Visit>
void for_each_receipt(AnyState& state, Visit visit) {
  for (auto& saved : state.catalog.checkpoints) {
    std::ranges::for_each(saved.checkpoint.receipts, visit);
  }
  for (auto& stripe : state.catalog.stripes) visit(stripe.receipt);
  for (auto& late : state.history.parts.late) visit(late.stripe.receipt);
}

std::string describe(const Settings& settings) {
  std::vector<std::string> modes(settings.schema.modes());
  for (int mode = 0; mode < modes.size(); ++mode) modes[mode] = settings.schema.mode_name(mode);
  const uint64_t bin = settings.schema.bin_seconds();
  return fmt::format("the modes {}{} and {} values", fmt::join(modes, " x "),
                     bin == 0 ? "" : fmt::format(", bins of {} s", bin), name_of(settings.values));
}

// No rows of the backup's versions exist here. Its latest stays only for the recovery to start
// from.
void adapt_versions(VersionBook& versions, const std::vector<NodeId>& workers,
                    size_t tiles_per_node) {
  if (versions.latest() == nullptr) return;
  Published latest = *versions.latest();
  latest.attempt = latest.index = 0;
  latest.placement = Shared(partition::Placement::even(workers, tiles_per_node));
  latest.workers = Shared(workers);
  versions.pins.clear();
  versions.retained.clear();
  versions.retained[latest.version] = {Shared(latest)};
}

// A filing and the readers were those of the other cluster, and so were the indexes of its records.
void adapt_history(HistoryBook& history) {
  history.filing.reset();
  history.cut_at = 0;
  history.folded.clear();
  history.holds.clear();
  for (LateStripe& late : history.parts.late) late.stripe.damaged = false;
}

// These books describe the machines, and what is on their disks.
void keep_own_books(const State& own, State& next) {
  next.founding.settings = own.founding.settings;
  next.expiry = {};
  next.lineage.note_restore(next.roster, own.roster);
  next.roster = own.roster;
  next.lone = own.lone;
  next.trial = own.trial;
  if (own.roster.protocol() >= kLevel8) next.trial.stage = TrialBook::Stage::kTrial;
  next.work = own.work;
  next.weights = own.weights;
  next.overload = own.overload;
  next.backlog.refusing = own.backlog.refusing;
  next.refusals = own.refusals;
  next.catalog.oldest_era = own.catalog.oldest_era;
  for (Saved& saved : next.catalog.checkpoints) {
    saved.damaged = false;
    saved.degraded = own.is_degraded() && !saved.checkpoint.receipts.empty();
  }
  next.catalog.stripe_bytes = next.catalog.degraded_bytes_per_node = 0;
  for (Stripe& stripe : std::exchange(next.catalog.stripes, {})) {
    stripe.damaged = false;
    stripe.degraded = own.is_degraded();
    next.catalog.append(std::move(stripe));
  }
  next.lineage.inherited = own.lineage.inherited;
  next.objects = own.objects;
  next.backups = own.backups;
}

// Nothing if the record no longer fits the cluster, or if anything that the staged books refer to
// is not safely stored.
std::optional<State> restored(const State& own, const Restore& restore, uint32_t& its_level) {
  if (!own.backups.is_uploading(restore.backup) || !is_empty(own) ||
      checksum(own.backups.restoring->staged) != restore.checksum) {
    return std::nullopt;
  }
  // The node that staged these bytes encoded them itself.
  State next = decode_snapshot(own.backups.restoring->staged);
  its_level = next.roster.protocol();
  bool is_stored = std::ranges::all_of(objects_to_back_up(next), [&](fragments::ObjectId object) {
    return !own.objects.is_lost(object);
  });
  for_each_receipt(next, [&](fragments::Receipt& receipt) {
    is_stored &= own.accepts(receipt);
    receipt = own.roster.vetted(receipt);
  });
  if (own.roster.protocol() >= kLevel7 && !add_known_good(own, next)) return std::nullopt;
  keep_own_books(own, next);
  if (own.networks.table) next.networks = own.networks;  // It is the newer.
  next.backups.note_restored();
  if (!is_stored || !next.flaw().empty()) return std::nullopt;
  return next;
}

}  // namespace

ObjectNames objects_to_back_up(const State& state) {
  ObjectNames names;
  boost::pfr::for_each_field(state, [&]<class T>(const T& book) {
    if constexpr (!std::is_same_v<T, BackupBook> && requires { book.name_objects(names); }) {
      book.name_objects(names);
    }
  });
  return names;
}

std::vector<fragments::Receipt> log_to_back_up(const State& state) {
  std::vector<fragments::Receipt> all;
  for_each_receipt(state, [&](const fragments::Receipt& receipt) { all.push_back(receipt); });
  std::ranges::sort(all, {}, &fragments::Receipt::id);
  all.erase(std::ranges::unique(all, {}, &fragments::Receipt::id).begin(), all.end());
  return all;
}

// A batch that is on its way may have keys with the number of a site.
bool is_empty(const State& state) { return state.catalog.last() == 0 && state.sites.known.empty(); }

std::string mismatch(const Settings& backup, const Settings& cluster) {
  if (backup.schema == cluster.schema && backup.values == cluster.values) return {};
  return fmt::format("the backup has {}, and this cluster has {}", describe(backup),
                     describe(cluster));
}

bool add_known_good(const State& own, State& backup) {
  const Shared<findings::KnownGoodList> entries = own.findings.known_good();
  if (entries->empty()) return true;
  const uint64_t before = backup.findings.known_good_changes;
  backup.findings.apply({backup}, Excuse{{.add = *entries}});
  return backup.findings.known_good_changes != before;
}

void adapt(State& backup, const Settings& settings, const std::vector<NodeId>& workers,
           size_t tiles_per_node,
           absl::FunctionRef<fragments::Receipt(fragments::ObjectId)> stored) {
  for_each_receipt(backup, [&](fragments::Receipt& receipt) { receipt = stored(receipt.id); });
  Catalog& catalog = backup.catalog;
  if (backup.founding.settings != settings) {
    // A model with no writers is an empty one.
    catalog.add({.through = catalog.newest().through,
                 .window_start = catalog.newest().window_start,
                 .tiles = {}},
                false);
  }
  for (Saved& saved : catalog.checkpoints) saved.checkpoint.attempt = 0;
  adapt_versions(backup.versions, workers, tiles_per_node);
  adapt_history(backup.history);
  backup.kept = {};
  backup.findings.forget_expired(backup);
  backup.patterns.forget_expired(backup);
}

// The cluster's own tokens stay as they are, since one of them may be running the restore.
void State::on(const Entry& entry, const Restore& restore) {
  uint32_t its_level = 0;
  std::optional<State> next = restored(*this, restore, its_level);
  if (!next) return;
  access::Tokens all_tokens = *tokens.named;
  const Retain own_retention = retention.setting();
  *this = *std::move(next);
  if (its_level < kLevel9 && roster.protocol() >= kLevel9) mend_for_level9();
  on(entry, restore.renumber);
  // The workers start at once, and must not expire anything by the backup's retention.
  if (roster.protocol() >= kLevel9 && retention.setting() != own_retention) {
    on(entry, own_retention);
  }
  for (const auto& token : *tokens.named) {
    if (all_tokens.size() < access::kMaxTokens) all_tokens.insert(token);
  }
  tokens.named = Shared(std::move(all_tokens));
  review_catalog();
}

void State::on(const Entry& /*entry*/, const Promote& promote) {
  if (!trial.is_trial()) return;
  trial.stage = TrialBook::Stage::kPromoted;
  lineage.note_promotion(promote.wall_seconds);
}

}  // namespace tidecp::ledger
