#pragma once

// Counts the scans of sources. One in a narrow slice is judged by its worker. The others are
// *shared*: the workers name what might be scanned, all measure that, all count what is wide
// enough, and then all list what the root found to be.

#include "findings/survey/dealing.h"

namespace tidecp::findings {

// One worker's part in that. While the store's tiles stay the same it can be finished again, and
// then reads only the sources that were forgotten and added anew.
class ScanSurvey {
 public:
  struct Result {
    Scans scans;
    std::vector<Key> abandoned;  // Ascending.
    ByHost<Nomination> shared;

    // Those of shared sources. Every member has its own, and all that a source has on one port.
    ByHost<Addresses> addresses;
  };

  // Judges some sources of narrow slices, on all threads.
  void add_own(const SourceCounter& counter, std::span<const Part> parts);

  // Reads a shared source on all threads, and passes each bundle to the visitor.
  void add_shared(const SourceCounter& counter, const Part& part, FibreReader::SlotVisitor visitor);

  // Leaves a source unjudged on all workers.
  void abandon(const Part& part);

  void forget(const Networks& sources);

  // Whether that is a shared source with so many cells that it is worth amending.
  bool is_large(Key source, const Terms& terms) const;

  // Takes note of the flows that these fibres of such a source have gained, and reads only the
  // fibres to their hosts, which it also passes to the visitor. If it returns false, it has read
  // nothing, and the source has to be forgotten and added anew.
  bool amend(const SourceCounter& counter, Key source, const std::map<Endpoint, double>& gains,
             FibreReader::SlotVisitor visitor);

  // Those of the sources that this worker can judge alone.
  const Scans& own_scans() const { return scans_; }

  // Collective. Only the root's result means anything, but for the addresses.
  Result finish(Team& team, const SourceCounter& counter);

 private:
  // The last count that the root has asked for.
  struct Memo {
    std::optional<uint64_t> targets;  // Their checksum.
    Tally tally;
  };

  struct Shared {
    Part part;
    Nomination nomination;
    std::vector<std::pair<Aim, Width>> widths;  // Those that still hold, ascending.
    size_t amended = 0;                         // Fibres, since the nomination was made.
    Memo counts;
    Memo labels;
    Memo lapsed;
  };

  using Aims = std::map<Key, std::vector<Aim>>;  // By source.

  template <class Answer, class Question>
  ByHost<Answer> answer(Team& team, const std::map<Key, Question>& questions, auto answer_of);
  static Widths measure(const SourceCounter& counter, Shared& source, std::span<const Aim> aims);
  ByHost<Nomination> nominations(size_t workers, const Terms& terms);
  std::vector<Dealt> own_parts_of(std::span<const Key> sources) const;
  Aims settle(Team& team, const SourceCounter& counter, Result& result);
  std::map<Key, Targets> sift(Team& team, const SourceCounter& counter, Result& result);

  Scans judge_excusable(Team& team, const SourceCounter& counter, size_t most) const;

  Scans scans_;
  std::map<Key, std::pair<Part, Targets>> excusable_;  // Own sources that other callers may excuse.
  std::map<Key, Shared> shared_;
};

}  // namespace tidecp::findings
