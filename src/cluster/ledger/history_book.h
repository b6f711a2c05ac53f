#pragma once

#include <map>

#include "cluster/ledger/history_view.h"
#include "cluster/ledger/object_book.h"
#include "cluster/ledger/version.h"

namespace tidecp::ledger {

// The workers begin to write their cells from the history's end to before `end`, as of
// the stripe `through`. Times are in seconds here and below.
struct BeginFiling {
  AttemptNumber attempt = 0;
  StripeNumber through = 0;
  uint64_t end = 0;
  bool by_traffic = true;  // Whether the history is to end where that window does.

  bool operator==(const BeginFiling&) const = default;
};

// The workers have written those cells, so the window may move past them.
struct EndFiling {
  BeginFiling begun;
  std::vector<Pack> packs;
};

// Replaces packs or late stripes by packs with the same sums, unless one of them has changed.
struct Repack {
  std::vector<Serial> replaced;  // Ascending.
  std::vector<Pack> packs;
};

// A node still reads a view of the history as of that index, or has stopped.
struct HoldFolded {
  NodeId node = 0;
  std::optional<uint64_t> as_of;
};

// Frees the stripes that were folded into packs up to that index, unless a worker holds them.
struct FreeFolded {
  uint64_t through = 0;
};

// The workers have no room to take any cells back, for a window that was to start there.
struct StopWidening {
  uint64_t start = 0;
};

// The history's length counts back from there, as far as that is approved and later than
// before.
struct EndHistory {
  uint64_t traffic_end = 0;
};

// No member wants a window any more, so it takes back all of the history that fits.
struct ModelAll {};

// The book of the cells that are stored but no longer modelled. For the times of its span, its
// packs and late stripes add up to all admitted batches. A version's history is the part of that
// before its window. So the span's end moves first, and the window's start follows it.
struct HistoryBook {
  static constexpr Section kSection{"history"};

  struct Span {
    uint64_t start = 0;
    uint64_t end = 0;          // The first time after the span.
    uint64_t traffic_end = 0;  // The history's length counts back from here.
  };

  // An attempt has one filing at a time, from its BeginFiling to its EndFiling.
  struct Filing {
    BeginFiling begun;
    std::vector<LateStripe> late;  // With rows of those times that the workers' cells lack.
  };

  struct Folded {
    uint64_t index = 0;  // Of the record that took the stripe out of the history.
    fragments::ObjectId stripe;
  };

  std::optional<Span> span;  // Unset while the cluster keeps no history.
  HistoryView parts;
  Serial next_serial = 1;
  std::optional<Filing> filing;

  // Where a window that was lengthened will start, once the workers have taken those cells back.
  std::optional<uint64_t> widened_start;

  uint64_t cut_at = 0;               // The index of the last version whose history lost some times.
  StripeNumber folded_through = 0;   // No late stripe after this one is in a pack.
  std::deque<Folded> folded;         // Oldest first. They stay for those who were reading them.
  std::map<NodeId, uint64_t> holds;  // See HoldFolded.

  void apply(const Entry& entry, const BeginFiling& begin);
  void apply(const Entry& entry, const EndFiling& end);
  void apply(const Entry& entry, const Repack& repack);
  void apply(const Entry& entry, const HoldFolded& hold);
  void apply(const Entry& entry, const FreeFolded& free);
  void apply(const Entry& entry, const StopWidening& stop);
  void apply(const Entry& entry, const EndHistory& end);
  void apply(const Entry& entry, const ModelAll& all);

  // Whether cells must be filed before the window moves past them.
  bool is_kept(const State& state) const;

  // The disk that it takes to file the largest sealed period, which is then stored twice.
  uint64_t filing_bytes_per_node(const State& state) const;

  // The first time that retention calls for. The span's start follows it as versions are published.
  uint64_t wanted_start(const State& state) const;
  bool awaits_version(const State& state) const;  // Only a version moves its start there.

  // Whether rows of those times would go to the history.
  bool takes(tensor::Times times) const;

  // Nothing if packs have since taken in rows that the version lacks, or lost some that it has.
  std::optional<HistoryView> view_of(const Published& version) const;

  // No worker holds the stripes that were folded up to this index.
  uint64_t unheld_through(const State& state) const;

  uint64_t late_entries() const;
  std::vector<fragments::Receipt> receipts() const;
  void name_objects(ObjectNames& names) const;

  // Call it as that stripe is admitted.
  void note_stripe(StripeNumber number, const Stripe& stripe);

  // Call it before a version with this window is published.
  void note_version(const Entry& entry, std::optional<Key> window_start);

  // Call it once retention keeps more than it did, in the window or in the history.
  void note_longer_retention(const Entry& entry);

  // Call it with wanted_start() from before a change of retention. A shorter history then starts
  // there still, until the workers have seen whether a gap lies before its end.
  void keep_start(const State& state, uint64_t start);

  // As in the Catalog. `objects` ascends.
  bool mark_lost(NodeId node, std::span<const fragments::ObjectId> objects);
  void remove_holder(NodeId node);

  Flaw flaw(const State& state) const;

 private:
  void add(std::span<const Pack> packs);
  void cut_to(const Entry& entry, uint64_t start, uint64_t end);
  uint64_t start_of(uint64_t seconds) const;
  void widen(const Entry& entry, bool even_to_all);
  uint64_t first_that_fits(const State& state, uint64_t wanted) const;
};

}  // namespace tidecp::ledger
