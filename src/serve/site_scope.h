#pragma once

#include "flows/key_ranges.h"
#include "serve/access.h"
#include "serve/network_service.h"

namespace tidecp::serve {

// Which hosts a token that is bound to sites may see. A host is its *own*, another site's
// (*foreign*), or of no site. docs/access.md has the rules. Immutable.
class SiteScope {
 public:
  SiteScope(Names names, const HostSets& sets)
      : names_(std::move(names)), own_(sets.of_sites(names_)), of_any_site_(sets.of_any_site()) {}

  // Nothing for a caller that is not bound. Throws kUnavailable while this node cannot read the
  // table of networks.
  static std::optional<SiteScope> of(const Caller& caller, NetworkService& networks,
                                     const flows::Sites& sites);

  const Names& names() const { return names_; }
  bool has_site(std::string_view site) const { return std::ranges::binary_search(names_, site); }

  const findings::Networks& own() const { return *own_; }
  bool is_foreign(Key host) const { return of_any_site_->contains(host) && !own_->contains(host); }

  // Those of some hosts that are its own, and those that are its own or of no site.
  findings::Networks own_among(const findings::Networks& hosts) const;
  findings::Networks not_foreign_among(const findings::Networks& hosts) const;

  // Whether all of a network is its own, or else other sites'.
  bool is_own(const flows::Network& network) const;
  bool is_foreign(const flows::Network& network) const;

  // What may be at the other end of its cells: any host but a private one of another site.
  flows::KeyRanges peers() const;
  bool sees_cell(Key source, Key destination) const;

  // Whether the table gives another site any host that has no @SITE.
  bool shares_addresses() const;

  // Whether it gets a host's name and tags. A private host of no site is the operator's.
  bool sees_name_of(Key host) const;

 private:
  Names names_;
  HostSet own_;
  HostSet of_any_site_;
};

// Throws a Rejection of 403 if the caller is bound, and not to that site.
void insist_on_site(const Caller& caller, std::string_view site);

}  // namespace tidecp::serve
