#pragma once

#include "engine/attempt/site.h"
#include "findings/revise/compare.h"
#include "findings/rules/precedent.h"
#include "tensor/store/cell_store.h"

namespace tidecp::engine {

// What the root knows of the cluster's past, to tell new findings from usual ones. It is a value,
// which each deep survey hands on to the later surveys.
class Past {
 public:
  // Collective, without the lock. The root looks up the survey's findings in the history.
  void learn(const Attempt& attempt, Team& team, const tensor::CellStore& store,
             const findings::Surveyed& surveyed);

  void weigh(std::span<findings::Packed> found) const {
    if (times_) precedents_.weigh(found, *times_);
  }

 private:
  void read_history(const Attempt& attempt, std::map<Key, int64_t> cells_by_bin,
                    std::span<const findings::Packed> found);

  std::optional<findings::KnownTimes> times_;
  findings::Precedents precedents_;
};

}  // namespace tidecp::engine
