#pragma once

#include <Eigen/Core>

#include "factors/rows.h"

namespace tidecp::cp {

// Packed rows on their way into a factors::Rows. For one thread.
class Outbox {
 public:
  void add(Key key, std::span<const float> row);
  void scale(const Eigen::VectorXd& factors);  // Multiplies each column by its factor.

  // `onto`, with the rows of all the boxes in that mode.
  static factors::Rows written(std::span<const Outbox> boxes, const factors::Rows& onto, int mode);

 private:
  std::vector<Key> keys_;
  tensor::Buffer<factors::Word> words_;
};

}  // namespace tidecp::cp
