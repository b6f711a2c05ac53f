#pragma once

// How a node divides its memory limit. A fixed part of it is the *room* for the node's share of the
// tensor. A share has a *price*, which follows from counts alone, so it is the same on any machine
// and after a restart. Batches are accepted while the tensor fits the nodes' rooms. Whatever a
// share leaves is lent to work, which must fit its MemoryBudget. After a failure a share may pass
// its room, and the excess then goes to disk (base/spill.h). See journal/memory-budgets.md.

#include "base/memory_budget.h"
#include "base/spill.h"
#include "cluster/ledger/state.h"

namespace tidecp::intake {

struct MemoryPolicy {
  // The room is the limit less these, and less the clients' part.
  double empty_node_bytes = 30e6;
  double system_share = 0.05;  // For the kernel's buffers, and the least page cache.
  double work_share = 0.12;    // What work has when the room is full.

  // Out of that, for the chunks that teams keep until their receipts come. Half of it is reached
  // only while every stream of both lanes is full.
  double unacknowledged_share = 0.02;

  // A node may inherit so much more than its room, if its disk has the space. What one step of a
  // refresh reads and writes then still fits in memory.
  double most_excess = 0.5;

  // Blocks spill once the heap takes this share of the limit. A node with an excess keeps more of
  // its memory for the pages of those that have.
  double heap_share = 0.85;
  double heap_share_at_most_excess = 0.5;
  double trimmed_share = 0.9;   // With those pages too, it is kept to about this.
  double trim_lag_bytes = 8e6;  // Less what may be mapped before a trim comes.

  // Old events and the ledger's snapshot spill unless the heap may still grow by this.
  double spare_bytes_for_cold = 1e9;

  // A node needs so many times the bytes of its cells and labels, since a merge or a snapshot holds
  // some twice. Its packed rows are also in older versions, and on a team in its peers' copies.
  double cell_copies = 1.8;
  double packed_copies = 3;
  double packed_copies_in_team = 6;

  // A refresh unpacks the rows that a node owns, and its scouts have a row for each. It cannot do
  // with fewer copies than these.
  double dense_copies = 2;
  double dense_copies_in_team = 2.75;
  double scout_copies = 1;
  double scout_copies_in_team = 1.5;

  // With more cells for each row than this, a refresh unpacks only its core and a sample. It is
  // then given a falling share of those copies. A core that needs more spills.
  double cells_a_row_to_thin = 16;
  double least_unpacked_share = 1.0 / 3;

  double row_overhead_bytes = 40;  // A row's indexes.
  double label_bytes = 30;         // The lists and routes of each label that a node's cells name.

  // Every node holds all findings, events and cursors, out of its room. They are also in the
  // control log and its last snapshot, and in the next one while that is made.
  double ledger_copies = 3;
  double control_log_share = 0.04;  // Of the limit, for the records since the last snapshot.

  double entry_bytes = 128;  // An entry takes this from its queue until a round has stored it.

  // The shares of all that work has. The rest is for queries and batches.
  double refresh_share = 0.4;
  double flush_share = 0.2;
  double survey_share = 0.1;
  double save_share = 0.1;
  double old_versions_share = 0.1;

  // A refusal starts and ends when these shares of the cluster's room are free.
  double full_below = 0.01;
  double free_above = 0.03;

  // A full cluster takes this share of its room more, in order to move its window.
  double window_share = 0.03;

  // A longer window takes cells back from the history until they fill this share of a node's room.
  double widened_share = 0.5;

  // A node that goes by the leader's record of the tensor, which lags, gives out only this share of
  // what seems free.
  double recorded_share = 0.4;

  double trimmed_bytes(double limit) const {
    return std::max(heap_share * limit, trimmed_share * limit - trim_lag_bytes);
  }
};

// What a node's share consists of.
struct Holdings {
  uint64_t cell_bytes = 0;  // In memory, with the labels. Sealed cells take none.
  uint64_t packed_row_bytes = 0;
  uint64_t labels = 0;  // That its cells name.
  uint64_t rows = 0;    // That it owns.
  uint64_t cells = 0;
};

class Prices {
 public:
  Prices(const MemoryPolicy& policy, size_t rank, size_t scouts, bool is_in_team);

  double of(const Holdings& holdings) const;
  double of_dense_rows(const Holdings& holdings) const;  // A part of that.
  double of_new_label() const;

 private:
  const MemoryPolicy& policy_;
  double dense_row_;
  double packed_copies_;
};

// One node's limit, and its parts. It borrows the policy.
class MemoryPlan {
 public:
  MemoryPlan(const MemoryPolicy& policy, uint64_t limit_bytes, uint64_t client_bytes);

  double room() const { return room_; }
  double most_resident() const { return (1 - policy_.system_share) * limit_; }

  // The share of its room by which a failure may pass that.
  double excess_allowed(double free_disk_bytes) const;

  // The heap above which blocks spill, beside a share of that price.
  spill::Ceilings ceilings(double price) const;

  // The budgets beside a share of that price, whose dense rows are the refresh's already.
  MemoryBudget budget(double price, double price_of_dense_rows) const;

 private:
  const MemoryPolicy& policy_;
  double limit_;
  double room_;
};

// The highest price of the whole tensor that fits the voters if all work, and with that `excess`
// after any minority has failed. A member whose room is not recorded is taken to have `usual_room`.
double room_of_voters(const ledger::State& state, double usual_room, double excess);

// The same, unless the nodes that take tiles now have less.
double cluster_room(const ledger::State& state, double usual_room, double excess);

}  // namespace tidecp::intake
