#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "flows/network.h"

namespace tidecp::patterns {

// Values are whole numbers of these parts, so that their sums do not depend on the order.
inline constexpr double kWeightUnit = 1.0 / 256;

struct Loading {
  Key label;
  uint64_t weight = 0;

  bool operator==(const Loading&) const = default;
};

// The sum of some cells' values for each label of one mode. Of too many labels it keeps those with
// the least hashes. That is a uniform sample, and the same however the cells were divided.
struct Factor {
  static constexpr size_t kMostLabels = 256;
  static constexpr uint64_t kNoCutoff = UINT64_MAX;

  std::vector<Loading> loadings;  // Ascending by label.
  uint64_t cutoff = kNoCutoff;    // It has every label whose hash is less.
  flows::KeyRange span;           // Of all labels, if there are any.

  bool is_sample() const { return cutoff != kNoCutoff; }

  // The number of all labels. That of a sample is off by about 6%.
  double label_count() const;

  // The label that has most of the weight, if any has.
  std::optional<Key> dominant() const;

  void add(const Factor& other);

  bool operator==(const Factor&) const = default;
};

// From 0 to 1: the Jaccard index of the labels, weighted by their shares.
double likeness(const Factor& one, const Factor& other);

// Its memory is bounded, however many labels it is given.
class FactorBuilder {
 public:
  void add(Key label, uint64_t weight) {
    if (label != last_.label) flush();
    last_ = {label, last_.weight + weight};
  }
  Factor finish();

  static double bytes_for(double labels) {
    return 2 * sizeof(Loading) * std::min<double>(labels, kMostHeld);
  }

 private:
  static constexpr size_t kMostHeld = 3 * Factor::kMostLabels;

  void flush();

  Loading last_;  // Labels often come in runs.
  Factor factor_;
  absl::flat_hash_map<Key, uint64_t> weights_;
};

}  // namespace tidecp::patterns
