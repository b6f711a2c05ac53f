#pragma once

#include <absl/container/flat_hash_set.h>

#include <vector>

#include "findings/quick/crowds.h"
#include "findings/quick/repeats.h"
#include "findings/quick/sketch.h"
#include "findings/survey/busy_hosts.h"
#include "tensor/cells/cells.h"
#include "tensor/columns/table.h"

namespace tidecp::findings {

// Watches new cells for sources that may have begun to scan. A new cell of a source and destination
// is one more port in its bin, and a new cell of a source and port is one more host. So it counts
// new cells under hashes of those. It only says whom to count exactly, so collisions do no harm,
// and nothing is lost with it but time.
class Tripwire {
 public:
  // The sources that these changes make suspect. They are in `store` already. It works on
  // all threads.
  std::vector<Key> watch(const tensor::Cells& changes, const tensor::CellStore& store,
                         const Terms& terms = {});

  // The destinations that may have got a beacon since the last call.
  std::vector<Key> take_destinations() { return repeats_.take(); }

  // These sources are left to full surveys from now on.
  void ignore(std::span<const Key> sources) { ignored_.insert(sources.begin(), sources.end()); }

  // Of the last store that was watched.
  const BusyHosts& busy() const { return busy_; }

 private:
  struct Notes;

  bool counts_up(uint64_t spot, Notes& notes);
  bool is_scattering(uint64_t source, Key port, bool may_be_scanned, Notes& notes);
  bool scatters(const tensor::Tuple& cell, uint64_t spot, std::span<const tensor::Labels> labels,
                Notes& notes);
  void watch(const tensor::Table& cells, std::span<const tensor::Labels> labels, Notes& notes);
  void watch_fans(const tensor::Table& cells, std::span<const uint32_t> rows,
                  std::span<const tensor::Labels> labels, Notes& notes);

  Sketch fans_;
  Sketch samples_;  // Every busy source fills one of these, so they would crowd the others.
  Repeats repeats_;
  Crowds crowds_;
  BusyHosts busy_;
  absl::flat_hash_set<Key> ignored_;
};

}  // namespace tidecp::findings
