#pragma once

#include "serve/finding_documents.h"
#include "serve/services.h"
#include "serve/site_scope.h"

namespace tidecp::serve {

// Findings as a token that is bound to sites sees them. A host of a finding is shown if it is the
// token's own, or if it belongs to no site and the other end has an own one. Immutable.
class FindingScope {
 public:
  // Nothing for a caller that is not bound. Throws as SiteScope::of() does.
  static std::optional<FindingScope> of(const Services& services, const Caller& caller,
                                        const flows::Sites& sites);

  const SiteScope& sites() const { return sites_; }

  // Nothing unless it is sure to have an own host. If its figures are unknown, it also lacks the
  // hidden hosts, which findings::hide() could then not take out.
  std::optional<ShownFinding> narrow(const findings::Packed& finding,
                                     const findings::Networks& hidden) const;
  std::optional<ShownFinding> narrow(const findings::Packed& finding) const {
    return narrow(finding, findings::Networks::of({}));
  }

  // Leaves what a shared finding has gained in the hosts that are shown. If more may have come, a
  // mode's count exceeds its list.
  void narrow(findings::Growth& growth, const ShownFinding& shown) const;

  // Whether the finding has other hosts, as it is shown or by now. All who see it share its triage.
  bool shares_triage(const ShownFinding& shown) const;

  findings::Case case_of(const findings::Case& stored, const ShownFinding& shown) const;

  // Whether it is the name of a token that is bound only to other sites.
  bool is_stranger(const std::string& token) const;
  bool names_foreign_host(std::string_view text) const;

 private:
  FindingScope(SiteScope sites, Shared<findings::Book> latest, Shared<access::Tokens> tokens)
      : sites_(std::move(sites)), latest_(std::move(latest)), tokens_(std::move(tokens)) {}

  SiteScope sites_;
  Shared<findings::Book> latest_;
  Shared<access::Tokens> tokens_;
};

}  // namespace tidecp::serve
