#pragma once

#include <functional>
#include <string>
#include <vector>

#include "tools/generator/stream.h"
#include "tools/study/replay.h"

namespace tidecp::study {

// A stream of batches, and what was planted in it.
struct Input {
  // A campaign has its own component once one of `hosts` is a component's strongest label in
  // `mode`.
  struct Planted {
    uint64_t first_batch;
    int mode;
    std::vector<Key> hosts;
  };

  uint64_t batches = 0;
  std::function<tensor::Entries(uint64_t number)> batch;
  std::vector<Planted> planted;

  static Input generated(const generator::Spec& spec);
  // The file has the form of a CSV batch, at any length.
  static Input from_csv(const std::string& path, tensor::Values values, size_t batch_entries);
};

// At each check, the counts of RowAccuracy as shares of the strong hosts.
struct RowShares {
  std::vector<double> right;
  std::vector<double> near;
};

// One item for each version that was checked, unless noted.
struct Outcome {
  std::vector<double> fits;
  std::vector<double> ratios;      // The fit over that of the best refit.
  std::vector<double> fit_errors;  // Reported less exact, in absolute value.
  // The components' energies over the model's. Above 1, they cancel.
  std::vector<double> inflations;
  std::vector<double> delays;  // For each late campaign that got a component, in batches.
  size_t late_campaigns = 0;
  RowShares sources;
  RowShares destinations;
  Costs costs;
};

// Replays the input, and checks `checks` of its versions, one drawn from each equal span.
Outcome run_trial(const Input& input, const Setup& setup, size_t checks, cp::VerifyEffort effort);

// The value at `share` of the way through the sorted values, or 0 if there are none.
double quantile(std::vector<double> values, double share);

}  // namespace tidecp::study
