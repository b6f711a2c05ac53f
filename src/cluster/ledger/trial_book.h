#pragma once

#include <algorithm>
#include <ranges>

#include "base/lineage.h"
#include "cluster/ledger/book.h"

namespace tidecp::ledger {

// The operator's word that a trial takes its original's place.
struct Promote {
  int64_t wall_seconds = 0;
};

// The book of whether the cluster serves its original's clients. A restore, or a resume at other
// addresses, makes it a *trial*, which serves only those who name it. See journal/trials.md.
struct TrialBook {
  static constexpr Section kSection{.name = "trial", .level = kLevel8};

  enum class Stage : uint8_t { kNeverTrial, kTrial, kPromoted };

  Stage stage = Stage::kNeverTrial;
  ClusterId copied_as = 0;  // The id of the last resume at other addresses.

  bool is_trial() const { return stage == Stage::kTrial; }

  // For the ids in the control log. They bring a copy's trial back after a snapshot that lacks this
  // book.
  void note_ids(const Lineage& ids) {
    auto copies = ids | std::views::reverse | std::views::filter(marks_a_copy);
    if (!copies.empty() && copies.front() != copied_as) *this = {Stage::kTrial, copies.front()};
  }

  // Those of the control log's ids that no original has had.
  Lineage own_among(Lineage ids) const {
    const auto first = std::ranges::find(ids, copied_as);
    if (first != ids.end()) ids.erase(ids.begin(), first);
    return ids;
  }

  Flaw flaw(const State& /*state*/) const { return {}; }
};

}  // namespace tidecp::ledger
