#pragma once

#include <map>

#include "tools/ingest/watch/watcher.h"

namespace tidecp::ingest {

// How a file that rotation has made goes on from the one before it.
struct Lead {
  std::string header;
  bool skips_line = false;  // Its first line is the end of one that began there.

  friend bool operator==(const Lead&, const Lead&) = default;
};

// What a file needs from those before and after it.
struct Edges {
  Lead lead;
  std::string fault;         // Why its first line is of no use, if so.
  bool is_ready = true;      // Otherwise it is too early to tell how it begins.
  std::string suffix;        // The rest of its last line, with the line end.
  bool is_cut = false;       // Its last line lacks a rest, which is lost or has yet to come.
  bool is_replaced = false;  // The live log has all of its text, and more.
  bool awaits_rest = false;  // The latter.

  friend bool operator==(const Edges&, const Edges&) = default;
};

// Joins the files that rotation has made of one log. A writer that does not notice the rotation
// goes on in the middle of a line, and repeats no header. The split line belongs to the earlier
// file.
//
// It all follows from the files, so a later run over them reads the same entries. Borrows
// `options`.
class Seams {
 public:
  explicit Seams(const parsers::Options& options) : options_(options) {}

  // Files with nothing to join are left out.
  std::map<FileId, Edges> join(std::span<const Watched> files);

 private:
  // How a file ends.
  struct End {
    std::string header;
    std::string last_line;  // The last that has a line end.
    std::string rest;
    char ending = '\n';
    uint64_t bytes = 0;
    bool is_sure = true;  // Otherwise the log may have had more.
  };

  // One life of one file. A few are remembered after their files have gone.
  struct Part {
    Watched file;
    bool is_there = true;
    std::optional<bool> stands_alone;
    std::optional<End> end;
  };

  using Copies = std::vector<Part*>;  // Of one life.
  using Parts = std::map<std::pair<FileId, uint64_t>, Part>;

  static Part& longest(const Copies& copies);
  static std::vector<Copies> in_order(Parts& parts);
  void join(const std::vector<Copies>& lives, std::map<FileId, Edges>& edges) const;
  bool goes_on(const End& before, std::string_view first, std::string_view line) const;
  bool stands_alone(Part& part) const;
  bool needs_no_header(std::string_view line, const End& before) const;
  End end_of(const Copies& copies, const std::string& header) const;
  End read_end(const Watched& file, const std::string& header) const;
  bool is_sound(std::string_view line, const End& before) const;

  const parsers::Options& options_;
  std::map<std::string, Parts> logs_;
};

}  // namespace tidecp::ingest
