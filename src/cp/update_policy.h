#pragma once

#include <cstddef>

namespace tidecp::cp {

// The limits of rounds and flushes. Energies are in those of a typical cell unless they say so.
struct UpdatePolicy {
  double least_read = 0.01;  // Analysts read a row from this energy on.
  // In a large tensor a row is left alone if the changes of a whole flush would add less than this.
  double least_pull = 4e-6;

  // When changes wait (waiting.h). The first two scale with Settings::effort.
  double least_nonzeros = 1e6;  // Nothing waits in a smaller tensor.
  double least_pieces = 256;    // No wait starts with a smaller batch for a member.
  double largest_batch = 0.5;   // A batch of this share of what may wait is a flush by itself.

  // The energy that may wait is this multiple of the gate's allowance, which is 1% of the tensor's
  // at a fit of 0.33, times the model's patience.
  double allowances = 1.6;
  double least_patience = 0.5;
  double most_patience = 2;
  // Patience is set so that a flush gains about this share of the allowance over the rounds. The
  // gain is taken to grow with the square of the wait, as it does if sources come in turn.
  double usual_gain = 0.15;
  double most_rise = 1.5;
  // Patience learns too late of a burst, so the least applies once the rounds have left this share
  // of the allowance, times the square of any patience above 1, unexplained and unfamiliar.
  double most_unfamiliar = 0.45;
  // A flush takes about so many bytes for each change and for each label of mode 1, and so many
  // dense rows for each other label. Patience falls until that fits, but not below the last figure.
  double change_bytes = 25;
  double label_bytes = 96;
  double dense_rows = 3;
  double least_patience_for_memory = 0.1;
  double haste = 4;  // The first flush, and one that lacks open sums, comes so many times as soon.

  // The sample from which a round solves time is the largest that any of these calls for.
  double cells_for_sample = 256;
  double least_samples = 256;     // Of a member's batch.
  double samples_a_flush = 8192;  // Of all the energy that may wait.

  // A row is restless if it may move by this share of itself before the next flush, and to this
  // energy.
  double restless_move = 0.08;
  double least_restless = 0.005;
  // So is a destination from there up to this energy, since one stray cell may move it as much.
  double most_frail = 2;
  double least_fill = 0.1;   // An open bin will soon have this share of a time column's norm,
  double leap = 0.25;        // and may have this one.
  double least_strong = 40;  // The energy of a strong row. See settled.h.
  // One batch's cells that have this share of a source's energy cannot wait. Several batches come
  // between flushes, and together must move a row by under a tenth.
  double burst = 0.045;
  double usual_bin_share = 0.125;  // That is for a bin with this share of a time column's squares.
  double least_loud = 0.02;        // A loud row's shares of its columns' squares add up to this.
  // A *surprise* is a strong row that a flush moves by the first share, though it was not restless.
  // Patience keeps them below the second share of the read rows, and if it cannot, nothing waits.
  double surprising_move = 0.08;
  double most_surprises = 0.003;

  // A round of a large team foresees its step in time, if the open bins have this share of the
  // changes. That step may then scale the other modes' columns by at most the third share, and by
  // an energy of the fourth share of the changes'.
  double least_foreseen_share = 0.75;
  double most_foreseen_scaling = 0.15;
  double most_foreseen_energy = 0.05;

  // Open bins (open_bins.h). One opens with the first share of a round's changes. It closes once it
  // has had under the second while the tensor has grown by the third.
  size_t most_open_bins = 3;
  double opening_share = 0.1;
  double idle_share = 0.05;
  double most_idle = 0.005;
  // A flush reads an open bin again once it has the energy of so many flushes. It next does so when
  // the bin has grown by the first share times the patience, or by the second if many rows moved.
  double first_reading = 1.5;
  double calm_growth = 0.5;
  double restless_growth = 0.15;
  // While readings correct nothing, each waits until the calm has lasted so many times as long, but
  // for no more than this share of the tensor. A step that changes a component's product with the
  // changes by the third share ends the calm: the sums of its rows' peers have missed that.
  double calm_back_off = 3;
  double longest_calm_wait = 0.5;
  double most_calm_gain = 0.1;
  double least_calm_product = 10;  // A component with less counts as having this.
  double missed = 0.04;            // A row has moved if it has by this share of itself.
  // From this share of a row on, its open cells speak for the rest.
  double least_open_share = 0.15;

  // The rows that a round does not name are aligned once an entry of an open bin's row has moved by
  // these shares of itself and of its column's norm, and by this energy.
  double drift_to_align = 0.04;
  double least_drift = 0.002;
  double least_drift_energy = 4e-4;
  // Such a row stays, so that a version changes few rows, unless it would move by this share of
  // itself and by this energy. In a flush only the energy counts.
  double tolerance = 0.005;
  double least_move = 1e-6;
  double least_open_energy = 1e-4;  // Fainter sums in an open bin are dropped.
  // Those sums follow the other modes only column by column. Components that nearly coincide would
  // magnify that error, so their differences get this ridge.
  double aligning_ridge = 0.01;
  // One round's rows may move an open bin's row by this share of its column's norm.
  double most_pull = 0.05;

  // Checks of the hosts (hosts.h). A row lags if it is off by the first share, and the second share
  // of the read rows may.
  double lag = 0.06;
  double most_lagging = 0.007;
  double near_lag = 0.03;  // Once they have, all are solved until as few are off by this share.
  // A sample has about so many read rows, and at most one source in so many. If too many lag, one
  // that is so many times as large decides.
  double sampled_rows = 256;
  double least_apart = 64;
  double most_sampled_cells = 1e6;  // For each member.
  double closer = 6;
  // Fainter rows count as zeros in the sums of their peers. A row acts on those by its share of a
  // column, so in a huge tensor a destination also needs a share of the energy. Checks go by the
  // second, and so notice if the first has left out too much.
  double least_peer = 1e-3;
  double least_peer_share = 1e-11;
  double least_checked_share = 1e-12;
  int most_passes = 5;
  // A pattern that has no component may pull at one so hard that each pass puts the other mode's
  // rows off again. The last takes this share of its step, which splits the error between them.
  double last_stride = 0.5;
  // All are also solved once the loud labels have moved by this share against their columns.
  double most_loud_drift = 0.02;
  double least_led = 0.1;  // That is among the components with this share of some host's energy.
  // So that costs follow the changes, a flush reads all cells only if the tensor has changed by
  // this share since the last time.
  double solve_after = 0.003;
};

}  // namespace tidecp::cp
