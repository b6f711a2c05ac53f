#include "engine/survey/record.h"

#include <spdlog/spdlog.h>

namespace tidecp::engine {
namespace {

bool is_much_alike(const ledger::Figures& before, const ledger::Figures& now) {
  const bool was_refreshed = now.fit_is_exact && now.fit != before.fit;
  return !was_refreshed && now.next_component_id == before.next_component_id &&
         now.window_start == before.window_start &&
         std::abs(now.energy - before.energy) <= findings::kPolicy.least_model_change * now.energy;
}

}  // namespace

std::vector<findings::KnownGood::Rule> known_good(const Attempt& attempt) {
  return findings::rules_of(*attempt.state().findings.known_good(),
                            attempt.site.ledger.wall_seconds());
}

findings::KnownGood known_good_of(const Attempt& attempt,
                                  std::span<const findings::KnownGood::Rule> rules,
                                  const flows::Sites& sites, uint64_t networks_checksum) {
  if (!findings::KnownGood::needs_table(rules)) return {rules, sites};
  return {rules, sites,
          locked(attempt.env(), [&]() LOCKED { return attempt.site.networks(networks_checksum); })};
}

// It needs the lock.
void Recorder::read_components(const Attempt& attempt) {
  if (attempt.state().latest() == nullptr) return;
  const ledger::Published latest = *attempt.state().latest();
  if (figures_ && is_much_alike(*figures_, latest.figures)) return;
  const auto tops = attempt.site.reader.tops(latest.location(), findings::kTopLabels);
  figures_ = latest.figures;
  components_.clear();
  for (const ledger::Column& column : latest.figures.columns) {
    findings::Component& component = components_.emplace_back(findings::Component{column.id});
    for (size_t mode = 0; mode < component.top.size(); ++mode) {
      for (const auto [key, value] : tops.at(column.place).at(mode)) {
        component.top[mode].emplace_back(key, value * column.scales[mode]);
      }
    }
  }
}

void Recorder::record(const Attempt& attempt, findings::Surveyed surveyed,
                      findings::Circumstances now) {
  if (surveyed.scope.is_full() && !surveyed.findings.empty()) {
    try {
      attempt.env().locked([&]() LOCKED { read_components(attempt); });
    } catch (const Error& error) {
      // As after a restart of all nodes. Findings need no component, so they do not wait for one.
      spdlog::debug("could not read the components: {}", error.what());
    }
    findings::attribute(surveyed.findings, components_);
  }
  const auto [rules, sites, networks] = locked(attempt.env(), [&]() LOCKED {
    return std::tuple(known_good(attempt), attempt.state().sites.known,
                      attempt.state().networks.checksum());
  });
  now.known_good = known_good_of(attempt, rules, sites, networks);
  const Shared<findings::Book> book = locked(attempt.env(), [&]() LOCKED {
    const ledger::Retention& retention = attempt.state().retention;
    now.level = attempt.state().roster.protocol();
    now.recalls_routines = retention.bins != 0 && retention.stored_bins() == retention.bins;
    return attempt.state().findings.book;
  });
  findings::Update update = findings::compare(*book, std::move(surveyed), now);
  const findings::Extent before = book->extent();
  // A record would bring one more version.
  if (update.put.empty() && update.ended.empty() && update.extent == before) return;
  for (findings::Update& part : findings::split(std::move(update), before)) {
    const ledger::Record record = ledger::PackedSurvey{attempt.number, std::move(part)};
    attempt.env().locked([&]() LOCKED { attempt.site.ledger.propose(record); });
  }
}

}  // namespace tidecp::engine
