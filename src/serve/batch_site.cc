#include "serve/batch_site.h"

namespace tidecp::serve {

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
  const flows::Sites sites = services.sites.enrol(*wanted, id, move);
  if (!sites.has(*site)) {
    throw Error(Code::kInvalid, "the cluster has its limit of {} sites", flows::Sites::kMostSites);
  }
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

}  // namespace tidecp::serve
