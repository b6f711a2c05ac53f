#pragma once

// What a caller sees of the words that people have written: triage, and known-good reasons.

#include "serve/finding_view.h"
#include "serve/services.h"

namespace tidecp::serve {

// For one request, on one thread. It borrows the services and the scope.
class TriageView {
 public:
  // The scope is null for a caller that is not bound.
  TriageView(Shared<findings::Triage> triage, const Services& services, flows::Sites sites,
             const SiteScope* scope);

  // A status that a bound token has set holds for others only while the finding is all its sites'.
  findings::Status status_of(const findings::Subject& key, uint64_t id) const;

  const findings::Case& stored(const findings::Subject& key) const { return triage_->of(key); }
  findings::Case case_of(const FindingView& view) const;

  // Whether the finding has traffic that the caller may not see, in this view or by now.
  bool is_shared(const FindingView& view) const;

 private:
  bool is_all_of(const Names& sites, uint64_t id) const;
  const Names& sites_of(const std::string& token) const;

  Shared<findings::Triage> triage_;
  Shared<findings::Book> latest_;  // Read after the triage, so it decides for all of its notes.
  Shared<access::Tokens> tokens_;
  NetworkService& networks_;
  flows::Sites sites_;
  const SiteScope* scope_;
  mutable std::map<Names, SiteScope> authors_;
};

// Whether a text has a foreign address, or another site's name after an @, however it is written.
bool names_others(std::string_view text, const SiteScope& scope, const flows::Sites& sites);

}  // namespace tidecp::serve
