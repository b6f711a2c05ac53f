#pragma once

// The thresholds by which checks and full refreshes are timed and bounded. Unless a comment says
// otherwise, growth is a share of the tensor's energy, and a gain or a debt is a share of the
// gate's allowance.

#include <algorithm>
#include <cstddef>
#include <cstdint>

namespace tidecp::cp {

// How many tries of one kind of contest may gain nothing in a search.
struct MovePolicy {
  int least = 0;
  double for_growth = 0;  // So many more are earned while the whole tensor changes once,
  double sweeps = 0;      // and one for this much free work.
  int if_upset = 0;       // At least so many after a sudden change,
  int if_rugged = 0;      // or so many if other optima may be much better. That is the most.
};

struct EffortPolicy {
  // What any refresh may spend, in cells swept at rank 32, some 30 ns each. A tensor is small if
  // that pays for a few sweeps, and a tiny one counts as small at any rank.
  double free_work = 2e6;
  double small_sweeps = 8;
  double tiny_pieces = 100'000;

  // Either of these upsets a model.
  double growth_of_a_load = 0.3;
  double large_gain = 0.5;

  MovePolicy scouts{1, 5, 20, 3, 4};
  MovePolicy folds{0, 50, 100, 1, 1};
  MovePolicy repeated_folds{0, 1, 100, 1, 1};
  MovePolicy twins{0, 4, 100, 2, 6};
  MovePolicy rides{0, 2, 200, 1, 2};
  MovePolicy recruits{1, 0, 100, 2, 4};
  MovePolicy starts{0, 2, 400, 1, 8};
  double least_cells = 2;        // A pattern with less energy than so many usual cells is a stray.
  double rugged_bonus = 4;       // A rugged model earns tries so many times as fast.
  double load_bonus = 8;         // The free work is so many times more if the tensor is all new.
  int most_wins = 10;            // Of one kind of contest.
  size_t winners_met = 4;        // Of tries that ran side by side.
  int rank_of_one_recruit = 16;  // Below it there are more.

  // Random starts run on a core of this size, as in CoreSize. Their first sweeps are too wild for
  // momentum.
  double work_of_starts = 50'000;
  double label_work = 4;
  int starts_in_a_try = 4;
  double rank_of_all_starts = 32;  // Above it there are fewer.
  int wild_sweeps = 4;
  int long_run = 100;

  // A model is tangled if it is inflated this much. ALS then creeps upward for long, so it gets
  // runs of sweeps while they gain, each twice as long as the last.
  double tangled = 1.1;
  int paid_sweeps = 8;
  int most_runs = 5;
  double unsettled = 0.01;
  double worth_a_longer_run = 0.15;
  // If a member sweeps so many cells, a version does not wait for a run that gains under the second
  // figure. That gain is owed, and a later refresh collects it.
  double dear_sweep = 2e7;
  double worth_a_dear_run = 0.4;

  // ALS stops once a sweep moves the fit by under this share of itself.
  double settled = 1e-5;
  double settled_start = 1e-4;

  double still = 0.05;  // A model whose full refreshes gain less has stopped changing.
};

struct CorePolicy {
  // Its size, as in CoreSize. If lighter patterns than usual matter, it is up to so many times
  // that.
  double work = 1.2e6;
  double most_finer = 3;
  double label_work = 8;  // At rank 32.
  double usual_fineness = 5000;
  double labels_for_fineness = 6;
  double labels_of_a_search = 10'000;  // At least, in each mode that has them.
  // The memory that a search takes for each unit of that size, and the size if it has none.
  double bytes = 150;
  double least_work = 20'000;
  double copies = 6;  // Of the model's rows. So many must fit for momentum.

  double work_of_a_label(int rank) const { return label_work * std::max(rank / 32.0, 1.0); }
  double work_of(double cells, double labels, int rank) const {
    return cells + work_of_a_label(rank) * labels;
  }

