#pragma once

// When the tensor is saved, and how fast.

#include "engine/site.h"

namespace tidecp::engine {

// Whether the log has grown long, or is damaged, unsafe or wasteful. The share to save has the
// stripes up to `through`. Needs the lock.
// An `idle` cluster also saves a short log, and its model. If every node then restarts, none needs
// a refresh.
bool checkpoint_is_due(const Attempt& attempt, ledger::StripeNumber through, bool idle);

// Whether that save should have the model, which under load is only a warm start. Needs the lock.
bool model_is_due(const Attempt& attempt, bool idle);

// Paces a checkpoint, behind which every hop of a round would queue. It waits for the next
// admission and returns the bytes that this worker may then send, so all send together, once a
// version. There is no wait and no limit without a stream, or if the checkpoint is urgent.
double await_checkpoint_wave(const Attempt& attempt);

// Whether a backlog has made the log so long that the disks need a checkpoint before more batches.
bool log_outruns_checkpoints(const ledger::State& state, double nonzeros, uint64_t version_entries);

}  // namespace tidecp::engine
