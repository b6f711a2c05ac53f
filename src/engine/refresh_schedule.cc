#include "engine/refresh_schedule.h"

#include "cluster/ledger/messages.h"
#include "cp/gate.h"
#include "engine/checkpoint_plan.h"

namespace tidecp::engine {
namespace {

// A quick refresh is not worth putting off.
constexpr Duration kLeastRest = 2s;

// What counts as a backlog, and how far rounds may then run ahead.
struct Lead {
  double admission;   // The least share of a full one.
  Duration patience;  // It has ended if no admission follows a step for this long.
  double growth;      // The most entries between refreshes, for each stored nonzero.
};
constexpr Lead kUsualLead{0.5, 1s, 0.25};
constexpr Lead kBulkLead{ledger::PleaseAdmitMore::kLeastShare, 10s, 3};

// However slowly a load grows the tensor, a version is due after this many refreshes' time.
constexpr int kBulkRest = 20;

// A stall leaves a large admission or two. This many in a row are a load.
constexpr int kBulkAdmissions = 3;

}  // namespace

std::optional<uint64_t> RefreshSchedule::take_start(const cp::Summary& summary) {
  const cp::Need need = cp::need(summary);
  // Even a model that explains everything is refreshed now and then, to free the recent changes.
  const bool wanted = need == cp::Need::kRefreshNow || entries_ > 100'000 + summary.nonzeros / 4 ||
                      (entries_ > 0 && need == cp::Need::kRefreshSoon);
  if (!wanted || yields_to_backlog(summary)) return std::nullopt;
  entries_ = 0;
  return attempt_.env().random();
}

// A refresh costs much the same however much is new, so a backlog clears sooner with fewer of them.
// Each must be followed by a version, or none might ever be published.
bool RefreshSchedule::yields_to_backlog(const cp::Summary& summary) const {
  const Time now = attempt_.env().now();
  const Lead lead = is_bulk_loading() ? kBulkLead : kUsualLead;
  return large_admissions_ > 0 && now < finished_at_ + rest() &&
         now < last_step_at_ + lead.patience && entries_ < lead.growth * summary.nonzeros &&
         attempt_.state().latest_version() > finished_in_ &&
         (is_bulk_loading() ||
          !log_outruns_checkpoints(attempt_.state(), attempt_.version_entries()));
}

// For how long after a refresh the next may be put off.
Duration RefreshSchedule::rest() const {
  if (is_bulk_loading()) return std::max(kBulkRest * took_, kBulkLead.patience);
  const Duration usual = attempt_.site.options.refresh_rest * took_;
  return usual < kLeastRest ? Duration::zero() : usual;
}

bool RefreshSchedule::is_bulk_loading() const {
  return attempt_.site.options.bulk_load && large_admissions_ >= kBulkAdmissions;
}

void RefreshSchedule::note_admissions() {
  const ledger::Catalog& catalog = attempt_.state().catalog;
  if (admitted_ == catalog.last()) return;
  const uint64_t entries =
      catalog.entries(std::exchange(admitted_, catalog.last()), catalog.last());
  const Lead lead = attempt_.site.options.bulk_load ? kBulkLead : kUsualLead;
  const double large = lead.admission * attempt_.version_entries();
  large_admissions_ = entries >= large ? std::min(large_admissions_ + 1, kBulkAdmissions) : 0;
}

void RefreshSchedule::note_finish() {
  finished_at_ = attempt_.env().now();
  took_ = finished_at_ - started_at_;
  finished_in_ = attempt_.state().latest_version();
}

void RefreshSchedule::note_none_running() {
  started_at_ = attempt_.env().now();
  missed_ = last_replay_ = 0;
}

// Finishing a refresh holds up the rounds while it replays what it missed. So more than a round's
// worth is replayed in the background first, for as long as that gains on the stream.
bool RefreshSchedule::take_replay() {
  if (missed_ <= attempt_.version_entries()) return false;
  if (last_replay_ > 0 && 2 * missed_ >= last_replay_) return false;
  last_replay_ = std::exchange(missed_, 0);
  return true;
}

}  // namespace tidecp::engine
