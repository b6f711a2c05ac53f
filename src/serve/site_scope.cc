#include "serve/site_scope.h"

#include <fmt/ranges.h>

namespace tidecp::serve {

std::optional<SiteScope> SiteScope::of(const Caller& caller, NetworkService& networks,
                                       const flows::Sites& sites) {
  if (!caller.is_bound()) return std::nullopt;
  const HostSets sets = networks.host_sets(sites);
  return SiteScope(caller.sites, sets.of_sites(caller.sites), sets.of_other_sites(caller.sites));
}

flows::KeyRanges SiteScope::peers() const {
  const findings::Networks others = findings::Networks::of(own_->left_of({&kSitedKeys, 1}));
  return flows::KeyRanges(others.left_of({&kAllKeys, 1}));
}

bool SiteScope::sees_cell(Key source, Key destination) const {
  const bool from_own = own_->contains(source);
  const bool to_own = own_->contains(destination);
  return (from_own || to_own) && (from_own || !flows::is_sited(source)) &&
         (to_own || !flows::is_sited(destination));
}

bool SiteScope::is_own(const flows::Network& network) const {
  if (!network.site.empty()) return has_site(network.site);
  return own_->left_of({&network.addresses, 1}).empty();
}

bool SiteScope::is_foreign(const flows::Network& network) const {
  if (!network.site.empty()) return !has_site(network.site);
  return foreign_->left_of({&network.addresses, 1}).empty();
}

void insist_on_site(const Caller& caller, std::string_view site) {
  if (!caller.is_bound() || std::ranges::binary_search(caller.sites, site)) return;
  throw Rejection(
      403, fmt::format("this token is only for the site{} {}", caller.sites.size() == 1 ? "" : "s",
                       fmt::join(caller.sites, ", ")));
}

}  // namespace tidecp::serve
