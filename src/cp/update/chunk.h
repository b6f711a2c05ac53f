#pragma once

// A step (step.h) works on a few rows at a time, so that they stay in the processor's cache. All of
// this is for one thread.

#include "cp/update/reader.h"

namespace tidecp::cp {

// A row that is worked on.
struct Chosen {
  static constexpr tensor::Index kNotNamed = tensor::Dictionary::kAbsent;

  Key key;
  tensor::Index place;          // Among the layout's own labels.
  const factors::Word* packed;  // Null if the row does not exist yet.
};

// Each matrix has a row for each chosen one.
struct Chunk {
  static constexpr size_t kRows = 256;

  std::span<const Chosen> rows;
  std::vector<Key> keys;
  tensor::Matrix previous, now;  // P and A.
  tensor::Matrix news;           // The changes' MTTKRP.
  tensor::Matrix missed;         // What the open sums had missed, times the rows of their bins.
  tensor::Matrix pull, spare;    // Scratch space.

  // An open bin's sums: of the changes, of its active part with them, and of all its cells.
  struct OfBin {
    tensor::Matrix changes, active, all;
  };
  std::vector<OfBin> open;

  // Starts on these rows, which are stored with those scales. It sets the first three fields.
  void start(std::span<const Chosen> chosen, const Eigen::VectorXd& scales);

  void pick(const Sums& from, tensor::Matrix& to) const;  // The sums of its rows.
};

// to += from, with each column times its weight.
void add_scaled(const tensor::Matrix& from, const Eigen::VectorXd& weights, tensor::Matrix& to);

// The norm of each row, with each column times its weight.
Eigen::ArrayXf row_norms(const tensor::Matrix& rows, const Eigen::VectorXd& weights);

}  // namespace tidecp::cp
