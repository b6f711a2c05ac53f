#pragma once

// Which labels a core keeps: all heavy ones, and light ones by a chance that follows the energy of
// their slices. Sampling labels, and not cells, leaves a pattern of rank 1 as it is.
//
// The draw is a race. Each member gives a label the time Exp(1) / (its own part of the slice's
// energy), and the least time counts. That is distributed as Exp(1) / energy, however the slice is
// split. So members can name the first few labels before anyone knows a whole slice.

#include <absl/container/flat_hash_map.h>

#include "cp/algebra.h"
#include "cp/model.h"
#include "cp/slices.h"

namespace tidecp::cp {

// The most that a core may have.
struct CoreSize {
  double work;  // In cells, with the rows of each label counted as `label_work` more.
  double label_work;
  size_t mode_labels;  // In any one mode.
  // A core of a far larger tensor grows toward the `wanted_grain`, up to `most_work`.
  double most_work = 0;
  double wanted_grain = 0;
  // One that would be finer than the `ample_grain` shrinks, down to `least_work`.
  double least_work = 0;
  double ample_grain = 0;

  double work_of(double cells, double labels) const { return cells + label_work * labels; }
};

// The tensor's energy over that of the lightest patterns which matter to this model: those that
// could take the places of so many components that together they would show in its fit.
double fineness_for(const PerMode& grams, double fit, double energy);

// The energy of the lightest pattern that a core of this grain is sure to show.
inline double resolution(double grain) { return 4 * grain; }

// A core is *coarse* if it may miss patterns that matter. What it fails to show proves nothing.
inline bool is_coarse(double grain, double fineness, double energy) {
  return grain > 0 && resolution(grain) * fineness > energy;
}

// The size that shows those patterns, with at least `least_labels` in a mode, if the memory allows.
CoreSize core_size(const Settings& settings, double fineness, double least_labels);

// The same for a model, with room to follow the grain that it needs.
CoreSize core_size(const Settings& settings, const PerMode& grams, double fit, double energy,
                   double least_labels);

// It is the same on every member. Every time bin of the slices is kept.
class CoreLabels {
 public:
  // Also sets `kept` to this member's cells among them. It reads those bins once. Collective.
  static CoreLabels draw(Team& team, const tensor::Cells& all, const Slices& slices, CoreSize size,
                         uint64_t seed, tensor::Cells& kept);

  std::vector<Key> keys(size_t mode) const;  // Ascending. The mode is not time.

  // How many labels this one stands for, or 0 if it is left out.
  double weight(size_t mode, Key key) const;
  double energy(size_t mode, Key key) const;  // Of a kept label's slice.

  // The energy that a light label stands for. A weaker pattern may be missed, or be mere luck.
  double grain() const;

 private:
  struct Label {
    double time;
    double energy = 0;

    // The least rate at which it is kept.
    double least_rate() const { return -std::expm1(-time * energy) / energy; }
  };
  struct Mode {
    absl::flat_hash_map<Key, Label> labels;
    double horizon = HUGE_VAL;  // No label that came later is known.
  };

  bool fits(double pieces, CoreSize size) const;
  void thin(Team& team, const tensor::Cells& cells, Key first_bin, double pieces, CoreSize size,
            bool is_rough);
  tensor::Cells kept(const tensor::Cells& cells, Key first_bin,
                     std::span<const std::vector<tensor::Index>> candidates) const;

  std::vector<Mode> modes_;
  double rate_ = HUGE_VAL;  // A label's chance is at most this times its energy.
};

}  // namespace tidecp::cp
