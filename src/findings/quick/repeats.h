#pragma once

#include <map>
#include <span>
#include <vector>

#include "tensor/columns/table.h"
#include "tensor/labels/label_set.h"

namespace tidecp::findings {

// Watches changes for destinations that may have a new beacon: those of a fibre that reaches a few
// flows in a third bin. It keeps a fibre under a hash until another takes the place, so it may miss
// one for a while. It only says where to look, and nothing is lost with it but time.
class Repeats {
 public:
  // Call it before watch(), with the labels of the changes. It takes about so many bytes.
  void prepare(const tensor::Labels& destinations, size_t bytes);

  // Appends the destinations that these changes name. Threads may watch at once.
  void watch(const tensor::Table& cells, std::span<const tensor::Labels> labels,
             std::vector<tensor::Index>& named);

  // Takes those in, while no thread watches.
  void note(std::span<const tensor::Index> named);

  // Those that were named since the last call.
  std::vector<Key> take();

 private:
  // A fibre's slot has the bins that it was counted in, up to 3, below some bits of its hash.
  tensor::Buffer<uint16_t> slots_ = tensor::Buffer<uint16_t>(size_t{1} << 16, 0);
  tensor::Labels known_;
  std::map<Key, uint32_t> named_;  // Each with the fibres that named it.
  tensor::LabelSet is_service_;    // So many named it that its cells are no longer watched.
};

}  // namespace tidecp::findings
