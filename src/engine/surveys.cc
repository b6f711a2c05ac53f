#include "engine/surveys.h"

#include <spdlog/spdlog.h>

#include "findings/components.h"
#include "findings/networks.h"
#include "findings/policy.h"
#include "findings/survey.h"

namespace tidecp::engine {
namespace {

using findings::kPolicy;

// The strongest labels of the latest version's components.
std::vector<findings::Component> read_components(const Attempt& attempt) {
  const ledger::Published latest = *attempt.state().latest();
  const auto tops = attempt.site.reader.tops(latest.location(), findings::kTopLabels);
  std::vector<findings::Component> components;
  for (const ledger::Column& column : latest.figures.columns) {
    findings::Component& component = components.emplace_back(findings::Component{column.id});
    for (size_t mode = 0; mode < component.top.size(); ++mode) {
      for (const auto [key, value] : tops.at(column.place).at(mode)) {
        component.top[mode].emplace_back(key, value * column.scales[mode]);
      }
    }
  }
  return components;
}

// On the root, without the lock.
void record(const Attempt& attempt, findings::Surveyed surveyed, uint64_t batches) {
  Env& env = attempt.env();
  const auto [book, known_good] = locked(env, [&] {
    const std::set<std::string>& hosts = attempt.state().known_good;
    return std::pair(attempt.state().findings, std::vector(hosts.begin(), hosts.end()));
  });
  const findings::Networks hidden(known_good);
  std::vector<findings::Finding> found;
  for (findings::Finding& finding : surveyed.findings) {
    if (findings::hide(finding, hidden)) found.push_back(std::move(finding));
  }
  if (!surveyed.sources && !found.empty()) {
    findings::attribute(found, locked(env, [&] { return read_components(attempt); }));
  }
  ledger::Survey survey{attempt.number, book->compare(std::move(found), surveyed.sources)};
  survey.update.batches = batches;
  env.locked([&] { attempt.site.ledger.propose(survey); });
}

}  // namespace

void SurveySchedule::note_round(uint64_t entries, Key newest_time) {
  entries_since_full_ += entries;
  changed_since_full_ = changed_since_any_ = true;
  has_new_bin_ |= newest_time > newest_time_;
  newest_time_ = std::max(newest_time_, newest_time);
}

std::optional<SurveyKind> SurveySchedule::take_start(const Situation& now) {
  changed_since_full_ |= std::exchange(rules_stamp_, now.rules_stamp) != now.rules_stamp;
  Duration rest = std::max<Duration>(kPolicy.least_full_rest,
                                     kPolicy.full_rest_per_cell * (now.nonzeros / now.workers));
  if (now.idle) rest /= kPolicy.idle_haste;
  const bool rested = !last_full_ || now.now >= *last_full_ + rest;
  const bool paid = has_new_bin_ && now.now >= last_ + kPolicy.quick_interval &&
                    entries_since_full_ >= kPolicy.full_survey_growth * now.nonzeros;
  if (changed_since_full_ && (rested || paid)) {
    changed_since_full_ = changed_since_any_ = has_new_bin_ = false;
    entries_since_full_ = 0;
    last_full_ = last_ = now.now;
    return SurveyKind::kFull;
  }
  if (!changed_since_any_ || now.now < last_ + kPolicy.quick_interval) return std::nullopt;
  changed_since_any_ = false;
  last_ = now.now;
  return SurveyKind::kQuick;
}

void Surveys::start(const Attempt& attempt, uint32_t job_number, SurveyKind kind,
                    const Share& share) {
  // Only the root is sure to know of the version, and only it uses this.
  const uint64_t batches = attempt.state().latest() ? attempt.state().latest()->batches : 0;
  auto survey = [kind, batches, store = share.store, changes = std::exchange(changes_, {}),
                 tripwire = tripwire_](const Attempt& attempt, Team& team) mutable {
    const std::vector<Key> tripped =
        tripwire->watch(std::exchange(changes, {}).sum(attempt.settings), store.nonzeros());
    findings::Surveyed surveyed =
        kind == SurveyKind::kFull
            ? findings::full_survey(team, store, attempt.settings.schema.bin_seconds())
            : findings::quick_survey(team, store, tripped, tripwire->crowds());
    tripwire->ignore(surveyed.too_large);
    team.gather(true);  // The next survey must not start while any worker still uses its tripwire.
    try {
      if (team.is_root()) record(attempt, std::move(surveyed), batches);
    } catch (const Error& error) {
      spdlog::warn("could not record the findings: {}", error.what());
      return false;
    }
    return true;
  };
  job_.emplace(attempt, job_number, std::move(survey));
}

bool Surveys::collect_failure(const Attempt& attempt) {
  return job_ && job_->done() && !std::exchange(job_, {})->take(attempt);
}

}  // namespace tidecp::engine
