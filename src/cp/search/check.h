#pragma once

// A check changes no rows. It clears the gate's books as far as an audit (audit.h) allows, corrects
// the reported fit, and says whether a full refresh is called for. Its cost does not depend on how
// long the model has gone without one, so versions need not wait for that.

#include <optional>

#include "cp/gate.h"
#include "cp/watch.h"

namespace tidecp::cp {

// A look reads cells, so a member that lacks some of its files can only probe.
enum class Depth : uint8_t { kProbe, kLook };

struct Checked {
  Accounts accounts;                   // The model's, as the check left them.
  std::shared_ptr<const Watch> watch;  // Null if the model had none that could go on.
  std::optional<Reading> reading;
};

// `all` are this member's cells as of the model, and `recent` the changes that its watch lacks.
// Whatever the outcome, the new watch has those. Collective.
Checked check_model(Context context, const Model& model, const tensor::Cells& all,
                    const tensor::Cells& recent, Depth depth, uint64_t seed);

// The live model with the check of an earlier state of it. Local.
Model with_check(Model live, const Checked& checked);

// Whether a check could open the gate, or else only a full refresh. Local.
bool can_check(const Model& model);

// What a model's figures say of its next sweep. It borrows all three. Local.
class Outlook {
 public:
  Outlook(const Settings& settings, const Summary& summary, const Watch& watch)
      : policy_(*settings.search), summary_(summary), watch_(watch) {}

  double changed_since_sweep() const { return summary_.accounts.now.changed - watch_.swept; }

  // What a sweep is taken to gain by now, beyond that for which it falls due.
  double overdue_gain() const;

  bool is_calm() const;  // Whether sweeps have lately gained little.
  bool has_ride() const;
  bool omits_decisive_pattern() const;
  bool sweep_pays() const;

  // Whether the model is of a kind that changes slowly, and whose fit is easy to carry forward.
  bool is_plain() const;

  // The debts, in allowances, from which a look follows a probe, and a full refresh a look.
  double most_after_probe() const;
  double most_after_look() const;

 private:
  double slack() const;

  const SearchPolicy& policy_;
  const Summary& summary_;
  const Watch& watch_;
};

}  // namespace tidecp::cp
