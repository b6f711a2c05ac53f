#pragma once

#include <algorithm>
#include <span>

#include "base/key.h"
#include "flows/schema.h"
#include "tensor/columns/block.h"
#include "tensor/labels/labels.h"

namespace tidecp::findings {

// The flows of one bin, which starts at so many epoch seconds.
struct Beat {
  uint64_t bin;
  double flows;
};

// The cells that share a source, a destination and a port.
struct Fibre {
  tensor::Index host = 0;
  tensor::Index port = 0;
  std::span<const Beat> beats;  // They ascend by bin, and none is without flows.
  double flows = 0;             // Of all of them.
};

// Some fibres of one source, in no order. They last only for the call that gives them.
struct Bundle {
  std::span<const tensor::Labels> labels;
  Key source;
  tensor::Index source_index = 0;
  std::span<const Fibre> fibres;
  size_t cells = 0;

  // The source has no other fibres, on any worker. If it has, a bundle still has all those to its
  // hosts, unless the source's slice is wide: see FibreReader.
  bool is_whole = false;

  // A host's key costs a cache miss or two. hosts() gives those of all fibres, and overlaps them.
  Key host_of(const Fibre& fibre) const { return labels[flows::kDst][fibre.host]; }
  Key port_of(const Fibre& fibre) const { return labels[flows::kPort][fibre.port]; }
  std::vector<Key> hosts() const {
    std::vector<tensor::Index> indexes(fibres.size());
    std::ranges::transform(fibres, indexes.begin(), &Fibre::host);
    std::vector<Key> keys(fibres.size());
    labels[flows::kDst].gather(indexes, keys.data());
    return keys;
  }
};

// What one source's fibre is known by.
struct Endpoint {
  Key host;
  Key port;

  friend auto operator<=>(const Endpoint&, const Endpoint&) = default;
};

}  // namespace tidecp::findings
