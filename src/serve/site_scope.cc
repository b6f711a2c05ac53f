#include "serve/site_scope.h"

#include <fmt/ranges.h>

namespace tidecp::serve {

using findings::Networks;

std::optional<SiteScope> SiteScope::of(const Caller& caller, NetworkService& networks,
                                       const flows::Sites& sites) {
  if (!caller.is_bound()) return std::nullopt;
  return SiteScope(caller.sites, networks.host_sets(sites));
}

Networks SiteScope::own_among(const Networks& hosts) const {
  return Networks::of(Networks::of(own_->left_of(hosts.ranges())).left_of(hosts.ranges()));
}

Networks SiteScope::not_foreign_among(const Networks& hosts) const {
  return own_among(hosts).with(of_any_site_->left_of(hosts.ranges()));
}

bool SiteScope::shares_addresses() const {
  return std::ranges::any_of(of_any_site_->ranges(), [&](flows::KeyRange it) {
    return !it.meets(kSitedKeys) && !own_->left_of({&it, 1}).empty();
  });
}

bool SiteScope::sees_name_of(Key host) const {
  return own_->contains(host) || !(of_any_site_->contains(host) || flows::is_private(host));
}

flows::KeyRanges SiteScope::peers() const {
  const Networks others = Networks::of(own_->left_of({&kSitedKeys, 1}));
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
  return !own_->meets(network.addresses) && of_any_site_->left_of({&network.addresses, 1}).empty();
}

void insist_on_site(const Caller& caller, std::string_view site) {
  if (!caller.is_bound() || std::ranges::binary_search(caller.sites, site)) return;
  throw Rejection(
      403, fmt::format("this token is only for the site{} {}", caller.sites.size() == 1 ? "" : "s",
                       fmt::join(caller.sites, ", ")));
}

}  // namespace tidecp::serve
