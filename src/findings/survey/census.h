#pragma once

#include "findings/survey/caller_counter.h"
#include "findings/survey/scan_survey.h"

namespace tidecp::findings {

// All that full surveys need to know of one worker's cells. One pass joins them into fibres, and
// summarises each source and each destination. Only the few sources that this leaves as candidates
// are read again for the rules. After a small change it reads only the sources that have changed,
// and of a large source only the fibres near the changes.
class Census {
 public:
  // What the root learns of all workers' sources.
  struct Found {
    Scans scans;               // Of every kind.
    ByHost<Addresses> moving;  // The candidates for moving beacons. Every worker has its own.
  };

  // Brings it up to date with the reader's store. `changes` are those since the last call, if they
  // are known. Returns false if it has counted everything anew, as it does if they do not account
  // for the store's digest. So no move, recovery or expiry can spoil a count.
  bool update(const FibreReader& reader, const tensor::Cells* changes);

  // An update stops early once this is set, and the next then counts everything anew.
  void stop_on(const std::atomic<bool>* flag) { stop_ = flag; }
  bool is_complete() const { return basis_.has_value(); }

  // Takes these in place of its own, which the next update might have to count in all cells.
  void adopt(BusyHosts busy) { adopted_ = std::move(busy); }
  void drop_busy() { busy_ = {}; }  // Unless others are adopted, they are then counted anew.

  CallerCounter& callers() { return callers_; }
  const BusyHosts& busy() const { return busy_; }

  // Collective.
  Found judge(Team& team, const FibreReader& reader);

 private:
  // What a source shows of attacks that cannot be judged from its own cells: moving beacons depend
  // on who else calls their addresses, and distributed scans on other sources.
  struct Clues {
    std::vector<Track> moving;  // See moving_candidates().
    Shares shares;

    size_t bytes() const;  // Of memory, roughly.
  };

  // A source of a narrow slice that may have clues.
  struct Candidate {
    Leads leads;  // Only of a source with several bundles. Any other shows them when it is read.
    std::optional<Clues> clues;  // They are read again each time if they had no room.
  };

  // What the counts are of.
  struct Basis {
    std::vector<Range> tiles;
    std::vector<tensor::Labels> labels;
    Terms terms;
    uint64_t digest = 0;
  };

  class Pass;
  using ClueVisitor = absl::FunctionRef<void(Key source, Clues clues)>;

  bool is_stopped() const { return stop_ != nullptr && *stop_; }
  bool take_room(const Clues& clues, const Terms& terms);
  bool leads_to(const Basis& now, const tensor::Cells& changes) const;
  std::set<Key> amend_large_sources(const FibreReader& reader, const tensor::Cells& changes);
  void count(const FibreReader& reader, const tensor::LabelSet* sources);
  void keep_clues(const FibreReader& reader, std::span<const Key> sources);
  void read_clues(const FibreReader& reader, size_t tile, const tensor::LabelSet& sources,
                  ClueVisitor visitor) const;
  void for_each_clue(const FibreReader& reader,
                     absl::FunctionRef<void(Key, const Clues&)> visitor) const;
  Scans distributed_scans(Team& team, const FibreReader& reader,
                          const std::map<Key, Leads>& shared) const;

  std::optional<Basis> basis_;
  const std::atomic<bool>* stop_ = nullptr;
  BusyHosts busy_;
  std::optional<BusyHosts> adopted_;
  CallerCounter callers_;
  ScanSurvey scans_;
  std::map<Key, Candidate> candidates_;
  size_t clue_bytes_ = 0;
};

}  // namespace tidecp::findings
