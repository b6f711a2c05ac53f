#pragma once

#include "engine/attempt/share.h"
#include "engine/attempt/site.h"

namespace tidecp::engine {

// What a member has to go on as it recovers the latest version's model.
struct ModelRemains {
  const ledger::Checkpoint& saved;  // The newest checkpoint that has the model.
  std::span<const Range> adopted;   // The member's tiles whose rows it lacks.
  std::optional<Remembered> known;  // The version's summary, if this member has it.
  bool has_survivors = false;       // Whether any member has kept its share.
};

// Collective. Completes the model of `share`, whose placement is already the new one. It does not
// touch the cells.
void recover_model(const Attempt& attempt, Team& team, const ledger::Published& latest,
                   const ModelRemains& remains, Share& share);

// A resume may have undone components, whose ids must not be used again.
cp::ComponentId least_new_id(const Attempt& attempt);

}  // namespace tidecp::engine
