#include "serve/sensor_scope.h"

#include "serve/site_scope.h"

namespace tidecp::serve {
namespace {

// A private address is about to become a host of the batch's site.
void insist_on_own_rows(const SiteScope& scope, const tensor::Entries& entries) {
  for (size_t i = 0; i < entries.size(); ++i) {
    const std::array ends{entries.keys[flows::kSrc][i], entries.keys[flows::kDst][i]};
    const auto is_own = [&](Key host) {
      return flows::is_private(host) || scope.own().contains(host);
    };
    if (std::ranges::any_of(ends, is_own) ||
        std::ranges::none_of(ends, [&](Key host) { return scope.is_foreign(host); })) {
      continue;
    }
    throw Rejection(403,
                    fmt::format("entry {}, from {} to {}, is of another site", i + 1,
                                flows::format_address(ends[0]), flows::format_address(ends[1])));
  }
}

}  // namespace

OwnProducers::OwnProducers(const Services& services, const Caller& caller) {
  if (!caller.is_bound()) return;
  sensors_.emplace();
  for (const auto& [name, sensor] : services.sites.sensors(caller.sites, /*confirm=*/false)) {
    if (sensor.is_within(caller.sites)) sensors_->insert(name);
  }
}

void claim_batch(const Services& services, const Caller& caller, const std::string& producer,
                 Names sites, const tensor::Entries& entries) {
  // A batch with no rows only moves a cursor, and need not name a site.
  if (entries.empty()) std::erase(sites, "");
  for (const std::string& site : sites) {
    if (site.empty() && caller.is_bound()) {
      throw Rejection(403, fmt::format("this token is bound to sites, so name the batch's, as in "
                                       "?site={0} or --site {0}",
                                       caller.sites.front()));
    }
    if (!site.empty()) flows::check_site_name(site);
    insist_on_site(caller, site);
  }
  if (const auto scope = SiteScope::of(caller, services.networks, {})) {
    if (!services.cluster.settings().schema.is_flows())
      throw Error(Code::kInvalid, "this tensor is not of flows, so its batches have no site");
    insist_on_own_rows(*scope, entries);
  }
  ledger::ClaimSensor claim{std::string(ledger::sensor_of(producer)), std::move(sites),
                            caller.sites};
  if (services.sites.claim(claim)) return;
  // Only a new sensor needs some site to be the token's own.
  if (claim.sites.empty()) {
    claim.sites = {caller.sites.front()};
    if (services.sites.claim(claim)) return;
  }
  throw Rejection(
      403, fmt::format("the sensor '{}' has, or may have, sent rows that are not of this token's "
                       "sites, or those have their limit of {} sensors each: take "
                       "another name, as with --sensor, and send no old rows again",
                       claim.sensor, ledger::SensorBook::kMostOfSite));
}

}  // namespace tidecp::serve
