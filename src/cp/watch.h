#pragma once

// What the gate's checks (search/check.h) know of the patterns that a model leaves out.

#include <vector>

#include "cp/model.h"
#include "cp/slices.h"

namespace tidecp::cp {

// The empty cells of a pattern that the model leaves out. See search/holes.h.
struct Holes {
  double energy;     // The pattern's, outside the tensor's cells.
  double steepness;  // Its usual value there, over the tensor's root mean square. It is above 1.
  double lacking;    // What it lacks to take the place of the weakest component.
};

// The best patterns that scouts have found in some cells.
struct Suspects {
  std::vector<double> energies;  // Strongest first.
  std::vector<Holes> holes;
};

// The newest time bins, in which nearly all changes fall. A change can add to a pattern that the
// model leaves out only by the part that the pattern has in the change's own bin.
struct OpenBins {
  Key first;
  double unused = 0;  // The logs of release 0.7.0 have these two.
  double also_unused = 0;
  Suspects finds;  // Of the last probe that has scouted these bins whole.
};

// What the probes since the last look have made of the changes, whether or not those are still
// held.
struct Probes {
  Accounts::Totals through;  // The books at the last probe.
  Suspects suspects;         // In the changes that are held.
  double dropped_norm = 0;   // Of any pattern in the probed changes that a new team has dropped.
  double lost_lead = 0;      // What the gate books for the changes that were lost unprobed,
  double late_lead = 0;      // and for those before the open bins.
};

// How much the checks since the last full refresh call for another.
enum class Urgency : uint8_t {
  kNone,
  kUseful,    // So much has changed that a sweep would pay.
  kPressing,  // Without one, the gate is closed or soon will be.
};

// The part of a watch that outlives any failure. It is small, wire-encodable and the same on every
// member.
struct WatchFigures {
  Accounts::Totals looked;  // The books at the last look or full refresh.
  std::optional<Probes> probes;

  // The energies of the best patterns that the model then left out, strongest first.
  std::vector<double> rivals;
  std::vector<Holes> holes;  // Theirs.
  std::optional<OpenBins> open;

  double swept = 0;  // The gate's total of changed energy at the last sweep. Looks leave it.
  double pace = 0;   // What sweeps have lately gained for each unit of that.

  // The books as of the last probe, look or full refresh.
  const Accounts::Totals& checked_through() const { return probes ? probes->through : looked; }
};

// What one check or refresh leaves for the next. The rest only saves work.
struct Watch {
  WatchFigures figures;

  // This member's changes that probes scout for want of open bins, and the summary and rows of the
  // model before them.
  tensor::Cells held;
  Model base;
  std::shared_ptr<const Slices> open_slices;  // Or else those of the open bins. It may be null.
  bool holds_changes = false;                 // Whether any member holds changes.

  std::vector<double> shares;  // Of the energy, that each component had at the last look.
  double expired = 0;          // The share of the energy that has expired since the last sweep.
  bool slides = false;         // Whether cells have expired since then, or with it.
  // A crowded model (search/tangle.h) owes its growth until a thorough search has run. This is the
  // energy that had changed since the last one, as of the last sweep. Only the root has it.
  double unsearched = 0;
  double futile = 0;  // See search/negative.h.
  // Set while the last inventory of all bins stands: the sum of the best finds of probes since.
  std::optional<double> unlisted;
  Urgency refresh = Urgency::kNone;
  bool is_coarse = false;  // The last core of all cells was, so a look would prove nothing.
};

// The watch with which a new team goes on probing `model`, having read no cell. Local.
Watch resume_watch(WatchFigures figures, const Model& model);

}  // namespace tidecp::cp
