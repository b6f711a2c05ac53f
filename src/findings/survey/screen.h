#pragma once

#include "findings/survey/crowds.h"
#include "findings/survey/port_votes.h"

namespace tidecp::findings {

// Tells which sources of one tile are worth counting, if the tile has all their fibres. It clears
// no scanner, and a fibre costs it a few nanoseconds. It borrows its arguments.
class Screen {
 public:
  struct Result {
    uint64_t fibres = 0;
    bool is_suspect = false;
    bool may_span_sites = false;
  };

  // It will be given about `fibres` in all.
  Screen(std::span<const tensor::Labels> labels, size_t fibres, const Crowds& crowds);

  // Takes the next fibre of one source, in their order.
  void add(const Fibre& fibre);

  // For the fibres since the last call.
  Result finish();

 private:
  std::span<const tensor::Labels> labels_;
  const Crowds& crowds_;
  // Counts fibres by a hash of their source, port and network. Collisions only cost time.
  std::vector<uint8_t> density_;

  uint64_t fibres_ = 0;
  tensor::Index destination_ = 0;
  uint64_t ports_ = 0;  // Of that destination.
  uint64_t most_ports_ = 0;
  bool is_dense_ = false;
  bool may_span_sites_ = false;
  PortVotes votes_;
};

}  // namespace tidecp::findings
