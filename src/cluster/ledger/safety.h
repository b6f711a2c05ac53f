#pragma once

#include <absl/functional/function_ref.h>

#include "cluster/ledger/state.h"

namespace tidecp::ledger {

// The one judge of what the cluster stores: checkpoints, stripes, sealed files, late rows, packs
// and pinned rows. A piece of that is *safe* if it outlives the loss of any minority of the voters,
// and *unreadable* if too few of the running nodes hold it. An unreadable piece is never given up,
// since a folder may come back. It goes only as any other does, when it is rewritten or expires.
// journal/safety.md has the reasons. This borrows the state, and each question reads it anew.
class Safety {
 public:
  explicit Safety(const State& state);

  // The voters that some piece needs in order to be safe. None of them counts as up.
  fragments::NodeSet wanting() const;

  // Whether every piece is safe, also under the next voters if a change is being prepared.
  bool is_all_safe() const;

  bool is_readable(const fragments::Receipt& receipt) const;
  uint64_t unreadable_bytes() const;  // Before coding.

  // Whether batches must be refused, since acknowledged rows are unreadable. Those of the history
  // count only if most nodes may run on other folders than their own.
  bool must_refuse() const;

  // Whether the nodes that have compared their disks with the ledger are known to hold all those
  // rows. If not, most may run on folders that will be swapped for the original ones, and whatever
  // is written now would go with them. So nothing is admitted, and nothing readable is replaced.
  bool may_write() const;

  // What is unreadable itself can only gain by being rewritten, from memory or from a folder that
  // has come back.
  bool may_save_window() const;
  bool may_rescue_late_rows() const;

  // Whether a version's rows are unsafe, and it is worth trying to read and rewrite them.
  bool must_rewrite(std::span<const Bundle> bundles) const;

 private:
  // An object that is kLoose is about to be named or freed, or is part of a backup or a restore.
  enum Kind : uint8_t { kWindow = 1, kLateRows = 2, kPacks = 4, kPins = 8, kLoose = 16 };
  static constexpr int kRows = kWindow | kLateRows | kPacks;

  struct Piece {
    const fragments::Receipt& receipt;
    const fragments::Receipt& trusted = receipt;  // Without the holders that may have rot.
    bool is_object = false;
  };

  void for_each(int kinds, absl::FunctionRef<void(const Piece&)> visit) const;
  bool can_read(int kinds, const fragments::NodeSet& nodes) const;
  bool are_original_folders(const fragments::NodeSet& nodes) const;
  bool may_go_on(int kinds, const fragments::NodeSet& nodes) const;

  const State& state_;
  fragments::NodeSet running_;
  fragments::NodeSet audited_;  // Those of the running nodes that have checked their disks.
};

}  // namespace tidecp::ledger
