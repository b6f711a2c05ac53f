#include "serve/batch_site.h"

namespace tidecp::serve {
namespace {

flows::Sites enrol(const Services& services, const flows::Enrolment& wanted,
                   const ledger::BatchId& id, const std::optional<ledger::CursorMove>& move) {
  flows::Sites sites = services.sites.enrol(wanted, id, move);
  if (!sites.has(wanted.site)) {
    throw Error(Code::kInvalid, "the cluster has its limit of {} sites", flows::Sites::kMostSites);
  }
  return sites;
}

}  // namespace

std::optional<tensor::Entries> place_at_site(const Services& services, const Call& call,
                                             const ledger::BatchId& id,
                                             const std::optional<ledger::CursorMove>& move,
                                             tensor::Entries& entries) {
  const std::optional<std::string> site = call.text("site");
  if (!site) return std::nullopt;
  flows::check_site_name(*site);
  if (!services.cluster.settings().schema.is_flows()) {
    throw Error(Code::kInvalid, "this tensor is not of flows, so its batches have no site");
  }
  std::vector<Key>& sources = entries.keys[flows::kSrc];
  std::vector<Key>& destinations = entries.keys[flows::kDst];
  const std::optional<flows::Enrolment> wanted = flows::enrolment_for(*site, sources, destinations);
  if (!wanted) return std::nullopt;
  const flows::Sites sites = enrol(services, *wanted, id, move);
  std::optional<tensor::Entries> former;
  if (!sites.has_all(*wanted) && services.sites.is_resend(id)) {
    former = entries;
    for (const int mode : {flows::kSrc, flows::kDst}) {
      sites.place(*site, former->keys[mode], flows::Sites::Unnumbered::kKept);
    }
  }
  sites.place(*site, sources);
  sites.place(*site, destinations);
  return former;
}

void place_at_sites(const Services& services, const Call& call, const ledger::BatchId& id,
                    const std::optional<ledger::CursorMove>& move, const flows::BatchSites& sites,
                    tensor::Entries& entries) {
  if (!sites.names.empty() && call.text("site")) {
    throw Error(Code::kInvalid, "a batch that names its entries' sites takes no argument site");
  }
  std::vector<std::vector<uint32_t>> members(sites.names.size());
  for (uint32_t i = 0; i < sites.of_entries.size(); ++i) members[sites.of_entries[i]].push_back(i);
  std::vector<Key> hosts;
  for (size_t site = 0; site < members.size(); ++site) {
    const std::string& name = sites.names[site];
    if (name.empty()) continue;
    for (const int mode : {flows::kSrc, flows::kDst}) {
      hosts.clear();
      for (const uint32_t i : members[site]) hosts.push_back(entries.keys[mode][i]);
      const std::optional<flows::Enrolment> wanted = flows::enrolment_for(name, hosts, {});
      if (!wanted) continue;
      enrol(services, *wanted, id, move).place(name, hosts);
      for (size_t at = 0; at < hosts.size(); ++at)
        entries.keys[mode][members[site][at]] = hosts[at];
    }
  }
}

}  // namespace tidecp::serve
