#pragma once

// An audit changes no rows. It bounds what a refit could gain over a model, its *debt*, and clears
// the rest from the gate's books. It has two depths: a probe (probe.h) and a look (look.h).

#include <optional>

#include "cp/gate.h"
#include "cp/search/look.h"

namespace tidecp::cp {

// One audit of a model. `all` are this member's cells as of that model, and `recent` the changes
// that its watch lacks. It borrows all three. Methods are collective, unless they are const.
class Audit {
 public:
  Audit(Context context, const Model& model, const tensor::Cells& all, const tensor::Cells& recent,
        uint64_t seed);

  double pieces() const { return census_.pieces; }  // Of the whole team's cells.

  // Null on every member if some member has no watch that it can go on with.
  const Watch* watch() const { return watch_ ? &*watch_ : nullptr; }

  // These two return the debt in allowances, and clear the books if that is under 1. It is infinite
  // if they could not tell.
  double probe(bool thorough = false);
  double look();
  bool has_seen_all() const { return has_seen_all_; }  // Whether the watch has `recent` by now.

  // Makes the miniature of all cells, if they have one, and tells whether a look may rely on it.
  bool shrink();
  std::optional<Miniature>& miniature() { return miniature_; }
  std::optional<Excess> measure();  // The model on that miniature, if that is sure enough.
  double fineness() const { return fineness_; }  // Of that miniature.

  double best_find() const { return best_find_; }         // Of the look.
  const Accounts& accounts() const { return accounts_; }  // The model's, as the audit left them.

 private:
  double clear(const Suspects& suspects);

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
  bool has_seen_all_ = false;
};

}  // namespace tidecp::cp
