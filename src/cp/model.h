#pragma once

// A CP model, spread over a team. Every function in cp/ that takes a Context is collective: all
// members call it together. None does any I/O but through the team, or changes its arguments.

#include <functional>
#include <memory>
#include <vector>

#include "base/team.h"
#include "factors/kind.h"
#include "factors/rows.h"
#include "partition/placement.h"

namespace tidecp::cp {

struct UpdatePolicy;  // See update_policy.h.
extern const UpdatePolicy kUpdatePolicy;
struct SearchPolicy;
extern const SearchPolicy kSearchPolicy;  // The defaults in search_policy.h.

struct Settings {
  int modes = 4;  // The last is time.
  int rank = 32;
  // Scales the work that a refresh may spend on a small tensor beyond what its new cells pay for.
  // At 1 that is about 0.1 s, or a few seconds if the tensor is all new. The fit promise needs it.
  double effort = 1;
  // What each member can spare for the moves of a search that hold many copies of the rows.
  double search_bytes = 1e18;
  factors::Kind factors = factors::Kind::kSigned;
  double flush_bytes = 1e18;  // What this member has for its waiting changes and their flush.
  const UpdatePolicy* update = &kUpdatePolicy;  // Borrowed, and never null.
  const SearchPolicy* search = &kSearchPolicy;  // Borrowed, and never null.

  bool nonnegative() const { return factors == factors::Kind::kNonnegative; }
};

// Borrows the team and the placement. Every owner in the placement is a member.
struct Context {
  Team& team;
  const partition::Placement& placement;
  Settings settings;

  // A round may call this once, on all members or on none, when the rows that it will store are
  // known and only one sum over the team is left. It is collective, and may be null.
  const std::function<void(const factors::Rows&)>* before_last_sum = nullptr;
};

using ComponentId = uint64_t;
inline constexpr ComponentId kNoComponent = 0;

// The gate's books, in energy: squared norm. Between full refreshes the running totals never fall,
// so a probe or a look can settle them as of its frozen version while rounds go on adding.
struct Accounts {
  struct Totals {
    double unexplained = 0;  // What rounds have added to the residual.
    double unfamiliar = 0;   // The same, less what a usual time bin would bring. It times flushes.
    double reach = 0;        // See reach() in gate.h.
    double changed = 0;      // The changes' turnover. See tensor::Cells.
    double drift = 0;        // How far they may have led `inner` from its exact value.
    uint64_t doubts = 0;     // Calls of distrust().
  };

  // Bits of `swept.doubts`, since the format has no room for a field. See is_inherited() and
  // is_unsearched(). Release 0.8.0 takes the second for a doubt, and its refresh then clears it.
  static constexpr uint64_t kSearchedSince050 = uint64_t{1} << 48;
  static constexpr uint64_t kSearched = kSearchedSince050 | uint64_t{1} << 49;

  Totals now;
  Totals checked;          // At the last refresh.
  Totals swept;            // At the last refresh that read all cells.
  double owed = 0;         // What a refit could gain at the last refresh.
  double sweep_after = 0;  // The change after which all cells are due to be read again.

