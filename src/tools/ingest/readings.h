#pragma once

#include <span>

#include "tools/ingest/entry.h"

// Readings of a few lines, apart from the log that they are in.
namespace tidecp::ingest {

bool starts_json(std::string_view line);
bool is_header(std::string_view line, const Options& options);

// Whether `header` has only names, known or not, and `line` is a flow with a field for each.
bool is_row_under(std::string_view header, std::string_view line);

// Whether the text has a header below its first line, and no row above that.
bool starts_with_title(std::string_view text, const Options& options);

// One that reads `line`, and those like it, under `header`, which may be empty.
std::unique_ptr<Format> format_for(std::string_view line, std::string_view header,
                                   const Options& options);

// Some lines in a row, and the header that was in force before them.
struct Excerpt {
  std::string header;
  uint64_t first_line = 0;
  std::vector<std::string> lines;
  size_t bytes = 0;

  bool is_half_full() const;
  std::string_view at(uint64_t line) const;  // Empty if it lacks that line.
  void add(std::string_view line);
};

// The names that a log with these first lines has under other flags: with the rows that are left
// out, with the time of logging, as release 0.3.0 read it, with other columns, or in another zone.
std::vector<uint64_t> other_names(const Excerpt& start, const Options& options);

// The entries on the lines above `line`, under flags that leave out no row.
std::vector<Entry> entries_above(const Excerpt& start, uint64_t line, const Options& options);

// The digests of the entry that follows the one on `line`, under flags that leave out other rows,
// and as release 0.4.0 may have read it.
std::vector<uint64_t> other_successors(const Excerpt& excerpt, uint64_t line,
                                       const Options& options);

// Whether another log could have the name of the one that `entry` begins, and another count there,
// which gives `digest`. Otherwise it is this log, and its counts were taken from another column.
bool may_differ_in_count(const Entry& entry, std::string_view line, uint64_t digest,
                         const Options& options);

}  // namespace tidecp::ingest
