#pragma once

#include <functional>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "base/key.h"

namespace tidecp::factors {

// Tells whether the other components of a signed model take back most of one at some cell, so that
// it describes no traffic there. It keeps the rows that it reads, since those share labels.
class Cancellation {
 public:
  // Gives a label's value in each component, or nothing if the model lacks that label.
  using ReadRow = std::function<std::optional<std::vector<float>>(int mode, Key key)>;

  Cancellation(std::vector<double> weights, ReadRow read_row)
      : weights_(std::move(weights)), read_row_(std::move(read_row)) {}

  bool is_cancelled(size_t column, std::span<const Key> cell);

 private:
  std::vector<double> weights_;
  ReadRow read_row_;
  std::map<std::pair<int, Key>, std::vector<float>> rows_;
};

}  // namespace tidecp::factors
