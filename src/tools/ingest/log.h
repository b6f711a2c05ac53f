#pragma once

#include <functional>

#include "tools/ingest/format.h"
#include "tools/ingest/read_ahead.h"
#include "tools/ingest/replies.h"

namespace tidecp::ingest {

// What became of a log's rows. Each row is counted under one heading.
struct Tally {
  uint64_t entries = 0;
  uint64_t portless = 0;
  uint64_t replies = 0;
  uint64_t zeros = 0;
  uint64_t others = 0;
  uint64_t broken = 0;

  uint64_t rows() const { return entries + portless + replies + zeros + others + broken; }
};

// The entries of one log, in whichever format its first lines show. Borrows its input and options.
class Log {
 public:
  // Hears of each broken row once, also if the log is read again.
  using Complaint = std::function<void(uint64_t line, std::string_view fault)>;

  Log(Input& input, const Options& options, Complaint complain);

  // The next entry, valid until the next call, or null for now. `complete` says that a file will
  // not grow. Throws kInvalid if this is not a log that can be read.
  const Entry* next(bool complete);

  // Whether the last null meant that there will be no more.
  bool ended() const { return ended_; }

  // Whether it stops in the middle of gzip data, which is a fault of the file and not of its rows.
  bool is_cut_off() const { return input_.inside_gzip(); }

  void rewind();

  // The header in force, or empty. A truncated file goes on under the one that it had, which
  // inherit() passes on before the first entry is read.
  const std::string& header() const { return header_; }
  void inherit(std::string header);

  uint64_t line_number() const { return lines_->number(); }

  // What `entry` would have been had its line been cut short. Empty unless it is the last given.
  std::vector<Entry> cut_forms(const Entry& entry);

  // The names that the log has if it is read in other ways: with its replies, its other records,
  // or the time of logging. Release 0.3.0 read some formats so, and flags can ask for it.
  std::vector<uint64_t> other_names(const Entry& first) const;

  // Those of the entries that have been read, and wait to see whether they are replies.
  std::vector<uint64_t> waiting_names() const { return replies_.waiting_names(); }

  const Tally& tally() const { return tally_; }

 private:
  Row parse(std::string_view line);
  bool is_header(std::string_view line) const;
  bool count(const Row& row);
  bool admit(const Row& row, std::string_view line);
  bool release(bool hurry);
  const Entry* at_end(bool complete);
  void count_broken(uint64_t line, std::string_view fault);
  void give_up_quote();
  void give_up_quote(std::string_view fault);
  void flush_complaints();
  [[noreturn]] void refuse() const;

  Input& input_;
  const Options& options_;
  const int modes_;
  Complaint complain_;
  std::optional<ReadAhead> lines_;
  std::unique_ptr<Format> format_;
  Replies replies_;
  Tally tally_;
  Entry entry_;
  std::string_view line_;  // That of `entry_`, until the next call.
  std::string released_line_;
  std::vector<std::string> first_lines_;  // Up to the first entry, if that comes early.
  std::string inherited_;
  std::string header_;
  bool follows_header_ = false;
  uint64_t last_time_ = 0;
  bool ended_ = false;

  std::string unclosed_;  // The lines of a row that is inside quotes so far.
  uint64_t unclosed_from_ = 0;
  uint64_t unclosed_lines_ = 0;

  // Complaints wait for a good row, since a file with none gets one error instead.
  std::vector<std::pair<uint64_t, std::string>> complaints_;
  std::pair<uint64_t, std::string> last_complaint_;
  uint64_t complained_up_to_ = 0;
  uint64_t torn_ = 0;  // Of the broken rows.
};

}  // namespace tidecp::ingest
