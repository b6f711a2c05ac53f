#pragma once

#include <set>

#include "node/pin_reader.h"

namespace tidecp::node {

// Who writes a pin if the usual writer does not answer: the node that wants it. But a writer holds
// whole shares, so a node that is too small for one asks the owners in turn.
NodeId stand_in_writer(const ledger::State& state, NodeId self, size_t turn);

// Keeps the rows and large findings of pinned versions in the fragment store, where they are as
// safe as the batches. One worker writes for all, and writes
// again what a lost disk or a new membership has left unsafe. Use it under the node's lock. It
// lives as long as the node, and borrows the site.
class Keeper {
 public:
  // A limit of 0 means none.
  Keeper(const engine::Site& site, uint64_t memory_limit_bytes);
  void start();

  // Returns a version, `least` or a later one, whose rows are kept. Throws kBusy if the disks have
  // no room for it, and kUnavailable if the writing makes no progress.
  Version keep(Version least);

  PinReader& reader() { return reader_; }

 private:
  struct Ask;

  uint64_t answer(const Ask& ask);
  std::optional<Version> kept_from(Version least) const;
  std::optional<Version> next_task();
  std::optional<Version> next_repair() const;
  void write_forever();
  void insist_on_room(Version version) const;
  void write_or_discard(Version version);
  void insist_on_shares(const versions::Location& location) const;
  void write(Version version);
  template <class Content>
  ledger::Bundle write_bundle(NodeId last_owner, const Content& content);
  void note_progress();
  void free_forever();
  void free_unclaimed();

  const engine::Site& site_;
  Env& env_;
  const ledger::State& state_;
  const std::unique_ptr<Signal> asked_;
  PinReader reader_;

  Version wanted_ = 0;  // The least that would serve all who have asked.
  Time wanted_until_;
  bool served_waiters_ = false;      // With the last write.
  std::map<Version, Time> put_off_;  // Until when, after a write has failed.
  ledger::AttemptNumber put_off_in_ = 0;
  std::optional<Error> refusal_;  // Why the last that was asked for found no room.
  Time refused_at_;
  Time claimed_at_ = env_.now();  // When no copy without a pin was last in the way of batches.

  Version writing_ = 0;
  Time hold_at_;  // When that version must be pinned, lest it expire before it is written.
  uint64_t progress_ = 0;
  std::optional<fragments::Era> unrecorded_era_;  // Of the last bundle that this write has stored.
  std::set<Version> discarded_;  // Versions of which a write has failed part of the way.
};

}  // namespace tidecp::node
