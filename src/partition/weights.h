#pragma once

#include <map>
#include <span>
#include <vector>

#include "base/types.h"

namespace tidecp::partition {

// How much of the tensor each node should hold, beside the others. Empty on equal machines.
struct Weights {
  static constexpr uint8_t kUsual = 100;

  std::map<NodeId, uint8_t> percent;  // A node that is not listed has kUsual. None has 0.

  double of(NodeId node) const {
    const auto found = percent.find(node);
    return found == percent.end() ? 1 : static_cast<double>(found->second) / kUsual;
  }

  // The part of each of `nodes` if they hold everything, where an even part is 1.
  std::vector<double> shares(std::span<const NodeId> nodes) const {
    double sum = 0;
    for (const NodeId node : nodes) sum += of(node);
    std::vector<double> parts;
    parts.reserve(nodes.size());
    for (const NodeId node : nodes) parts.push_back(of(node) * nodes.size() / sum);
    return parts;
  }

  bool operator==(const Weights&) const = default;
};

}  // namespace tidecp::partition
