#pragma once

#include "tensor/labels/label_set.h"
#include "tensor/labels/labels.h"

namespace tidecp::findings {

// The destinations that lie among many other known ones. Only those can be part of a dense scan,
// and they are few, so this saves looking up the address of nearly every cell. It misses the first
// kUnmarked hosts of each network, and marks a few others by chance.
class Crowds {
 public:
  static constexpr uint8_t kUnmarked = 12;

  // The cost follows the labels that are new since the last call.
  void update(const tensor::Labels& destinations);

  bool contains(tensor::Index destination) const { return marked_.contains(destination); }

 private:
  tensor::Labels known_;
  std::vector<uint8_t> hosts_;  // By a hash of the network.
  tensor::LabelSet marked_;
};

}  // namespace tidecp::findings
