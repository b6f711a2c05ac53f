#pragma once

// What has long been going on is seldom an attack. So a finding scores less if the history has the
// same activity in a *reference period*, about a week back.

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

  tensor::Times reference_period() const;
};

// A weight multiplies the odds that a finding's score stands for.
float weighted(Kind kind, float score, double weight);
void set_weight(Finding& finding, float weight);

// Remembers what the history has said of each finding.
class Precedents {
 public:
  // Visits the cells of the reference period that pass a filter.
  using Visitor = absl::FunctionRef<void(const tensor::Entries&)>;
  using Search = absl::FunctionRef<void(const sealed::Filter&, Visitor)>;

  // Searches for the best findings that it knows nothing recent of. The reference period has so
  // many cells.
  void look_up(std::span<const Packed> findings, KnownTimes times, uint64_t cells, Search search);

  // Forgets all other findings.
  void keep_only(std::span<const Packed> findings);

  // Gives findings as a survey made them their weight.
  void weigh(std::span<Packed> findings, KnownTimes times) const;

 private:
  struct Answer {
    std::optional<uint64_t> seen_before;
    uint64_t edition = 0;
  };

  std::map<Subject, Answer> answers_;

  // It rises once the reference period has moved or grown by much since it began there, with so
  // many cells.
  uint64_t edition_ = 0;
  uint64_t first_ = 0;
  uint64_t cells_ = 0;
};

}  // namespace tidecp::findings
