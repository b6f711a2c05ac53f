#pragma once

#include <absl/container/flat_hash_map.h>

#include <set>

#include "findings/busy_hosts.h"
#include "findings/counts.h"
#include "findings/crowds.h"
#include "findings/fibres.h"

namespace tidecp::findings {

// Whether the tile has only some of a source's fibres, and other tiles the rest.
bool is_split(const tensor::Tile& tile, Key source);

// Counts the sources of one tile, one after another. An ordinary fibre costs a few nanoseconds: a
// fan is made only for a destination or a port that might be scanned. It borrows its arguments.
class SourceCounter {
 public:
  // It will be given about `fibres` in all.
  SourceCounter(const tensor::Tile& tile, std::span<const tensor::Labels> labels, size_t fibres,
                const Crowds& crowds, const BusyHosts& busy);

  // Takes the next fibre of one source, in their order.
  void add(const Fibre& fibre);

  // The counts of the fibres since the last call.
  SourceCounts finish();

  // Forgets those fibres instead.
  void abandon();

 private:
  void begin(tensor::Index source);
  void end_destination();
  void screen_port(const Fibre& fibre);
  void count_ports();
  void add_to(Fan& fan, Key label, std::span<const Fibre::Cell> cells) const;

  const tensor::Tile& tile_;
  std::span<const tensor::Labels> labels_;
  const Crowds& crowds_;
  const BusyHosts& busy_;
  // Counts fibres by a hash of their source, port and network. Collisions only cost time.
  std::vector<uint8_t> density_;

  tensor::Index source_ = 0;
  bool split_ = false;
  SourceCounts counts_;
  std::set<std::pair<uint64_t, Key>> widths_;  // Of counts_.by_destination.

  // The fibres to the current destination: each port, and where its cells end.
  tensor::Index destination_ = 0;
  std::vector<std::pair<tensor::Index, size_t>> ports_;
  std::vector<Fibre::Cell> cells_;

  std::set<tensor::Index> suspect_ports_;
  absl::flat_hash_map<tensor::Index, uint64_t> fibres_by_port_;  // Only if split.
  tensor::Index leading_port_ = 0;  // The candidate of Boyer and Moore's majority vote,
  uint64_t lead_ = 0;               // and its lead.
};

}  // namespace tidecp::findings
