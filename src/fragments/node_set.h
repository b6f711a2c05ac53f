#pragma once

#include <bitset>
#include <ranges>
#include <vector>

#include "base/types.h"
#include "base/wire.h"

namespace tidecp::fragments {

// A set of nodes. On the wire it is a bitmap that ends at the highest member.
class NodeSet {
 public:
  NodeSet() = default;
  NodeSet(std::initializer_list<NodeId> nodes) : NodeSet(std::views::all(nodes)) {}
  template <std::ranges::range Nodes>
  explicit NodeSet(const Nodes& nodes) {
    for (const NodeId node : nodes) insert(node);
  }

  void insert(NodeId node) { bits_.set(node); }
  void erase(NodeId node) { bits_.reset(node); }
  bool contains(NodeId node) const { return node < kMaxNodes && bits_[node]; }
  size_t size() const { return bits_.count(); }
  size_t count_in(const NodeSet& other) const { return (bits_ & other.bits_).count(); }

  friend NodeSet operator|(NodeSet one, const NodeSet& other) {
    one.bits_ |= other.bits_;
    return one;
  }
  friend NodeSet operator-(NodeSet one, const NodeSet& other) {
    one.bits_ &= ~other.bits_;
    return one;
  }

  // In ascending order.
  std::vector<NodeId> list() const;

  void write(wire::Writer& writer) const;
  static NodeSet read(wire::Reader& reader);

  bool operator==(const NodeSet&) const = default;

 private:
  std::bitset<kMaxNodes> bits_;
};

}  // namespace tidecp::fragments
