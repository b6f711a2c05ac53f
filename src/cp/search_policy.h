#pragma once

// The thresholds by which audits and full refreshes are timed and bounded. Unless a comment says
// otherwise, growth is a share of the tensor's energy, and a gain or a debt is a share of the
// gate's allowance.

#include <cstdint>

namespace tidecp::cp {

// How a move of the search is paid for, in *tries* that gain nothing. One that gains is free.
struct MovePolicy {
  double tries_for_growth = 0;  // Earned while the whole tensor changes once.
  double most_saved = 1;        // Of those.
  double sweeps = 0;            // The free work that buys another try, or 0 if none does.
  int most_idle = 0;            // The most tries in a row that free work buys.
  int most_plays = 1;           // In one refresh, with those that gain.
};

struct EffortPolicy {
  // What any refresh may spend, in cells swept at rank 32, some 30 ns each. A tensor is small if
  // that pays for a few sweeps, and a tiny one counts as small at any rank.
  double free_work = 2e6;
  double small_sweeps = 8;
  double tiny_pieces = 100'000;

  // Local optima differ most where a model fits poorly, or has a high rank and few cells. If such a
  // tensor is all new, and so inherits nothing from earlier searches, it gets this many times the
  // work. The bonus falls with the share that is new, or with its square unless the model is
  // crowded.
  double poor_fit = 0.45;
  int high_rank = 64;
  uint64_t few_cells = 10'000;
  double new_tensor_bonus = 25;
  double growth_of_a_load = 0.3;

  MovePolicy unfolding{.tries_for_growth = 3};
  MovePolicy crossing{.tries_for_growth = 4, .most_saved = 2, .most_plays = 10};
  MovePolicy escape{8, 3, 50, 2, 10};
  MovePolicy shake{4, 2, 100, 10, 30};
  MovePolicy restart{.tries_for_growth = 5, .most_saved = 3, .most_plays = 10};

  // A move that has gained much earns its tries so many times as fast. Each later refresh keeps
  // this share of that.
  double fortune = 8;
  double fortune_kept = 0.95;
  // A refit from nothing that gains nothing earns the next so many times as slowly, down to this.
  double back_off = 8;
  double least_fortune = 1.0 / 32;

  // A tensor is so tiny that a few cells move its optimum if any refresh may spend this many
  // sweeps. If it fits poorly, each such growth allows another idle escape.
  double sweeps_for_restarts = 190;
  double growth_for_a_restart = 0.005;
  int most_restarts = 30;
  double sweeps_from_nothing = 100;

  double crossed_escapes = 0.25;  // The share of the earned ones that have a random start.
  int random_sweeps = 4;
  int settling_sweeps = 12;

  // Most moves hold five or six copies of the core's rows. In a flood of spoofed sources nearly
  // every cell has a row, and those would take many times the memory of all else.
  double most_rows_a_cell = 0.4;
  double copies = 6;  // So many must fit the memory in any case.
  // So few rows are allowed whatever the cells, if the memory has room for all that is then held.
  double few_rows = 150'000;
  double copies_at_most = 12;
  double memory_of_a_shake = 1.3;  // Over that of an escape.

  // A model is tangled if it is inflated this much. ALS then creeps upward for long, so it gets
  // more sweeps while they gain. A crowded one gets still more, for each time that its tensor is
  // all new.
  double tangled = 1.1;
  int paid_sweeps = 8;
  double crowded_sweeps = 60;
  double long_run = 100;
  int most_runs = 5;  // Each is twice as long as the last.

  // ALS stops once a sweep moves the fit by under this share of itself. The second is about
  // a gain of `unsettled`.
  double settled = 1e-5;
  double settled_if_paid = 1.4e-4;

  // Gains. A model whose full refreshes gain less than `still` has stopped changing.
  double unsettled = 0.01;
  double some_gain = 0.02;
  double still = 0.05;
  double promising = 0.1;
  double worth_a_longer_run = 0.15;
  double worth_following_up = 0.3;
  double large_gain = 0.5;
  double upheaval = 5;

  int most_follow_ups = 3;
  double most_growth_to_follow_up = 0.25;

  int most_contests = 60;
  int most_second_chances = 3;  // For contests that were won by far less than was promised.
  int most_fine_contests = 24;
  int most_idle_fine_contests = 3;
  int most_folding_contests = 8;
  int most_faint_contests = 8;
  int most_split_contests = 12;
  int most_idle_splits = 3;
  double most_idle_contests = 4;
  double growth_for_a_contest = 0.1;  // Each such growth allows another idle one.
  double contest_sweeps = 6;          // About what one takes.
};

struct AuditPolicy {
  // The growth after which all cells are looked at again. It rises with the square of the number of
  // time bins, as the open one weighs less.
  double least_growth = 0.02;
  double growth_per_bin = 0.0003;
  double most_growth = 0.06;
  double most_growth_for_looks = 0.045;
  double least_misfit = 0.001;

  // Rows stray from their least-squares values by a part of what has changed since the last sweep.
  // The next comes at about this growth, which is more than an hour of an 8-hour window, or once it
  // would gain `worth_sweeping` at the pace of the last ones.
  double most_unswept = 0.17;
  double worth_sweeping = 0.25;
  double pace_kept = 0.5;  // The pace falls no faster than this, from one sweep to the next.

  // Bins with up to this share of the energy expire with no sweep, unless a component has more than
  // the second share of what it keeps in them. The fit is then in doubt by the third share of what
  // the rows' step has gained.
  double most_expiring = 0.07;
  double most_of_a_component = 0.5;
  double drift_of_an_expiry = 0.5;
  double least_come = 0.15;  // Since the last sweep, over what has expired.

  // Each full refresh keeps this share of what is futile, so that such finds are tried again.
  double futile_kept = 0.75;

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

  // An audit takes an inventory if its finds could gain this much by sharing components.
  double worth_an_inventory = 0.4;

  // A miniature's finds are off by a few of its sources, which is about this share of the energy.
  // So a smaller lead over the weakest component is only owed, and calls for no sweep by itself.
  double least_lead = 5e-4;

  // A search is made again if its result calls for a miniature this many times as fine.
  double much_finer = 1.4;

  // A measurement is good enough if it leaves the fit no more uncertain than this.
  double nearly_sure = 0.0007;

  // Recent changes are few, so this many cells on each member are enough to draw seeds from.
  double probe_sample = 50'000;
  double open_sample = 24'000;  // The same in a miniature of the open time bins.

  // The open time bins have all but this share of the changes. Probes scout them whole if they have
  // no more than the second share of the cells.
  double most_late = 0.05;
  double most_open = 0.35;

  // The changes to other bins are only booked, until that is this much of a debt.
  double most_unprobed = 0.25;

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

  // A tensor gets a miniature from this size on, if that leaves at most this share of the work of
  // scouting.
  double least_miniature_pieces = 2e6;
  double most_kept = 0.4;

  AuditPolicy audit;
  EffortPolicy effort;
};

}  // namespace tidecp::cp
