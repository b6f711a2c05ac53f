#pragma once

#include "cluster/ledger/version.h"
#include "engine/attempt/pace_memory.h"

namespace tidecp::engine {

// How a round treats the model.
enum class RoundKind : uint8_t {
  kUsual,
  kStagedEarly,  // It may stage its rows before its last sum.
  kCellsOnly,    // It leaves the model to the next refresh.
};

// What all workers do next. The root decides, and broadcasts it.
struct Step {
  Version version = 0;               // The one being computed.
  ledger::StripeNumber through = 0;  // Run a round on the stripes up to this one.
  RoundKind round = RoundKind::kUsual;
  std::vector<ledger::StripeNumber> cuts;  // A round of cells only may have parts, which end here.
  std::vector<Bytes> commands;  // One for each kind of job, and empty if it has nothing to do.
  bool publishes = false;  // Stage the shares afterwards, if they are new and the gate is open.
  PaceMemory pace;
  std::optional<uint64_t> labels;       // Of all workers, if the last step took a LabelCensus.
  std::vector<NodeId> resting_writers;  // See WriterWatch.
  std::optional<double> bulk_bytes_per_second;  // What each worker's jobs may send from now on.
};

}  // namespace tidecp::engine
