#pragma once

#include <vector>

#include "cp/model.h"
#include "tensor/cells.h"

namespace tidecp::cp {

// The empty cells of a pattern that the model leaves out. See search/holes.h.
struct Holes {
  double energy;     // The pattern's, outside the tensor's cells.
  double steepness;  // Its usual value there, over the tensor's root mean square. It is above 1.
  double lacking;    // What it lacks to take the place of the weakest component.
};

// The best patterns that a probe has found in some cells.
struct Suspects {
  std::vector<double> energies;  // Strongest first.
  std::vector<Holes> holes;
};

// Estimates of the heaviest slices of some cells, from which a miniature chooses its labels. They
// are kept, so that the next miniature weighs only the changes since.
struct SliceEnergies {
  using OfMode = std::vector<std::pair<Key, double>>;  // Ascending.

  double energy = 0;            // Of all those cells, on the whole team.
  double fineness = 0;          // Of the coarsest miniature that they were weighed for.
  std::vector<OfMode> by_mode;  // For each mode but time. Only the root has any.
};

// The newest time bins, in which nearly all changes fall. A change can add to a pattern that the
// model leaves out only by the part that the pattern has in the change's own bin.
struct OpenBins {
  Key first;
  double rival = 0;  // The energy of the best such pattern in those bins alone, when last scouted.
  double late_lead = 0;  // What the gate books for the changes to earlier bins since the last look.
  Suspects
      finds;  // Of the last probe that has scouted these bins whole, if any has since that look.
};

// What the probes since the last look have made of the changes, whether or not those are still
// held.
struct Probes {
  Accounts::Totals through;  // The books at the last probe.
  Suspects suspects;         // In the changes, when those were last scouted.
  double dropped_norm = 0;   // Of any pattern in the probed changes that a new team has dropped.
  double lost_lead = 0;      // What the gate books for the changes that were lost unprobed,
  double unprobed_lead = 0;  // and for those that are held, but too few to be scouted yet.
};

class OpenMiniature;

// What one refresh leaves for the next.
struct Watch {
  // The model with no watch of its own, and with the books of the last look or full refresh. Its
  // factors are of that time too, or of the last change of the team.
  Model base;
  // This member's changes from those factors to the last probe, but for those in `open_miniature`.
  tensor::Cells probed;
  std::shared_ptr<const OpenMiniature> open_miniature;  // Null on all members, or on none.
  std::optional<Probes> probes;
  std::shared_ptr<const SliceEnergies> slices;         // Of the cells as of `base`,
  std::shared_ptr<const SliceEnergies> probed_slices;  // and of `probed`. Either may be null.
  // The energies of the best patterns that `base` leaves out, strongest first.
  std::vector<double> rivals;
  std::vector<Holes> holes;  // Theirs.
  std::optional<OpenBins> open;

  double swept = 0;    // The gate's total of changed energy at the last sweep. Looks leave it.
  double pace = 0;     // What sweeps have lately gained for each unit of that.
  double expired = 0;  // The share of the energy that has expired since that sweep.
  double futile = 0;   // See search/negative.h.
  // Set if the last inventory of all bins was barren: the sum of the best finds of probes since.
  std::optional<double> unlisted;
};

// The books as of the last probe, look or full refresh.
const Accounts::Totals& checked_through(const Watch& watch);

// A watch without its cells and rows. It is small, wire-encodable and the same on every member, so
// it outlives any failure.
struct WatchFigures {
  Accounts::Totals looked;
  std::optional<Probes> probes;
  std::vector<double> rivals;
  std::vector<Holes> holes;
  std::optional<OpenBins> open;
  double swept = 0;
  double pace = 0;

  static WatchFigures of(const Watch& watch);
};

// The watch with which a new team goes on probing `model`, having read no cell. Local.
Watch resume_watch(WatchFigures figures, const Model& model);

}  // namespace tidecp::cp