  bool trusted() const { return now.doubts == (swept.doubts & ~kSearched); }
};

// All of a model but its rows. The same bits on every member, and wire-encodable.
struct Summary {
  std::vector<std::vector<double>> grams;  // Per mode, A'A: rank x rank.
  // Per mode and column, what the stored rows are multiplied by to give A. So a round can shrink a
  // column without touching its rows.
  std::vector<std::vector<double>> scales;
  std::vector<ComponentId> ids;  // Per column. An unused column is all zeros.
  ComponentId next_id = 1;
  double energy = 0;  // |X|^2
  double inner = 0;   // <X, M>
  uint64_t nonzeros = 0;
  bool exact = true;  // Whether `inner` was computed from the cells, or carried forward by rounds.
  // The time mode's row for a usual, complete bin. Empty while one bin is much of the tensor.
  std::vector<double> usual_bin;
  Accounts accounts;
};

// What flushes have found out about the rows. It is the same on every member.
struct RowUpkeep {
  // The share of rows that the last flush, if any, moved unexpectedly, for each unit of its energy.
  std::optional<double> surprises;
  double read_sources = 0;  // About how many sources have a row that analysts read.
  double unchecked = 0;     // The energy that has changed since the hosts were last checked.
  double unsolved = 0;      // The same since the hosts were last solved from all cells.
  double loud_drift = 0;    // How far some column's loud sources have moved against it since then.
  double calm = 0;  // The energy that has changed since the open sums were seen to miss much,
  double calm_when_read = 0;  // and that energy when an open bin was last read again.
  bool is_suspect = false;    // Many rows may lag, so the next check solves all from their cells.
  // Many destinations have lagged since the last sweep. They soon will again, and a sample of the
  // sources misses that, so the model stays suspect.
  bool has_lagged = false;
};

struct OpenSums;
class Settled;
struct Waiting;
struct Watch;

// An immutable value: a copy is a cheap snapshot, which any thread may read.
struct Model {
  Summary summary;
  factors::Rows rows;  // Those that this member owns, `rank` wide.
  // What the last refresh left for the next. It is only a shortcut, and need not be stored.
  std::shared_ptr<const Watch> watch;
  // The changes that the summary counts and the settled rows do not yet, and the labels whose
  // changes may wait so. Both may be null. See waiting.h.
  std::shared_ptr<const Waiting> waiting;
  std::shared_ptr<const Settled> settled;
  // The last model before this one whose gate was open, with only its summary and rows. It is what
  // readers know while rounds behind a closed gate bend the components. It may be null.
  std::shared_ptr<const Model> shown;
  // The cache's sums for the time bins that are filling. It may be null. See open_bins.h.
  std::shared_ptr<const OpenSums> open;
  RowUpkeep upkeep;
  double patience = 1;  // Scales how much may wait. It is the same on every member.
};

Model empty_model(Settings settings);

// For what a peer has sent. Throws kCorrupt unless there are `count` parts, each of `size`.
void expect_shape(std::span<const std::vector<double>> parts, size_t count, size_t size);
void expect_shape(const Summary& summary, Settings settings);

// Declares the rows to be only a warm start, as when some were lost or cells have expired. That
// closes the gate. The next refresh recomputes the summary from the cells, keeps exactly the rows
// that they name, and gives new components ids of `least_new_id` or more.
Model distrust(Model model, ComponentId least_new_id = 0);

// Whether the model has yet to get this release's search of all its cells as new ones. Those of
// releases 0.4.0 and 0.8.0 missed some patterns, so the gate stays closed until then.
bool is_unsearched(const Summary& summary);

// Whether such a model is of release 0.4.0, which admitted more cells than that search has room
// for.
bool is_inherited(const Summary& summary);

struct Component {
  ComponentId id = kNoComponent;  // An unused column has none, and zeros for weight and scales.
  double weight = 0;
  std::vector<float> scales;  // Per mode, what gives the stored column unit norm.

  bool operator==(const Component&) const = default;
};

struct Description {
  std::vector<Component> components;  // One per column of the rows.
  double fit = 0;                     // 1 - |X - M| / |X|, or 1 for a tensor of zeros.
  bool exact = true;
  uint64_t nonzeros = 0;

  bool operator==(const Description&) const = default;
};

// The energy of a typical cell, or 1 if that is less: the yardstick of what is negligible.
double unit_energy(double energy, double nonzeros);

double mean_energy(const Summary& summary);  // Of a cell.

Description describe(const Summary& summary);

double fit(const Summary& summary);
double fit(double residual_energy, double energy);
double residual_energy(const Summary& summary);    // |X - M|^2
double residual_estimate(const Summary& summary);  // The same, but a poor one may be negative.

}  // namespace tidecp::cp
