#pragma once

#include <vector>

#include "findings/networks.h"
#include "tensor/cell_store.h"

namespace tidecp::findings {

// The destinations that many of a worker's cells name. A source that calls mostly those is a client
// of some service, or a monitor, however many they are. Known-good sources do not count.
class BusyHosts {
 public:
  // `changes` are those since the last call. It counts only them, unless much else has happened to
  // the store: to count all cells costs about 2 ns each.
  void update(const tensor::CellStore& store, const tensor::Cells& changes,
              const Networks& known_good);

  // Whether the indexes of these labels are those that contains() takes.
  bool knows(const tensor::Labels& destinations) const { return destinations.agrees_with(known_); }

  bool contains(tensor::Index destination) const;

 private:
  void count(const tensor::Run& run, const tensor::Labels& sources);

  tensor::Labels known_;
  Networks known_good_ = Networks::of({});
  std::vector<uint8_t> cells_;  // By destination, up to the bar.
  uint64_t counted_ = 0;
};

}  // namespace tidecp::findings
