#pragma once

#include <algorithm>
#include <map>
#include <span>
#include <vector>

#include "base/types.h"

namespace tidecp::partition {

// How much of the tensor each node should hold, beside the others. Empty on equal machines.
struct Weights {
  static constexpr uint8_t kUsual = 100;
  // A part's failure costs that much more, and a load may not have shown its size yet.
  static constexpr double kMostShare = 1.5;

  std::map<NodeId, uint8_t> percent;  // A node that is not listed has kUsual. None has 0.

  double of(NodeId node) const {
    const auto found = percent.find(node);
    return found == percent.end() ? 1 : static_cast<double>(found->second) / kUsual;
  }

  // The part of each of `nodes` if they hold everything, where an even part is 1. Where fast nodes
  // have failed, all parts come nearer to even, so that none is over kMostShare.
  std::vector<double> shares(std::span<const NodeId> nodes) const {
    double sum = 0;
    for (const NodeId node : nodes) sum += of(node);
    std::vector<double> parts;
    parts.reserve(nodes.size());
    for (const NodeId node : nodes) parts.push_back(of(node) * nodes.size() / sum);
    if (const double most = parts.empty() ? 0 : std::ranges::max(parts); most > kMostShare) {
      for (double& part : parts) part = 1 + (part - 1) * (kMostShare - 1) / (most - 1);
    }
    return parts;
  }

  bool operator==(const Weights&) const = default;
};

}  // namespace tidecp::partition
