#include "engine/survey/surveys.h"

#include <spdlog/spdlog.h>

#include "engine/survey/record.h"

namespace tidecp::engine {
namespace {

// Less memory than the first would cost findings. The second stands for no limit.
constexpr double kLeastBytes = 32 << 20;
constexpr double kMostBytes = 1e18;
constexpr Duration kLedgerPatience = 30s;
constexpr Duration kLongestInSpareTime = 1min;

// What a worker's ledger says of the terms of a survey.
struct Proposal {
  std::vector<findings::KnownGood::Rule> known_good;
  uint64_t retained_bins = 0;
  uint64_t bin_seconds = 0;
  uint64_t site_numbers = 0;
  uint64_t networks_checksum = 0;
  uint64_t oldest_bin = UINT64_MAX;
};

// Collective. Another worker's ledger may be behind the root's.
findings::Terms agree_on_terms(const Attempt& attempt, Team& team, Proposal own,
                               const tensor::CellStore& store) {
  const auto by_time = store.nonzeros_by_time();
  for (const uint64_t bin : team.gather(by_time.empty() ? UINT64_MAX : by_time.begin()->first.low))
    own.oldest_bin = std::min(own.oldest_bin, bin);
  const Proposal agreed = team.agree(own);
  const flows::Sites sites = locked(attempt.env(), [&]() LOCKED {
    const auto is_abreast = [&]() LOCKED {
      return attempt.state().sites.known.numbers() >= agreed.site_numbers;
    };
    if (!attempt.site.ledger.wait_until(attempt.env().now() + kLedgerPatience, is_abreast))
      throw Error(Code::kUnavailable, "this node does not know all of the sites yet");
    return attempt.state().sites.known;
  });
  return {known_good_of(attempt, agreed.known_good, sites, agreed.networks_checksum),
          agreed.retained_bins, agreed.bin_seconds, agreed.oldest_bin,
          static_cast<uint64_t>(std::clamp(attempt.budget().survey, kLeastBytes, kMostBytes))};
}

Proposal proposal_of(const Attempt& attempt) LOCKED {
  return {known_good(attempt), attempt.state().retention.bins,
          attempt.settings.schema.bin_seconds(), attempt.state().sites.known.numbers(),
          attempt.state().networks.checksum()};
}

// The cells of the bins that are still filling, as if they had just arrived. A small share has time
// for all, and so for late rows too.
tensor::Cells recent_cells(const tensor::CellStore& store) {
  tensor::Cells all = store.cells();
  if (all.pieces() <= findings::kPolicy.most_rewatched_cells) return all.loaded();
  tensor::Runs runs = all.unsealed_runs();
  std::erase_if(runs, [](const auto& it) { return it->kind().role == tensor::Run::Role::kSealed; });
  return {all.values(), all.labels(), std::move(runs)};
}

// The share may hold more batches, which the next version will cover.
uint64_t covered_batches(const ledger::State& state) {
  return state.latest() != nullptr ? state.latest()->batches : 0;
}

}  // namespace

findings::Terms current_terms(const Attempt& attempt, Team& team, const tensor::CellStore& store) {
  Proposal own = locked(attempt.env(), [&]() LOCKED { return proposal_of(attempt); });
  return agree_on_terms(attempt, team, std::move(own), store);
}

void Surveys::note_changes(const tensor::Cells& changes) {
  changes_.push(changes);
  room_for_changes_ -= static_cast<int64_t>(changes.pieces());
  if (room_for_changes_ < 0) since_full_.reset();
  if (room_for_changes_ < 0 && is_for_pause_) *stop_ = true;
  if (since_full_) since_full_->push(changes);
}

void Surveys::start(const Attempt& attempt, uint32_t job_number, SurveyStart start,
                    const Share& share) {
  listed_ = attempt.state().findings.book->current_count();
  window_start_ = share.window().first;
  if (start.deep) {
    deep_began_at_ = attempt.env().now();
    is_for_pause_ = start.is_for_pause;
    *stop_ = false;
  }
  start.deep ? start_deep(attempt, job_number, *start.deep, share)
             : start_quick(attempt, job_number, share);
}

void Surveys::start_deep(const Attempt& attempt, uint32_t job_number, SurveyDepth depth,
                         const Share& share) {
  const ledger::State& state = attempt.state();
  std::ranges::copy(quickly_->note_deep_start(), std::back_inserter(suspected_));
  suspected_.erase(suspected_.begin(),
                   suspected_.end() - std::min(suspected_.size(), findings::kPolicy.most_waiting));
  std::optional<ChangeList> changes;
  std::optional<findings::BusyHosts> busy;
  if (depth == SurveyDepth::kFull) {
    busy = quickly_->busy();
    changes = std::exchange(since_full_, ChangeList());
    room_for_changes_ = findings::kPolicy.kept_changes +
                        findings::kPolicy.kept_change_share * share.store.nonzeros();
  }
  auto survey = [depth, changes, busy = std::move(busy), unwatched = changes_,
                 book = state.findings.book, proposal = proposal_of(attempt),
                 suspected = depth == SurveyDepth::kFull ? std::vector<Key>()
                                                         : std::exchange(suspected_, {}),
                 batches = covered_batches(state), window_start = window_start_,
                 store = share.store, known = past_, stop = stop_,
                 surveyor = deeply_](const Attempt& attempt, Team& team) mutable {
    findings::Terms terms = agree_on_terms(attempt, team, proposal, store);
    terms.networks = locked(attempt.env(), [&]() LOCKED {
      const uint64_t checksum = attempt.state().networks.checksum();
      return attempt.state().networks.table ? attempt.site.networks(checksum) : nullptr;
    });
    if (busy) {
      busy->update(store, unwatched.sum(attempt.settings), terms);
      surveyor->adopt(*std::move(busy));
    }
    unwatched = {};
    const tensor::Cells changed = changes.value_or(ChangeList()).sum(attempt.settings);
    Deep deep{depth == SurveyDepth::kFull
                  ? surveyor->survey_all(team, store, *book, terms, changes ? &changed : nullptr,
                                         stop.get())
                  : surveyor->survey_beacons(team, store, *book, suspected, terms),
              batches, window_start};
    surveyor->drop_busy();
    Past past = *known;
    past.learn(attempt, team, store, deep.surveyed);
    deep.past = Shared(std::move(past));
    // The next survey must not start while any worker still uses its surveyor.
    team.gather(true);
    return deep;
  };
  deep_ =
      Job<Deep>(attempt, job_number, std::move(survey), Priority::kBackground, Work::kMostlyOnRoot);
}

std::optional<Surveys::Deep> Surveys::take_deep(const Attempt& attempt) {
  if (state().deep != SurveyState::Deep::kDone) return std::nullopt;
  const Duration took = deep_->took();
  Deep deep = std::exchange(deep_, {})->take(attempt);
  past_ = deep.past;
  if (deep.surveyed.scope.is_full()) full_ended_at_ = attempt.env().now();
  if (deep.surveyed.scope.is_full() || is_for_pause_) full_time_ += took;
  if (is_for_pause_ && !deep.surveyed.scope.is_full()) {
    ++given_up_;
    return deep;
  }
  if (took > 1s && attempt.self() == attempt.workers->front()) {
    spdlog::info("a survey of {} took {:.1f} s",
                 deep.surveyed.scope.is_full() ? "all cells" : "beacons", to_seconds(took));
  }
  return deep;
}

void Surveys::start_quick(const Attempt& attempt, uint32_t job_number, const Share& share) {
  const ledger::State& state = attempt.state();
  std::optional<Deep> finished = take_deep(attempt);
  auto survey = [deep = std::move(finished), past = past_, book = state.findings.book,
                 proposal = proposal_of(attempt), store = share.store, window = share.window_start,
                 changes = std::exchange(changes_, {}), is_first = !std::exchange(has_begun_, true),
                 surveyor = quickly_,
                 recorder = recorder_](const Attempt& attempt, Team& team) mutable {
    findings::Circumstances now{.batches = deep ? deep->batches : 0,
                                .surveyed_window = deep ? deep->window_start : Key(),
                                .window_start = window.value_or(Key()),
                                .retained_seconds = proposal.retained_bins * proposal.bin_seconds};
    const findings::Terms terms = agree_on_terms(attempt, team, proposal, store);
    if (terms.oldest_bin != UINT64_MAX) now.oldest_bin = {0, terms.oldest_bin};
    // The last attempt may have ended before it had looked at its newest cells.
    if (is_first) surveyor->watch(recent_cells(store), store, terms);
    findings::Surveyed surveyed =
        surveyor->survey(team, store, changes.sum(attempt.settings), *book,
                         deep ? std::optional(std::move(deep->surveyed)) : std::nullopt, terms);
    team.gather(true);
    Outcome outcome{surveyor->has_suspects_left()};
    past->weigh(surveyed.findings);
    try {
      if (team.is_root()) recorder->record(attempt, std::move(surveyed), std::move(now));
    } catch (const Error& error) {
      spdlog::warn("could not record the findings: {}", error.what());
      surveyor->repeat_last();
      outcome = {.is_lost = true};
    }
    return outcome;
  };
  quick_ =
      Job<Outcome>(attempt, job_number, std::move(survey), Priority::kNormal, Work::kMostlyOnRoot);
}

SurveyState Surveys::state() const {
  using enum SurveyState::Deep;
  SurveyState state{quick_.has_value(), kNone, has_suspects_left_, listed_};
  state.given_up = given_up_;
  state.full_time = full_time_;
  state.window_start = window_start_;
  if (deep_) state.deep = deep_->done() ? kDone : kRunning;
  return state;
}

bool Surveys::is_late(Time now, bool version_waits) const {
  const Duration longest =
      version_waits ? findings::kPolicy.longest_shared_rest : kLongestInSpareTime;
  return deep_.has_value() && now > deep_began_at_ + longest;
}

bool Surveys::collect(const Attempt& attempt) {
  if (deep_ && deep_->done() && !deep_->result()) deep_->take(attempt);
  if (!quick_ || !quick_->done()) return false;
  const Outcome outcome = std::exchange(quick_, {})->take(attempt);
  has_suspects_left_ = outcome.has_suspects_left;
  return outcome.is_lost;
}

}  // namespace tidecp::engine
