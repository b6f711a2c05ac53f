#include "engine/survey/surveys.h"

#include <spdlog/spdlog.h>

#include "findings/components.h"
#include "findings/networks.h"
#include "findings/sizes.h"

namespace tidecp::engine {
namespace {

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

std::vector<std::string> known_good(const Attempt& attempt) {
  const std::set<std::string>& hosts = attempt.state().findings.known_good;
  return {hosts.begin(), hosts.end()};
}

// What a worker's ledger says of the terms of a survey.
struct Proposal {
  std::vector<std::string> known_good;
  uint64_t retained_bins = 0;
};

// Collective. Another worker's ledger may be behind the root's.
findings::Terms agree_on_terms(Team& team, const Proposal& own) {
  const Proposal agreed = team.agree(own);
  return {.known_good = findings::Networks(agreed.known_good),
          .retained_bins = agreed.retained_bins};
}

// On the root, without the lock. Only a full survey accounts for its `batches`: any other may miss
// a beacon or a slow scan in them.
void record(const Attempt& attempt, findings::Surveyed surveyed, uint64_t batches) {
  Env& env = attempt.env();
  const auto [book, good] =
      locked(env, [&] { return std::pair(attempt.state().findings.book, known_good(attempt)); });
  // The list may have grown during the survey.
  surveyed.scope.known_good = findings::Networks(good);
  std::vector<findings::Finding> found;
  for (findings::Finding& finding : surveyed.findings) {
    if (!findings::hide(finding, surveyed.scope.known_good) || finding.src.empty()) continue;
    found.push_back(std::move(finding));
  }
  if (surveyed.scope.is_full() && !found.empty()) {
    try {
      findings::attribute(found, locked(env, [&] { return read_components(attempt); }));
    } catch (const Error& error) {
      // As after a restart of all nodes. Findings need no component, so they do not wait for one.
      spdlog::debug("could not read the components: {}", error.what());
    }
  }
  findings::Update update = book->compare(std::move(found), surveyed.scope);
  const uint64_t batches_before = book->surveyed_batches(findings::Book::kStill);
  update.batches = surveyed.scope.is_full() ? std::max(batches, batches_before) : batches_before;
  // A record would bring one more version.
  if (update.put.empty() && update.ended.empty() && update.batches == batches_before) return;
  for (findings::Update& part : findings::split(std::move(update), batches_before)) {
    findings::Details details = findings::details_of(part.put);
    ledger::Survey survey{attempt.number, std::move(part)};
    const ledger::Record record = ledger::DetailedSurvey{std::move(survey), std::move(details)};
    env.locked([&] { attempt.site.ledger.propose(record); });
  }
}

}  // namespace

void Surveys::start(const Attempt& attempt, uint32_t job_number, SurveyStart start,
                    const Share& share) {
  // Only the root uses these. The share may hold more batches, which the next version will cover.
  uint64_t batches = attempt.state().latest() ? attempt.state().latest()->batches : 0;
  const Shared<findings::Book> book = attempt.state().findings.book;
  const Proposal proposal{known_good(attempt), attempt.state().retention.bins};
  if (start.deep) {
    if (!deeply_)
      deeply_ = std::make_shared<findings::DeepSurveyor>(attempt.settings.schema.bin_seconds());
    deep_.emplace(attempt, job_number,
                  [=, store = share.store, surveyor = deeply_](const Attempt&, Team& team) {
                    const findings::Terms terms = agree_on_terms(team, proposal);
                    Deep deep{surveyor->survey(team, *start.deep, store, *book, terms), batches};
                    // The next survey must not start while any worker still uses its surveyor.
                    team.gather(true);
                    return deep;
                  });
    return;
  }
  std::optional<findings::Surveyed> deep;
  if (state().deep == SurveyState::Deep::kDone) {
    const Duration took = deep_->took();
    Deep done = std::exchange(deep_, {})->take(attempt);
    if (took > 1s && attempt.self() == attempt.workers->front()) {
      spdlog::info("a survey of {} took {:.0f} s",
                   done.surveyed.scope.is_full() ? "all cells" : "beacons", to_seconds(took));
    }
    deep = std::move(done.surveyed);
    batches = done.batches;
  }
  auto survey = [batches, book, proposal, deep = std::move(deep), store = share.store,
                 changes = std::exchange(changes_, {}),
                 surveyor = quickly_](const Attempt& attempt, Team& team) mutable {
    findings::Surveyed surveyed =
        surveyor->survey(team, store, changes.sum(attempt.settings), *book, std::move(deep),
                         agree_on_terms(team, proposal));
    if (const auto by_time = store.nonzeros_by_time(); !by_time.empty())
      surveyed.scope.oldest_bin = by_time.begin()->first;
    surveyed.scope.retained_seconds =
        proposal.retained_bins * attempt.settings.schema.bin_seconds();
    const bool has_suspects_left = surveyor->has_suspects_left();
    team.gather(true);
    try {
      if (team.is_root()) record(attempt, std::move(surveyed), batches);
    } catch (const Error& error) {
      spdlog::warn("could not record the findings: {}", error.what());
      return true;
    }
    return has_suspects_left;
  };
  quick_.emplace(attempt, job_number, std::move(survey), Priority::kNormal);
}

SurveyState Surveys::state() const {
  using enum SurveyState::Deep;
  if (!deep_) return {quick_.has_value(), kNone};
  return {quick_.has_value(), deep_->done() ? kDone : kRunning};
}

bool Surveys::collect(const Attempt& attempt) {
  if (deep_ && deep_->done() && !deep_->result()) deep_->take(attempt);
  return quick_ && quick_->done() && std::exchange(quick_, {})->take(attempt);
}

}  // namespace tidecp::engine
