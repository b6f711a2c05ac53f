#pragma once

// Which nodes have the memory for the tensor (journal/room-for-a-minority.md).

#include <span>

#include "cluster/leader/report.h"

namespace tidecp::leader {

// What the workers have measured, if that has changed enough to be recorded.
std::optional<ledger::Sizing> next_sizing(const ledger::State& state, const Reports& reports);

// Tiles are shared evenly, so the smallest machine bounds them all. These are the ones of `workers`
// without which the others can hold more of the tensor.
fragments::NodeSet choose_spared(std::span<const NodeId> workers, const ledger::State& state,
                                 const Reports& reports);

// Whether a new attempt would spare an owner of tiles.
bool must_take_tiles_back(std::span<const NodeId> workers, const ledger::State& state,
                          const Reports& reports);

// Whether these workers can take over the tiles of all others. They can if they have kept the room
// for it, whatever they have measured since.
bool can_take_over(std::span<const NodeId> workers, const ledger::State& state,
                   const Reports& reports);

// The same for so many that are not spared, by the record alone, so that any node can tell.
bool can_inherit(size_t heirs, const ledger::State& state);

// Whether the tensor fits these workers as it was last measured, with room for a minority of the
// members to fail once that one has been removed.
bool can_hold(NodeId without, std::span<const NodeId> workers, const ledger::State& state,
              const Reports& reports);

}  // namespace tidecp::leader
