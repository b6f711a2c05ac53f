#pragma once

// An audit changes no rows. It bounds what a refit could gain over a model, its *debt*, and clears
// the rest from the gate's books. It has two depths: a probe (probe.h) and a look (look.h).

#include <optional>

#include "cp/gate.h"
#include "cp/search/look.h"

namespace tidecp::cp {

enum class Depth : uint8_t { kProbe, kLook };

// One audit of a model. `all` are this member's cells as of that model, and `recent` the changes
// that its watch lacks. It borrows all three. Methods are collective, unless they are const.
class Audit {
 public:
  Audit(Context context, const Model& model, const tensor::Cells& all, const tensor::Cells& recent,
        uint64_t seed);

  double pieces() const { return census_.pieces; }  // Of the whole team's cells.

  // Null on every member if some member has no watch that it can go on with.
  const Watch* watch() const { return watch_ ? &*watch_ : nullptr; }

  // These two clear the books, and return true, if the debt is under `most_debt` of the allowance.
  bool probe(double most_debt, bool thorough = false);
  bool look(double most_debt);

  // Makes the miniature of all cells, if they have one, and tells whether a look may rely on it.
  bool shrink();
  std::optional<Miniature>& miniature() { return miniature_; }
  double fineness() const { return fineness_; }  // Of that miniature.

  double best_find() const { return best_find_; }         // Of the look.
  const Accounts& accounts() const { return accounts_; }  // The model's, as the audit left them.

 private:
  bool clear(const Suspects& suspects, double most_debt);

  const Context context_;
  Team& team_;
  const Model& model_;
  const Summary& summary_;
  const tensor::Cells& all_;
  tensor::Cells recent_;  // Empty once the watch has them.
  const uint64_t seed_;
  const Census census_;
  std::optional<Watch> watch_;
  Accounts accounts_;
  std::optional<Miniature> miniature_;
  double fineness_ = kUsualFineness;
  double best_find_ = 0;
};

// The audit for when no refresh can help soon: one is under way, or the cells' files are missing.
// It opens the gate for any debt that leaves room. Whether or not it does, the new watch has
// `recent`. Collective.
Model audit(Context context, const Model& model, const tensor::Cells& all,
            const tensor::Cells& recent, Depth depth, uint64_t seed);

// The live model with what an audit of an earlier state of it has left. Local.
Model with_audit(Model live, const Accounts& audited, std::shared_ptr<const Watch> watch);

}  // namespace tidecp::cp
