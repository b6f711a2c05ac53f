#include "engine/surveys.h"

#include <spdlog/spdlog.h>

#include "findings/components.h"
#include "findings/networks.h"
#include "findings/policy.h"
#include "findings/survey.h"

namespace tidecp::engine {
namespace {

using findings::Depth;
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
  if (surveyed.scope.is_full() && !found.empty()) {
    try {
      findings::attribute(found, locked(env, [&] { return read_components(attempt); }));
    } catch (const Error& error) {
      // As after a restart of all nodes. Findings need no component, so they do not wait for one.
      spdlog::debug("could not read the components: {}", error.what());
    }
  }
  ledger::Survey survey{attempt.number, book->compare(std::move(found), surveyed.scope)};
  survey.update.batches = batches;
  env.locked([&] { attempt.site.ledger.propose(survey); });
}

}  // namespace

void SurveySchedule::note_round(uint64_t entries, Key newest_time) {
  entries_ += entries;
  has_new_bin_ |= newest_time > newest_time_;
  newest_time_ = std::max(newest_time_, newest_time);
  note_change();
}

std::optional<Depth> SurveySchedule::choose(const Situation& now) const {
  const auto is_due = [&](Depth depth, Duration rest) {
    const Last& last = last_[static_cast<size_t>(depth)];
    return last.is_outdated && now.now >= last.at + rest;
  };
  Duration rest = std::max<Duration>(kPolicy.least_full_rest,
                                     kPolicy.full_rest_per_cell * (now.nonzeros / now.workers));
  const bool idle =
      now.quiet >= std::max<Duration>(rest / kPolicy.idle_haste / kPolicy.idle_haste, 1s);
  if (idle) rest /= kPolicy.idle_haste;
  if (!now.loading && is_due(Depth::kFull, rest)) return Depth::kFull;
  const bool paid = has_new_bin_ && entries_ >= kPolicy.beacon_survey_growth * now.nonzeros;
  const Duration beacon_rest = paid || idle ? 0s : rest / kPolicy.beacon_haste;
  if (!now.loading && is_due(Depth::kBeacons, std::max(beacon_rest, kPolicy.quick_interval)))
    return Depth::kBeacons;
  return is_due(Depth::kQuick, kPolicy.quick_interval) ? std::optional(Depth::kQuick)
                                                       : std::nullopt;
}

std::optional<Depth> SurveySchedule::take_start(const Situation& now) {
  // A recovery leaves the workers enough to do, so the rests begin with the attempt.
  if (!stamp_) last_.fill({now.now});
  if (std::exchange(stamp_, now.stamp) != now.stamp) note_change();
  const std::optional<Depth> depth = choose(now);
  if (!depth) return depth;
  std::fill_n(last_.begin(), static_cast<size_t>(*depth) + 1, Last{now.now, false});
  if (depth != Depth::kQuick) {
    entries_ = 0;
    has_new_bin_ = false;
  }
  return depth;
}

void Surveys::start(const Attempt& attempt, uint32_t job_number, Depth depth, const Share& share) {
  if (!surveyor_)
    surveyor_ = std::make_shared<findings::Surveyor>(attempt.settings.schema.bin_seconds());
  // Only the root uses these. The share may hold more batches, which the next version will cover.
  const uint64_t batches = attempt.state().latest() ? attempt.state().latest()->batches : 0;
  auto survey = [depth, batches, book = attempt.state().findings, store = share.store,
                 changes = std::exchange(changes_, {}),
                 surveyor = surveyor_](const Attempt& attempt, Team& team) {
    findings::Surveyed surveyed =
        surveyor->survey(team, depth, store, changes.sum(attempt.settings), *book);
    team.gather(true);  // The next survey must not start while any worker still uses its surveyor.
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
