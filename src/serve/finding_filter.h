#pragma once

#include "findings/book/book.h"
#include "serve/call.h"
#include "serve/end_filter.h"
#include "serve/triage_view.h"

namespace tidecp::serve {

// Which findings a request asks for. It unpacks only those that hidden hosts may change.
class FindingFilter {
 public:
  // A finding that has passed.
  struct Passed {
    float score = 0;
    const findings::Packed* finding = nullptr;
  };

  // What it reads, and these.
  static Arguments arguments(std::initializer_list<Argument> paging);

  // Throws kInvalid, or as EndFilter::sets() does.
  FindingFilter(const Call& call, const flows::Sites& sites, const Services& services);
  FindingFilter(const FindingFilter&) = delete;  // Its triage borrows its scope.
  FindingFilter& operator=(const FindingFilter&) = delete;

  // Null unless the caller is bound to sites, to which it then keeps all that it shows.
  const SiteScope* scope() const { return scope_ ? &*scope_ : nullptr; }
  const TriageView& triage() const { return *triage_; }

  const EndFilter::Sets& host_sets() const { return sets_; }

  // Throws kInvalid likewise, before any wait for a version.
  static void check(const Call& call) { static_cast<void>(FindingFilter(call, {})); }

  // A finding gains components with no event. So its events also pass by those that it has in this
  // book, which the filter borrows.
  void add_components_of(const findings::Book& book) { book_ = &book; }

  // Whether it passes hashed hosts that may lie outside the networks that were asked for.
  bool has_doubtful_hosts() const { return has_doubtful_hosts_; }

  bool has_kind(const findings::Packed& finding) const { return !kind_ || *kind_ == finding.kind; }

  // Whether the finding passes every filter but that of kind. To hide a caller may lower its score.
  std::optional<Passed> pass(const findings::Packed& finding) const;

  bool passes(const findings::Packed& finding) const { return has_kind(finding) && pass(finding); }

  // Whether it depends on a finding's labels if it passes, which change as it grows and expires.
  bool may_vary_for(const findings::Packed& finding) const;

  // A finding that has passed, less the hidden hosts.
  FindingView shown(const findings::Packed& finding) const { return view(finding).value(); }

  // Whether the caller may know of a finding, whatever the filters.
  bool is_seen(const findings::Packed& finding) const {
    return !scope_ || view_of(finding, scope());
  }

  // A finding that has not passed. If it is not seen either, only its id, kind and times are left.
  FindingView unfiltered(const findings::Packed& finding) const;

  // The finding by which an event is filtered and shown. It is detailed if that may matter.
  findings::Packed finding_of(const findings::Event& event, const findings::Events& events) const;

  // What the caller's view of such a finding, which has passed, gained by its event. `before` is
  // the finding of its previous event, if that is known.
  findings::Growth growth_of(const findings::Event& event, const findings::Packed& finding,
                             const findings::Packed* before) const;

 private:
  FindingFilter(const Call& call, const flows::Sites& sites);

  template <class Any>
  bool has_hosts(const Any& finding) const;
  std::optional<FindingView> view(const findings::Packed& finding) const {
    return view_of(finding, scope(), hidden_);
  }
  bool has_labels(const findings::Packed& finding) const;
  bool has_component(const findings::Packed& finding) const;
  bool has_case(const findings::Packed& finding) const;

  findings::Networks hidden_;
  std::optional<SiteScope> scope_;
  EndFilter ends_;
  EndFilter::Sets sets_;  // With those of `host`.
  float min_score_;
  bool has_doubtful_hosts_;
  std::optional<findings::Kind> kind_;
  std::optional<uint64_t> port_;
  std::optional<Version> since_;
  bool wants_any_component_;
  std::optional<uint64_t> component_;
  const findings::Book* book_ = nullptr;
  std::optional<TriageView> triage_;
  Shared<findings::Book> latest_;
  std::vector<findings::Status> statuses_;
  std::optional<std::string> owner_;
};

}  // namespace tidecp::serve
