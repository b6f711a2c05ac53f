#pragma once

#include "cluster/ledger/producers.h"

namespace tidecp::ledger {

// For tests and benchmarks: the state of a cluster of one node, and the records that drive it.
class LoneLedger {
 public:
  struct Sent {
    BatchId id;
    std::optional<CursorMove> move;
  };

  LoneLedger() {
    state.set_members({{0, "a"}});
    apply(Charter{.protocol = kLevel7});
    apply(Boot{0, 1});
    apply(Audit{0, 1});
    apply(Attempt{{0}});
  }

  void apply(const Record& record) {
    state.apply(++index_, record);
    check(state.flaw().empty(), state.flaw());
  }

  // Offers the batches in one stripe, with one entry each. Returns how many were admitted.
  uint64_t offer(const std::vector<Sent>& batches) {
    Offer offer{.receipt = receipt()};
    for (const auto& [id, move] : batches) {
      if (move) {
        CursorMove& stamped = offer.moves.value[offer.batches.size()] = *move;
        if (stamped.taken_after == 0) stamped.taken_after = state.latest_version();
      }
      offer.batches.push_back({id, mix(index_ + offer.batches.size()), 1});
    }
    const uint64_t before = state.backlog.pending_entries;
    apply(Advance{.admit = {std::move(offer)}});
    return state.backlog.pending_entries - before;
  }

  // Publishes and saves a version with that window. All but the last `kept` versions then expire,
  // unless they are pinned.
  Version publish(uint64_t window_start = 0, size_t kept = 2) {
    Publication next{state.work.attempt, state.next_version(), state.catalog.last()};
    if (window_start != 0) next.figures.window_start = Key{0, window_start};
    Advance advance{next};
    for (const auto& [version, retained] :
         state.versions.retained | std::views::reverse | std::views::drop(kept - 1)) {
      advance.expire.push_back(version);
    }
    apply(advance);
    apply(Checkpoint{
        .attempt = next.attempt, .through = next.through, .writers = {0}, .receipts = {receipt()}});
    return next.version;
  }

  State state;

 private:
  fragments::Receipt receipt() const { return {.id = {index_}, .era = index_, .holders = {0}}; }

  uint64_t index_ = 0;
};

}  // namespace tidecp::ledger
