#include "fragments/node_set.h"

namespace tidecp::fragments {

std::vector<NodeId> NodeSet::list() const {
  std::vector<NodeId> nodes;
  for (NodeId node = 0, left = size(); left > 0; ++node) {
    if (!bits_[node]) continue;
    nodes.push_back(node);
    --left;
  }
  return nodes;
}

void NodeSet::write(wire::Writer& writer) const {
  std::vector<uint8_t> bitmap;
  for (const NodeId node : list()) {
    bitmap.resize(node / 8 + 1);
    bitmap.back() |= 1U << (node % 8);
  }
  writer.put(bitmap);
}

NodeSet NodeSet::read(wire::Reader& reader) {
  const auto bitmap = reader.get<std::vector<uint8_t>>();
  if (bitmap.size() > kMaxNodes / 8) throw Error(Code::kCorrupt, "a node id is too big");
  NodeSet nodes;
  for (NodeId node = 0; node < bitmap.size() * 8; ++node) {
    if ((bitmap[node / 8] >> (node % 8) & 1) != 0) nodes.insert(node);
  }
  return nodes;
}

}  // namespace tidecp::fragments
