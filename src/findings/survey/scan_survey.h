#pragma once

// Counts the scans of sources. One that lies in a single tile is judged there. For the others, the
// workers name what might be scanned, all measure that, all count what is wide enough, and then all
// list what the root found to be.

#include "findings/survey/screen.h"
#include "findings/survey/source_counter.h"

namespace tidecp::findings {

// One worker's part in that. While the store's tiles stay the same it can be finished again, and
// then reads only the sources that were forgotten and added anew.
class ScanSurvey {
 public:
  struct Result {
    Scans scans;
    std::vector<Key> abandoned;  // Ascending.
  };

  // What one thread finds in one tile.
  struct Finds {
    Scans scans;              // Of the sources that lie in one of its pieces.
    std::vector<Part> parts;  // Of the others.

    // Takes a source that has fibres in a piece of the tile.
    void add(const SourceCounter& counter, size_t tile, Range piece, tensor::Index source,
             Screen::Result screened, bool abandoned = false);
  };

  void add(Finds finds);
  void forget(const Networks& sources);

  // Takes note that these fibres of a large source are new or have grown, and reads only what they
  // aim at. If it returns false, the source has to be forgotten and added anew.
  bool amend(const SourceCounter& counter, Key source, std::span<const Endpoint> fibres);

  // Those of the sources that lie in one tile.
  const Scans& own_scans() const { return scans_; }

  // Collective. Only the root's result means anything.
  Result finish(Team& team, const SourceCounter& counter);

 private:
  // The last count that the root has asked for.
  struct Memo {
    std::optional<uint64_t> targets;  // Their checksum.
    Tally tally;
  };

  struct Shared {
    Part part;
    std::optional<Nomination> nomination;
    std::vector<std::pair<Aim, Widths::Width>> widths;  // Those that still hold, ascending.
    bool is_amended = false;
    Memo counts;
    Memo labels;
  };

  template <class Answer, class Question>
  ByHost<Answer> ask(Team& team, const std::map<Key, Question>& of_root, auto answer);
  static Widths measure(const SourceCounter& counter, Shared& source, std::span<const Aim> aims);
  ByHost<Nomination> nominate(Team& team, const SourceCounter& counter);
  std::map<Key, Targets> sift(Team& team, const SourceCounter& counter, ByHost<Nomination> named);

  Scans scans_;
  std::map<Key, Shared> shared_;  // The other sources.
};

}  // namespace tidecp::findings
