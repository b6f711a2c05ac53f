#pragma once

#include "findings/patterns/list.h"
#include "serve/finding_filter.h"

namespace tidecp::serve {

// A pattern as one caller sees it.
struct ShownPattern {
  uint64_t id = 0;
  Version born = 0;
  patterns::Block block;
  float score = 0;
  double surprise = 0;
  bool lacks_hosts = false;  // Some are hidden or others', so its sums are not known.
  bool is_shared = false;    // They are others'.
  std::vector<uint64_t> findings;
};

// Which patterns a request asks for. It takes the arguments of a FindingFilter.
class PatternFilter {
 public:
  // Throws as a FindingFilter does.
  PatternFilter(const Call& call, const flows::Sites& sites, const Services& services);

  // Those of the view that pass, best first. Only some may have their findings yet.
  std::vector<ShownPattern> choose(const View& view) const;

  void add_findings(const View& view, std::span<ShownPattern> patterns) const;

  uint64_t period_seconds() const { return period_seconds_; }

 private:
  bool passes(const ShownPattern& pattern) const;
  void link(const View& view, std::span<ShownPattern> patterns, bool must_pass) const;

  FindingFilter findings_;
  findings::Networks hidden_;
  EndFilter::Sets sets_;
  uint64_t period_seconds_;
  std::optional<uint64_t> port_;
  std::optional<Version> since_;
  double min_score_;
  bool needs_finding_;  // A filter is given that only a finding can pass.
};

}  // namespace tidecp::serve
