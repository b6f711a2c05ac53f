#pragma once

#include "flows/key_ranges.h"
#include "serve/access.h"
#include "serve/network_service.h"

namespace tidecp::serve {

// What a token that is bound to sites may see and touch. docs/access.md has the rules. Immutable.
class SiteScope {
 public:
  // Nothing for a caller that is not bound. Throws kUnavailable while this node cannot read the
  // table of networks.
  static std::optional<SiteScope> of(const Caller& caller, NetworkService& networks,
                                     const flows::Sites& sites);

  const Names& names() const { return names_; }
  bool has_site(std::string_view site) const { return std::ranges::binary_search(names_, site); }

  // The hosts of its sites, and those of all others. The rest belong to no site.
  const findings::Networks& own() const { return *own_; }
  const findings::Networks& foreign() const { return *foreign_; }

  // What may be at the other end of its cells: any host but a private one of another site.
  flows::KeyRanges peers() const;
  bool sees_cell(Key source, Key destination) const;

  // Whether all of a network is its own, or else other sites'.
  bool is_own(const flows::Network& network) const;
  bool is_foreign(const flows::Network& network) const;

 private:
  SiteScope(Names names, HostSet own, HostSet foreign)
      : names_(std::move(names)), own_(std::move(own)), foreign_(std::move(foreign)) {}

  Names names_;
  HostSet own_;
  HostSet foreign_;
};

// Throws a Rejection of 403 if the caller is bound, and not to that site.
void insist_on_site(const Caller& caller, std::string_view site);

}  // namespace tidecp::serve
