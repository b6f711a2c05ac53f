#pragma once

// What has long been going on is seldom an attack. So a finding scores less if the history has the
// same activity: a scan's within about a week, and a beacon's on one day about a week back.

#include <absl/functional/function_ref.h>

#include <map>

#include "findings/packed.h"
#include "sealed/search.h"

namespace tidecp::findings {

// The first and the last bin that the cluster has traffic of, in epoch seconds.
struct KnownTimes {
  uint64_t first = 0;
  uint64_t last = 0;

  // A few stray rows do not make a bin count.
  static KnownTimes of(const std::map<Key, int64_t>& cells_by_bin);

  // Where precedents of a kind are sought.
  tensor::Times reference_period(Kind kind) const;
};

// A weight multiplies the odds that a finding's score stands for.
float weighted(Kind kind, float score, double weight);
void set_weight(Finding& finding, float weight);

// Remembers what the history has said of each finding.
class Precedents {
 public:
  // Visits the history's cells of a period that pass a filter.
  using Visitor = absl::FunctionRef<void(const tensor::Entries&)>;
  using Search = absl::FunctionRef<void(tensor::Times, const sealed::Filter&, Visitor)>;

  // The number of cells that the history has of a period.
  using Count = absl::FunctionRef<uint64_t(tensor::Times)>;

  // Searches for the best findings whose answers are missing or out of date.
  void look_up(std::span<const Packed> findings, KnownTimes times, Count count, Search search);

  // Forgets all other findings.
  void keep_only(std::span<const Packed> findings);

  // Gives findings as a survey made them their weight.
  void weigh(std::span<Packed> findings, KnownTimes times) const;

 private:
  struct Reference {
    tensor::Times period;
    uint64_t cells = 0;
  };

  struct Answer {
    std::optional<uint64_t> seen_before;
    uint64_t search = 0;  // The number of the search that gave it, or 0 if there was none.
    Packed finding;       // As it was looked up.
    Reference reference;

    bool is_current(const Packed& packed, const Reference& now) const;
  };

  void search_for(std::span<const Packed* const> findings, const Reference& reference,
                  Search search);

  std::map<Subject, Answer> answers_;
  uint64_t searches_ = 0;
};

}  // namespace tidecp::findings
