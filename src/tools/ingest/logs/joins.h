#pragma once

#include "tools/ingest/logs/log.h"

namespace tidecp::ingest {

// Finds where a known log begins in a file with no header to show it. A log is known if the cluster
// has it, if a file of this run begins with it, or if it came higher up in this file.
//
// A full opening does not come again by chance, and nor do flows of two different seconds. A
// shorter log of one second may, so it is judged by what lies around it. Borrows what it is given.
// One thread at a time.
class Joins {
 public:
  struct Verdict {
    enum class Kind : uint8_t {
      kNone,   // The log goes on.
      kWait,   // Only more records can tell.
      kJoin,   // A known log begins here.
      kDoubt,  // The next `records` may be a known log, or equal it by chance.
      kCopy,   // The log may begin again here, or its flows may repeat.
    };

    Kind kind = Kind::kNone;
    size_t records = 0;
  };

  // `file` is null for a pipe.
  Joins(Run& run, const LogFile* file) : run_(run), file_(file) {}

  // A quick test, which most records fail.
  bool may_begin_at(const Record& record, const Log& log) const;

  // Whether a log begins with `records`, below those that `log` has. With `is_all` no more follow.
  Verdict judge(Records records, bool is_all, const Log& log);

  // Whether the records begin with the opening of a log that the cluster has.
  bool is_sent_log(Records records, const Scope& scope) const;

  // Makes known a log that has ended in this file.
  void add(const Log& log, bool is_at_header);

  // Forgets what the cluster has answered, since its short logs may grow.
  void forget_answers() { families_.clear(); }

 private:
  struct Known {
    Opening opening;
    bool is_of_own_rotation = false;  // A log's rotated files have no rows in common.
  };

  // How well the best of the known logs fits, in rising order.
  enum class Fit : uint8_t { kNone, kStart, kWhole, kOpen, kTelling };

  struct Match {
    Fit fit = Fit::kNone;
    size_t records = 0;
    bool is_of_own_rotation = false;
  };

  std::vector<Known> known_at(const Record& record, const Scope& scope);
  Match match(Records records, bool is_all, const Log& log);
  Verdict judge_short(const Match& match, Records records, bool is_all, const Log& log);

  Run& run_;
  const LogFile* const file_;
  absl::flat_hash_map<uint64_t, Family> families_;
  absl::flat_hash_map<uint32_t, std::vector<Opening>> above_;
  bool is_join_ = false;  // So it is no file of a rotation, whatever its name.
};

}  // namespace tidecp::ingest
