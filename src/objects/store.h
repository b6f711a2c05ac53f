#pragma once

#include "base/team.h"
#include "cluster/ledger/ledger.h"
#include "fragments/extent.h"
#include "fragments/options.h"
#include "objects/policy.h"

namespace tidecp::objects {

using fragments::Extent;
using Files = std::vector<std::shared_ptr<File>>;

// Polled under the node's lock during a long write. It throws to give the write up.
using Insist = std::function<void()>;

// One node's part of the store of large objects. An object is immutable, outlives the loss of any
// minority, and is repaired from its own fragments. It is freed soon after no book of the ledger
// names it and no node has it open.
//
// Any thread may use the store, with or without the node's lock. It lives as long as the node.
class Store {
 public:
  Store(net::Rpc& rpc, ledger::Ledger& ledger, BootId boot, const fragments::Options& disk,
        const Policy& policy);
  ~Store();

  // Bounds the memory in which this node decodes for other readers.
  void limit_decoding(std::function<double()> budget_bytes);

  // Lists the disk's fragments and begins to serve. Call it from a task, before anything else.
  void start();

  // Stores the files end to end as one object, in bounded memory, and returns where each lies. The
  // object is then in the ledger. Throws kUnavailable without a majority,
  // kFull if full disks are why, or what a file throws.
  std::vector<Extent> write(const Files& files, const Insist& insist = {});

  // The same for the files of all members, by seat. It is collective, and returns where this
  // member's files lie. Call it without the lock, as any use of a team.
  std::vector<Extent> write_together(Team& team, const Files& mine, const Insist& insist = {});

  // These four store an object whose bytes come from outside, in pieces that any nodes may take in
  // any order. They need the lock, and a restore that keeps the receipt's era from being voided.
  // The last two return false if so many holders have failed that it needs a new plan.
  fragments::Receipt plan(uint64_t bytes) const;
  uint64_t piece_bytes(const fragments::Receipt& planned) const;
  bool put(const fragments::Receipt& planned, uint64_t offset, Bytes piece);
  bool finish(fragments::ObjectId object, const fragments::Receipt& planned);

  // A file that cannot be written, and that keeps its object from being freed. Opening does no I/O.
  // Reads throw kGone if the object was freed before, and otherwise kUnavailable.
  std::shared_ptr<File> open(Extent extent);

  // The ids of the receipts that count on this node for a fragment that it lacks or has found
  // damaged. It needs the lock, and does not touch the disk.
  std::vector<fragments::ObjectId> audit() const;

  // Reads all of this node's fragments now, so that audit() knows of any damage in them. It needs
  // the lock.
  void proofread();

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

// A file in memory.
std::shared_ptr<File> file_of(Bytes bytes);

}  // namespace tidecp::objects
