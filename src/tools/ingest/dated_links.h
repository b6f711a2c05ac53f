#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "tools/ingest/files.h"

namespace tidecp::ingest {

// As log_of, but it keeps the numbers in front of a date, and those of a name with no date. They
// may be a sensor's address.
std::string series_of(const std::string& path);

// Knows where the followed links have led, for writers that point one at each new dated file.
// Other sensors' files may be named as rotated from the same log, so the order of names decides.
class DatedLinks {
 public:
  struct Skipped {
    Found file;
    bool is_sure = false;  // Otherwise its name ends unlike both targets, as another sensor's may.
  };

  // Notes where `link` leads. If it has moved on, returns the new files between its two targets.
  std::vector<Skipped> follow(const Found& link);

  // The file before the target of a link that follow() was given, if one was there at the start.
  std::optional<Found> file_before(const Found& link) const;

 private:
  struct InOrder {
    bool operator()(std::string_view a, std::string_view b) const;
  };

  std::map<std::string, std::string> targets_;  // By link.
  std::set<std::string> folders_;
  // By log, the files that had text when a link first led into their folder.
  std::map<std::string, std::set<std::string, InOrder>> old_;
};

}  // namespace tidecp::ingest