  int base_sweeps = 2;  // The model's on a core, so that no lead comes of fitting the core's noise.
  double worth_lifting = 0.2;
  double worth_another = 0.3;  // Core, or sweep.
  double growth_of_another = 0.1;
  double much_finer = 1.4;
  double huge_cells = 2e8;
  int most_cores = 4;
  int most_follow_ups = 3;
};

struct CheckPolicy {
  // The growth after which all cells are looked at again. It rises with the square of the number of
  // time bins, as the open one weighs less.
  double least_growth = 0.02;
  double growth_per_bin = 0.0003;
  double most_growth = 0.06;
  double most_growth_for_looks = 0.045;
  double least_misfit = 0.001;

  // Rows stray from their least-squares values by a part of what has changed since the last sweep.
  // The next comes at about this growth, or once it would gain `worth_sweeping` at the pace of the
  // last ones. A window that slides keeps its shape for longer than a tensor that grows.
  double most_unswept = 0.17;
  double most_unswept_if_sliding = 0.34;
  double worth_sweeping = 0.25;
  double most_unswept_for_looks = 0.4;  // Beyond this only a full refresh will do.
  double pace_kept = 0.5;  // The pace falls no faster than this, from one sweep to the next.
  // A crowded model (search/tangle.h) has many optima, and no check shows when another pulls ahead.
  // At worst that takes this growth for each allowance, so its pace starts there.
  double growth_of_an_allowance = 0.02;

  // Bins with up to this share of the energy expire with no sweep, unless a component has more than
  // the second share of what it keeps in them. The fit is then in doubt by the third share of what
  // the rows' step has gained. With 0.17 an 8-hour window saves some sweeps, but up to 20% of the
  // destinations' rows then lag: see journal/bugs/K8.md.
  double most_expiring = 0.07;
  double most_of_a_component = 0.5;
  double drift_of_an_expiry = 0.5;
  double least_come = 0.15;  // Since the last sweep, over what has expired.

  // With few time bins there is no usual one, unless flows come in no order. Then the sweeps are
  // calm.
  double mature_bins = 10;
  double mature_calm_bins = 4;

  // Once a look finds this debt, a sweep collects it. A probe has only a bound on the debt, and
  // above the second figure a look finds out.
  double most_owed = 0.4;
  double most_suspected = 0.6;
  // Both are this much higher while sweeps gain little, since such a debt is mostly caution.
  double more_if_calm = 0.15;

  // A check takes an inventory if its finds could gain this much by sharing components.
  double worth_an_inventory = 0.4;

  // A core's finds are off by a few of its sources, which is about this share of the energy.
  // So a smaller lead over the weakest component is only owed, and calls for no sweep by itself.
  double least_lead = 5e-4;

  // A look calls for a full refresh if it leaves the fit more uncertain than this.
  double nearly_sure = 0.001;

  // A look's core has at least so many labels in each mode. That of a probe is smaller by its
  // cells' share of the tensor, down to the second figure, and seeds are drawn among so many of
  // them.
  double labels = 5000;
  double least_probed = 0.1;
  double probe_sample = 24'000;

  // The open time bins have all but this share of the changes. Probes scout them whole if they have
  // no more than the second share of the cells.
  double most_late = 0.05;
  double most_open = 0.35;

  // A probe takes the place of a look up to this fit, above which a small error in the residual
  // shows. No component's share may have changed by more than the factor, and no pattern in the
  // open bins may have the share `campaign` of the weakest component's energy.
  double highest_plain_fit = 0.5;
  double most_reshaped = 1.3;
  double campaign = 0.5;
};

struct SearchPolicy {
  // Below this fit, one component that is missed can be 2% of it.
  double very_poor_fit = 0.25;

  // A pattern is *decisive* if it outweighs the allowance. A refit that found any way to hold it as
  // well would break the promise, and only a refit can tell whether there is one. So few usual
  // cells are no pattern, though, as in a tensor of noise.
  double least_decisive_cells = 20;
  bool is_decisive(double energy, double allowance, double mean_energy) const {
    return energy > allowance && energy > least_decisive_cells * mean_energy;
  }

  double large_cells = 2e6;  // From this size on, a calm tensor is spared some sweeps.

  CheckPolicy check;
  EffortPolicy effort;
  CorePolicy core;
};

}  // namespace tidecp::cp
