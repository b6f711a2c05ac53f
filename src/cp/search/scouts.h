#pragma once

#include <algorithm>

#include "cp/algebra.h"
#include "cp/search/seeds.h"

namespace tidecp::cp {

// Rank-1 fits to a residual. Each is fitted as if the others were not there.
struct Scouts {
  struct Find {
    size_t column;
    double energy;        // What it would take off the residual.
    double negative = 0;  // The part of its own energy that needs negative entries. See negative.h.
  };

  Shards rows;
  PerMode grams;            // S'S
  PerMode shared;           // M'S, with M what is explained.
  std::vector<Find> finds;  // The distinct ones, strongest first.

  std::vector<double> energies() const;  // Of the finds.

  // Multiplies each scout's column in one mode by its factor.
  void scale(int mode, const Eigen::VectorXd& factors);

  // Per mode, the matrix that picks out the columns of the first `count` finds, balanced.
  PerMode choice(size_t count) const;
};

// For each component and mode of a core, the relative variance of the column's squared norm that
// comes of sampling that mode's labels.
Small sampling_variances(const Weights& weights, const Shards& rows, const PerMode& grams);

// What a find lacks to take the place of a component. A scout may leave it a tenth too weak.
inline double gap(double find, double component) { return std::max(component - 1.1 * find, 0.0); }

// From one cell, a scout climbs to the block that holds the cell, even if that is one of many that
// a far stronger pattern spans, as when clients take turns among servers. A *broad* scout keeps
// only its seed's label in mode 1, and starts at all labels of the later modes.
struct Party {
  explicit Party(size_t scouts) : broad(scouts / 8), seeds(scouts - broad) {}

  size_t broad;
  size_t seeds;  // To be drawn for the others.
};

// A scout starts as one cell of the usual size, with this equal part of that size in each mode. So
// no product of its rows leaves the range of floats, whatever the scale of the tensor.
float scout_height(double mean_energy, int modes);

// Sets the rows of zeros of these labels to the scouts' start in one mode. There is a column for
// each seed, and any further ones are broad scouts at the first seeds.
void start_scouts(std::span<const Key> keys, std::span<const Seed> seeds, int mode, float height,
                  tensor::Matrix& rows);

// Starts a scout at each seed, and `broad` more at the first ones, and solves their modes in turn,
// for a sweep and a half: that finds nearly all that two do. `mean_energy` is that of the tensor's
// cells. In a core, each find is lessened by its luck. For a team of one.
Scouts send_scouts(const Residual& residual, std::span<const Seed> seeds, double mean_energy,
                   size_t broad = 0);

}  // namespace tidecp::cp
