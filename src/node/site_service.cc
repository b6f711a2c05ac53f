#include "node/site_service.h"

#include <spdlog/spdlog.h>

#include "cluster/ledger/sensor_stamps.h"

namespace tidecp::node {
namespace {

// Whether the newest batch was written while that node has been running.
bool has_seen_a_batch(const ledger::State& state, NodeId node) {
  const auto& stripes = state.catalog.stripes;
  const ledger::Member* member = state.roster.find(node);
  return member != nullptr && !stripes.empty() && stripes.back().receipt.era >= member->booted_at;
}

}  // namespace

void SiteService::start() {
  env_.spawn([this]() LOCKED { stamp_forever(); });
  env_.spawn([this]() LOCKED { keep_root_on_time(); });
}

// The root's time ends the known-good entries that have an end.
void SiteService::keep_root_on_time() {
  for (const ledger::State& state = ledger_.state();; env_.sleep(ledger::kStampInterval)) {
    const bool is_root = !state.work.workers->empty() && state.work.workers->front() == self_;
    if (is_root && state.findings.known_good_stamp(0) != state.findings.known_good_stamp(INT64_MAX))
      ledger_.compare_clocks();
  }
}

// Records read no clock, so the leader dates the sensors' batches with one of its own.
void SiteService::stamp_forever() {
  for (;; env_.sleep(ledger::kStampInterval)) {
    ledger_.wait_until(kNever, [&]() LOCKED {
      return !ledger_.state().sensors.unstamped.empty() && ledger_.consensus().is_leader();
    });
    try {
      readiness_.await_arrival();
      ledger_.compare_clocks();
      const ledger::State& state = ledger_.state();
      const int64_t now = ledger_.wall_seconds();
      ledger_.propose(has_seen_a_batch(state, self_)
                          ? ledger::StampSensors{now}
                          : ledger::stamp_of_left_over(state.sensors, now));
    } catch (const Error& error) {
      spdlog::debug("could not date the sensors' batches: {}", error.what());
    }
  }
}

bool SiteService::claim(const ledger::ClaimSensor& claim) {
  return locked(env_, [&]() LOCKED {
    const ledger::State& state = ledger_.state();
    const auto is_allowed = [&]() LOCKED {
      const auto found = state.sensors.sensors.find(claim.sensor);
      return claim.bound.empty() ||
             (found != state.sensors.sensors.end() && found->second.is_within(claim.bound));
    };
    readiness_.await_arrival();
    if (!is_allowed()) ledger_.confirm();
    if (state.roster.protocol() >= kLevel8 && state.sensors.would_take(state, claim)) {
      readiness_.await_intake();
      ledger_.propose(claim);
    }
    return is_allowed();
  });
}

SiteService::Sensors SiteService::sensors(std::span<const std::string> sites, bool confirm) {
  return locked(env_, [&]() LOCKED {
    if (confirm) {
      readiness_.await_arrival();
      ledger_.refuse_if_cut_off();
      ledger_.confirm();
    }
    readiness_.insist_on_upgrade("lists of sensors", kLevel8);
    const ledger::SensorBook& book = ledger_.state().sensors;
    const auto is_wanted = [&](const std::string& it) {
      return std::ranges::binary_search(sites, it);
    };
    Sensors found;
    for (const auto& [name, it] : book.sensors) {
      if (!sites.empty() && std::ranges::none_of(it.sites, is_wanted)) continue;
      found.emplace_back(name, it);
      if (book.unstamped.contains(name)) found.back().second.last_batch = env_.wall_seconds();
    }
    return found;
  });
}

flows::Sites SiteService::enrol(const flows::Enrolment& wanted, const ledger::BatchId& id,
                                std::optional<ledger::CursorMove> move) {
  flows::Sites sites = number(wanted, id, std::move(move));
  if (sites.has(wanted.site) && !sites.has_all(wanted)) {
    env_.locked(
        [&]() LOCKED { readiness_.insist_on_upgrade("a full site's further subnets", kLevel8); });
  }
  return sites;
}

bool SiteService::is_resend(const ledger::BatchId& id) {
  return locked(env_, [&]() LOCKED {
    ledger_.confirm();
    return ledger_.producers().has(id);
  });
}

flows::Sites SiteService::number(const flows::Enrolment& wanted, const ledger::BatchId& id,
                                 std::optional<ledger::CursorMove> move) {
  auto [known, reserve] = locked(env_, [&]() LOCKED {
    readiness_.await_intake();
    return std::pair(ledger_.state().sites.known, ledger::SiteBook::reserve(ledger_.state()));
  });
  const std::optional<flows::Enrolment> lacks = known.lacking(wanted, reserve);
  if (!lacks) return known;
  return locked(env_, [&]() LOCKED {
    const auto objection = [&]() LOCKED {
      if (move) move->taken_after = ledger_.state().latest_version();
      return ledger_.producers().has(id) ? std::nullopt : ledger_.producers().objection(id, move);
    };
    if (objection()) ledger_.confirm();  // This node may lag behind what the client has read.
    if (const std::optional<Error> error = objection()) throw Error(*error);
    ledger_.propose(ledger::Enrol{*lacks});
    return ledger_.state().sites.known;
  });
}

}  // namespace tidecp::node
