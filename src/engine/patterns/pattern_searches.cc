#include "engine/patterns/pattern_searches.h"

#include <spdlog/spdlog.h>

#include "engine/jobs/survey_jobs.h"
#include "engine/survey/surveys.h"
#include "findings/novelty/detector.h"
#include "tensor/runs/run.h"

namespace tidecp::engine {
namespace {

using patterns::Detector;

// Of the memory for surveys. With less than the second, few patterns would be found.
constexpr double kMemoryShare = 0.5;
constexpr double kLeastBytes = 8 << 20;

// About 50 MB, and thirty times what a worker of the largest benchmark gets between searches.
constexpr size_t kMostLatePieces = 2 << 20;

bool record(const Attempt& attempt, const Detector::Result& before, const Detector::Result& after) {
  try {
    for (patterns::Update& it : updates_between(before.patterns, after.patterns, after.progress)) {
      if (it.put.empty() && it.removed.empty() && it.progress == before.progress) continue;
      const ledger::Record record = ledger::RevisePatterns{attempt.number, std::move(it)};
      attempt.env().locked([&]() LOCKED { attempt.site.ledger.propose(record); });
    }
    return true;
  } catch (const Error& error) {
    spdlog::warn("could not record the patterns: {}", error.what());
    return false;
  }
}

}  // namespace

PatternSearches::PatternSearches(WorkerState& worker)
    : worker_(worker), detector_(std::make_shared<Detector>()) {}

void PatternSearches::collect() {
  if (!job_ || !job_->done()) return;
  const Duration took = job_->took();
  schedule_.note_end(took, std::exchange(job_, {})->take(worker_.attempt));
  if (took > 1s && worker_.team.is_root())
    spdlog::info("a search for patterns took {:.1f} s", to_seconds(took));
}

void PatternSearches::plan(Plan& plan) {
  const ledger::State& state = plan.state();
  const ledger::Published* const latest = state.latest();
  if (plan.rules.lacks_files() || latest == nullptr || latest->attempt != plan.attempt.number)
    return;
  command_.republish = !plan.unpublished && state.patterns.list->changed_in > latest->version;
  if (job_ || !plan.attempt.settings.schema.is_flows()) return;
  command_.start = schedule_.take_start(
      {.now = plan.now(),
       .nonzeros = stored_nonzeros(plan),
       .quiet = state.backlog.pending_entries == 0 ? plan.now() - plan.last_round_at : 0s,
       .loading = plan.pace.is_load(),
       .stamp = hash(plan.share.window().first,
                     state.findings.known_good_stamp(worker_.env().wall_seconds())),
       .workers = plan.attempt.workers->size(),
       .awaits_refresh = plan.jobs.awaits_refresh});
  command_.may_read_again = command_.start && schedule_.may_read_again(plan.now());
  command_.is_hurried = command_.start && schedule_.is_hurried();
}

void PatternSearches::note_tallies(std::span<const Tally> /*before*/, std::span<const Tally> now) {
  for (const Tally& tally : now) {
    if (tally.arrived > 0) schedule_.note_round(tally.arrived);
  }
}

void PatternSearches::note_changes(const tensor::Cells& changes) {
  if (!worker_.attempt.settings.schema.is_flows()) return;
  const tensor::Labels& bins = changes.labels(flows::kHour);
  tensor::Runs late;
  for (const tensor::RunPointer& run : changes.runs()) {
    uint64_t first = UINT64_MAX;
    for (const tensor::Index bin : std::views::keys(run->nonzeros_by_time())) {
      changed_.insert(bins[bin].low);
      first = std::min(first, bins[bin].low);
    }
    if (first < *closed_end_) late.push_back(run);
  }
  const tensor::Cells more(changes.values(), changes.labels(), std::move(late));
  late_pieces_ += more.pieces();
  if (late_pieces_ > kMostLatePieces) {
    late_ = {};
  } else if (!more.empty()) {
    late_.push(more.narrowed());  // It must not keep the labels that the store sheds.
  }
}

bool PatternSearches::before_round(const Step& /*step*/) {
  if (!command_.start) return command_.republish;
  *closed_end_ = UINT64_MAX;
  auto search = [store = worker_.share.store, window_start = worker_.share.window().first.low,
                 detector = detector_, changed = std::exchange(changed_, {}),
                 late = std::exchange(late_, {}),
                 has_all_late = std::exchange(late_pieces_, 0) <= kMostLatePieces,
                 closed_end = closed_end_, command = command_](const Attempt& attempt, Team& team) {
    Detector::Terms terms{
        .bin_seconds = attempt.settings.schema.bin_seconds(),
        .memory_bytes = std::max(kLeastBytes, kMemoryShare * attempt.budget().survey),
        .changed = changed,
        .late = has_all_late ? std::optional(late.sum(attempt.settings)) : std::nullopt,
        .note_closed_end = [&](uint64_t end) { *closed_end = end; },
        .may_read_again = command.may_read_again,
        .is_hurried = command.is_hurried};
    const Shared<patterns::List> list = locked(attempt.env(), [&]() LOCKED {
      const ledger::State& state = attempt.state();
      terms.known_good_digest = state.findings.known_good_stamp(attempt.env().wall_seconds());
      terms.clock = attempt.env().wall_seconds();
      terms.window_bins = state.retention.bins;
      terms.limits = {window_start, static_cast<double>(ledger::PatternBook::most_bytes(state))};
      return state.patterns.list;
    });
    terms.known_good = current_terms(attempt, team, store).known_good;
    const Detector::Result before{list->current(), list->progress};
    const Detector::Result after = detector->search(team, store, before, terms);
    // The next search must not start while any worker still uses its detector.
    team.gather(true);
    const bool was_recorded = !team.is_root() || record(attempt, before, after);
    if (!was_recorded) *detector = {};  // The next search must not build on this one.
    return PatternSchedule::Outcome{was_recorded, after.has_read_again, after.lacks_late_rows};
  };
  worker_.start(job_, std::move(search), Priority::kBackground, Work::kMostlyOnRoot);
  return command_.republish;
}

}  // namespace tidecp::engine
