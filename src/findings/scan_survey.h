#pragma once

// Counts the scans of sources. One that lies in a single tile is judged there. For the others, the
// workers name what might be scanned, all measure that, all count what is wide enough, and then all
// list what the root found to be.

#include "findings/screen.h"
#include "findings/source_counter.h"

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

  // Those of the sources that lie in one tile.
  const Scans& own_scans() const { return scans_; }

  // Collective. Only the root's result means anything.
  Result finish(Team& team, const SourceCounter& counter);

 private:
  // The last answer to a question that the root has asked.
  template <class Answer>
  struct Memo {
    std::optional<uint64_t> question;  // Its checksum.
    Answer answer;
  };

  struct Shared {
    Part part;
    std::optional<Nomination> nomination;
    Memo<Widths> widths;
    Memo<Tally> counts;
    Memo<Tally> labels;
  };

  template <class Question, class Answer, class Count>
  ByHost<Answer> ask(Team& team, const std::map<Key, Question>& of_root,
                     Memo<Answer> Shared::* memo, Count count);
  ByHost<Nomination> nominate(Team& team, const SourceCounter& counter);
  std::map<Key, Targets> sift(Team& team, const SourceCounter& counter, ByHost<Nomination> named);

  Scans scans_;
  std::map<Key, Shared> shared_;  // The other sources.
};

}  // namespace tidecp::findings
