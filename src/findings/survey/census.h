#pragma once

#include "findings/survey/caller_counter.h"
#include "findings/survey/clues.h"
#include "findings/survey/scan_survey.h"

namespace tidecp::findings {

// All that full surveys need to know of one worker's sources. It reads a source's cells again only
// once that source has changed, and of a large source only those near the changes.
class Census {
 public:
  // Brings it up to date with the reader's store. `changes` are those since the last call, if they
  // are known. Returns false if it has counted everything anew, as it does if they do not account
  // for the store's digest. So no move, recovery or expiry can spoil a count.
  bool update(const FibreReader& reader, const tensor::Cells* changes);

  // An update stops early once this is set, and the next then counts everything anew.
  void stop_on(const std::atomic<bool>* flag) { stop_ = flag; }
  bool is_complete() const { return basis_.has_value(); }

  // Takes these in place of its own, which the next update might have to count in all cells.
  void adopt(BusyHosts busy) { adopted_ = std::move(busy); }

  CallerCounter& callers() { return callers_; }
  const BusyHosts& busy() const { return busy_; }

  // These are collective, and only the root's results mean anything.
  Scans scans(Team& team, const FibreReader& reader);
  Scans distributed_scans(Team& team, const FibreReader& reader);

  // The candidates for moving beacons, by source, as of that last call. It keeps to so many tracks.
  ByHost<Tracks> moving(const FibreReader& reader, size_t most) const;

 private:
  struct Finds;

  // What the counts are of.
  struct Basis {
    std::vector<Range> tiles;
    std::vector<tensor::Labels> labels;
    Terms terms;
    uint64_t digest = 0;
  };

  bool leads_to(const Basis& now, const tensor::Cells& changes) const;
  std::vector<Key> sources_to_recount(const tensor::Cells& changes) const;
  std::set<Key> amend_large_sources(const FibreReader& reader, const tensor::Cells& changes);
  void count(const FibreReader& reader, const tensor::LabelSet* sources);
  void count(const FibreReader& reader, size_t tile, const tensor::LabelSet* sources, Finds& finds,
             CallerCounter::Intake& callers);
  void for_each_clue(const FibreReader& reader,
                     absl::FunctionRef<void(Key, const Clues&)> visit) const;

  std::optional<Basis> basis_;
  const std::atomic<bool>* stop_ = nullptr;
  Crowds crowds_;
  BusyHosts busy_;
  std::optional<BusyHosts> adopted_;
  ScanSurvey scans_;
  CallerCounter callers_;
  std::map<Key, Clues> clues_;         // Of the sources that lie in one tile.
  std::vector<Key> unkept_;            // Those of them whose clues had no room, and are read again.
  ByHost<Tracks> tracks_;              // Of the others.
  std::map<Key, Clues> joined_clues_;  // The root's, of those.
};

}  // namespace tidecp::findings
