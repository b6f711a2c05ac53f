#include "engine/save/deferral.h"

#include <spdlog/spdlog.h>

#include "engine/save/checkpoint_plan.h"
#include "engine/save/restore.h"

namespace tidecp::engine {
namespace {

// More are counted in groups, since each may cost a pass over the late rows that lie beside it.
constexpr size_t kMostPeriods = 32;

std::vector<tensor::Times> times_to_count(const Attempt& attempt, tensor::Times window) LOCKED {
  uint64_t labels = 0;
  for (const ledger::Saved& saved : attempt.state().catalog.checkpoints) {
    for (const ledger::SealedFile& file : saved.checkpoint.files) labels += file.labels;
  }
  if (labels < attempt.site.options.files.least_deferred_labels * attempt.workers->size())
    return {};
  std::vector<Period> periods = periods_of(attempt.state());
  std::erase_if(periods,
                [&](const Period& it) { return !it.is_sealed || !it.times.meets(window); });
  std::vector<tensor::Times> groups;
  for (size_t i = 0; i < periods.size(); ++i) {
    if (i % (periods.size() / kMostPeriods + 1) == 0)
      groups.push_back(overlap(periods[i].times, window));
    groups.back().last = periods[i].times.last;
  }
  return groups;
}

}  // namespace

void count_old_periods(const Attempt& attempt, Team& team, Share& share) {
  std::vector<tensor::Times> times;
  if (team.is_root())
    times = locked(attempt.env(), [&]() LOCKED { return times_to_count(attempt, share.window()); });
  share.old_periods.count(team, team.agree(times), share.store, share.through);
}

bool any_lacks_files(const Attempt& attempt, Team& team, const Share& share) {
  double lacking = attempt.site.files.lacks_any(share.store.tiles()) ? 1 : 0;
  team.sum({&lacking, 1});
  return lacking > 0;
}

DeferredCells::DeferredCells(const Attempt& attempt, std::vector<ledger::Region> regions,
                             const tensor::CellStore& blank)
    : regions_(std::move(regions)) {
  const auto checkpoints = locked(attempt.env(), [&]() LOCKED {
    attempt.insist_on_current();
    return attempt.state().catalog.checkpoints;
  });
  cells_ = restore_cells(attempt, checkpoints, regions_, blank).by_region;
}

void DeferredCells::give_to(OldPeriods& periods, tensor::CellStore& store) const {
  for (size_t i = 0; i < regions_.size(); ++i) periods.join(regions_[i].times, cells_[i], store);
}

tensor::Cells apply_entries(const Attempt& attempt, std::span<const tensor::PackedEntries> entries,
                            ledger::StripeNumber through, Share& share) {
  if (auto named = share.old_periods.note_entries(entries, through); !named.empty()) {
    const Time began = attempt.env().now();
    DeferredCells(attempt, std::move(named), share.store.blank()).give_to(share);
    spdlog::info("late rows call for a deferred period, which held up the rounds for {:.1f} s",
                 to_seconds(attempt.env().now() - began));
  }
  share.store.set_cache_bytes(attempt.budget().save);
  return share.store.apply(entries, through);
}

}  // namespace tidecp::engine
